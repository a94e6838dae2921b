package io.schemalog.server.execution;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.Expression;
import io.schemalog.plan.FieldValues;
import io.schemalog.plan.WorkMeter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the fields that an expression asks for from an encoded row, and decodes no others. */
final class EncodedRow implements FieldValues {
  /** A longer field is decoded once for each row, however many expressions read it. */
  private static final int MAX_UNCACHED_FIELD_BYTES = 256;

  private static final byte[] NO_FIELDS = {};

  private final RowCursor cursor = new RowCursor();
  private final WorkMeter meter;
  private @Nullable Map<Integer, @Nullable Object> longValuesByOrdinal;

  EncodedRow(WorkMeter meter) {
    this.meter = meter;
  }

  EncodedRow reset(byte[] row) {
    cursor.reset(row);
    longValuesByOrdinal = null;
    return this;
  }

  /** Drops the references to the row and to its decoded values. */
  void clear() {
    reset(NO_FIELDS);
  }

  @Override
  public @Nullable Object getValue(Expression.Field field) {
    seekField(field);
    if (cursor.isNull() || cursor.length() <= MAX_UNCACHED_FIELD_BYTES) {
      return cursor.getValue(field.type());
    }
    if (longValuesByOrdinal == null) {
      longValuesByOrdinal = new HashMap<>();
    }
    return longValuesByOrdinal.computeIfAbsent(
        field.ordinal(),
        _ -> {
          meter.addWork(cursor.length());
          return cursor.getValue(field.type());
        });
  }

  void copyField(Expression.Field field, ByteWriter writer) {
    seekField(field);
    cursor.copyField(writer);
  }

  /** A seek may have to pass every earlier field. */
  private void seekField(Expression.Field field) {
    meter.addWork(1L + field.ordinal());
    cursor.seek(field.ordinal());
  }
}
