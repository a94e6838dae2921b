package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions of several arguments, which evaluate only as many of them as they need. */
record ScalarFunctions(Evaluator evaluator) {
  /** The longest result of CONCAT, in characters. */
  private static final int MAX_CONCAT_LENGTH = 16 * 1024 * 1024;

  @Nullable Object evaluateCoalesce(List<Expression> operands, FieldValues row) {
    for (Expression operand : operands) {
      Object value = evaluator.evaluate(operand, row);
      if (value != null) {
        return value instanceof Number number ? widenNumber(number, operands, row) : value;
      }
    }
    return null;
  }

  /** Returns whether {@code expression} is a COALESCE that has a character string operand. */
  boolean isStringCoalesce(Expression expression) {
    return expression instanceof Expression.Call call
        && call.operator() == Operator.COALESCE
        && call.operands().stream().anyMatch(this::isString);
  }

  /**
   * Evaluates a COALESCE or one of its operands, and formats a number as its column displays it.
   */
  @Nullable Object evaluateCoalesceAsText(Expression expression, FieldValues row) {
    if (expression instanceof Expression.Call call && isStringCoalesce(call)) {
      for (Expression operand : call.operands()) {
        Object value = evaluateCoalesceAsText(operand, row);
        if (value != null) {
          return value;
        }
      }
      return null;
    }
    Object value = evaluator.evaluate(expression, row);
    if (!(value instanceof Number)) {
      return value;
    }
    ColumnType type = Evaluator.findType(expression);
    return type == null || type.kind() == TypeKind.BIT
        ? ValueText.format(
            value instanceof Float number ? Double.valueOf(number.doubleValue()) : value)
        : ValueText.format(value, type);
  }

  private boolean isString(Expression operand) {
    return switch (operand) {
      case Expression.Field field -> field.type().collation() != null;
      case Expression.Call call -> call.operator() == Operator.CONCAT || isStringCoalesce(call);
      default -> evaluator.evaluate(operand, FieldValues.NONE) instanceof String;
    };
  }

  @Nullable String evaluateConcat(List<Expression> operands, FieldValues row) {
    List<String> parts = new ArrayList<>(operands.size());
    long length = 0;
    for (Expression operand : operands) {
      Object value = evaluator.evaluate(operand, row);
      if (value == null) {
        return null;
      }
      ColumnType type = Evaluator.findType(operand);
      if (!(value instanceof String || value instanceof Long)
          || (type != null && type.kind() == TypeKind.BIT)) {
        throw Refusals.create("CONCAT of anything but strings and integers");
      }
      parts.add(type == null ? value.toString() : ValueText.format(value, type));
      length += parts.getLast().length();
      if (length > MAX_CONCAT_LENGTH) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "The result of CONCAT exceeds the limit of " + MAX_CONCAT_LENGTH + " characters");
      }
    }
    evaluator.checkComputedLength(length);
    return String.join("", parts);
  }

  /** COALESCE has the widest type among its operands, whichever of them supplies the value. */
  private Number widenNumber(Number number, List<Expression> operands, FieldValues row) {
    Number widened = number;
    for (Expression operand : operands) {
      ColumnType type = Evaluator.findType(operand);
      if (operand instanceof Expression.Call call) {
        // Evaluating an operand that is not needed could fail, so its own operands stand for it.
        widened =
            call.operator().isArithmetic() ? widenNumber(widened, call.operands(), row) : widened;
        continue;
      }
      Object sample =
          type == null ? evaluator.evaluate(operand, row) : ValueCoercion.getImplicitDefault(type);
      if (Numbers.isApproximate(widened)) {
        break;
      } else if (sample instanceof Number other && Numbers.isApproximate(other)) {
        widened = widened.doubleValue();
      } else if (sample instanceof BigDecimal other) {
        BigDecimal decimal = Numbers.toDecimal(widened);
        widened = decimal.setScale(Math.max(decimal.scale(), other.scale()));
      }
    }
    return widened;
  }
}
