package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableVersion;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The pruned changes of a {@link Timeline}, with their estimated heap.
 *
 * @param byTable the effects on each name, by log index. It is not part of {@code sizeBytes}, which
 *     decides evictions and so must be equal on all of a shard's servers that run one release.
 * @param referenceCounts how many replaced versions have each definition, which is stored once
 */
record PrunedChanges(
    PSortedMap<Long, TimedChange> byIndex,
    PMap<String, PSortedMap<Long, TimedChange.Table>> byTable,
    PMap<Fingerprint, Integer> referenceCounts,
    long sizeBytes) {
  static final PrunedChanges EMPTY =
      new PrunedChanges(TreePMap.empty(), HashTreePMap.empty(), HashTreePMap.empty(), 0);

  /** A tree node with its key, the change, its position, its list and a string's headers. */
  private static final int CHANGE_BYTES = 200;

  /** The effect, its replaced version and its fingerprint. */
  private static final int TABLE_BYTES = 100;

  TimedChange getOldest() {
    return requireNonNull(byIndex.firstEntry()).getValue();
  }

  PrunedChanges add(TimedChange change) {
    return updateSize(byIndex.plus(change.position().index(), change), change, 1);
  }

  PrunedChanges removeOldest() {
    return updateSize(byIndex.minus(byIndex.firstKey()), getOldest(), -1);
  }

  private PrunedChanges updateSize(
      PSortedMap<Long, TimedChange> changes, TimedChange change, int sign) {
    PMap<Fingerprint, Integer> counts = referenceCounts;
    PMap<String, PSortedMap<Long, TimedChange.Table>> tables = byTable;
    long index = change.position().index();
    long changeBytes =
        CHANGE_BYTES + change.ddl().length() + (long) TABLE_BYTES * change.tables().size();
    for (TimedChange.Table table : change.tables()) {
      PSortedMap<Long, TimedChange.Table> effects =
          tables.getOrDefault(table.name(), TreePMap.empty());
      effects = sign > 0 ? effects.plus(index, table) : effects.minus(index);
      tables = effects.isEmpty() ? tables.minus(table.name()) : tables.plus(table.name(), effects);
      TableVersion before = table.before();
      if (before != null) {
        int oldCount = counts.getOrDefault(before.fingerprint(), 0);
        int newCount = oldCount + sign;
        counts =
            newCount == 0
                ? counts.minus(before.fingerprint())
                : counts.plus(before.fingerprint(), newCount);
        if (oldCount == 0 || newCount == 0) {
          changeBytes += before.definition().estimateHeapBytes();
        }
      }
    }
    return new PrunedChanges(changes, tables, counts, sizeBytes + sign * changeBytes);
  }
}
