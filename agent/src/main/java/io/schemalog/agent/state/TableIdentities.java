package io.schemalog.agent.state;

import static io.schemalog.agent.state.TableGenerations.computeNextGeneration;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.query.TableIdentity;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /**
   * What the history has of a table's past.
   *
   * @param creation the first version, or the oldest known one if {@code isTraced} is false
   * @param millis the time of the creation or 0, or an upper bound if {@code isTraced} is false
   * @param formerNames newest first
   */
  private record Origin(
      int hash,
      int generationHash,
      VersionKey creation,
      boolean isTraced,
      @Nullable String rolloutId,
      long millis,
      List<String> formerNames) {
    int getNameHash() {
      return creation.name.hashCode();
    }

    /** One rollout can create and swap a table on another shard before it creates it here. */
    Origin withRenames(Set<String> names, Set<@Nullable String> renamingRolloutIds) {
      long earliestMillis = isTraced && renamingRolloutIds.contains(rolloutId) ? 0 : millis;
      return new Origin(
          hash, generationHash, creation, isTraced, rolloutId, earliestMillis, List.copyOf(names));
    }

    List<Integer> listHashes() {
      return List.of(hash, getNameHash(), generationHash);
    }

    /** An untraced table's own first name is unknown, so no name distinguishes it from another. */
    Stream<Integer> getDistinguishingHashes(Origin other) {
      if (!isTraced) {
        return other.rolloutId != null ? Stream.of(other.hash) : Stream.empty();
      }
      return other.listHashes().stream().filter(otherHash -> !listHashes().contains(otherHash));
    }

    TableIdentity toIdentity(int nameHash, List<Integer> exchangedOrigins) {
      return new TableIdentity(
          hash,
          nameHash,
          generationHash,
          isTraced ? 0 : Math.max(1, millis),
          exchangedOrigins,
          isTraced && !exchangedOrigins.isEmpty() ? millis : 0);
    }
  }

  private final ShardState state;
  private final Map<VersionKey, Origin> origins = new HashMap<>();
  private final Map<String, TableIdentity> identities = new HashMap<>();
  private long identitiesIndex;

  /** The origins of tables with very many versions, at which their next traces end. */
  private final Map<VersionKey, Origin> longTraces = new HashMap<>();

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
      return origin.toIdentity(origin.getNameHash(), List.of());
    }
    if (identitiesIndex != state.getSchemaIndex() || identities.size() > MAX_CACHED_COUNT) {
      identities.clear();
      identitiesIndex = state.getSchemaIndex();
    }
    return identities.computeIfAbsent(table, _ -> computeIdentity(table, origin));
  }

  private TableIdentity computeIdentity(String table, Origin origin) {
    // Names that lead back to this table form a cycle. Those of a cut-over do not.
    return origin.toIdentity(
        replacesSwappedTable(origin.creation) ? origin.hash : origin.getNameHash(),
        listSuccessors(table).stream()
            .filter(name -> listSuccessors(name).contains(table))
            .map(name -> requireNonNull(findOrigin(name)))
            .flatMap(origin::getDistinguishingHashes)
            .distinct()
            .toList());
  }

  /** If so, the name identifies the other table of that swap. */
  private boolean replacesSwappedTable(VersionKey creation) {
    SchemaHistory history = state.getHistory();
    return history.getVersions(creation.name, MAX_VERSION_COUNT).stream()
        .filter(version -> version.index() < creation.index)
        .findFirst()
        .map(version ->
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
    return origins.computeIfAbsent(
        new VersionKey(table, version.index()),
        key -> traceOrigin(history, key, version.tableId()));
  }

  private Origin traceOrigin(SchemaHistory history, VersionKey current, long currentTableId) {
    long tableId = currentTableId;
    Set<String> formerNames = new LinkedHashSet<>();
    Set<@Nullable String> renamingRolloutIds = new HashSet<>();
    VersionKey key = current;
    int count = 0;
    Origin origin;
    while ((origin = longTraces.remove(key)) == null) {
      TimedChange change = state.getTimeline().findChange(history, key.index);
      if (change == null) {
        int hash = key.name.hashCode();
        origin =
            new Origin(
                hash,
                hash,
                key,
                false,
                null,
                state.getTimeline().getCompleteSinceMillis(),
                List.of());
        break;
      }
      TimedChange.Table source = change.findSource(tableId);
      if (source == null) {
        // TRUNCATE gives a table a new id, but it remains the same table as on other shards.
        source = requireNonNull(change.findTable(key.name));
      }
      TableVersion previous = source.before();
      if (previous == null) {
        origin = createOrigin(history, key, change);
        break;
      }
      if (!source.name().equals(key.name)) {
        formerNames.add(source.name());
        renamingRolloutIds.add(change.origin().rolloutId());
      }
      tableId = previous.tableId();
      key = new VersionKey(source.name(), previous.index());
      count++;
    }
    formerNames.addAll(origin.formerNames);
    formerNames.remove(current.name);
    origin = origin.withRenames(formerNames, renamingRolloutIds);
    if (count > MAX_VERSION_COUNT || !key.equals(origin.creation)) {
      longTraces.put(current, origin);
    }
    return origin;
  }

  private Origin createOrigin(SchemaHistory history, VersionKey key, TimedChange creation) {
    String rolloutId = creation.origin().rolloutId();
    Timeline timeline = state.getTimeline();
    List<TimedChange> earlier =
        timeline
            .getChangesBefore(history, key.name, key.index)
            .limit(MAX_VERSION_COUNT)
            .toList()
            .reversed();
    boolean isComplete = timeline.findLastEvicted() == null && earlier.size() < MAX_VERSION_COUNT;
    int generationHash =
        computeHash(
            "/"
                + key.name
                + "/"
                + (isComplete ? computeNextGeneration(key.name, earlier) : "?" + rolloutId));
    int hash = generationHash;
    if (rolloutId != null) {
      List<TimedChange> ofRollout =
          earlier.stream().filter(change -> rolloutId.equals(change.origin().rolloutId())).toList();
      hash =
          computeHash(
              rolloutId + "/" + key.name + "/" + computeNextGeneration(key.name, ofRollout));
    }
    return new Origin(hash, generationHash, key, true, rolloutId, creation.timeMillis(), List.of());
  }

  private static int computeHash(String text) {
    CRC32C hash = new CRC32C();
    hash.update(text.getBytes(StandardCharsets.UTF_8));
    return (int) hash.getValue();
  }
}
