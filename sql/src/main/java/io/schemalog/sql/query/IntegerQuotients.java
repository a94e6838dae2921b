package io.schemalog.sql.query;

import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * MySQL gives a quotient of nothing but placeholders the type of its context. Beside an integer,
 * {@code ? / ?} with integer arguments is therefore {@code ? DIV ?}.
 *
 * @param literalSlots the parameters for which some row of an INSERT has a literal
 */
record IntegerQuotients(Set<Expression> quotients, BitSet literalSlots) {
  /** Returns {@code shape} with an integer division for each of {@code quotients}. */
  static Shape rewriteShape(Shape shape, ScannedStatement scanned, Set<Expression> quotients) {
    if (quotients.isEmpty()) {
      return shape;
    }
    int[] slots = ParameterWalker.listSlots(shape, scanned);
    BitSet literalSlots = new BitSet();
    for (int index = 0; index < slots.length; index++) {
      if (!ScannedStatement.PLACEHOLDER.equals(scanned.values()[index])) {
        literalSlots.set(slots[index]);
      }
    }
    return shape.withStatement(
        new IntegerQuotients(quotients, literalSlots).rewriteStatement(shape.getStatement()));
  }

  private Statement rewriteStatement(Statement statement) {
    return switch (statement) {
      case Statement.Select select ->
          new Statement.Select(
              select.items(),
              select.aggregates(),
              rewriteSelection(select.selection()),
              select.distinct(),
              select.locking());
      case Statement.Delete delete -> new Statement.Delete(rewriteSelection(delete.selection()));
      case Statement.Update update ->
          new Statement.Update(
              rewriteAssignments(update.assignments()), rewriteSelection(update.selection()));
      case Statement.Insert insert ->
          new Statement.Insert(
              insert.columns(),
              insert.rows().stream().map(this::rewriteRow).toList(),
              rewriteAssignments(insert.onDuplicateKey()),
              insert.rowAliasReferences());
    };
  }

  private Statement.RowTemplate rewriteRow(Statement.RowTemplate row) {
    return new Statement.RowTemplate(
        rewriteExpressions(row.values()), row.firstParameter(), row.parameterCount());
  }

  private Statement.Selection rewriteSelection(Statement.Selection selection) {
    return new Statement.Selection(
        rewriteExpressions(selection.conditions()),
        selection.order(),
        selection.offset(),
        selection.limit());
  }

  private List<Statement.Assignment> rewriteAssignments(List<Statement.Assignment> assignments) {
    return assignments.stream()
        .map(assignment ->
            assignment.value() == null
                ? assignment
                : new Statement.Assignment(
                    assignment.column(), rewriteExpression(assignment.value())))
        .toList();
  }

  private List<Expression> rewriteExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::rewriteExpression).toList();
  }

  private Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return expression;
    }
    boolean truncates =
        call.operator() == Operator.DIVIDE && quotients.contains(call) && !hasLiteral(call);
    return new Expression.Call(
        truncates ? Operator.INTEGER_DIVIDE : call.operator(),
        rewriteExpressions(call.operands()),
        call.collation());
  }

  private boolean hasLiteral(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.operands().stream().anyMatch(this::hasLiteral)
        : expression instanceof Expression.Parameter(int slot) && literalSlots.get(slot);
  }
}
