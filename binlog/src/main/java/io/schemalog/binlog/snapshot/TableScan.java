package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.agent.stream.SnapshotRefusedException;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table, in the row codec, fetched one at a time and only on demand. Every method
 * but {@link #releaseMemory} is confined to one thread at a time.
 */
final class TableScan implements Iterator<byte[]> {
  private static final int OUT_OF_RANGE_ERROR = 1690;
  private static final int DISCARDED_TABLESPACE_ERROR = 1814;
  private static final int PACKET_OVERFLOW_WARNING = 1301;

  private final String table;
  private final SnapshotMemory memory;
  private final SelectedRowEncoder encoder;
  private final boolean hasLargeObjects;
  private final Statement statement;
  private final String sql;
  private final AtomicInteger reservedBytes = new AtomicInteger();
  private volatile boolean isReleased;
  private @Nullable ResultSet result;
  private byte @Nullable [] next;
  private boolean isComplete;

  TableScan(
      MysqlSession session,
      String database,
      String table,
      TableDefinition definition,
      SnapshotMemory memory)
      throws SQLException {
    this.table = table;
    this.memory = memory;
    encoder = new SelectedRowEncoder(definition);
    String size = encoder.formatLargeObjectSize();
    hasLargeObjects = !size.isEmpty();
    // MySQL refuses to read a partition that is newer than the read view only through its clustered
    // index. Through another index, it returns no rows.
    String select =
        "SELECT %s FROM %s.%s USE INDEX ()"
            .formatted(
                encoder.formatSelectList(), quoteIdentifier(database), quoteIdentifier(table));
    // The sum overflows for a row above the limit, so MySQL fails before it sends that row.
    sql =
        hasLargeObjects
            ? select + " WHERE ~" + memory.getLimit().maxBytes() + " + " + size + " > 0"
            : select;
    // MySQL computes a virtual column in the time zone of the session that reads it.
    session.execute("SET time_zone = @@GLOBAL.time_zone");
    statement = session.getConnection().createStatement();
    statement.setEscapeProcessing(false);
    statement.setFetchSize(1);
  }

  static RuntimeException wrapFailure(String table, SQLException failure) {
    if (failure.getErrorCode() == DISCARDED_TABLESPACE_ERROR) {
      return new SnapshotRefusedException("table `" + table + "` has a discarded tablespace");
    }
    return new UncheckedIOException(
        new IOException("cannot read table `" + table + "`: " + failure.getMessage(), failure));
  }

  @Override
  public boolean hasNext() {
    if (next == null && !isComplete) {
      try {
        next = hasLargeObjects ? readLargeRow() : readRow();
      } catch (SQLException failure) {
        throw failure.getErrorCode() == OUT_OF_RANGE_ERROR && hasLargeObjects
            ? createSizeError()
            : wrapFailure(table, failure);
      }
    }
    return next != null;
  }

  @Override
  public byte[] next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    byte[] row = requireNonNull(next);
    next = null;
    return row;
  }

  void releaseMemory() {
    isReleased = true;
    memory.releaseBytes(reservedBytes.getAndSet(0));
  }

  private byte @Nullable [] readLargeRow() throws SQLException {
    Lock lock = memory.getReadLock();
    lock.lock();
    try {
      byte[] row = readRow();
      int addedBytes = row == null ? 0 : row.length - reservedBytes.get();
      if (addedBytes > 0) {
        memory.reserveBytes(addedBytes);
        reservedBytes.addAndGet(addedBytes);
      }
      return row;
    } finally {
      lock.unlock();
      if (isReleased) {
        releaseMemory();
      }
    }
  }

  private byte @Nullable [] readRow() throws SQLException {
    if (result == null) {
      result = statement.executeQuery(sql);
    }
    if (!result.next()) {
      finishScan();
      return null;
    }
    byte[] row = encoder.encodeRow(result);
    if (row == null) {
      throw createPacketError();
    } else if (row.length > memory.getLimit().maxBytes()) {
      throw createSizeError();
    }
    return row;
  }

  private void finishScan() throws SQLException {
    // This also fails if the result has ended because the connection was aborted.
    for (SQLWarning warning = statement.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      if (warning.getErrorCode() == PACKET_OVERFLOW_WARNING) {
        throw createPacketError();
      }
    }
    statement.close();
    isComplete = true;
    releaseMemory();
  }

  private SnapshotRefusedException createSizeError() {
    return new SnapshotRefusedException(
        "a row of table `" + table + "` has too many bytes: " + memory.getLimit().describeLimit());
  }

  private SnapshotRefusedException createPacketError() {
    return new SnapshotRefusedException(
        "the text of a value in table `"
            + table
            + "` exceeds max_allowed_packet; raise that on the MySQL replicas");
  }
}
