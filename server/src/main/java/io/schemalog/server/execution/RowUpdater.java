package io.schemalog.server.execution;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.ColumnValues;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.FieldValues;
import io.schemalog.plan.Plan;
import io.schemalog.plan.WorkMeter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies assignments to rows. Fields that are neither read nor assigned are copied as bytes. */
final class RowUpdater implements FieldValues {
  /** Validating a value for its column, above all as JSON, costs more than comparing it. */
  private static final int WORK_PER_ASSIGNED_CHARACTER = 8;

  private final List<Column> columns;
  private final List<Plan.Assignment> assignments;
  private final Evaluator evaluator;
  private final EncodedRow before;
  private final EncodedRow inserted;
  private final boolean[] assigned;
  private final @Nullable Object[] newValues;

  RowUpdater(TableDefinition definition, List<Plan.Assignment> assignments, Evaluator evaluator) {
    this.columns = definition.columns();
    this.assignments = assignments;
    this.evaluator = evaluator;
    this.before = new EncodedRow(evaluator.getMeter());
    this.inserted = new EncodedRow(evaluator.getMeter());
    this.assigned = new boolean[columns.size()];
    this.newValues = new Object[columns.size()];
  }

  /** Sets the row that VALUES() reads. */
  void setInsertedRow(byte[] row) {
    inserted.reset(row);
  }

  /** Returns the updated row, or null if the assignments change nothing. */
  byte @Nullable [] updateRow(byte[] row) {
    before.reset(row);
    Arrays.fill(assigned, false);
    long assignedLength = 0;
    for (Plan.Assignment assignment : assignments) {
      int ordinal = assignment.column().ordinal();
      newValues[ordinal] = computeValue(assignment.value(), columns.get(ordinal));
      assigned[ordinal] = true;
      assignedLength += WorkMeter.measureValue(newValues[ordinal]);
      RowLocks.checkSize(assignedLength, evaluator.getMemory());
    }
    byte[] after = encodeRow(row);
    if (Arrays.equals(row, after)) {
      return null;
    }
    return assignUpdateTimes() ? encodeRow(row) : after;
  }

  @Override
  public @Nullable Object getValue(Expression.Field field) {
    if (field.source() == Expression.Source.INSERTED) {
      return inserted.getValue(field);
    }
    return assigned[field.ordinal()] ? newValues[field.ordinal()] : before.getValue(field);
  }

  private @Nullable Object computeValue(@Nullable Expression expression, Column column) {
    if (expression == null) {
      return ColumnValues.getDefault(column, evaluator);
    }
    Object value = evaluator.evaluate(expression, this);
    evaluator
        .getMeter()
        .addWork((long) WORK_PER_ASSIGNED_CHARACTER * WorkMeter.measureValue(value));
    long bufferBytes = ConversionMemory.reserveBuffers(value, column, evaluator.getMemory());
    Object converted =
        value != null
                && expression instanceof Expression.Field field
                && convertsLikeAlter(field.type(), column.type())
            ? TypeConversion.convert(value, field.type(), column.type(), column.name())
            : ColumnValues.coerce(value, column);
    if (bufferBytes > 0) {
      evaluator.getMemory().release(bufferBytes);
    }
    return converted;
  }

  /**
   * Returns whether MySQL copies between the columns as ALTER TABLE does, rather than as INSERT.
   */
  private static boolean convertsLikeAlter(ColumnType source, ColumnType target) {
    return switch (source.family()) {
      case INTEGER, DECIMAL, FLOAT, DOUBLE ->
          switch (target.family()) {
            case STRING, BYTES -> target.kind().isLargeObject();
            case BIT, ENUM, SET, JSON -> false;
            default -> true;
          };
      case STRING, BYTES -> target.kind() != TypeKind.BIT;
      default -> true;
    };
  }

  /** Applies ON UPDATE CURRENT_TIMESTAMP, and returns whether any column has it. */
  private boolean assignUpdateTimes() {
    boolean found = false;
    for (int ordinal = 0; ordinal < assigned.length; ordinal++) {
      Column column = columns.get(ordinal);
      if (column.onUpdateCurrentTimestamp() && !assigned[ordinal]) {
        newValues[ordinal] = evaluator.getCurrentTime(column.type().scale());
        assigned[ordinal] = true;
        found = true;
      }
    }
    return found;
  }

  private byte[] encodeRow(byte[] row) {
    ByteWriter writer = new ByteWriter(row.length + 32);
    RowCursor cursor = new RowCursor().reset(row);
    for (int ordinal = 0; ordinal < assigned.length; ordinal++) {
      cursor.next();
      if (assigned[ordinal]) {
        RowCodec.writeValue(newValues[ordinal], columns.get(ordinal).type(), writer);
      } else {
        cursor.copyField(writer);
      }
    }
    return writer.toByteArray();
  }
}
