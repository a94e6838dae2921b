package io.schemalog.router.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that {@link MetadataService} answers. Immutable; it loads no class of the engine. */
public final class MetadataQuery {
  /** Longer text is not examined, which bounds the work on a query thread. */
  private static final int MAX_TEXT_BYTES = 64 * 1024;

  private final ShowRewriter.Rewritten source;
  private final List<String> predictedLabels;
  private final boolean hasLimit;
  private final int parameterCount;

  /** Retains no {@link Node}, since those are far larger than the text that a budget charges. */
  private MetadataQuery(ShowRewriter.Rewritten source) {
    NodeReader reader = new NodeReader(source.sql());
    List<Node> nodes = reader.readQuery();
    this.source = source;
    this.predictedLabels = new LabelPredictor(source.sql()).predictLabels(nodes);
    this.hasLimit = Node.findKeyword(nodes, "LIMIT") < nodes.size();
    this.parameterCount = reader.getParameterCount();
  }

  /** Returns the error for a statement on information_schema that {@link #parse} does not take. */
  public static SqlException createAccessError() {
    return new SqlException(
        SqlError.DATABASE_ACCESS_DENIED,
        "information_schema allows only a SELECT of at most " + MAX_TEXT_BYTES + " bytes");
  }

  /** Returns whether {@code database}, the qualifier of a table, is {@code information_schema}. */
  public static boolean isInformationSchema(@Nullable String database) {
    return CatalogTables.SCHEMA_NAME.equalsIgnoreCase(database);
  }

  /**
   * Recognizes a SELECT that reads information_schema, or that has WHERE or UNION and no table, as
   * drivers send for constant metadata; SHOW INDEX; SHOW TABLE STATUS; and SHOW TABLES or COLUMNS
   * with WHERE. Returns null for any other UTF-8 text.
   *
   * @throws SqlException if the statement is one of those, but is malformed or unsupported
   */
  public static @Nullable MetadataQuery parse(byte[] text, int offset, int length) {
    if (length > MAX_TEXT_BYTES) {
      return null;
    }
    String sql = new String(text, offset, length, UTF_8);
    SqlLexer lexer = new SqlLexer(sql);
    Token first = lexer.readToken();
    if (first.matches("SHOW")) {
      ShowRewriter.Rewritten rewritten = new ShowRewriter(sql).rewrite();
      return rewritten == null ? null : new MetadataQuery(rewritten);
    }
    return (first.matches("SELECT") || first.matches("(")) && needsEngine(lexer, first)
        ? new MetadataQuery(new ShowRewriter.Rewritten(sql, null, null))
        : null;
  }

  private static boolean needsEngine(SqlLexer lexer, Token first) {
    boolean hasTable = false;
    boolean hasClause = false;
    Token previous = first;
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      if (token.matches(".") && isInformationSchema(previous.value())) {
        return true;
      }
      hasTable |= previous.matches("FROM") && !token.matches("DUAL");
      hasClause |= token.matches("WHERE") || token.matches("UNION");
      previous = token;
    }
    return hasClause && !hasTable;
  }

  public int getParameterCount() {
    return parameterCount;
  }

  /** Returns the result's column labels, or nothing if only the engine can tell. */
  public List<String> getPredictedLabels() {
    return predictedLabels;
  }

  public boolean hasLimit() {
    return hasLimit;
  }

  /** Returns the database that a SHOW statement names. */
  public @Nullable String getDatabaseName() {
    return source.database();
  }

  /** Returns the table that a SHOW statement names, whose absence is an error. */
  public @Nullable String getRequiredTable() {
    return source.table();
  }

  String getSql() {
    return source.sql();
  }
}
