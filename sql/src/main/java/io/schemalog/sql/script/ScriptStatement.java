package io.schemalog.sql.script;

import io.schemalog.catalog.SqlException;

/**
 * One statement of a script.
 *
 * @param line the line of its first token, from 1
 * @param sql its text without the delimiter and without leading comments
 * @param name its leading keywords, such as {@code INSERT} or {@code CREATE TRIGGER}
 */
public record ScriptStatement(int line, String sql, Kind kind, String name) {
  /** What a statement means for table definitions. */
  public enum Kind {
    TABLE_DDL,
    /** Session settings and locks that dump tools emit, which change neither tables nor rows. */
    DUMP_BOILERPLATE,
    OTHER
  }

  /** Returns {@code failure} with this statement's first line before its message. */
  public SqlException addLineTo(SqlException failure) {
    return addLineTo(line, failure);
  }

  static SqlException addLineTo(int line, SqlException failure) {
    return new SqlException(failure.error(), "line " + line + ": " + failure.getMessage());
  }
}
