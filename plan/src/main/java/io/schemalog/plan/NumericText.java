package io.schemalog.plan;

import io.schemalog.catalog.TypeKind;
import java.math.BigDecimal;

/** Converts a string that is compared with a computed number, if all of it is a number. */
record NumericText(Evaluator evaluator) {
  /**
   * Returns {@code text}, the value of {@code operand}, as {@code comparison} compares it with
   * {@code numericOperand}. It stays a string where the rules of {@link Comparisons} apply.
   */
  Object convertText(
      String text, Expression operand, Expression numericOperand, Expression.Call comparison) {
    BigDecimal number = isConvertible(operand, numericOperand) ? Numbers.parse(text) : null;
    if (number == null) {
      return text;
    }
    boolean isExact =
        comparison.operands().size() == 2
            && operand.isConstant()
            && !numericOperand.isConstant()
            && isDecimal(numericOperand);
    return isExact ? number : Double.valueOf(number.doubleValue());
  }

  private static boolean isConvertible(Expression operand, Expression numericOperand) {
    if (operand instanceof Expression.Field) {
      return false;
    }
    return !operand.isConstant()
        || !(numericOperand instanceof Expression.Field field)
        || (field.source() == Expression.Source.AGGREGATES
            && field.type().kind() != TypeKind.YEAR
            && field.type().kind() != TypeKind.BIT);
  }

  private boolean isDecimal(Expression expression) {
    return switch (expression) {
      case Expression.Field field -> field.type().kind() == TypeKind.DECIMAL;
      case Expression.Call call ->
          switch (call.operator()) {
            case DIVIDE -> true;
            case NEGATE, ADD, SUBTRACT, MULTIPLY, MODULO, COALESCE ->
                call.operands().stream().anyMatch(this::isDecimal);
            default -> false;
          };
      default ->
          evaluator.evaluate(expression, FieldValues.NONE) instanceof BigDecimal decimal
              && !Arithmetic.isUnsignedLiteral(decimal);
    };
  }
}
