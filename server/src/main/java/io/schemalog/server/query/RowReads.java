package io.schemalog.server.query;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a transaction knows of a row only from its snapshot.
 *
 * @param computedValues the ids of the columns that each computed value depends on, by its digest
 * @param isRefreshed whether a locking read has returned a value since the last plain SELECT
 */
record RowReads(
    Set<Integer> columnIds, Map<UUID, Set<Integer>> computedValues, boolean isRefreshed) {
  static final RowReads NONE = new RowReads(Set.of(), Map.of(), false);

  /** Beyond this many, computed values count as reads of their columns. */
  private static final int MAX_COMPUTED_VALUES = 32;

  private static final int BYTES_PER_SET = 128;
  private static final int BYTES_PER_ID = 24;

  RowReads addPlainRead(Set<Integer> examinedIds, Map<UUID, Set<Integer>> values) {
    Map<UUID, Set<Integer>> merged = new HashMap<>(computedValues);
    merged.putAll(values);
    Set<Integer> mergedIds = new HashSet<>(columnIds);
    mergedIds.addAll(examinedIds);
    if (merged.size() > MAX_COMPUTED_VALUES) {
      merged.values().forEach(mergedIds::addAll);
      merged.clear();
    }
    return new RowReads(Set.copyOf(mergedIds), Map.copyOf(merged), false);
  }

  RowReads addLockingRead(Set<Integer> returnedIds, Set<UUID> returnedValues) {
    Map<UUID, Set<Integer>> remaining = new HashMap<>(computedValues);
    boolean repeatsValue = remaining.keySet().removeAll(returnedValues);
    remaining.replaceAll((_, ids) -> subtractIds(ids, returnedIds));
    return new RowReads(
        subtractIds(columnIds, returnedIds),
        Map.copyOf(remaining),
        isRefreshed || repeatsValue || !returnedIds.isEmpty());
  }

  RowReads mergeReads(RowReads other) {
    RowReads merged = addPlainRead(other.columnIds, other.computedValues);
    return new RowReads(merged.columnIds, merged.computedValues, isRefreshed && other.isRefreshed);
  }

  boolean dependsOnColumn(int columnId) {
    return columnIds.contains(columnId)
        || computedValues.values().stream().anyMatch(ids -> ids.contains(columnId));
  }

  long estimateHeapBytes() {
    return Stream.concat(Stream.of(columnIds), computedValues.values().stream())
        .mapToLong(ids -> BYTES_PER_SET + (long) BYTES_PER_ID * ids.size())
        .sum();
  }

  private static Set<Integer> subtractIds(Set<Integer> ids, Set<Integer> removedIds) {
    return ids.stream().filter(id -> !removedIds.contains(id)).collect(toUnmodifiableSet());
  }
}
