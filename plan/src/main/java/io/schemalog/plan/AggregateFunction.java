package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The aggregate functions, as folds over values. Ordinals are encoded: only append constants. */
public enum AggregateFunction {
  COUNT,
  SUM,
  MIN,
  MAX;

  /** Returns the value over no rows. */
  public @Nullable Object getInitialValue() {
    return this == COUNT ? Long.valueOf(0) : null;
  }

  /** Adds one row's {@code value} to {@code state}. */
  public @Nullable Object accumulate(
      @Nullable Object state, @Nullable Object value, Collation collation) {
    return combine(state, this == COUNT && value != null ? Long.valueOf(1) : value, collation);
  }

  /** Combines the values over two disjoint sets of rows, comparing strings in {@code collation}. */
  public @Nullable Object combine(
      @Nullable Object left, @Nullable Object right, Collation collation) {
    if (left == null || right == null) {
      Object only = left == null ? right : left;
      return this == SUM && only instanceof Long integer ? BigDecimal.valueOf(integer) : only;
    }
    return switch (this) {
      case COUNT -> Long.valueOf((Long) left + (Long) right);
      case SUM -> add(Arithmetic.toOperand(left, null), Arithmetic.toOperand(right, null));
      case MIN -> Comparisons.compare(left, null, right, null, collation) <= 0 ? left : right;
      case MAX -> Comparisons.compare(left, null, right, null, collation) >= 0 ? left : right;
    };
  }

  /** A sum of integers is DECIMAL, so it cannot overflow as BIGINT does. */
  private static @Nullable Object add(Number left, Number right) {
    return Arithmetic.apply(
        Operator.ADD, left instanceof Double ? left : Numbers.toDecimal(left), right);
  }
}
