package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueText;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.LocalDateTime;

/** Formats the operands of functions that return strings, with the digits that MySQL gives them. */
record OperandText(Evaluator evaluator) {
  String formatValue(Object value, Expression operand) {
    if (operand instanceof Expression.Field field && field.type().kind() == TypeKind.BIT) {
      throw Refusals.create("using a BIT column as a string");
    } else if (operand instanceof Expression.Field field
        && field.source() != Expression.Source.AGGREGATES) {
      return ValueText.format(value, field.type());
    }
    return switch (value) {
      case Number number -> formatNumber(number, evaluator.inferScale(operand));
      case LocalDateTime _, Duration _ ->
          ValueText.format(value, ColumnType.of(TypeKind.DATETIME, 0, inferTimeScale(operand)));
      default -> ValueText.format(value);
    };
  }

  private static String formatNumber(Number number, NumericScale scale) {
    if (!Numbers.isApproximate(number)) {
      return scale.isFixed()
          ? Numbers.toDecimal(number)
              .setScale(scale.digitCount(), RoundingMode.HALF_UP)
              .toPlainString()
          : ValueText.format(number);
    }
    return ValueText.format(number.doubleValue(), scale.toApproximateType());
  }

  private int inferTimeScale(Expression expression) {
    return switch (expression) {
      case Expression.Field field -> field.type().scale();
      case Expression.Call call
          when call.operator() == Operator.NOW || call.operator() == Operator.WIDEN_TIME ->
          evaluator.evaluateTimeScale(call.operands().getLast(), FieldValues.NONE);
      case Expression.Call call ->
          call.operands().stream().mapToInt(this::inferTimeScale).max().orElse(0);
      default ->
          evaluator.evaluate(expression, FieldValues.NONE) == null ? 0 : Evaluator.MAX_TIME_SCALE;
    };
  }
}
