package io.schemalog.binlog.snapshot;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.locks.Lock;

/** Reads the saved transactions that follow one applied entry. Confined to one thread at a time. */
final class LogWindow {
  /** Receives the records of transactions, in the log's order. */
  @FunctionalInterface
  interface Visitor {
    void visitRecord(SourceRecord record) throws SQLException;
  }

  private final AppliedLog log;
  private final LogCursor cursor;
  private final long attachedIndex;
  private final Lock largeReadLock;
  private LogPosition position;
  private SourceState state;

  /** Starts after the last applied entry. {@code largeReadLock} is held while one is in memory. */
  LogWindow(AppliedLog log, Lock largeReadLock) throws SQLException {
    AppliedLog.State start = log.state().get();
    SourceState source = start.source().state();
    if (source == null || start.source().stopReason() != null) {
      throw new SQLException("the shard does not follow MySQL now");
    }
    this.log = log;
    this.largeReadLock = largeReadLock;
    cursor = log.reader().openCursor(start.position().index() + 1);
    attachedIndex = start.source().attachedIndex();
    position = start.position();
    state = source;
  }

  /** Returns the position of the last entry that has been read. */
  LogPosition getPosition() {
    return position;
  }

  /** Returns the transactions with a record at or before {@link #getPosition}. */
  GtidSet getLoggedSet() {
    return state.lastGtid() == null ? state.executed() : state.executed().add(state.lastGtid());
  }

  /** Returns the definition of {@code table}, which exists at {@link #getPosition}. */
  TableDefinition getDefinition(String table) throws SQLException {
    AppliedLog.State applied = log.state().get();
    if (applied.history().advanceTo(applied.position().index()).findVersion(table, position.index())
        instanceof VersionLookup.Found(TableVersion version)) {
      return version.definition();
    }
    throw new SQLException("the history of table `" + table + "` has been pruned");
  }

  /**
   * Waits until {@code transactions} are saved, and reads through the entry that completes them.
   *
   * @return a history that includes that entry
   */
  SchemaHistory readThrough(GtidSet transactions, Visitor visitor) throws SQLException {
    AppliedLog.State applied = log.waitUntilSaved(transactions);
    if (applied.source().attachedIndex() != attachedIndex) {
      throw new SQLException("the shard has been resynchronized");
    }
    while (!state.executed().containsAll(transactions)) {
      largeReadLock.lock();
      try {
        readEntry(applied.position().index(), visitor);
      } finally {
        largeReadLock.unlock();
      }
    }
    return applied.history().advanceTo(applied.position().index());
  }

  private void readEntry(long throughIndex, Visitor visitor) throws SQLException {
    List<LogEntry> entries = cursor.read(throughIndex, 1);
    if (entries.isEmpty()) {
      throw new SQLException("the server does not store entry " + cursor.nextIndex());
    }
    for (LogEntry entry : entries) {
      position = new LogPosition(position.shard(), entry.term(), entry.index());
      LogRecord content = LogRecord.decode(entry.payload());
      if (content instanceof LogRecord.SchemaChanged) {
        // The view may precede the write that an operator reports with this entry.
        throw new SQLException("a table has just been invalidated");
      } else if (content instanceof LogRecord.Followed(SourceRecord record)) {
        state = state.advance(record);
        visitor.visitRecord(record);
      }
    }
  }
}
