package io.schemalog.plan;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import io.schemalog.catalog.value.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** What a column holds after an INSERT or an assignment gives it a value or its default. */
public final class ColumnValues {
  private ColumnValues() {}

  public static @Nullable Object coerce(@Nullable Object value, Column column) {
    return ValueCoercion.coerce(
        switch (value) {
          case BinaryLiteral literal -> literal.resolve(column.type().family());
          // MySQL evaluates a FLOAT as a DOUBLE, so a string gets all its digits that fit.
          case Float number -> roundToLength(number.doubleValue(), column.type());
          case null, default -> value;
        },
        column);
  }

  private static Double roundToLength(double value, ColumnType type) {
    boolean isShortString =
        (type.family() == TypeKind.Family.STRING || type.family() == TypeKind.Family.BYTES)
            && !type.kind().isLargeObject();
    String text = isShortString ? ValueText.format(value) : "";
    int pointIndex = text.indexOf('.');
    // Below this magnitude, MySQL can prefer exponent notation.
    double minMagnitude = type.length() >= 6 ? 0.001 : 0.1;
    return pointIndex < 0
            || pointIndex + (Math.abs(value) < 1 ? 2 : 0) > type.length()
            || text.length() <= type.length()
            || text.contains("e")
            || Math.abs(value) < minMagnitude
        ? value
        : new BigDecimal(text)
            .setScale(Math.max(0, type.length() - pointIndex - 1), RoundingMode.HALF_EVEN)
            .doubleValue();
  }

  public static @Nullable Object getDefault(Column column, Evaluator evaluator) {
    return switch (column.defaultValue()) {
      case ColumnDefault.Null _ -> null;
      case ColumnDefault.Literal literal -> literal.value();
      case ColumnDefault.CurrentTimestamp _ -> evaluator.getCurrentTime(column.type().scale());
      case ColumnDefault.None _ when column.autoIncrement() -> Long.valueOf(0);
      case ColumnDefault.None _ when column.type().kind() == TypeKind.ENUM ->
          column.nullable() ? null : column.type().labels().getFirst();
      case ColumnDefault.None _ ->
          throw new SqlException(
              SqlError.NO_DEFAULT_FOR_COLUMN,
              "Field '" + column.name() + "' doesn't have a default value");
      case ColumnDefault.Expression _ -> throw Refusals.create("an expression as a default");
    };
  }

  /**
   * Returns whether an INSERT of {@code given} makes {@code column} take the next AUTO_INCREMENT
   * value. {@code given} is null for an omitted column. As in MySQL, DEFAULT stands for 0.
   */
  public static boolean requestsGeneratedValue(
      @Nullable Object given, Column column, boolean storesZeroKey) {
    if (!column.autoIncrement() || given == null || storesZeroKey) {
      return column.autoIncrement() && given == null;
    }
    try {
      return Parameters.DEFAULT.equals(given)
          || (coerce(given, column) instanceof Number number && number.doubleValue() == 0);
    } catch (SqlException invalid) {
      return false;
    }
  }
}
