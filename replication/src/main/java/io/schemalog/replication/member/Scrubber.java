package io.schemalog.replication.member;

import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicationSettings;

/**
 * Reads all committed entries and the checkpoint, slowly, after each start and then periodically,
 * so that damage is repaired before the other copies are needed. Owned by the event loop.
 */
final class Scrubber {
  private static final int BATCHES_PER_SLICE = 16;

  private final MemberRuntime runtime;
  private final LogReader reader;
  private final Checkpointer checkpointer;
  private final ReplicationSettings settings;
  private long deadlineMillis;
  private long nextIndex;

  /** Where the current pass ends. The end of the log may move faster than the pass. */
  private long lastIndex;

  Scrubber(
      MemberRuntime runtime,
      LogReader reader,
      Checkpointer checkpointer,
      ReplicationSettings settings) {
    this.runtime = runtime;
    this.reader = reader;
    this.checkpointer = checkpointer;
    this.settings = settings;
    deadlineMillis = runtime.nowMillis();
  }

  /** Starts the next slice if it is due, and returns the time of the one after. */
  long advance() {
    if (runtime.nowMillis() >= deadlineMillis) {
      deadlineMillis = MemberRuntime.NO_DEADLINE;
      if (nextIndex == 0) {
        lastIndex = reader.readableIndex();
      }
      long throughIndex = lastIndex;
      LogCursor cursor = reader.openCursor(Math.max(nextIndex, reader.baseIndex() + 1));
      checkpointer.accessStore(store -> {
        if (!readSlice(cursor, throughIndex)) {
          return () -> scheduleSlice(cursor.nextIndex(), settings.heartbeatMillis());
        }
        store.verify();
        return () -> scheduleSlice(0, settings.scrubPeriodMillis());
      });
    }
    return deadlineMillis;
  }

  /** Returns whether the cursor has passed {@code throughIndex}. */
  private boolean readSlice(LogCursor cursor, long throughIndex) {
    try {
      for (int batch = 0; batch < BATCHES_PER_SLICE; batch++) {
        long firstIndex = cursor.nextIndex();
        cursor.scan(throughIndex, settings.batchBytes(), (_, _, _, _) -> {});
        if (cursor.nextIndex() == firstIndex) {
          return true;
        }
      }
      return false;
    } catch (LogReadException e) {
      // The next slice continues here, after the repair or behind the pruned prefix.
      return false;
    }
  }

  private void scheduleSlice(long index, long delayMillis) {
    nextIndex = index;
    deadlineMillis = runtime.nowMillis() + delayMillis;
  }
}
