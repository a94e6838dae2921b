package io.schemalog.server.execution;

import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Plan;
import io.schemalog.plan.ResultRows;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a SELECT: projects or aggregates the selected rows. */
final class SelectExecution implements Execution, RowSelector.Sink {
  private static final Object[] NO_AGGREGATES = {};

  private final Plan.Select plan;
  private final boolean returnsStoredRows;
  private final Evaluator evaluator;
  private final ResultRows result;
  private final RowSelector selector;
  private final @Nullable Object[] aggregateValues;
  private final StatementMemory memory;
  private final @Nullable RowLocks locks;
  private final EncodedRow row;
  private final SelectedColumns columns;
  private long aggregateLength;

  SelectExecution(Plan.Select plan, CompiledPlan compiled, Evaluator evaluator, TableReader table) {
    this.plan = plan;
    this.returnsStoredRows = compiled.returnsStoredRows();
    this.evaluator = evaluator;
    this.memory = evaluator.getMemory();
    this.row = new EncodedRow(evaluator.getMeter());
    long offset = evaluator.evaluateRowCount(plan.selection().offset(), 0);
    long limit = evaluator.evaluateRowCount(plan.selection().limit(), Integer.MAX_VALUE);
    KeyCodec distinctCodec =
        plan.distinct()
            ? evaluator.createDistinctCodec(plan.outputs().stream().map(Plan.Output::type).toList())
            : null;
    this.result =
        plan.partial()
            ? new ResultRows(distinctCodec, 0, offset + limit, memory)
            : new ResultRows(distinctCodec, offset, limit, memory);
    boolean aggregated = !plan.aggregates().isEmpty();
    long neededRowCount = plan.distinct() || aggregated ? Long.MAX_VALUE : offset + limit;
    this.selector = new RowSelector(compiled, evaluator, table, neededRowCount);
    this.aggregateValues = aggregated ? new Object[plan.aggregates().size()] : NO_AGGREGATES;
    for (int index = 0; index < aggregateValues.length; index++) {
      aggregateValues[index] = plan.aggregates().get(index).function().getInitialValue();
    }
    this.columns =
        new SelectedColumns(
            plan,
            evaluator.getParameters(),
            offset > 0 || (plan.partial() && plan.selection().limit() != null));
    this.locks = plan.locking() ? new RowLocks(memory) : null;
  }

  @Override
  public @Nullable ExecutionResult resume(int rowBudget) {
    if (!selector.feedRows(this, rowBudget)) {
      return null;
    }
    if (aggregateValues.length > 0) {
      ByteWriter output = new ByteWriter();
      for (Plan.Output column : plan.outputs()) {
        Object value =
            evaluator.evaluate(column.expression(), field -> aggregateValues[field.ordinal()]);
        ResultRows.writeField(value, column.type(), output);
        ResultRows.checkSize(output.size(), memory);
      }
      result.addRow(output.array(), 0, output.size());
    }
    return new ExecutionResult.Rows(
        result.rowCount(), result.finish(), locks == null ? List.of() : locks.getKeys(), columns);
  }

  @Override
  public @Nullable RowPredicate createPredicate(byte[] parameters) {
    return selector.createPredicate(parameters);
  }

  @Override
  public int getResultBytes() {
    return result.getByteCount();
  }

  @Override
  public void suspend() {
    row.clear();
    selector.suspend();
  }

  @Override
  public boolean isFull() {
    return result.isFull();
  }

  @Override
  public void acceptRow(StoredRow stored) {
    if (locks != null) {
      locks.addKey(stored.key(), 0);
    }
    if (returnsStoredRows) {
      result.addRow(stored.row(), 0, stored.row().length);
    } else if (aggregateValues.length > 0) {
      accumulateRow(stored.row());
    } else {
      projectRow(stored.row());
    }
  }

  private void accumulateRow(byte[] stored) {
    row.reset(stored);
    long previousLength = aggregateLength;
    aggregateLength = 0;
    for (int index = 0; index < aggregateValues.length; index++) {
      Plan.Aggregate aggregate = plan.aggregates().get(index);
      Object value = evaluator.evaluate(aggregate.argument(), row);
      aggregateValues[index] =
          aggregate
              .function()
              .accumulate(
                  aggregateValues[index], value, evaluator.getCollation(aggregate.argument()));
      aggregateLength += WorkMeter.measureValue(aggregateValues[index]);
      ResultRows.checkSize(aggregateLength, memory);
    }
    memory.chargeRetainedValues(aggregateLength - previousLength);
  }

  private void projectRow(byte[] stored) {
    row.reset(stored);
    ByteWriter output = new ByteWriter(Math.min(stored.length, 256));
    for (Plan.Output column : plan.outputs()) {
      if (column.expression() instanceof Expression.Field field) {
        row.copyField(field, output);
      } else {
        ResultRows.writeField(evaluator.evaluate(column.expression(), row), column.type(), output);
      }
      ResultRows.checkSize(output.size(), memory);
    }
    evaluator.getMeter().addWork(output.size());
    result.addRow(output.array(), 0, output.size());
  }
}
