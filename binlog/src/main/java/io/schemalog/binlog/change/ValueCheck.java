package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.catalog.value.ValueText;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored values that a revert would discard or round. MySQL can make that atomic with the
 * statement only under a table lock, which therefore has a time limit.
 */
public final class ValueCheck {
  static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_EXECUTION_TIME_ERROR = 3024;

  /** A row of {@code table} that satisfies {@code sql} would lose {@code subject}. */
  private record Condition(String table, String sql, String subject) {}

  private final List<Condition> conditions = new ArrayList<>();

  /** {@code change} must apply to {@code history}. */
  public ValueCheck(SchemaHistory history, SchemaChange change) {
    for (String table : DataLoss.listDiscardedTables(change.tables())) {
      conditions.add(new Condition(table, "TRUE", "The rows of table " + table));
    }
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Alter alter) {
        if (alter.definition().constraints().stream()
            .anyMatch(other -> other.sql().equals("ENGINE=BLACKHOLE"))) {
          conditions.add(
              new Condition(alter.sourceName(), "TRUE", "The rows of table " + alter.sourceName()));
        }
        for (Column column : requireNonNull(history.catalog().find(alter.sourceName())).columns()) {
          if (column.generation() == null) {
            addColumn(history, alter, column);
          }
        }
      }
    }
  }

  boolean needsLock() {
    return !conditions.isEmpty();
  }

  /** The tables stay locked until {@code session} ends. */
  void lockAndCheck(MysqlSession session) throws SQLException {
    session.execute(
        conditions.stream()
            .map(condition -> quoteIdentifier(condition.table()) + " WRITE")
            .distinct()
            .collect(joining(", ", "LOCK TABLES ", "")));
    checkRows(session);
  }

  /** Throws an {@link SqlException} unless the rows show in time that they lose no value. */
  public void checkRows(MysqlSession session) throws SQLException {
    for (String table : conditions.stream().map(Condition::table).distinct().toList()) {
      List<Condition> own =
          conditions.stream().filter(condition -> condition.table().equals(table)).toList();
      String matches = own.stream().map(Condition::sql).collect(joining(", "));
      String filter = own.stream().map(Condition::sql).collect(joining(" OR "));
      try {
        for (List<String> row :
            session.queryRows(
                "SELECT /*+ MAX_EXECUTION_TIME(%d) */ %s FROM %s WHERE %s LIMIT 1"
                    .formatted(SCAN_TIMEOUT.toMillis(), matches, quoteIdentifier(table), filter))) {
          throw DataLoss.createError(own.get(row.indexOf("1")).subject());
        }
      } catch (SQLException failure) {
        if (failure.getErrorCode() == MAX_EXECUTION_TIME_ERROR) {
          throw createTimeoutError();
        }
        throw failure;
      }
    }
  }

  static SqlException createTimeoutError() {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "MySQL would have to lock the table for more than %d s to show that no value is discarded; that needs --allow-breaking"
            .formatted(SCAN_TIMEOUT.toSeconds()));
  }

  private void addColumn(SchemaHistory history, TableChange.Alter alter, Column column) {
    String table = alter.sourceName();
    String name = table + "." + column.name();
    Column target = alter.definition().findColumnById(column.id());
    String condition =
        target == null
            ? formatDifference(column, DataLoss.findUnwrittenValue(history, table, column))
            : findRoundingCondition(column, target);
    if (condition != null) {
      conditions.add(new Condition(table, "(" + condition + ")", "The values of column " + name));
    }
  }

  /** Collations and the conversions of MySQL's comparisons must not hide a difference. */
  private static String formatDifference(Column column, @Nullable Object value) {
    String name = quoteIdentifier(column.name());
    ColumnType type = column.type();
    if (value == null) {
      return name + " IS NOT NULL";
    } else if (DataLoss.NO_VALUE.equals(value)) {
      return "TRUE";
    }
    String equality =
        switch (type.kind().family()) {
          case BYTES -> "CAST(%s AS BINARY) <=> %s".formatted(name, formatBytes((byte[]) value));
          case BIT -> name + " <=> " + Long.toUnsignedString(((Number) value).longValue());
          case INTEGER, DECIMAL, YEAR -> name + " <=> " + ValueText.format(value, type);
          case FLOAT, DOUBLE -> "%s <=> CAST('%s' AS %s)".formatted(name, value, type.kind());
          case STRING, DATE, TIME, DATETIME, ENUM, SET, JSON ->
              "CAST(CONVERT(%s USING utf8mb4) AS BINARY) <=> %s"
                  .formatted(name, formatBytes(ValueText.format(value, type).getBytes(UTF_8)));
        };
    return "NOT (" + equality + ")";
  }

  /** Returns null if MySQL's strict mode refuses every value that the conversion would change. */
  private static @Nullable String findRoundingCondition(Column from, Column to) {
    String name = quoteIdentifier(from.name());
    ColumnType source = from.type();
    ColumnType target = to.type();
    TypeKind.Family family = target.kind().family();
    List<String> conditions = new ArrayList<>();
    if (from.nullable() && !to.nullable() && target.kind() == TypeKind.TIMESTAMP) {
      conditions.add(name + " IS NULL");
    }
    if (to.autoIncrement() && !from.autoIncrement()) {
      conditions.add("IFNULL(%s, 0) = 0".formatted(name));
    }
    if (to.generation() != null) {
      conditions.add("TRUE");
    } else if (!TypeConversion.isWidening(source, target)) {
      boolean isSameFamily = source.kind().family() == family;
      if (isExactNumber(source) && isExactNumber(target)) {
        if (source.scale() > target.scale()) {
          conditions.add("%s <> ROUND(%1$s, %d)".formatted(name, target.scale()));
        }
      } else if (isSameFamily && family == TypeKind.Family.STRING) {
        // Trailing white space is cut without an error.
        conditions.add(
            target.kind() == TypeKind.VARCHAR
                ? "CHAR_LENGTH(%s) > %d".formatted(name, target.length())
                : "ORD(CONVERT(RIGHT(%s, 1) USING utf8mb4)) IN (9, 10, 11, 12, 13, 32)"
                    .formatted(name));
      } else if (source.kind() == target.kind()
          && source.scale() > target.scale()
          && (family == TypeKind.Family.DATETIME || family == TypeKind.Family.TIME)) {
        conditions.add("MICROSECOND(%s) %% 1e%d <> 0".formatted(name, 6 - target.scale()));
      } else if (!isSameFamily || !isCheckedByStrictMode(target)) {
        conditions.add(name + " IS NOT NULL");
      }
    }
    return conditions.isEmpty() ? null : String.join(" OR ", conditions);
  }

  private static boolean isExactNumber(ColumnType type) {
    return type.kind().family() == TypeKind.Family.INTEGER || type.kind() == TypeKind.DECIMAL;
  }

  private static boolean isCheckedByStrictMode(ColumnType target) {
    return switch (target.kind()) {
      case ENUM, SET, BIT, VARBINARY -> true;
      default -> false;
    };
  }

  private static String formatBytes(byte[] bytes) {
    return "X'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
