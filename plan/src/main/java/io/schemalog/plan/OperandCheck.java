package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The allow-list for the operands of IN, BETWEEN and COALESCE, and of comparisons with COALESCE. It
 * runs before any row is read, so a refusal (1235) does not depend on the data. See
 * journal/operand-allow-list.md.
 *
 * <p>The operands have one family: numbers, dates, times or strings. {@link ConstantCheck} says
 * which constants may stand for a value of that family, and converts the arguments among them.
 */
public final class OperandCheck {
  private static final String COALESCE = "COALESCE or IFNULL";
  private static final Expression ANY_INTEGER = new Expression.Constant(0L);
  private static final Expression NULL = new Expression.Constant(null);

  private final Evaluator evaluator;
  private final ConstantCheck constants;

  public OperandCheck(Evaluator evaluator) {
    this.evaluator = evaluator;
    this.constants = new ConstantCheck(evaluator);
  }

  /** Returns false if checking {@code expression} in a read has no effect. */
  public static boolean appliesTo(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return false;
    }
    return switch (call.operator()) {
      case IN, BETWEEN, COALESCE -> true;
      default ->
          (call.operator().isComparison() && !hasField(call.operands()))
              || (call.operator().isComparison()
                  && call.operands().stream()
                      .anyMatch(
                          operand -> Alternatives.hasColumn(operand, OperandCheck::isTemporal)))
              || call.operands().stream().anyMatch(OperandCheck::appliesTo);
    };
  }

  /** Throws error 1235 if {@code expression} has operands that are not allowed. */
  public void checkExpression(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return;
    } else if (Alternatives.isCoalesce(call)) {
      checkCoalesce(Alternatives.list(call));
      return;
    }
    boolean takesText = call.operator() == Operator.LIKE || call.operator() == Operator.CONCAT;
    for (Expression operand : call.operands()) {
      checkExpression(operand);
      if (takesText) {
        checkUseAsText(operand);
      }
    }
    if (call.operator().isComparison() && !takesText) {
      checkComparison(call);
    }
  }

  /** Like {@link #checkExpression}, for a value that is stored. */
  public void checkAssignment(Plan.Assignment assignment) {
    Expression value = assignment.value();
    if (!(value instanceof Expression.Call)) {
      return;
    }
    checkExpression(value);
    if (Alternatives.isCoalesce(value)) {
      checkStoredCoalesce(value, assignment.column());
    }
  }

  private void checkStoredCoalesce(Expression coalesce, Expression.Field column) {
    List<Expression> alternatives = Alternatives.list(coalesce);
    OperandKind kind = inferKind(coalesce);
    OperandKind columnKind = inferKind(column);
    if (alternatives.stream().allMatch(constants::isArgument)) {
      // MySQL gives these placeholders the type of the column.
      checkCoalesce(Stream.concat(alternatives.stream(), Stream.of(column)).toList());
    } else if (kind.isTyped() && columnKind == OperandKind.STRING) {
      checkUseAsText(coalesce);
      if (alternatives.stream()
              .filter(alternative -> inferKind(alternative).isTyped())
              .map(
                  alternative -> List.of(inferKind(alternative), evaluator.inferScale(alternative)))
              .distinct()
              .count()
          > 1) {
        throw Refusals.create("storing " + COALESCE + " of different types as a string");
      }
    } else if (kind.isTyped() && !kind.hasFamilyOf(columnKind)) {
      throw Refusals.create(
          "storing %s of %s as %s".formatted(COALESCE, kind.getLabel(), columnKind.getLabel()));
    }
  }

  private void checkCoalesce(List<Expression> alternatives) {
    alternatives.forEach(this::checkExpression);
    Expression typed = findTypedOperand(alternatives);
    if (typed == null) {
      return;
    }
    boolean hasTextColumn = alternatives.stream().anyMatch(this::isComputedText);
    boolean hasLabels =
        alternatives.stream()
            .anyMatch(each -> Alternatives.hasColumn(each, type -> !type.labels().isEmpty()));
    for (Expression alternative : alternatives) {
      OperandKind kind = inferKind(alternative);
      if (hasTextColumn) {
        if (kind.isTyped() && (hasLabels || !constants.isSmallInteger(alternative))) {
          throw createRefusal(COALESCE, kind, OperandKind.STRING);
        }
      } else if (kind != OperandKind.STRING) {
        checkTypedOperand(alternative, typed, COALESCE);
      } else if (constants.isArgument(alternative)) {
        checkStringArgument(alternative, typed, alternatives);
      } else if (alternatives.stream().anyMatch(constants::isArgument)) {
        throw Refusals.create(
            COALESCE + " of an argument, a string literal and " + inferKind(typed).getLabel());
      } else {
        constants.checkFallbackText(alternative, typed, COALESCE);
      }
    }
  }

  private void checkStringArgument(
      Expression argument, Expression typed, List<Expression> alternatives) {
    if (typed.isConstant() && alternatives.contains(NULL)) {
      throw Refusals.create(COALESCE + " of a string argument, NULL and another constant");
    } else if (!constants.isArgument(typed)) {
      var _ = constants.convertString(argument, typed, COALESCE);
    }
  }

  /** The digits of the result would depend on the type that MySQL derives for a placeholder. */
  private void checkUseAsText(Expression operand) {
    if (Alternatives.isCoalesce(operand)
        && !operand.isConstant()
        && inferKind(operand).isTyped()
        && inferKind(operand) != OperandKind.DATE
        && Alternatives.list(operand).stream().anyMatch(constants::isArgument)) {
      throw Refusals.create(
          "using %s of an argument and %s as a string"
              .formatted(COALESCE, inferKind(operand).getLabel()));
    }
  }

  private void checkComparison(Expression.Call call) {
    List<Expression> operands = call.operands();
    Expression typed = findTypedOperand(operands);
    if (typed == null) {
      return;
    }
    boolean isList = call.operator() == Operator.IN || call.operator() == Operator.BETWEEN;
    if (!isList
        && !Alternatives.isCoalesce(operands.get(0))
        && !Alternatives.isCoalesce(operands.get(1))) {
      checkPlainComparison(operands, typed);
      return;
    }
    String name = isList ? call.operator().name() : "a comparison";
    boolean comparesAsText = isList && checkList(call, typed);
    // No row equals an argument of such a list that is out of range, even if MySQL wraps it around.
    boolean isIntegerList =
        call.operator() == Operator.IN
            && operands.getFirst() instanceof Expression.Field field
            && field.type().family() == TypeKind.Family.INTEGER;
    for (Expression operand : operands) {
      if (Alternatives.isCoalesce(operand) && !comparesAsText) {
        checkComparedCoalesce(operand, typed, name);
      }
      if (inferKind(operand) != OperandKind.STRING) {
        checkTypedOperand(operand, isIntegerList ? ANY_INTEGER : typed, name);
      } else if (operand.isConstant()) {
        var _ = constants.convertString(operand, isIntegerList ? ANY_INTEGER : typed, name);
      } else {
        checkComputedText(operand, typed, name, operands.size() == 2 && !typed.isConstant());
      }
    }
  }

  /** Applies the rules for two operands, which MySQL converts in a documented way. */
  private void checkPlainComparison(List<Expression> operands, Expression typed) {
    OperandKind kind = inferKind(typed);
    for (Expression operand : operands) {
      if (kind != OperandKind.NUMBER && typed.isConstant() && isComputedText(operand)) {
        throw createRefusal("a comparison", OperandKind.STRING, kind);
      } else if (kind == OperandKind.NUMBER && !hasField(operands)) {
        constants.convertNumericArgument(operand);
      } else if (kind == OperandKind.TIME && operand.isConstant()) {
        constants.checkTimeScale(operand, typed);
      }
      if ((evaluator.isWrite() || kind != OperandKind.NUMBER)
          && !typed.isConstant()
          && FixedScaleEquality.isLiteral(operand)) {
        // MySQL fails the statement for an invalid constant even if it compares no row with it.
        Comparisons.checkConstant(
            evaluator.evaluate(operand, FieldValues.NONE), kind, Evaluator.findType(typed));
      }
    }
  }

  /**
   * MySQL chooses one comparison for all operands of IN or BETWEEN, which is not always that of
   * each pair. Returns whether it compares times as text.
   */
  private boolean checkList(Expression.Call call, Expression typed) {
    Expression first = call.operands().getFirst();
    List<Expression> values = call.operands().subList(1, call.operands().size());
    boolean startsWithString = inferKind(first) == OperandKind.STRING;
    boolean hasStringValue = hasKind(values, OperandKind.STRING);
    boolean isColumnWithConstants =
        first instanceof Expression.Field field
            && field.source() != Expression.Source.AGGREGATES
            && values.stream().allMatch(Expression::isConstant);
    if (startsWithString
        && hasStringValue
        && (call.operator() == Operator.IN || constants.isBinary(first))) {
      throw Refusals.create(
          call.operator()
              + " that compares a string with both strings and "
              + inferKind(typed).getLabel());
    } else if (call.operator() == Operator.IN
        && values.size() > 1
        && (startsWithString || hasStringValue)
        && !(isColumnWithConstants && values.stream().allMatch(constants::isIntegerString))) {
      call.operands().forEach(operand -> constants.checkFitsDouble(operand, typed));
    }
    if (inferKind(typed) != OperandKind.TIME || values.size() == 1) {
      return false;
    } else if (hasStringValue
        && !startsWithString
        && (!isColumnWithConstants
            || values.stream().anyMatch(Expression.Call.class::isInstance))) {
      throw Refusals.create(call.operator() + " with a string beside several TIME values");
    } else if (call.operator() == Operator.IN
        && (hasKind(values, OperandKind.NULL)
            || (!isColumnWithConstants && values.stream().anyMatch(constants::isArgument)))) {
      throw Refusals.create(
          "IN of TIME values with NULL, or with arguments and no column before it; use OR");
    }
    return startsWithString && !constants.isArgument(first);
  }

  /** MySQL would convert the result, and give its placeholders the type of {@code typed}. */
  private void checkComparedCoalesce(Expression coalesce, Expression typed, String name) {
    boolean isText = inferKind(coalesce) == OperandKind.STRING;
    if ((isText && inferKind(typed) == OperandKind.TIME)
        || (coalesce.isConstant() && Alternatives.hasColumnOf(typed, TypeKind.BIT))) {
      throw Refusals.create(name + " of a TIME or BIT and " + COALESCE + " of another type");
    }
    for (Expression alternative : Alternatives.list(coalesce)) {
      if (constants.isArgument(alternative) && inferKind(alternative) == OperandKind.NUMBER) {
        constants.checkNumber(alternative, typed);
      }
    }
  }

  private void checkTypedOperand(Expression operand, Expression typed, String name) {
    OperandKind kind = inferKind(operand);
    if (kind != OperandKind.NULL && !kind.hasFamilyOf(inferKind(typed))) {
      throw createRefusal(name, inferKind(typed), kind);
    } else if (kind == OperandKind.NUMBER && operand.isConstant()) {
      constants.checkNumber(operand, typed);
    }
  }

  /**
   * Allows a COALESCE that string literals have made text, if all its values are canonical.
   *
   * @param isCast whether MySQL casts the text to the type of {@code typed}
   */
  private void checkComputedText(
      Expression operand, Expression typed, String name, boolean isCast) {
    for (Expression alternative : Alternatives.list(operand)) {
      OperandKind kind = inferKind(alternative);
      if (kind != OperandKind.STRING) {
        checkTypedOperand(alternative, typed, name);
      } else if (!alternative.isConstant()) {
        throw createRefusal(name, inferKind(typed), kind);
      } else if (constants.convertString(alternative, typed, name) instanceof LocalDateTime dateTime
          && dateTime.toLocalTime().toNanoOfDay() > 0) {
        kind = OperandKind.DATETIME;
      }
      if (isCast && kind == OperandKind.DATETIME && inferKind(typed) == OperandKind.DATE) {
        throw Refusals.create(name + " of a DATE and a string that has a time of day");
      }
    }
  }

  /**
   * Returns an operand that is neither a string nor NULL, and preferably no constant or argument.
   */
  private @Nullable Expression findTypedOperand(List<Expression> operands) {
    Expression found = null;
    for (Expression operand : operands) {
      if (inferKind(operand).isTyped()) {
        if (!operand.isConstant()) {
          return operand;
        }
        found = found == null || constants.isArgument(found) ? operand : found;
      }
    }
    return found;
  }

  private boolean isComputedText(Expression operand) {
    return inferKind(operand) == OperandKind.STRING && !operand.isConstant();
  }

  private boolean hasKind(List<Expression> operands, OperandKind kind) {
    return operands.stream().anyMatch(operand -> inferKind(operand) == kind);
  }

  private OperandKind inferKind(Expression operand) {
    return OperandKind.inferKind(operand, evaluator);
  }

  private static boolean isTemporal(ColumnType type) {
    return type.family() == TypeKind.Family.DATE
        || type.family() == TypeKind.Family.DATETIME
        || type.family() == TypeKind.Family.TIME;
  }

  private static boolean hasField(List<Expression> operands) {
    return operands.stream().anyMatch(Expression.Field.class::isInstance);
  }

  private static RuntimeException createRefusal(
      String name, OperandKind first, OperandKind second) {
    return Refusals.create(name + " of " + first.getLabel() + " and " + second.getLabel());
  }
}
