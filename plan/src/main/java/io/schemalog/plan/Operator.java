package io.schemalog.plan;

/** The operators and scalar functions. Ordinals are encoded: only append constants. */
public enum Operator {
  AND(2, Integer.MAX_VALUE),
  OR(2, Integer.MAX_VALUE),
  XOR(2, 2),
  NOT(1, 1),
  IS_NULL(1, 1),
  IS_TRUE(1, 1),
  EQUAL(2, 2),
  NULL_SAFE_EQUAL(2, 2),
  NOT_EQUAL(2, 2),
  LESS(2, 2),
  LESS_OR_EQUAL(2, 2),
  GREATER(2, 2),
  GREATER_OR_EQUAL(2, 2),
  IN(2, Integer.MAX_VALUE),
  BETWEEN(3, 3),
  LIKE(2, 2),
  NEGATE(1, 1),
  ADD(2, 2),
  SUBTRACT(2, 2),
  MULTIPLY(2, 2),
  DIVIDE(2, 2),
  INTEGER_DIVIDE(2, 2),
  MODULO(2, 2),
  COALESCE(1, Integer.MAX_VALUE),
  CONCAT(1, Integer.MAX_VALUE),
  /** The operand is the number of fractional digits. */
  NOW(1, 1),
  CURRENT_DATE(0, 0),
  /**
   * Converts a date to DATETIME, and gives it or a TIME the second operand's number of fractional
   * digits. It has no SQL syntax.
   */
  WIDEN_TIME(2, 2);

  private final int minOperandCount;
  private final int maxOperandCount;

  Operator(int minOperandCount, int maxOperandCount) {
    this.minOperandCount = minOperandCount;
    this.maxOperandCount = maxOperandCount;
  }

  public boolean acceptsOperandCount(int count) {
    return count >= minOperandCount && count <= maxOperandCount;
  }

  /** Returns whether the operands are compared, which needs their collation. */
  public boolean isComparison() {
    return compareTo(EQUAL) >= 0 && compareTo(LIKE) <= 0;
  }

  public boolean isArithmetic() {
    return compareTo(NEGATE) >= 0 && compareTo(MODULO) <= 0;
  }
}
