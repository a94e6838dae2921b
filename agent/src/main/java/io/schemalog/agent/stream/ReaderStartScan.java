package io.schemalog.agent.stream;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.protocol.control.ControlRequest.WriteRecords;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogReader;

/**
 * Finds where a named reader first subscribed. Each of its records replaces the last, so only a log
 * that still has the shard's first record of any reader proves that. Used by one thread at a time.
 */
final class ReaderStartScan {
  private static final int SLICE_BYTES = 4 << 20;

  /** A server records a reader within this time after its subscription. */
  private static final long RECORDING_DELAY_MILLIS = 1000;

  private final LogReader log;
  private final LogCursor cursor;
  private final long endIndex;
  private final String key;
  private boolean hasFirstWrite;
  private boolean isComplete;
  private long startIndex;

  ReaderStartScan(LogReader log, long endIndex, String readerName) {
    this.log = log;
    this.cursor = log.openCursor(log.baseIndex() + 1);
    this.endIndex = Math.min(endIndex, log.readableIndex());
    this.key = ReaderRecord.getKey(readerName);
  }

  /** Returns an entry that precedes the reader's first subscription, or 0 if none is known to. */
  long getStartIndex() {
    return startIndex;
  }

  /** Reads some entries, and returns whether the scan is complete. */
  boolean scanSlice() {
    cursor.scan(
        endIndex,
        SLICE_BYTES,
        (_, index, savedMillis, payload) -> {
          if (!isComplete
              && payload.remaining() > 0
              && payload.readByte() == LogRecord.RECORD_WRITES_TAG) {
            inspectWrites(WriteRecords.decode(payload), index, savedMillis);
          }
        });
    return isComplete || cursor.nextIndex() > endIndex;
  }

  private void inspectWrites(WriteRecords writes, long index, long savedMillis) {
    if (!writes.guard().key().equals(ReaderRecord.GUARD_KEY)) {
      return;
    }
    hasFirstWrite |= writes.guard().expectedVersion() == SystemRecord.ABSENT;
    isComplete = !hasFirstWrite;
    for (var update : writes.updates()) {
      if (!isComplete && update.key().equals(key) && update.value() != null) {
        isComplete = true;
        startIndex =
            Math.min(
                ReaderRecord.fromRecord(new SystemRecord(key, index, update.value())).index(),
                log.findLastIndexBefore(savedMillis - RECORDING_DELAY_MILLIS));
      }
    }
  }
}
