package io.schemalog.binlog.follow;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Arrays;
import java.util.function.Supplier;

/** Logs the leader's {@link ServerRecords}, for snapshots and later leaders. Thread-safe. */
final class RecordWriter {
  private static final long POLL_INTERVAL_MILLIS = 5;

  private final ServerRecords records;
  private final Supplier<SystemRecords> applied;
  private final LogAppender appender;
  private volatile byte[] loggedValue = {};

  RecordWriter(ServerRecords records, Supplier<SystemRecords> applied, LogAppender appender) {
    this.records = records;
    this.applied = applied;
    this.appender = appender;
  }

  /** Called once all entries of earlier terms are applied. */
  void loadRecords() {
    records.loadRecords(applied.get());
    loggedValue = records.toBytes();
  }

  /** Logs the records if they have changed, and waits until that is applied. */
  synchronized void saveRecords() throws InterruptedException, UnfollowableException {
    byte[] value = records.toBytes();
    if (!Arrays.equals(value, loggedValue)) {
      long version = getVersion();
      appender.append(
          new LogRecord.RecordWrite(new WriteRecord(ServerRecords.KEY, version, value)));
      // Under load, the appender always has unapplied transactions.
      while (getVersion() == version) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      loggedValue = value;
    }
  }

  private long getVersion() {
    SystemRecord record = applied.get().find(ServerRecords.KEY);
    return record == null ? SystemRecord.ABSENT : record.version();
  }
}
