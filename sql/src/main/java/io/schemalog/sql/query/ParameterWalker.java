package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Expression;
import io.schemalog.sql.query.syntax.ScannedStatement;
import io.schemalog.sql.query.syntax.Statement;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Visits the expressions of a statement whose parameters take their types from their context.
 *
 * @param visitor gets each expression, and the column that it is stored in or null for a condition
 */
record ParameterWalker(
    TableDefinition definition, BiConsumer<Expression, @Nullable String> visitor) {
  /** Returns the shape's parameter index for each of the statement's values. */
  static int[] listSlots(Shape shape, ScannedStatement scanned) {
    int[] slots = new int[scanned.values().length];
    int index = 0;
    if (shape.getStatement() instanceof Statement.Insert insert) {
      for (int templateIndex : scanned.rowTemplates()) {
        Statement.RowTemplate template = insert.rows().get(templateIndex);
        for (int offset = 0; offset < template.parameterCount(); offset++) {
          slots[index++] = template.firstParameter() + offset;
        }
      }
    }
    for (; index < slots.length; index++) {
      slots[index] = shape.getParameterCount() - slots.length + index;
    }
    return slots;
  }

  /** Returns a value for each parameter index: a placeholder if any row of a template has one. */
  static @Nullable Object[] listSlotValues(Shape shape, ScannedStatement scanned) {
    int[] slots = listSlots(shape, scanned);
    @Nullable Object[] slotValues = new Object[shape.getParameterCount()];
    for (int index = 0; index < slots.length; index++) {
      if (!ScannedStatement.PLACEHOLDER.equals(slotValues[slots[index]])) {
        slotValues[slots[index]] = scanned.values()[index];
      }
    }
    return slotValues;
  }

  void visitStatement(Statement statement) {
    switch (statement) {
      case Statement.Select select -> visitConditions(select.selection());
      case Statement.Delete delete -> visitConditions(delete.selection());
      case Statement.Update update -> {
        visitAssignments(update.assignments());
        visitConditions(update.selection());
      }
      case Statement.Insert insert -> {
        visitRows(insert);
        visitAssignments(insert.onDuplicateKey());
      }
    }
  }

  private void visitRows(Statement.Insert insert) {
    List<String> columns =
        insert.columns() != null
            ? insert.columns()
            : definition.columns().stream().map(Column::name).toList();
    for (Statement.RowTemplate row : insert.rows()) {
      for (int index = 0; index < Math.min(columns.size(), row.values().size()); index++) {
        visitor.accept(row.values().get(index), columns.get(index));
      }
    }
  }

  private void visitAssignments(List<Statement.Assignment> assignments) {
    for (Statement.Assignment assignment : assignments) {
      if (assignment.value() != null) {
        visitor.accept(assignment.value(), assignment.column());
      }
    }
  }

  private void visitConditions(Statement.Selection selection) {
    selection.conditions().forEach(condition -> visitor.accept(condition, null));
  }
}
