package io.schemalog.sql.parser;

/**
 * The settings of a session that change how its statements are read.
 *
 * @param characterSet {@code character_set_connection}, which a string literal has by default
 */
public record SqlDialect(
    boolean ansiQuotes,
    boolean noBackslashEscapes,
    boolean realAsFloat,
    boolean pipesAsConcat,
    boolean highNotPrecedence,
    String characterSet) {
  public static final SqlDialect DEFAULT =
      new SqlDialect(false, false, false, false, false, "utf8mb4");

  public SqlLexer createLexer(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    lexer.setQuotingModes(ansiQuotes, noBackslashEscapes);
    return lexer;
  }
}
