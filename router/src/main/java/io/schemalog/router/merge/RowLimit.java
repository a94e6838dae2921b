package io.schemalog.router.merge;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.merge.MergePlan;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The rows that the client gets. Each number is at most {@link #UNLIMITED}. */
record RowLimit(long offset, long count) {
  static final long UNLIMITED = Long.MAX_VALUE / 2;

  private static final String SELECT_LIMIT = "sql_select_limit = ";

  /**
   * Without {@code LIMIT}, the {@code sql_select_limit} of the encoded {@code settings} applies.
   */
  static RowLimit evaluate(MergePlan plan, @Nullable Object[] arguments, byte[] settings) {
    if (plan.count() != null) {
      return new RowLimit(
          plan.offset() == null ? 0 : evaluate(plan.offset(), arguments),
          evaluate(plan.count(), arguments));
    }
    if (plan.summary() != null) {
      return new RowLimit(0, UNLIMITED);
    }
    for (String assignment : ConnectionSettings.decode(settings).assignments()) {
      if (assignment.startsWith(SELECT_LIMIT)) {
        return new RowLimit(0, parse(assignment.substring(SELECT_LIMIT.length())));
      }
    }
    return new RowLimit(0, UNLIMITED);
  }

  RowLimit limitCount(long maxCount) {
    return new RowLimit(offset, Math.min(count, maxCount));
  }

  /** Returns the number of rows through the last one that the client gets. */
  long getEnd() {
    return offset + count;
  }

  private static long evaluate(Expression constant, @Nullable Object[] arguments) {
    return parse(
        String.valueOf(
            constant instanceof Expression.Parameter(int index)
                ? arguments[index]
                : ((Expression.Literal) constant).value()));
  }

  private static long parse(String digits) {
    if (!digits.matches("\\d{1,20}")) {
      throw new SqlException(
          SqlError.WRONG_ARGUMENTS, "LIMIT needs an integer that is not negative, not " + digits);
    }
    return new BigDecimal(digits).min(BigDecimal.valueOf(UNLIMITED)).longValue();
  }
}
