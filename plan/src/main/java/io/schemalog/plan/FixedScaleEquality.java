package io.schemalog.plan;

import java.util.List;

/**
 * MySQL takes numbers that derive from FLOAT(M,D) and DOUBLE(M,D) columns for equal if they differ
 * only beyond their scale. See journal/bugs/fixed-scale-floats.md.
 *
 * @param isInCondition whether the comparison is part of WHERE, where MySQL converts a literal to
 *     the type of the column that it is compared with
 */
record FixedScaleEquality(Evaluator evaluator, boolean isInCondition) {
  /** Returns whether {@code expression} is a literal, with or without a sign. */
  static boolean isLiteral(Expression expression) {
    return expression instanceof Expression.Call call
        ? call.operator() == Operator.NEGATE && isLiteral(call.operands().getFirst())
        : expression.isConstant();
  }

  /**
   * Compares the different values of two {@code operands}, at least one of which is approximate.
   */
  boolean areEqual(List<Expression> operands, Object left, Object right) {
    Expression first = operands.getFirst();
    Expression second = operands.getLast();
    if (isInCondition && first instanceof Expression.Field field && isLiteral(second)) {
      return equalsLiteral(field, left, right);
    } else if (isInCondition && second instanceof Expression.Field field && isLiteral(first)) {
      return equalsLiteral(field, right, left);
    }
    NumericScale firstScale = evaluator.inferScale(first);
    NumericScale secondScale = evaluator.inferScale(second);
    return firstScale.isFixed()
        && secondScale.isFixed()
        && left instanceof Number one
        && right instanceof Number other
        && Math.abs(one.doubleValue() - other.doubleValue())
            < 5 / Math.pow(10, Math.max(firstScale.digitCount(), secondScale.digitCount()) + 1);
  }

  private static boolean equalsLiteral(Expression.Field field, Object value, Object literal) {
    return value instanceof Float stored
        && field.type().length() > 0
        && Comparisons.convertConstant(literal, field.type()) instanceof Number number
        && stored == (float) number.doubleValue();
  }
}
