package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.value.ValueCoercion;
import java.util.regex.Pattern;

/** Classifies the strings that MySQL converts to dates. */
public final class DateText {
  private static final ColumnType DATETIME = ColumnType.of(TypeKind.DATETIME, 0, 6);
  private static final Pattern DATE_PREFIX =
      Pattern.compile(
          "\\s*+(?:\\d{5}|\\d++\\p{Punct}++0*+(?:[1-9]|1[0-2])\\p{Punct}++0*+(?:[1-9]|[12]\\d|3[01])(?!\\d))");
  private static final Pattern ZERO_MONTH_OR_DAY =
      Pattern.compile("\\s*+\\d++\\p{Punct}++(?:0++\\p{Punct}|\\d++\\p{Punct}++0++(?!\\d))");

  private DateText() {}

  /** Returns true only if MySQL converts {@code text} to NULL as a prepared date argument. */
  public static boolean isNullArgument(String text) {
    return isNoDate(text) && !ZERO_MONTH_OR_DAY.matcher(text).lookingAt();
  }

  /** Returns true only if {@code text} neither is a date nor starts with one. */
  static boolean isNoDate(String text) {
    if (DATE_PREFIX.matcher(text).lookingAt()) {
      return false;
    }
    try {
      var _ = ValueCoercion.coerce(text, DATETIME, "");
      return false;
    } catch (SqlException invalidDate) {
      return true;
    }
  }
}
