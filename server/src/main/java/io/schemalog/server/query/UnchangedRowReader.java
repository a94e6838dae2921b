package io.schemalog.server.query;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.execution.KeyRange;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.execution.TableReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** Reads {@code table}, but throws at any access that a row of {@code changedKeys} could affect. */
record UnchangedRowReader(TableReader table, NavigableSet<byte[]> changedKeys)
    implements TableReader {
  @Override
  public TableDefinition definition() {
    return table.definition();
  }

  @Override
  public byte @Nullable [] getRow(byte[] key) {
    requireUnchanged(!changedKeys.contains(key));
    return table.getRow(key);
  }

  @Override
  public Iterator<StoredRow> scanRows(KeyRange range, boolean descending) {
    byte[] key = changedKeys.ceiling(range.from());
    requireUnchanged(
        key == null || (range.to() != null && Arrays.compareUnsigned(key, range.to()) >= 0));
    return table.scanRows(range, descending);
  }

  @Override
  public @Nullable Iterator<StoredRow> scanIndex(IndexDefinition index, KeyRange range) {
    requireUnchanged(changedKeys.isEmpty());
    return table.scanIndex(index, range);
  }

  @Override
  public long highestAutoIncrement() {
    return table.highestAutoIncrement();
  }

  private static void requireUnchanged(boolean unchanged) {
    if (!unchanged) {
      throw new SqlException(SqlError.CONFLICT, "An unapplied log entry changes the rows read");
    }
  }
}
