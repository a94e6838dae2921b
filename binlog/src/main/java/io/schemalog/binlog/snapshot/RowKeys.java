package io.schemalog.binlog.snapshot;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** Identifies a table's rows by the bytes of their primary key, or else of all stored columns. */
final class RowKeys {
  private final boolean[] isKeyColumn;

  RowKeys(TableDefinition table) {
    List<Integer> primaryKey = table.primaryKeyOrdinals();
    isKeyColumn = new boolean[table.columns().size()];
    for (int ordinal = 0; ordinal < isKeyColumn.length; ordinal++) {
      isKeyColumn[ordinal] =
          primaryKey.isEmpty()
              ? !isVirtual(table.columns().get(ordinal))
              : primaryKey.contains(ordinal);
    }
  }

  static boolean isVirtual(Column column) {
    return column.generation() != null && !column.generation().endsWith("STORED");
  }

  /** Returns a value that is equal for the rows of one key. */
  ByteBuffer extractKey(byte[] row) {
    ByteWriter writer = new ByteWriter();
    RowCursor cursor = new RowCursor().reset(row);
    for (boolean isKey : isKeyColumn) {
      cursor.next();
      if (isKey) {
        cursor.copyField(writer);
      }
    }
    return ByteBuffer.wrap(writer.toByteArray());
  }
}
