package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.query.TableIdentity;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Follows a shard's tables back through their renames. Owned by the event loop. */
public final class TableIdentities {
  private static final int MAX_CACHED_COUNT = 256;
  private static final int MAX_VERSION_COUNT = 1024;
  private static final int MAX_ROTATED_COUNT = 64;

  private record VersionKey(String name, long index) {}

  /** {@code formerNames} is newest first. {@code creation} is the table's first version. */
  private record Origin(int hash, VersionKey creation, List<String> formerNames) {
    int getNameHash() {
      return creation.name.hashCode();
    }
  }

  private final ShardState state;
  private final Map<VersionKey, Optional<Origin>> origins = new HashMap<>();
  private final Map<String, TableIdentity> identities = new HashMap<>();
  private long identitiesIndex;

  public TableIdentities(ShardState state) {
    this.state = state;
  }

  /** Returns null if the table does not exist, or its creation is not known. */
  public @Nullable TableIdentity findIdentity(String table) {
    Origin origin = findOrigin(table);
    if (origin == null) {
      return null;
    }
    if (origin.formerNames.isEmpty() && state.getHistory().countRemovals(table) == 0) {
      return new TableIdentity(origin.hash, origin.getNameHash(), List.of());
    }
    if (identitiesIndex != state.getSchemaIndex() || identities.size() > MAX_CACHED_COUNT) {
      identities.clear();
      identitiesIndex = state.getSchemaIndex();
    }
    return identities.computeIfAbsent(table, _ -> computeIdentity(table, origin));
  }

  private TableIdentity computeIdentity(String table, Origin origin) {
    // Names that lead back to this table form a cycle. Those of a cut-over do not.
    return new TableIdentity(
        origin.hash,
        replacesSwappedTable(origin.creation) ? origin.hash : origin.getNameHash(),
        listSuccessors(table).stream()
            .filter(name -> listSuccessors(name).contains(table))
            .map(name -> requireNonNull(findOrigin(name)))
            .flatMap(exchanged -> Stream.of(exchanged.hash, exchanged.getNameHash()))
            .filter(hash -> hash != origin.hash && hash != origin.getNameHash())
            .toList());
  }

  /** If so, the name identifies the other table of that swap. */
  private boolean replacesSwappedTable(VersionKey creation) {
    SchemaHistory history = state.getHistory();
    return history.getVersions(creation.name, MAX_VERSION_COUNT).stream()
        .filter(version -> version.index() < creation.index)
        .findFirst()
        .flatMap(version ->
            traceOrigin(history, new VersionKey(creation.name, version.index()), version.tableId()))
        .stream()
        .flatMap(replaced -> replaced.formerNames.stream())
        .map(this::findOrigin)
        .anyMatch(partner -> partner != null && partner.creation.name.equals(creation.name));
  }

  /** Returns the tables that have a former name of {@code table}, or of another in the result. */
  private List<String> listSuccessors(String table) {
    List<String> names = new ArrayList<>(List.of(table));
    for (int index = 0; index < Math.min(names.size(), MAX_ROTATED_COUNT); index++) {
      for (String name : requireNonNull(findOrigin(names.get(index))).formerNames) {
        if (!names.contains(name) && findOrigin(name) != null) {
          names.add(name);
        }
      }
    }
    return names.subList(1, names.size());
  }

  private @Nullable Origin findOrigin(String table) {
    SchemaHistory history = state.getHistory();
    TableVersion version = history.findCurrent(table);
    if (version == null) {
      return null;
    }
    if (origins.size() > MAX_CACHED_COUNT) {
      origins.clear();
    }
    return origins
        .computeIfAbsent(
            new VersionKey(table, version.index()),
            key -> traceOrigin(history, key, version.tableId()))
        .orElse(null);
  }

  private Optional<Origin> traceOrigin(
      SchemaHistory history, VersionKey current, long currentTableId) {
    long tableId = currentTableId;
    Set<String> formerNames = new LinkedHashSet<>();
    VersionKey key = current;
    for (int count = 0; count < MAX_VERSION_COUNT; count++) {
      TimedChange change = state.getTimeline().findChange(history, key.index);
      if (change == null) {
        break;
      }
      VersionKey previous = findPreviousVersion(change, tableId);
      TableVersion truncated = previous == null ? findReplacedVersion(change, key.name) : null;
      if (truncated != null) {
        tableId = truncated.tableId();
        previous = new VersionKey(key.name, truncated.index());
      }
      if (previous == null) {
        formerNames.remove(current.name);
        return Optional.of(
            new Origin(
                computeHash(change.origin().rolloutId() + "/" + key.name),
                key,
                List.copyOf(formerNames)));
      }
      formerNames.add(previous.name);
      key = previous;
    }
    return Optional.empty();
  }

  private static int computeHash(String text) {
    CRC32C hash = new CRC32C();
    hash.update(text.getBytes(StandardCharsets.UTF_8));
    return (int) hash.getValue();
  }

  /** TRUNCATE gives a table a new id, but it remains the same table as on other shards. */
  private static @Nullable TableVersion findReplacedVersion(TimedChange change, String name) {
    for (TimedChange.Table table : change.tables()) {
      if (table.name().equals(name)) {
        return table.before();
      }
    }
    return null;
  }

  private static @Nullable VersionKey findPreviousVersion(TimedChange change, long tableId) {
    for (TimedChange.Table table : change.tables()) {
      TableVersion before = table.before();
      if (before != null && before.tableId() == tableId) {
        return new VersionKey(table.name(), before.index());
      }
    }
    return null;
  }
}
