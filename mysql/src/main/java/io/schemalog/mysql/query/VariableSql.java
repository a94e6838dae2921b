package io.schemalog.mysql.query;

import static java.util.stream.Collectors.joining;

import java.util.Collection;

/** The SQL with which routers and executors read and clear user variables. */
public final class VariableSql {
  /** The most that the user variables of one session can hold. */
  public static final int MAX_TOTAL_BYTES = 1 << 20;

  public static final int MAX_COUNT = 1000;

  /** The columns of {@link #formatQuery} before those of the variables. */
  public static final int FIXED_COLUMN_COUNT = 2;

  public static final int COLUMNS_PER_VARIABLE = 3;

  private VariableSql() {}

  /** Returns {@code @name} for a statement. */
  public static String quote(String name) {
    return "@`" + name.replace("`", "``") + "`";
  }

  /**
   * Returns a query of {@code FOUND_ROWS()}, {@code LAST_INSERT_ID()}, and for each of {@code
   * names} a NULL of its type, its bytes and its collation.
   */
  public static String formatQuery(Collection<String> names) {
    return names.stream()
        .map(name ->
            ", NULLIF(%1$s, %1$s), LEFT(CAST(%1$s AS BINARY), %2$d), CAST(COLLATION(%1$s) AS BINARY)"
                .formatted(quote(name), MAX_TOTAL_BYTES + 1))
        .collect(joining("", "SELECT FOUND_ROWS(), LAST_INSERT_ID()", " LIMIT 1"));
  }

  /** Returns assignments of a binary NULL. NULL alone would keep the variable's collation. */
  public static String formatReset(String name) {
    return "%1$s = _binary X'', %1$s = NULL".formatted(quote(name));
  }
}
