package io.schemalog.replication.storage;

import io.schemalog.replication.LogEntry;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The most recent entries, in a ring indexed by log index. Owned by the event loop. */
final class EntryCache {
  private @Nullable LogEntry[] ring = new LogEntry[16];
  private long firstIndex;
  private long nextIndex;
  private long sizeBytes;

  /** Empties the cache; the next entry added has the index after {@code lastIndex}. */
  void reset(long lastIndex) {
    Arrays.fill(ring, null);
    firstIndex = lastIndex + 1;
    nextIndex = lastIndex + 1;
    sizeBytes = 0;
  }

  long lastIndex() {
    return nextIndex - 1;
  }

  boolean contains(long index) {
    return index >= firstIndex && index < nextIndex;
  }

  /** Returns an entry that the cache {@link #contains}. */
  LogEntry get(long index) {
    return Objects.requireNonNull(ring[getSlot(index, ring.length)]);
  }

  void add(LogEntry entry) {
    if (entry.index() != nextIndex) {
      throw new IllegalArgumentException("expected index " + nextIndex + ", got " + entry.index());
    }
    if (nextIndex - firstIndex == ring.length) {
      @Nullable LogEntry[] larger = new LogEntry[2 * ring.length];
      for (long index = firstIndex; index < nextIndex; index++) {
        larger[getSlot(index, larger.length)] = get(index);
      }
      ring = larger;
    }
    ring[getSlot(nextIndex++, ring.length)] = entry;
    sizeBytes += entry.footprintBytes();
  }

  /** Removes the entries after {@code index}, which must not precede the evicted ones. */
  void truncateAfter(long index) {
    while (lastIndex() > index) {
      sizeBytes -= get(--nextIndex).footprintBytes();
      ring[getSlot(nextIndex, ring.length)] = null;
    }
  }

  /** Evicts the oldest entries, at most through {@code index}, until {@code maxBytes} remain. */
  void evict(long index, long maxBytes) {
    while (firstIndex <= index && sizeBytes > maxBytes) {
      sizeBytes -= get(firstIndex).footprintBytes();
      ring[getSlot(firstIndex++, ring.length)] = null;
    }
  }

  private static int getSlot(long index, int capacity) {
    return (int) index & (capacity - 1);
  }
}
