package io.schemalog.catalog.identity;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.history.SavedChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/**
 * Where each current table of a shard comes from. Checkpoints store it, so pruning does not touch
 * it. Immutable, and structurally shared.
 */
public final class TableLineages {
  public static final TableLineages EMPTY =
      new TableLineages(
          HashTreePMap.empty(), HashTreePMap.empty(), StoredLineage.NEW, StoredLineage.NEW);

  private static final int MAX_ROTATED_COUNT = 64;
  private static final int MAX_RELATED_COUNT = 16;

  /**
   * What a change did to one name.
   *
   * @param sourceName the name that its table had before, or null if that is new or none exists
   */
  public record Step(String name, boolean existed, boolean exists, @Nullable String sourceName) {}

  /** By current name. Omits the tables that have {@link #defaultLineage}. */
  private final PMap<String, StoredLineage> lineagesByName;

  /** For each former name, the current names of the tables that have had it. */
  private final PMap<String, PSortedSet<String>> successors;

  private final StoredLineage defaultLineage;

  /** That of the last created table, which the next one shares if it is equal. */
  private final StoredLineage lastCreated;

  /** Of the tables that have former names or successors. */
  private final Map<String, TableIdentity> cachedIdentities = new ConcurrentHashMap<>();

  private TableLineages(
      PMap<String, StoredLineage> lineagesByName,
      PMap<String, PSortedSet<String>> successors,
      StoredLineage defaultLineage,
      StoredLineage lastCreated) {
    this.lineagesByName = lineagesByName;
    this.successors = successors;
    this.defaultLineage = defaultLineage;
    this.lastCreated = lastCreated;
  }

  /**
   * Returns the lineages of existing tables whose renames through {@code timeMillis} may be
   * unknown.
   */
  public static TableLineages createUnknown(long timeMillis) {
    return new TableLineages(
        HashTreePMap.empty(),
        HashTreePMap.empty(),
        new StoredLineage(List.of(), 0, null, KnownRenames.NONE, Math.max(1, timeMillis), 0),
        StoredLineage.NEW);
  }

  /** Returns the lineages after {@code change}, which was logged at {@code timeMillis}. */
  public TableLineages apply(SavedChange change, long timeMillis) {
    return apply(
        change.tables().stream()
            .map(table ->
                new Step(
                    table.name(),
                    table.before() != null,
                    table.after() != null,
                    table.sourceName()))
            .toList(),
        change.rolloutId(),
        timeMillis);
  }

  /** Does the same for the {@code steps} of one change. */
  public TableLineages apply(List<Step> steps, @Nullable String rolloutId, long timeMillis) {
    Set<@Nullable String> sourceNames = new HashSet<>();
    steps.forEach(step -> sourceNames.add(step.sourceName));
    // After TRUNCATE, a table is still the same as on the shards that have not run it.
    List<Step> replacements =
        steps.stream()
            .filter(step ->
                step.sourceName == null
                    ? !(step.existed && step.exists && !sourceNames.contains(step.name))
                    : !step.name.equals(step.sourceName))
            .toList();
    Set<@Nullable String> archivedNames = new HashSet<>();
    replacements.stream()
        .filter(step -> !step.existed)
        .forEach(step -> archivedNames.add(step.sourceName));
    TableLineages next = this;
    for (Step step : replacements) {
      next =
          next.with(
              step.name,
              step.sourceName == null
                  ? defaultLineage
                  : computeRenamedLineage(
                      step.sourceName,
                      step.name,
                      archivedNames.contains(step.name),
                      rolloutId,
                      timeMillis));
    }
    for (Step step : replacements) {
      if (step.exists && step.sourceName == null) {
        next = next.withNewTable(step.name, rolloutId);
      } else if (step.sourceName != null) {
        next = next.withoutReplacementOf(step.name);
      }
    }
    return next;
  }

  /**
   * Records that rollout {@code rolloutId} has found {@code table} to be the same on all shards,
   * where its origins had the first {@code nameKeys}.
   */
  public TableLineages align(String table, String rolloutId, List<Long> nameKeys) {
    return with(
        table,
        getLineage(table).withRollout(new StoredLineage.Rollout(rolloutId, table, 0, nameKeys)));
  }

  /** Returns the identity of the table that has the name {@code table}, or would have if new. */
  public TableIdentity getIdentity(String table) {
    StoredLineage lineage = getLineage(table);
    return lineage.formerNames().isEmpty() && !successors.containsKey(table)
        ? new TableIdentity(
            lineage.computeOrigin(table),
            List.of(),
            List.of(),
            KnownRenames.NONE,
            lineage.knownSinceMillis())
        : cachedIdentities.computeIfAbsent(table, this::computeIdentity);
  }

  /** Returns the first name of {@code table}, and the latest others that it was renamed from. */
  public List<String> listFormerNames(String table) {
    return getLineage(table).formerNames();
  }

  /** Returns the tables that have former names. */
  public List<String> listRenamedTables() {
    return successors.values().stream().flatMap(Set::stream).distinct().toList();
  }

  /** Runs {@code afterTable}, which may drain {@code writer}, after each table. */
  public void encode(ByteWriter writer, Runnable afterTable) {
    writer.writeVarLong(defaultLineage.knownSinceMillis());
    writer.writeMap(
        new TreeMap<>(lineagesByName),
        (lineage, _) -> {
          lineage.encode(writer);
          afterTable.run();
        });
  }

  public static TableLineages decode(ByteReader reader) {
    long knownSinceMillis = reader.readVarLong();
    TableLineages lineages = knownSinceMillis == 0 ? EMPTY : createUnknown(knownSinceMillis);
    Map<StoredLineage, StoredLineage> distinct = new HashMap<>();
    for (int count = reader.readLength(); count > 0; count--) {
      lineages =
          lineages.with(
              reader.readString().intern(),
              distinct.computeIfAbsent(StoredLineage.decode(reader), lineage -> lineage));
    }
    return lineages;
  }

  private StoredLineage getLineage(String table) {
    return lineagesByName.getOrDefault(table, defaultLineage);
  }

  private PSortedSet<String> getSuccessors(String name) {
    return successors.getOrDefault(name, TreePSet.empty());
  }

  /** {@code isCutOver} says whether the same change moves table {@code target} to a free name. */
  private StoredLineage computeRenamedLineage(
      String source,
      String target,
      boolean isCutOver,
      @Nullable String rolloutId,
      long timeMillis) {
    StoredLineage lineage = getLineage(source);
    if (isCutOver && lineage.formerNames().isEmpty()) {
      lineage = lineage.withReplacedKey(getLineage(target).computeOrigin(target).rootKey());
    }
    return lineage.withFormerName(source, rolloutId, timeMillis);
  }

  /** A cut-over was half of a swap if the replaced {@code table} takes its replacement's name. */
  private TableLineages withoutReplacementOf(String table) {
    long rootKey = getLineage(table).computeOrigin(table).rootKey();
    TableLineages next = this;
    for (String successor : getSuccessors(table)) {
      StoredLineage other = getLineage(successor);
      if (!successor.equals(table)
          && other.replacedKey() == rootKey
          && other.getFirstName(successor).equals(table)) {
        next = next.with(successor, other.withReplacedKey(0));
      }
    }
    return next;
  }

  private TableLineages withNewTable(String name, @Nullable String rolloutId) {
    int generation = 0;
    int ordinal = 0;
    for (String successor : getSuccessors(name)) {
      StoredLineage other = getLineage(successor);
      if (other.getFirstName(successor).equals(name)) {
        generation = Math.max(generation, other.generation() + 1);
        if (other.rollout() != null
            && other.rollout().alignedName() == null
            && other.rollout().id().equals(rolloutId)) {
          ordinal = Math.max(ordinal, other.rollout().ordinal() + 1);
        }
      }
    }
    StoredLineage created =
        new StoredLineage(
            List.of(),
            generation,
            rolloutId == null
                ? null
                : new StoredLineage.Rollout(rolloutId, null, ordinal, List.of()),
            KnownRenames.NONE,
            0,
            0);
    StoredLineage shared = created.equals(lastCreated) ? lastCreated : created;
    return new TableLineages(lineagesByName, successors, defaultLineage, shared).with(name, shared);
  }

  private TableLineages with(String table, StoredLineage lineage) {
    PMap<String, PSortedSet<String>> index = successors;
    for (String name : getLineage(table).formerNames()) {
      PSortedSet<String> remaining = requireNonNull(index.get(name)).minus(table);
      index = remaining.isEmpty() ? index.minus(name) : index.plus(name, remaining);
    }
    for (String name : lineage.formerNames()) {
      index = index.plus(name, index.getOrDefault(name, TreePSet.empty()).plus(table));
    }
    return new TableLineages(
        lineage.equals(defaultLineage)
            ? lineagesByName.minus(table)
            : lineagesByName.plus(table, lineage),
        index,
        defaultLineage,
        lastCreated);
  }

  private TableIdentity computeIdentity(String table) {
    StoredLineage lineage = getLineage(table);
    // Names that lead back to this table form a cycle. Those of a cut-over do not.
    List<String> cycle =
        listReachable(table).stream()
            .filter(name -> name.equals(table) || listReachable(name).contains(table))
            .toList();
    List<String> partners = cycle.subList(1, cycle.size());
    List<StoredLineage> members = cycle.stream().map(this::getLineage).toList();
    long firstMillis =
        members.stream().mapToLong(member -> member.renames().firstMillis()).min().orElseThrow();
    return new TableIdentity(
        lineage.computeOrigin(table),
        partners.stream()
            .map(name ->
                new TableIdentity.Partner(name.hashCode(), getLineage(name).computeOrigin(name)))
            .toList(),
        Stream.concat(lineage.formerNames().stream(), getSuccessors(table).stream())
            .distinct()
            .limit(MAX_RELATED_COUNT)
            .map(String::hashCode)
            .toList(),
        new KnownRenames(firstMillis, lineage.renames().latest()),
        members.stream().mapToLong(StoredLineage::knownSinceMillis).max().orElseThrow());
  }

  /** Returns {@code table}, and each former name of a table in the result. */
  private List<String> listReachable(String table) {
    List<String> names = new ArrayList<>(List.of(table));
    for (int index = 0; index < Math.min(names.size(), MAX_ROTATED_COUNT); index++) {
      for (String name : getLineage(names.get(index)).formerNames()) {
        if (!names.contains(name)) {
          names.add(name);
        }
      }
    }
    return names;
  }
}
