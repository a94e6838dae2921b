package io.schemalog.binlog.snapshot;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.stream.SnapshotRefusedException;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.catalog.TableDefinition;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in a {@link ReadView}. Each chunk is a range of the primary key, whose
 * statement is sent together with the one that releases the table. A table without a {@link
 * ChunkKey} is read by a single statement, under a {@link DdlProbe}. Confined to one thread at a
 * time.
 */
public final class TableScan {
  private static final int OUT_OF_RANGE_ERROR = 1690;
  private static final int DISCARDED_TABLESPACE_ERROR = 1814;
  private static final int PACKET_OVERFLOW_WARNING = 1301;
  private static final int FIRST_ROW_LIMIT = 64;
  private static final int MAX_ROW_LIMIT = 4_096;
  private static final int MAX_ROW_LIMIT_GROWTH = 4;

  /** A range is read without a pause, so this releases the table if this process is paused. */
  private static final int RANGE_WRITE_TIMEOUT_SECONDS = 10;

  /** The single statement of a table waits for the snapshot's consumer. */
  private static final int REMAINDER_WRITE_TIMEOUT_SECONDS = 3_600;

  private final ReadView view;
  private final String table;
  private final boolean isTransactional;
  private final SnapshotLimits.Allocation allocation;
  private final SnapshotLimits limits;
  private final SelectedRowEncoder encoder;
  private final String sizeSql;
  private final boolean hasVirtualColumn;
  private final @Nullable ChunkKey key;

  /** The key of the last row that a range has returned. */
  private byte @Nullable [][] lastKey;

  private int rowLimit;
  private long rangeRowCount;

  /** The single statement for the rest of the table, once it has been sent. */
  private @Nullable Statement remainder;

  private GtidSet executed = GtidSet.EMPTY;

  TableScan(
      ReadView view,
      String table,
      TableDefinition definition,
      SnapshotLimits.Allocation allocation) {
    this.view = view;
    this.table = table;
    this.allocation = allocation;
    isTransactional = definition.isInnodb();
    limits = allocation.getLimits();
    encoder = new SelectedRowEncoder(definition);
    sizeSql = encoder.formatLargeObjectSize();
    hasVirtualColumn = definition.columns().stream().anyMatch(RowKeys::isVirtual);
    key = ChunkKey.findKey(definition, !hasVirtualColumn);
    rowLimit = sizeSql.isEmpty() ? FIRST_ROW_LIMIT : MAX_ROW_LIMIT_GROWTH;
  }

  /**
   * Returns the next rows, and charges them to the allocation.
   *
   * @throws SQLException also if DDL has rebuilt the table since the view was opened
   * @throws SnapshotRefusedException if any other snapshot would fail too
   */
  public Chunk readChunk() throws SQLException {
    long startNanos = System.nanoTime();
    try {
      Chunk chunk = key != null && remainder == null ? readRange(key) : null;
      chunk = chunk != null ? chunk : readRemainder();
      if (chunk.isLast() && key != null) {
        view.checkPartitions(table);
      }
      return chunk;
    } catch (SQLException failure) {
      if (failure.getErrorCode() == DISCARDED_TABLESPACE_ERROR) {
        throw new SnapshotRefusedException("table `" + table + "` has a discarded tablespace");
      } else if (failure.getErrorCode() == OUT_OF_RANGE_ERROR && !sizeSql.isEmpty()) {
        throw createSizeError();
      }
      throw failure;
    } finally {
      limits.throttleRead(startNanos);
    }
  }

  /**
   * Returns null if the literals of {@link #lastKey} do not select its row, as in a character set
   * that maps two codes to one character. Their range could then skip or repeat rows.
   */
  private @Nullable Chunk readRange(ChunkKey chunkKey) throws SQLException {
    byte[][] start = lastKey;
    Statement statement =
        sendQuery(
            start == null ? null : chunkKey.formatLookup(view.quoteTable(table), start),
            formatSelect(
                start == null ? "TRUE" : chunkKey.formatRangeAfter(start), "LIMIT " + rowLimit),
            RANGE_WRITE_TIMEOUT_SECONDS);
    // Outside InnoDB there is no view, so that row may have been deleted.
    boolean isRangeExact =
        start == null
            || chunkKey.isOnlyRow(requireNonNull(statement.getResultSet()), start)
            || !isTransactional;
    readExecutedSet(statement);
    List<byte[]> rows = new ArrayList<>();
    long byteCount;
    boolean hasMoreRows;
    lockIfLarge();
    try {
      ResultSet result = openNextResult(statement);
      byteCount = isRangeExact ? readRows(result, rows, chunkKey) : 0;
      // The table stays locked until the result has ended, so further rows are read again later.
      hasMoreRows = rows.size() == rowLimit;
      while (result.next()) {
        hasMoreRows = true;
      }
      finishQuery(statement);
      if (!isRangeExact) {
        return null;
      }
    } finally {
      unlockIfLarge();
    }
    if (!hasMoreRows) {
      return new Chunk(rows, executed, byteCount, true);
    }
    rangeRowCount += rows.size();
    rowLimit =
        Math.clamp(
            SnapshotLimits.CHUNK_BYTES * 3L / 4 * rows.size() / byteCount,
            1,
            Math.min(MAX_ROW_LIMIT, MAX_ROW_LIMIT_GROWTH * rowLimit));
    return new Chunk(rows, executed, byteCount, false);
  }

  private Chunk readRemainder() throws SQLException {
    DdlProbe probe = view.getProbe();
    Statement statement = remainder;
    boolean isFirst = statement == null;
    if (statement == null) {
      statement =
          sendQuery(
              null,
              formatSelect("TRUE", "LIMIT " + rangeRowCount + ", " + Long.MAX_VALUE),
              REMAINDER_WRITE_TIMEOUT_SECONDS);
      remainder = statement;
      readExecutedSet(statement);
      probe.setLockedTable(view.quoteTable(table));
    }
    List<byte[]> rows = new ArrayList<>();
    lockIfLarge();
    try {
      ResultSet result =
          isFirst ? openNextResult(statement) : requireNonNull(statement.getResultSet());
      long byteCount = readRows(result, rows, null);
      boolean isLast = byteCount < SnapshotLimits.CHUNK_BYTES;
      if (isLast) {
        finishQuery(statement);
        probe.setLockedTable(null);
      }
      return new Chunk(rows, executed, byteCount, isLast);
    } finally {
      unlockIfLarge();
    }
  }

  private String formatSelect(String condition, String limitClause) {
    // A scan without an index fails at any partition that is newer than the read view.
    return "SELECT %s FROM %s %s WHERE %s%s %s %s"
        .formatted(
            encoder.formatSelectList(),
            view.quoteTable(table),
            key == null ? "USE INDEX ()" : "FORCE INDEX (PRIMARY)",
            condition,
            // The sum overflows for a row above the limit, so MySQL fails before it sends that row.
            sizeSql.isEmpty()
                ? ""
                : " AND ~" + limits.getRowLimit().maxBytes() + " + " + sizeSql + " > 0",
            key == null ? "" : "ORDER BY " + key.formatOrder(),
            limitClause);
  }

  /** Returns the statement at the result of {@code lookup}, which takes the metadata lock. */
  private Statement sendQuery(@Nullable String lookup, String select, int writeTimeoutSeconds)
      throws SQLException {
    // MySQL computes a virtual column in the time zone of the session that reads it.
    String settings =
        "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = %s, net_write_timeout = %d"
            .formatted(hasVirtualColumn ? "@@GLOBAL.time_zone" : "'+00:00'", writeTimeoutSeconds);
    Statement statement =
        view.executeStatements(
            List.of(
                settings,
                lookup != null ? lookup : "SELECT 1 FROM " + view.quoteTable(table) + " LIMIT 0",
                "SELECT @@GLOBAL.gtid_executed",
                select,
                "SHOW WARNINGS",
                ReadView.RELEASE_LOCK_SQL));
    var _ = openNextResult(statement);
    return statement;
  }

  private void readExecutedSet(Statement statement) throws SQLException {
    ResultSet result = openNextResult(statement);
    if (!result.next()) {
      throw new SQLException("the connection has been closed");
    }
    executed = GtidSet.parse(requireNonNull(result.getString(1)));
  }

  /** Reads until {@code result} ends or the chunk is full, and returns the charged bytes. */
  private long readRows(ResultSet result, List<byte[]> rows, @Nullable ChunkKey chunkKey)
      throws SQLException {
    long byteCount = 0;
    while (byteCount < SnapshotLimits.CHUNK_BYTES && result.next()) {
      byte[] row = encoder.encodeRow(result);
      if (row == null) {
        throw createPacketError();
      } else if (row.length > limits.getRowLimit().maxBytes()) {
        throw createSizeError();
      }
      rows.add(row);
      byteCount += row.length + Chunk.ROW_OVERHEAD_BYTES;
      if (chunkKey != null) {
        lastKey = chunkKey.readValues(result);
      }
    }
    allocation.addBytes(byteCount);
    return byteCount;
  }

  /** This also fails if the rows have ended because the connection was aborted. */
  private void finishQuery(Statement statement) throws SQLException {
    for (ResultSet warnings = openNextResult(statement); warnings.next(); ) {
      if (warnings.getInt("Code") == PACKET_OVERFLOW_WARNING) {
        throw createPacketError();
      }
    }
    statement.getMoreResults();
    statement.close();
  }

  private static ResultSet openNextResult(Statement statement) throws SQLException {
    if (!statement.getMoreResults()) {
      throw new SQLException("the connection has been closed");
    }
    return requireNonNull(statement.getResultSet());
  }

  private void lockIfLarge() {
    if (!sizeSql.isEmpty()) {
      limits.getLargeReadLock().lock();
    }
  }

  private void unlockIfLarge() {
    if (!sizeSql.isEmpty()) {
      limits.getLargeReadLock().unlock();
    }
  }

  private SnapshotRefusedException createSizeError() {
    return new SnapshotRefusedException(
        "a row of table `%s` has too many bytes: %s"
            .formatted(table, limits.getRowLimit().describeLimit()));
  }

  private SnapshotRefusedException createPacketError() {
    return new SnapshotRefusedException(
        "the text of a value in table `"
            + table
            + "` exceeds max_allowed_packet; raise that on MySQL");
  }
}
