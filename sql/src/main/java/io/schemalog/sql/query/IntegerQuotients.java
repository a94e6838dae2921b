package io.schemalog.sql.query;

import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.sql.query.syntax.ScannedStatement;
import io.schemalog.sql.query.syntax.StatementRewriter;
import java.util.BitSet;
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
        new StatementRewriter(new IntegerQuotients(quotients, literalSlots)::rewriteExpression)
            .rewriteStatement(shape.getStatement()));
  }

  private Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return expression;
    }
    boolean truncates =
        call.operator() == Operator.DIVIDE && quotients.contains(call) && !hasLiteral(call);
    return new Expression.Call(
        truncates ? Operator.INTEGER_DIVIDE : call.operator(),
        call.operands().stream().map(this::rewriteExpression).toList(),
        call.collation());
  }

  private boolean hasLiteral(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.operands().stream().anyMatch(this::hasLiteral)
        : expression instanceof Expression.Parameter(int slot) && literalSlots.get(slot);
  }
}
