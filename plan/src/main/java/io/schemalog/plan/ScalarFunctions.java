package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.ValueCoercion;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions of several arguments, which evaluate only as many of them as they need. */
record ScalarFunctions(Evaluator evaluator) {
  /** The longest result of CONCAT, in characters. */
  private static final int MAX_CONCAT_LENGTH = 16 * 1024 * 1024;

  /** Returns the first value that is not NULL, in the common type of all operands. */
  @Nullable Object evaluateCoalesce(Expression.Call call, FieldValues row) {
    for (Expression operand : call.operands()) {
      Object value = evaluator.evaluate(operand, row);
      if (value instanceof Number || value instanceof Temporal || value instanceof Duration) {
        return switch (OperandKind.inferKind(call, evaluator)) {
          case STRING -> new OperandText(evaluator).formatValue(value, operand);
          case NUMBER -> widenNumber((Number) value, call.operands(), row);
          case DATETIME -> value instanceof LocalDate date ? date.atStartOfDay() : value;
          case DATE, TIME, NULL -> value;
        };
      } else if (value != null) {
        return value;
      }
    }
    return null;
  }

  @Nullable String evaluateConcat(List<Expression> operands, FieldValues row) {
    List<String> parts = new ArrayList<>(operands.size());
    long length = 0;
    for (Expression operand : operands) {
      Object value = evaluator.evaluate(operand, row);
      if (value == null) {
        return null;
      }
      if (!(value instanceof String || value instanceof Number)) {
        throw Refusals.create("CONCAT of anything but strings and numbers");
      }
      parts.add(new OperandText(evaluator).formatValue(value, operand));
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
            call.operator().isArithmetic() || call.operator() == Operator.COALESCE
                ? widenNumber(widened, call.operands(), row)
                : widened;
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
