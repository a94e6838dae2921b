package io.schemalog.sql.query;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Arithmetic;
import io.schemalog.plan.CollationRules;
import io.schemalog.plan.Expression;
import io.schemalog.plan.NumericScale;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.Refusals;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Infers the types of result columns, whose expressions are bound and have no parameters. */
public final class ResultTypes {
  private static final ColumnType TEXT = ColumnType.of(TypeKind.MEDIUMTEXT);

  private ResultTypes() {}

  static ColumnType inferType(Plan.Aggregate aggregate) {
    return switch (aggregate.function()) {
      case COUNT -> ColumnType.BIGINT;
      case MIN, MAX -> CommonTypes.removeDisplayAttributes(inferType(aggregate.argument()));
      case SUM -> {
        ColumnType argument = inferNumericType(aggregate.argument());
        yield argument.kind() == TypeKind.DOUBLE
            ? applyFixedScale(argument, aggregate.argument())
            : createDecimal(argument.scale());
      }
    };
  }

  static ColumnType inferType(Expression expression) {
    return switch (expression) {
      case Expression.Field field -> field.type();
      case Expression.Constant constant ->
          applyCollation(inferConstantType(constant.value()), constant);
      case Expression.Call call -> applyFixedScale(applyCollation(inferCallType(call), call), call);
      case Expression.Parameter _, Expression.Name _ ->
          throw new IllegalArgumentException("no static type: " + expression);
    };
  }

  /**
   * Returns the type in which a computed value of {@code type} is encoded. As in MySQL, only the
   * text protocol rounds an approximate number to its scale.
   */
  public static ColumnType removeFixedScale(ColumnType type) {
    return type.kind() == TypeKind.FLOAT || type.kind() == TypeKind.DOUBLE
        ? ColumnType.of(type.kind())
        : type;
  }

  /**
   * Returns the type in which a shard sends {@code expression} for a merge, with all its digits.
   */
  static ColumnType toMergeType(ColumnType type, Expression expression) {
    return type.kind() == TypeKind.FLOAT && expression instanceof Expression.Call
        ? ColumnType.DOUBLE
        : removeFixedScale(type);
  }

  private static ColumnType applyFixedScale(ColumnType type, Expression expression) {
    if (type.kind() != TypeKind.DOUBLE) {
      return type;
    }
    return NumericScale.inferScale(expression, _ -> null).toApproximateType();
  }

  private static ColumnType applyCollation(ColumnType type, Expression expression) {
    return type.collation() == null
        ? type
        : type.withCollation(CollationRules.deriveCollation(expression));
  }

  private static ColumnType inferConstantType(@Nullable Object value) {
    return switch (value) {
      case null -> ColumnType.BIGINT;
      case Long _ -> ColumnType.BIGINT;
      case BigDecimal number ->
          Arithmetic.isUnsignedLiteral(number)
              ? ColumnType.BIGINT.withUnsigned(true)
              : ColumnType.decimal(
                  Math.clamp(number.precision(), number.scale(), Integer.MAX_VALUE),
                  Math.min(number.scale(), ColumnType.MAX_SCALE));
      case String text -> ColumnType.varchar(text.length());
      default -> ColumnType.DOUBLE;
    };
  }

  private static ColumnType inferCallType(Expression.Call call) {
    return switch (call.operator()) {
      case NEGATE -> inferNegationType(call.operands().getFirst());
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, INTEGER_DIVIDE, MODULO -> inferArithmeticType(call);
      case COALESCE -> inferCommonType(call.operands());
      case CONCAT -> TEXT;
      case NOW -> inferNowType(call.operands().getFirst());
      case WIDEN_TIME ->
          ColumnType.of(
              inferType(call.operands().getFirst()).kind() == TypeKind.TIME
                  ? TypeKind.TIME
                  : TypeKind.DATETIME,
              0,
              inferNowType(call.operands().getLast()).scale());
      case CURRENT_DATE -> ColumnType.of(TypeKind.DATE);
      default -> ColumnType.BIGINT;
    };
  }

  private static ColumnType inferNowType(Expression precision) {
    if (precision instanceof Expression.Constant(Long scale) && scale >= 0 && scale <= 6) {
      return ColumnType.of(TypeKind.DATETIME, 0, scale.intValue());
    }
    throw Refusals.create("NOW with a precision that is not an integer from 0 to 6");
  }

  private static ColumnType inferNegationType(Expression operand) {
    ColumnType type = inferNumericType(operand);
    return type.unsigned() && operand.isConstant() ? createDecimal(0) : type.withUnsigned(false);
  }

  private static ColumnType inferArithmeticType(Expression.Call call) {
    Operator operator = call.operator();
    ColumnType left = inferNumericType(call.operands().get(0));
    ColumnType right = inferNumericType(call.operands().get(1));
    boolean integers = left.kind() == TypeKind.BIGINT && right.kind() == TypeKind.BIGINT;
    if (operator == Operator.INTEGER_DIVIDE || (integers && operator != Operator.DIVIDE)) {
      return ColumnType.BIGINT.withUnsigned(
          left.unsigned() || (right.unsigned() && operator != Operator.MODULO));
    }
    if (left.kind() == TypeKind.DOUBLE || right.kind() == TypeKind.DOUBLE) {
      return ColumnType.DOUBLE;
    }
    return createDecimal(NumericScale.inferScale(call, _ -> null).digitCount());
  }

  /** Returns BIGINT, BIGINT UNSIGNED, DECIMAL or DOUBLE. */
  private static ColumnType inferNumericType(Expression expression) {
    ColumnType type = inferType(expression);
    return switch (type.family()) {
      case INTEGER -> ColumnType.BIGINT.withUnsigned(type.unsigned());
      case BIT, YEAR -> ColumnType.BIGINT.withUnsigned(true);
      case DECIMAL -> createDecimal(type.scale());
      case FLOAT, DOUBLE -> ColumnType.DOUBLE;
      default -> throw Refusals.create("arithmetic on a value of type " + type.kind());
    };
  }

  private static ColumnType inferCommonType(List<Expression> operands) {
    ColumnType common = null;
    for (Expression operand : operands) {
      if (operand.equals(new Expression.Constant(null))) {
        continue;
      }
      ColumnType type = inferType(operand);
      if (!type.labels().isEmpty()) {
        type = TEXT;
      }
      ColumnType widened = common == null ? type : findCoalescedType(common, type);
      if (widened == null) {
        throw Refusals.create("COALESCE or IFNULL of " + common + " and " + type);
      }
      common = widened;
    }
    return common == null ? ColumnType.BIGINT : CommonTypes.removeDisplayAttributes(common);
  }

  /** Unlike a merge of shards, COALESCE may lose precision. */
  private static @Nullable ColumnType findCoalescedType(ColumnType first, ColumnType second) {
    if (keepsFloat(first, second)
        || (keepsFloat(second, first) && first.kind() != TypeKind.BIGINT)) {
      return ColumnType.of(TypeKind.FLOAT);
    }
    ColumnType lossless = CommonTypes.findCommonType(first, second);
    if (lossless != null || !isNumber(first) || !isNumber(second)) {
      return lossless;
    }
    return CommonTypes.isExactNumber(first) && CommonTypes.isExactNumber(second)
        ? createDecimal(Math.max(first.scale(), second.scale()))
        : ColumnType.DOUBLE;
  }

  /** MySQL combines FLOAT and an integer to FLOAT, except for INT and a preceding BIGINT. */
  private static boolean keepsFloat(ColumnType type, ColumnType other) {
    return type.kind() == TypeKind.FLOAT
        && type.length() == 0
        && other.family() == TypeKind.Family.INTEGER
        && other.kind() != TypeKind.INT;
  }

  private static boolean isNumber(ColumnType type) {
    return CommonTypes.isExactNumber(type)
        || type.kind() == TypeKind.FLOAT
        || type.kind() == TypeKind.DOUBLE;
  }

  private static ColumnType createDecimal(int scale) {
    return ColumnType.decimal(
        ColumnType.MAX_DECIMAL_PRECISION, Math.min(scale, ColumnType.MAX_SCALE));
  }
}
