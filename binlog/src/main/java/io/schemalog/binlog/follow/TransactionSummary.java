package io.schemalog.binlog.follow;

import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.row.RowLayout;
import io.schemalog.protocol.change.Gtid;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction of a binary log changes.
 *
 * @param tables those of the tracked database in which it changes rows
 * @param statement null unless it has one besides those that delimit it
 * @param xaOutcome its {@code XA COMMIT} or {@code XA ROLLBACK} of an earlier prepare, or null
 */
record TransactionSummary(
    GtidEvent header,
    Map<String, TableRows> tables,
    @Nullable QueryEvent statement,
    @Nullable String xaOutcome) {
  /** The row events of one table. Only the reader of the transaction changes the fields. */
  static final class TableRows {
    /** The table map after the database's name. */
    final ByteBuffer tableMap;

    /** By column name, a checksum of the written values. */
    final Map<String, Long> checksums = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    long imageBytes;
    long rowCount;

    /** Null unless the rows were read, which {@link #checksums} and {@link #rowCount} require. */
    @Nullable RowLayout layout;

    TableRows(ByteBuffer tableMap) {
      this.tableMap = tableMap;
    }
  }

  Gtid getGtid() {
    return header.gtid();
  }

  boolean isEmpty() {
    return tables.isEmpty() && statement == null && xaOutcome == null;
  }

  /** Returns whether both are copies of one commit, and change rows of the same tables. */
  boolean hasSameTables(TransactionSummary other) {
    return header.commitMicros() == other.header.commitMicros()
        && tables.keySet().equals(other.tables.keySet());
  }

  /**
   * Returns whether each table has the columns and the size of row images that it has in {@code
   * other}. An applier then has copied every row, so none needs to be read.
   */
  boolean hasSameImages(TransactionSummary other) {
    return tables.entrySet().stream()
        .allMatch(table -> {
          TableRows rows = other.tables.get(table.getKey());
          return rows != null
              && rows.imageBytes == table.getValue().imageBytes
              && rows.tableMap.equals(table.getValue().tableMap);
        });
  }
}
