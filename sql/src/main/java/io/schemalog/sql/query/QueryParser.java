package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.plan.Parameters;
import io.schemalog.sql.query.syntax.ByteLexer;
import io.schemalog.sql.query.syntax.ScannedStatement;
import io.schemalog.sql.query.syntax.ShapeScanner;
import io.schemalog.sql.query.syntax.StatementClass;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the text of queries into {@link Query} objects. Confined to one thread. It keeps no
 * reference to the text. Its errors are {@link SqlException}s that depend on no table definition.
 */
public final class QueryParser {
  private static final List<String> QUERY_KEYWORDS =
      List.of("SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH");
  private static final List<String> SCHEMA_CHANGE_KEYWORDS =
      List.of("CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE");

  private final ShapeScanner scanner = new ShapeScanner();
  private final PlanCache cache;
  private final InstantSource clock;

  /** {@code clock} gives each query the time that NOW() and column defaults use. */
  public QueryParser(PlanCache cache, InstantSource clock) {
    this.cache = cache;
    this.clock = clock;
  }

  /** Classifies a UTF-8 statement by its first keyword. */
  public static StatementClass classify(byte[] sql, int offset, int length) {
    ByteLexer lexer = new ByteLexer();
    lexer.reset(sql, offset, length);
    if (QUERY_KEYWORDS.stream().anyMatch(lexer::isKeyword)) {
      return StatementClass.QUERY;
    }
    return SCHEMA_CHANGE_KEYWORDS.stream().anyMatch(lexer::isKeyword)
        ? StatementClass.SCHEMA_CHANGE
        : StatementClass.OTHER;
  }

  /** Parses a UTF-8 statement. Returns null if it is not a query on a table. */
  public @Nullable Query parse(byte[] sql, int offset, int length) {
    return parse(sql, offset, length, Collation.SERVER_DEFAULT, false);
  }

  /** Like {@link #parse(byte[], int, int)}, for a connection that has other settings. */
  public @Nullable Query parse(
      byte[] sql,
      int offset,
      int length,
      Collation connectionCollation,
      boolean allowsDivisionByZero) {
    ScannedStatement scanned = scanner.scan(sql, offset, length, false);
    return scanned == null
        ? null
        : Query.create(
            getShape(scanned),
            scanned,
            scanned.values(),
            clock.instant(),
            connectionCollation,
            allowsDivisionByZero,
            Parameters.NO_ARGUMENTS);
  }

  /** Like {@link #parse}, for a statement that may contain {@code ?}. */
  public @Nullable PreparedQuery prepare(byte[] sql, int offset, int length) {
    ScannedStatement scanned = scanner.scan(sql, offset, length, true);
    return scanned == null ? null : new PreparedQuery(getShape(scanned), scanned, clock);
  }

  private Shape getShape(ScannedStatement scanned) {
    Shape shape = cache.getShape(scanned.key());
    shape.checkQualifiers(scanned.tableName());
    return shape;
  }
}
