package io.schemalog.server.execution;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.plan.ColumnValues;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import io.schemalog.plan.WorkMeter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs an INSERT, one row after another, each seeing the earlier ones. */
final class InsertExecution implements Execution {
  private final Plan.Insert plan;
  private final Parameters parameters;
  private final Evaluator evaluator;
  private final ChangeSet changes;
  private final TableDefinition definition;
  private final int autoIncrementOrdinal;
  private final RowUpdater updater;
  private final @Nullable Object[] omittedValues;
  private int rowIndex;
  private long affectedRows;
  private boolean hasWritten;
  private boolean hasRequestedId;
  private long firstGeneratedId;
  private long lastRowId;

  InsertExecution(Plan.Insert plan, Parameters parameters, Evaluator evaluator, ChangeSet changes) {
    this.plan = plan;
    this.parameters = parameters;
    this.evaluator = evaluator;
    this.changes = changes;
    this.definition = changes.keys().definition();
    this.autoIncrementOrdinal = changes.keys().autoIncrementOrdinal();
    this.updater = new RowUpdater(definition, plan.onDuplicateKey(), evaluator);
    this.omittedValues = computeOmittedValues(plan, definition.columns(), evaluator);
  }

  @Override
  public @Nullable ExecutionResult resume(int rowBudget) {
    List<@Nullable Object[]> rows = parameters.rows();
    for (int count = 0; count < rowBudget && rowIndex < rows.size(); count++) {
      insertRow(coerceValues(rows.get(rowIndex++)));
    }
    if (rowIndex < rows.size()) {
      return null;
    }
    // As in MySQL's OK packet: the first generated value, or else the last row's own. If one of
    // several rows asked for a value, the router could not tell the two apart, so it gets only the
    // first.
    boolean reportsLastRow = hasWritten && !(hasRequestedId && rows.size() > 1);
    long lastInsertId = firstGeneratedId != 0 ? firstGeneratedId : reportsLastRow ? lastRowId : 0;
    return changes.finish(affectedRows, lastInsertId);
  }

  private static @Nullable Object[] computeOmittedValues(
      Plan.Insert plan, List<Column> columns, Evaluator evaluator) {
    boolean[] listed = new boolean[columns.size()];
    for (Expression.Field field : plan.columns()) {
      listed[field.ordinal()] = true;
    }
    @Nullable Object[] values = new Object[columns.size()];
    for (int ordinal = 0; ordinal < values.length; ordinal++) {
      if (!listed[ordinal] && !columns.get(ordinal).autoIncrement()) {
        values[ordinal] = ColumnValues.getDefault(columns.get(ordinal), evaluator);
      }
    }
    return values;
  }

  private @Nullable Object[] coerceValues(@Nullable Object[] given) {
    if (given.length != plan.columns().size()) {
      throw new MalformedDataException(
          "expected " + plan.columns().size() + " values in a row, found " + given.length);
    }
    @Nullable Object[] values = omittedValues.clone();
    long rowLength = 0;
    try {
      for (int index = 0; index < given.length; index++) {
        int ordinal = plan.columns().get(index).ordinal();
        Column column = definition.columns().get(ordinal);
        if (Parameters.DEFAULT.equals(given[index])) {
          values[ordinal] = ColumnValues.getDefault(column, evaluator);
        } else if (given[index] != null || !column.autoIncrement()) {
          values[ordinal] = coerceValue(given[index], column);
        }
        rowLength += WorkMeter.measureValue(values[ordinal]);
        RowLocks.checkSize(rowLength, evaluator.getMemory());
      }
    } catch (SqlException invalid) {
      if (invalid.error() == SqlError.NULL_NOT_ALLOWED
          || invalid.error() == SqlError.NO_DEFAULT_FOR_COLUMN) {
        throw invalid;
      }
      throw new SqlException(
          invalid.error(), invalid.getMessage() + " at row " + rowIndex, invalid);
    }
    return values;
  }

  private @Nullable Object coerceValue(@Nullable Object value, Column column) {
    long bufferBytes = ConversionMemory.reserveBuffers(value, column, evaluator.getMemory());
    Object coerced = ColumnValues.coerce(value, column);
    if (bufferBytes > 0) {
      evaluator.getMemory().release(bufferBytes);
    }
    return coerced;
  }

  private void insertRow(@Nullable Object[] values) {
    boolean generatesId =
        autoIncrementOrdinal >= 0
            && ColumnValues.requestsGeneratedValue(
                values[autoIncrementOrdinal],
                definition.columns().get(autoIncrementOrdinal),
                parameters.storesZeroKey());
    if (generatesId) {
      hasRequestedId = true;
      values[autoIncrementOrdinal] =
          changes.generateAutoIncrement(definition.columns().get(autoIncrementOrdinal));
    }
    byte[] row = RowCodec.encode(definition.columnTypes(), values);
    StoredRow duplicate = plan.onDuplicateKey().isEmpty() ? null : changes.findDuplicate(row);
    if (duplicate != null) {
      updateDuplicate(duplicate, row);
      return;
    }
    changes.insertRow(row);
    affectedRows++;
    hasWritten = true;
    lastRowId = readId(row);
    if (generatesId && firstGeneratedId == 0) {
      firstGeneratedId = lastRowId;
    }
  }

  private void updateDuplicate(StoredRow duplicate, byte[] insertedRow) {
    updater.setInsertedRow(insertedRow);
    byte[] after = updater.updateRow(duplicate.row());
    if (after == null) {
      changes.lockRow(duplicate.key());
      affectedRows += parameters.countFoundRows() ? 1 : 0;
    } else {
      changes.updateRow(duplicate, after);
      affectedRows += 2;
      hasWritten = true;
    }
    lastRowId = readId(after == null ? duplicate.row() : after);
  }

  private long readId(byte[] row) {
    return autoIncrementOrdinal < 0
        ? 0
        : new RowCursor().reset(row).seek(autoIncrementOrdinal).getLong();
  }
}
