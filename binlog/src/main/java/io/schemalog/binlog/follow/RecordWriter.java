package io.schemalog.binlog.follow;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.SystemRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the leader's {@link ServerRecords} for later leaders. Thread-safe. */
final class RecordWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RecordWriter.class);
  private static final long POLL_INTERVAL_MILLIS = 5;

  /** A later leader repeats the comparisons of this long, if the servers still can send them. */
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(200);

  /** The GTID sets of a fleet that has had many primaries are long. */
  private static final int MAX_BYTES_PER_SECOND = 4 << 10;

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
  void loadRecords(AppliedSource source) {
    records.loadRecords(applied.get(), source.getStartedSet(), source.attachedIndex());
    SystemRecord logged = applied.get().find(ServerRecords.KEY);
    loggedValue = logged == null ? loggedValue : logged.value();
  }

  void saveUntilInterrupted() {
    try {
      while (true) {
        Thread.sleep(
            Math.max(SAVE_INTERVAL.toMillis(), 1_000L * loggedValue.length / MAX_BYTES_PER_SECOND));
        saveRecords();
      }
    } catch (UnfollowableException e) {
      LOG.error("cannot log the records of the MySQL servers", e);
    } catch (InterruptedException _) {
      // The term has ended.
    }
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
