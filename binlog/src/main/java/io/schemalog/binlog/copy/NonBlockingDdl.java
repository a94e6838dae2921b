package io.schemalog.binlog.copy;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes MySQL refuse a statement during which it would block a large table's writes. */
public final class NonBlockingDdl {
  /** MySQL copies a table within both limits in a few tenths of a second. */
  private static final int MAX_SMALL_ROW_COUNT = 20_000;

  private static final long MAX_SMALL_BYTES = 16 << 20;

  /** {@code ER_ALTER_OPERATION_NOT_SUPPORTED}, without and with a reason. */
  private static final Set<Integer> REFUSAL_ERRORS = Set.of(1845, 1846);

  private static final int NO_SUCH_TABLE_ERROR = 1146;
  private static final int DISCARDED_TABLESPACE_ERROR = 1814;

  private NonBlockingDdl() {}

  /**
   * Returns {@code sql} with {@code LOCK=NONE}, or null if it rewrites no rows or has chosen its
   * lock itself.
   */
  public static @Nullable String addLockClause(String sql) {
    if (!(DdlParser.parseStatement(sql) instanceof DdlStatement.AlterTable alter)
        || alter.clauses().stream().allMatch(NonBlockingDdl::isModifier)
        || alter.clauses().stream().anyMatch(NonBlockingDdl::excludesLockClause)) {
      return null;
    }
    TokenCursor cursor = new TokenCursor(sql);
    String insertion = " LOCK=NONE";
    int offset = -1;
    if (cursor.accept("ALTER", "TABLE")) {
      offset = cursor.peekToken(cursor.peekToken(1).matches(".") ? 2 : 0).end();
      var _ = cursor.readTableName();
      insertion += cursor.isAtAny("PARTITION", "REMOVE") ? "" : ",";
    }
    int endOffset = 0;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("LOCK", "=") || cursor.accept("LOCK")) {
        Token value = cursor.readToken();
        return sql.substring(0, value.start()) + "NONE" + sql.substring(value.end());
      }
      endOffset = cursor.readToken().end();
    }
    offset = offset < 0 ? endOffset : offset;
    return sql.substring(0, offset) + insertion + sql.substring(offset);
  }

  /** Returns whether MySQL has refused a result of {@link #addLockClause} for its lock. */
  public static boolean isRefusal(SQLException failure) {
    return REFUSAL_ERRORS.contains(failure.getErrorCode());
  }

  /** Returns the cause in such a refusal. */
  public static String describeRefusal(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("Reason: ")
        ? message.replaceFirst("(?s).*Reason: ", "").replaceFirst("\\. Try .*", "")
        : "LOCK=NONE is not supported for this operation";
  }

  /** Returns whether {@code table} exists, and is too large for a blocking statement. */
  public static boolean isLarge(MysqlSession session, String database, String table)
      throws SQLException {
    try {
      // The statistics can be far too low, so the rows are counted.
      if (!session
          .queryRows(
              "SELECT 1 FROM %s.%s LIMIT %d, 1"
                  .formatted(
                      quoteIdentifier(database), quoteIdentifier(table), MAX_SMALL_ROW_COUNT))
          .isEmpty()) {
        return true;
      }
    } catch (SQLException failure) {
      if (List.of(NO_SUCH_TABLE_ERROR, DISCARDED_TABLESPACE_ERROR)
          .contains(failure.getErrorCode())) {
        return false;
      }
      throw failure;
    }
    return queryStatistic(session, database, table, "data_length") > MAX_SMALL_BYTES;
  }

  /** Returns the current value of a {@code column} of {@code information_schema.tables}, or 0. */
  static long queryStatistic(MysqlSession session, String database, String table, String column)
      throws SQLException {
    session.execute("SET information_schema_stats_expiry = 0");
    return Long.parseUnsignedLong(
        session.queryValue(
            "SELECT IFNULL(MAX(%s), 0) FROM information_schema.tables WHERE table_schema = ? AND table_name = ?"
                .formatted(column),
            database,
            table));
  }

  private static boolean isModifier(TableClause clause) {
    return clause instanceof TableClause.StorageOption option
        && List.of("ALGORITHM", "LOCK").contains(option.name());
  }

  private static boolean excludesLockClause(TableClause clause) {
    return switch (clause) {
      case TableClause.ReplaceRows replace -> !replace.operation().startsWith("REORGANIZE");
      case TableClause.StorageOption(String name, String value) ->
          name.equals("LOCK")
              ? !value.equals("DEFAULT")
              : name.equals("ALGORITHM") && value.equals("INSTANT");
      default -> false;
    };
  }
}
