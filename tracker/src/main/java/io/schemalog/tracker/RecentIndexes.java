package io.schemalog.tracker;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * An immutable upper bound, per table name, on the log index of its last event. It is exact for the
 * most recent names, unless their hashes are equal; all others share {@code floor}. Log indexes
 * differ between shards and cannot be shared, so this bound is what keeps a router's memory from
 * growing with shards times tables. Every query searches the arrays, where a map of names would
 * cost it several cache misses.
 */
record RecentIndexes(long floor, int[] nameHashes, long[] indexes) {
  static final int MAX_SIZE = 64;

  static RecentIndexes startAt(long floor) {
    return new RecentIndexes(floor, new int[0], new long[0]);
  }

  long getUpperBound(String name) {
    int slot = findSlot(name.hashCode());
    return slot < nameHashes.length ? indexes[slot] : floor;
  }

  long getMaximum() {
    return Arrays.stream(indexes).max().orElse(floor);
  }

  RecentIndexes with(String name, long index) {
    if (index <= getUpperBound(name)) {
      return this;
    }
    int slot = findSlot(name.hashCode());
    int[] newHashes = Arrays.copyOf(nameHashes, Math.max(nameHashes.length, slot + 1));
    long[] newIndexes = Arrays.copyOf(indexes, newHashes.length);
    newHashes[slot] = name.hashCode();
    newIndexes[slot] = index;
    if (newHashes.length <= MAX_SIZE) {
      return new RecentIndexes(floor, newHashes, newIndexes);
    }
    long median = Arrays.stream(newIndexes).sorted().toArray()[MAX_SIZE / 2];
    int[] keptSlots =
        IntStream.range(0, newIndexes.length).filter(each -> newIndexes[each] > median).toArray();
    return new RecentIndexes(
        median,
        Arrays.stream(keptSlots).map(each -> newHashes[each]).toArray(),
        Arrays.stream(keptSlots).mapToLong(each -> newIndexes[each]).toArray());
  }

  /** Returns the length of the arrays if no slot has {@code nameHash}. */
  private int findSlot(int nameHash) {
    int slot = 0;
    while (slot < nameHashes.length && nameHashes[slot] != nameHash) {
      slot++;
    }
    return slot;
  }
}
