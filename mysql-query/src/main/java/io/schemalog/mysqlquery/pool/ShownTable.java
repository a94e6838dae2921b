package io.schemalog.mysqlquery.pool;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.text.TableText;

/** What {@code SHOW CREATE TABLE} has returned. Tables of one shape are parsed once. */
record ShownTable(TableDefinition definition, Fingerprint fingerprint, boolean isTransactional) {
  private static final int MAX_CACHED_LENGTH = 1 << 20;
  private static final String OPTIONS_PREFIX = "\n) ENGINE=InnoDB";
  private static final String COUNTER_PREFIX = OPTIONS_PREFIX + " AUTO_INCREMENT=";

  private static final Cache<String, ShownTable> TABLES_BY_SHAPE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_LENGTH)
          .weigher((String shape, ShownTable _) -> shape.length())
          .build();

  /** Throws error 9001 for a view, and 1235 for a definition that cannot be read. */
  static ShownTable decode(String table, Reply shown) {
    String sql = shown.decodeRows().getFirst().get("Create Table");
    if (sql == null) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "'"
              + table
              + "' was planned as a table, and is a view; retry if it has just been replaced");
    }
    return TABLES_BY_SHAPE.get(findShape(table, sql), _ -> parse(table, sql));
  }

  /** Omits the next generated value, and the name unless a constraint may depend on it. */
  private static String findShape(String table, String sql) {
    String prefix = "CREATE TABLE " + SqlText.quoteIdentifier(table);
    String shape =
        sql.startsWith(prefix) && !sql.contains("CONSTRAINT")
            ? sql.substring(prefix.length())
            : sql;
    // MySQL escapes the line breaks of literals.
    int start = shape.lastIndexOf(COUNTER_PREFIX);
    int end = start < 0 ? -1 : shape.indexOf(' ', start + COUNTER_PREFIX.length());
    return end < 0 ? shape : shape.substring(0, start) + OPTIONS_PREFIX + shape.substring(end);
  }

  private static ShownTable parse(String table, String sql) {
    try {
      TableDefinition definition = TableText.resolveDefinition(sql, DdlRules.OFFLINE);
      return new ShownTable(
          definition,
          GuardFingerprint.compute(definition),
          definition.constraints().stream()
              .noneMatch(constraint -> constraint.kind() == Constraint.Kind.ENGINE));
    } catch (SqlException unreadable) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The definition of table '%s' is unreadable: %s"
              .formatted(table, unreadable.getMessage()));
    }
  }
}
