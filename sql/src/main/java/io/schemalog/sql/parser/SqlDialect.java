package io.schemalog.sql.parser;

import io.schemalog.catalog.MysqlVersion;

/**
 * The settings of a session that change how its statements are read.
 *
 * @param characterSet {@code character_set_connection}, which a string literal has by default
 * @param version the release of the server that reads the statements
 */
public record SqlDialect(
    boolean ansiQuotes,
    boolean noBackslashEscapes,
    boolean realAsFloat,
    boolean pipesAsConcat,
    boolean highNotPrecedence,
    String characterSet,
    MysqlVersion version) {
  public static final SqlDialect DEFAULT =
      new SqlDialect(false, false, false, false, false, "utf8mb4");

  public SqlDialect(
      boolean ansiQuotes,
      boolean noBackslashEscapes,
      boolean realAsFloat,
      boolean pipesAsConcat,
      boolean highNotPrecedence,
      String characterSet) {
    this(
        ansiQuotes,
        noBackslashEscapes,
        realAsFloat,
        pipesAsConcat,
        highNotPrecedence,
        characterSet,
        MysqlVersion.DEFAULT);
  }

  public SqlDialect withVersion(MysqlVersion newVersion) {
    return new SqlDialect(
        ansiQuotes,
        noBackslashEscapes,
        realAsFloat,
        pipesAsConcat,
        highNotPrecedence,
        characterSet,
        newVersion);
  }

  public SqlLexer createLexer(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    lexer.setQuotingModes(ansiQuotes, noBackslashEscapes);
    lexer.setServerVersion(version);
    return lexer;
  }
}
