package io.schemalog.server.storage.tree;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes that have left the tree but that an open snapshot retains. Snapshot {@code n}
 * begins generation {@code n}, so it sees what was created in an earlier generation and replaced in
 * that or a later one. Such bytes are charged to the newest snapshot that sees them, and pass to
 * its predecessor when it closes. Owned by the map's thread.
 */
final class SnapshotLedger {
  /**
   * An open snapshot.
   *
   * @param abort null if it cannot be aborted
   * @param bytesByOldestSnapshot its charges, by the oldest snapshot that sees them too
   */
  private record Entry(@Nullable Runnable abort, Map<Long, Long> bytesByOldestSnapshot) {}

  private final TreeMap<Long, Entry> snapshots = new TreeMap<>();
  private final Queue<Long> closedSnapshots = new ConcurrentLinkedQueue<>();
  private long retainedBytes;

  long getRetainedBytes() {
    return retainedBytes;
  }

  boolean hasUnabortableSnapshot() {
    return snapshots.values().stream().anyMatch(snapshot -> snapshot.abort() == null);
  }

  void addSnapshot(long number, @Nullable Runnable abort) {
    removeClosedSnapshots();
    snapshots.put(number, new Entry(abort, new HashMap<>()));
  }

  /** Any thread may call this. It takes effect in {@link #removeClosedSnapshots}. */
  void markClosed(long number) {
    closedSnapshots.add(number);
  }

  void removeClosedSnapshots() {
    while (!closedSnapshots.isEmpty()) {
      removeSnapshot(closedSnapshots.remove());
    }
  }

  /** Records that {@code byteCount} bytes, created in {@code generation}, have left the tree. */
  void recordReplaced(long generation, long byteCount) {
    Long oldest = snapshots.higherKey(generation);
    if (oldest != null) {
      snapshots.lastEntry().getValue().bytesByOldestSnapshot().merge(oldest, byteCount, Long::sum);
      retainedBytes += byteCount;
    }
  }

  /** Aborts the oldest snapshot that can be aborted, and returns whether there was one. */
  boolean abortOldestSnapshot() {
    for (Map.Entry<Long, Entry> snapshot : snapshots.entrySet()) {
      Runnable abort = snapshot.getValue().abort();
      if (abort != null) {
        abort.run();
        removeSnapshot(snapshot.getKey());
        return true;
      }
    }
    return false;
  }

  private void removeSnapshot(long number) {
    Entry removed = snapshots.remove(number);
    if (removed == null) {
      return;
    }
    Map.Entry<Long, Entry> previous = snapshots.lowerEntry(number);
    removed
        .bytesByOldestSnapshot()
        .forEach((oldest, byteCount) -> {
          if (previous == null || previous.getKey() < oldest) {
            retainedBytes -= byteCount;
          } else {
            previous
                .getValue()
                .bytesByOldestSnapshot()
                .merge(requireNonNull(snapshots.ceilingKey(oldest)), byteCount, Long::sum);
          }
        });
  }
}
