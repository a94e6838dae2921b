package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * An immutable upper bound, per table name, on the log index of its last event. It is exact for the
 * most recent names; all others share {@code floor}. Log indexes differ between shards and cannot
 * be shared, so this bound is what keeps a router's memory from growing with shards times tables.
 */
record RecentIndexes(long floor, PMap<String, Long> indexes) {
  static final int MAX_SIZE = 64;

  static RecentIndexes startAt(long floor) {
    return new RecentIndexes(floor, HashTreePMap.empty());
  }

  long getUpperBound(String name) {
    Long index = indexes.get(name);
    return index == null ? floor : index;
  }

  RecentIndexes with(String name, long index) {
    if (index <= getUpperBound(name)) {
      return this;
    }
    PMap<String, Long> added = indexes.plus(name, index);
    if (added.size() <= MAX_SIZE) {
      return new RecentIndexes(floor, added);
    }
    long median = added.values().stream().sorted().skip(MAX_SIZE / 2).findFirst().orElseThrow();
    return new RecentIndexes(
        median,
        added.minusAll(
            added.keySet().stream()
                .filter(key -> requireNonNull(added.get(key)) <= median)
                .toList()));
  }
}
