package io.schemalog.workload.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest log index that was observed by any given time. */
final class IndexFloor {
  /** Both keys and values increase. */
  private final NavigableMap<Long, Long> indexesByNanos = new TreeMap<>();

  void addObservation(long nanos, long index) {
    if (getIndexAt(nanos) >= index) {
      return;
    }
    indexesByNanos.put(nanos, index);
    for (Map.Entry<Long, Long> later;
        (later = indexesByNanos.higherEntry(nanos)) != null && later.getValue() <= index; ) {
      indexesByNanos.remove(later.getKey());
    }
  }

  long getIndexAt(long nanos) {
    Map.Entry<Long, Long> entry = indexesByNanos.floorEntry(nanos);
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns whether the floor rose after {@code fromNanos} and by {@code toNanos}. */
  boolean risesBetween(long fromNanos, long toNanos) {
    return getIndexAt(fromNanos) < getIndexAt(toNanos);
  }
}
