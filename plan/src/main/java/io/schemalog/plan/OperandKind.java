package io.schemalog.plan;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** The kind of value that an expression has in every row, from which COALESCE takes its own. */
enum OperandKind {
  NULL,
  NUMBER,
  DATE,
  DATETIME,
  TIME,
  STRING;

  static OperandKind inferKind(Expression expression, Evaluator evaluator) {
    return switch (expression) {
      case Expression.Field field ->
          switch (field.type().family()) {
            case INTEGER, DECIMAL, FLOAT, DOUBLE, BIT, YEAR -> NUMBER;
            case STRING, BYTES, ENUM, SET, JSON -> STRING;
            case DATE -> DATE;
            case DATETIME -> DATETIME;
            case TIME -> TIME;
          };
      case Expression.Call call ->
          switch (call.operator()) {
            case COALESCE -> {
              OperandKind common = NULL;
              for (Expression operand : call.operands()) {
                evaluator.getMeter().addWork(1);
                common = combineKinds(common, inferKind(operand, evaluator));
              }
              yield common;
            }
            case CONCAT -> STRING;
            case WIDEN_TIME ->
                inferKind(call.operands().getFirst(), evaluator) == TIME ? TIME : DATETIME;
            case NOW -> DATETIME;
            case CURRENT_DATE -> DATE;
            default -> NUMBER;
          };
      default ->
          switch (evaluator.evaluate(expression, FieldValues.NONE)) {
            case null -> NULL;
            case Number _ -> NUMBER;
            case LocalDate _ -> DATE;
            case LocalDateTime _ -> DATETIME;
            case Duration _ -> TIME;
            default ->
                expression instanceof Expression.Parameter
                        && !evaluator.getParameters().hasTypedStrings()
                    ? NULL
                    : STRING;
          };
    };
  }

  /** Like {@link #inferKind}, but STRING for a COALESCE whose strings have no known type. */
  static OperandKind inferKnownKind(Expression expression, Evaluator evaluator) {
    return expression instanceof Expression.Call call
            && call.operator() == Operator.COALESCE
            && !evaluator.getParameters().hasTypedStrings()
        ? STRING
        : inferKind(expression, evaluator);
  }

  private static OperandKind combineKinds(OperandKind first, OperandKind second) {
    if (first == NULL || second == NULL || first == second) {
      return first == NULL ? second : first;
    } else if (!first.isTemporal() || !second.isTemporal()) {
      return STRING;
    } else if (first == TIME || second == TIME) {
      throw Refusals.create("COALESCE or IFNULL of a TIME and a date");
    }
    return DATETIME;
  }

  private boolean isTemporal() {
    return this == DATE || this == DATETIME || this == TIME;
  }

  boolean isDate() {
    return this == DATE || this == DATETIME;
  }
}
