package io.schemalog.agent.stream;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogReader;

/**
 * Skips the MySQL transactions that were saved after a time but committed before it. Commit times
 * need not ascend, so a binary search could skip a later one. Used by one thread at a time.
 */
final class CommitScan {
  private static final int SLICE_BYTES = 4 << 20;

  private final LogCursor cursor;
  private final long endIndex;
  private final long timeMillis;
  private long startIndex;
  private boolean hasLaterCommit;

  /** {@code startIndex} is the last entry that was saved before {@code timeMillis}. */
  CommitScan(LogReader log, long startIndex, long endIndex, long timeMillis) {
    this.cursor = log.openCursor(startIndex + 1);
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.timeMillis = timeMillis;
  }

  /** Returns the last skipped entry. */
  long getStartIndex() {
    return startIndex;
  }

  /** Reads some entries, and returns whether the scan is complete. */
  boolean scanSlice() {
    cursor.scan(
        endIndex,
        SLICE_BYTES,
        (_, index, savedMillis, payload) -> {
          hasLaterCommit |=
              payload.remaining() > 0
                  && payload.readByte() == LogRecord.FOLLOWED_TAG
                  && SourceRecord.decode(payload).getCommitMillis(savedMillis) >= timeMillis;
          if (!hasLaterCommit) {
            startIndex = index;
          }
        });
    return hasLaterCommit || startIndex == endIndex;
  }
}
