package io.schemalog.server.execution;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.Expression;
import io.schemalog.plan.FieldValues;
import org.jspecify.annotations.Nullable;

/** Reads the fields that an expression asks for from an encoded row, and decodes no others. */
final class EncodedRow implements FieldValues {
  private final RowCursor cursor = new RowCursor();

  EncodedRow reset(byte[] row) {
    cursor.reset(row);
    return this;
  }

  @Override
  public @Nullable Object getValue(Expression.Field field) {
    return cursor.seek(field.ordinal()).getValue(field.type());
  }

  void copyField(Expression.Field field, ByteWriter writer) {
    cursor.seek(field.ordinal()).copyField(writer);
  }
}
