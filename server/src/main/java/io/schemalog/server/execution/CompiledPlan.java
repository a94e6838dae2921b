package io.schemalog.server.execution;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.OperandCheck;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanCodec;
import java.util.List;

/**
 * A decoded plan, with what can be derived from it before the parameters are known.
 *
 * @param selection empty for an INSERT
 * @param checkedConditions those that need an {@link OperandCheck}
 * @param returnsStoredRows whether the outputs are exactly the table's columns
 * @param assignsKey whether an assignment may change the primary key or a unique key
 */
record CompiledPlan(
    byte[] bytes,
    Plan plan,
    TableKeys keys,
    Plan.Selection selection,
    List<ColumnCondition> columnConditions,
    List<Expression> checkedConditions,
    boolean returnsStoredRows,
    boolean assignsKey) {

  static CompiledPlan compile(byte[] bytes, TableDefinition definition) {
    Plan plan = PlanCodec.decode(bytes, definition);
    TableKeys keys = TableKeys.of(definition);
    Plan.Selection selection =
        switch (plan) {
          case Plan.Select select -> select.selection();
          case Plan.Update update -> update.selection();
          case Plan.Delete delete -> delete.selection();
          case Plan.Insert _ -> new Plan.Selection(List.of(), List.of(), null, null);
        };
    return new CompiledPlan(
        bytes,
        plan,
        keys,
        selection,
        ColumnCondition.findAll(selection.conditions()),
        plan.kind().isWrite()
            ? selection.conditions()
            : selection.conditions().stream().filter(OperandCheck::appliesTo).toList(),
        plan instanceof Plan.Select select && isEveryColumn(select, definition),
        plan instanceof Plan.Update update && assignsKey(update, keys));
  }

  /** Must precede any other use of {@code evaluator}, whose arguments it may convert. */
  void checkOperands(Evaluator evaluator) {
    OperandCheck check = new OperandCheck(evaluator);
    for (int index = 0; index < checkedConditions.size(); index++) {
      check.checkExpression(checkedConditions.get(index));
    }
    List<Plan.Assignment> assignments =
        switch (plan) {
          case Plan.Update update -> update.assignments();
          case Plan.Insert insert -> insert.onDuplicateKey();
          case Plan.Select _, Plan.Delete _ -> List.of();
        };
    for (int index = 0; index < assignments.size(); index++) {
      check.checkAssignment(assignments.get(index));
    }
  }

  private static boolean isEveryColumn(Plan.Select select, TableDefinition definition) {
    List<Plan.Output> outputs = select.outputs();
    boolean matches =
        select.aggregates().isEmpty() && outputs.size() == definition.columns().size();
    for (int index = 0; matches && index < outputs.size(); index++) {
      matches =
          outputs.get(index).expression() instanceof Expression.Field field
              && field.ordinal() == index;
    }
    return matches;
  }

  private static boolean assignsKey(Plan.Update update, TableKeys keys) {
    for (Column column : keys.definition().columns()) {
      boolean assigned =
          column.onUpdateCurrentTimestamp()
              || update.assignments().stream()
                  .anyMatch(assignment -> assignment.column().columnId() == column.id());
      if (assigned && (column.autoIncrement() || keys.isInUniqueKey(column.id()))) {
        return true;
      }
    }
    return false;
  }
}
