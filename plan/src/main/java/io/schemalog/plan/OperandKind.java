package io.schemalog.plan;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** The kind of value that an expression has in every row, from which COALESCE takes its own. */
enum OperandKind {
  NULL("NULL"),
  NUMBER("a number"),
  DATE("a DATE"),
  DATETIME("a DATETIME"),
  TIME("a TIME"),
  STRING("a string");

  private final String label;

  OperandKind(String label) {
    this.label = label;
  }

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
          switch (evaluator.getConstant(expression)) {
            case null -> NULL;
            case Number _ -> NUMBER;
            case LocalDate _ -> DATE;
            case LocalDateTime _ -> DATETIME;
            case Duration _ -> TIME;
            default -> STRING;
          };
    };
  }

  /** Any mix of families is text. {@link OperandCheck} allows few of them. */
  private static OperandKind combineKinds(OperandKind first, OperandKind second) {
    if (first == NULL || second == NULL || first == second) {
      return first == NULL ? second : first;
    }
    return first.hasFamilyOf(second) ? DATETIME : STRING;
  }

  String getLabel() {
    return label;
  }

  /** Returns whether this is a number, a date or a time. */
  boolean isTyped() {
    return this != NULL && this != STRING;
  }

  boolean isDate() {
    return this == DATE || this == DATETIME;
  }

  boolean hasFamilyOf(OperandKind other) {
    return this == other || (isDate() && other.isDate());
  }
}
