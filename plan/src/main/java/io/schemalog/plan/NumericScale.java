package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The digits after the point that MySQL declares for an expression. Its value may have more: a
 * quotient, or a number that derives from a FLOAT(M,D) or DOUBLE(M,D) column.
 *
 * @param digitCount above {@link ColumnType#MAX_SCALE} if the scale is not fixed
 */
public record NumericScale(boolean isApproximate, int digitCount) {
  private static final NumericScale INTEGER = new NumericScale(false, 0);
  private static final NumericScale FLOATING = new NumericScale(true, ColumnType.MAX_SCALE + 1);

  /** The digits before the point of {@link Double#MAX_VALUE}. */
  private static final int MAX_DOUBLE_DIGITS = 309;

  public static NumericScale inferScale(
      Expression expression, Function<Expression.Parameter, @Nullable Object> parameterValues) {
    return switch (expression) {
      case Expression.Field field -> ofType(field.type());
      case Expression.Constant constant -> ofValue(constant.value());
      case Expression.Parameter parameter -> ofValue(parameterValues.apply(parameter));
      case Expression.Name name -> throw new IllegalArgumentException("unresolved " + name);
      case Expression.Call call ->
          switch (call.operator()) {
            case NEGATE, ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, COALESCE ->
                call.operands().stream()
                    .map(operand -> inferScale(operand, parameterValues))
                    .reduce((left, right) -> combineScales(call.operator(), left, right))
                    .orElseThrow();
            case CONCAT -> FLOATING;
            default -> INTEGER;
          };
    };
  }

  private static NumericScale ofType(ColumnType type) {
    return switch (type.family()) {
      case INTEGER, BIT, YEAR, DECIMAL -> new NumericScale(false, type.scale());
      case FLOAT, DOUBLE -> type.length() > 0 ? new NumericScale(true, type.scale()) : FLOATING;
      default -> FLOATING;
    };
  }

  /** Returns the type of a DOUBLE with this scale. */
  public ColumnType toApproximateType() {
    return isFixed()
        ? ColumnType.of(TypeKind.DOUBLE, MAX_DOUBLE_DIGITS + digitCount, digitCount)
        : ColumnType.DOUBLE;
  }

  public boolean isFixed() {
    return digitCount <= ColumnType.MAX_SCALE;
  }

  private static NumericScale ofValue(@Nullable Object value) {
    return switch (value) {
      case null -> INTEGER;
      case Long _, BinaryLiteral _ -> INTEGER;
      case BigDecimal decimal -> createExact(decimal.scale());
      default -> FLOATING;
    };
  }

  private static NumericScale combineScales(
      Operator operator, NumericScale left, NumericScale right) {
    int maxCount = Math.max(left.digitCount, right.digitCount);
    if (left.isApproximate || right.isApproximate) {
      return new NumericScale(
          true, maxCount + (operator == Operator.DIVIDE ? Arithmetic.DIVISION_SCALE_INCREMENT : 0));
    }
    return createExact(
        switch (operator) {
          case MULTIPLY -> left.digitCount + right.digitCount;
          case DIVIDE -> left.digitCount + Arithmetic.DIVISION_SCALE_INCREMENT;
          default -> maxCount;
        });
  }

  private static NumericScale createExact(int digitCount) {
    return new NumericScale(false, Math.min(digitCount, ColumnType.MAX_SCALE));
  }
}
