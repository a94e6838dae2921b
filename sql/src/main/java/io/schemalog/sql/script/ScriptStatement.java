package io.schemalog.sql.script;

import io.schemalog.catalog.SqlException;
import java.util.List;

/**
 * One statement of a script.
 *
 * @param line the line of its first token, from 1
 * @param sql its text without the delimiter and without leading comments, spelled for the default
 *     SQL mode
 * @param name its leading keywords, such as {@code INSERT} or {@code CREATE TRIGGER}
 * @param settings what the statements before it have set
 */
public record ScriptStatement(
    int line, String sql, Kind kind, String name, SessionSettings settings) {
  /** What a statement means for table definitions. */
  public enum Kind {
    TABLE_DDL,
    /** Session settings, locks and skipped sections, which change neither tables nor rows. */
    DUMP_BOILERPLATE,
    OTHER
  }

  ScriptStatement(int line, String sql, Kind kind, String name) {
    this(line, sql, kind, name, SessionSettings.DEFAULT);
  }

  ScriptStatement withSettings(SessionSettings newSettings) {
    return new ScriptStatement(line, sql, kind, name, newSettings);
  }

  /** Refuses this statement if the definitions that it leaves could depend on {@link #settings}. */
  public void checkSettingsForReplay() {
    SettingEffects.checkStatement(this, /* isRollout= */ false);
  }

  /** Refuses {@code sql} if a server with {@code sqlModes} would read it differently. */
  public static void checkSyntaxModes(String sql, List<String> sqlModes) {
    SettingEffects.checkSyntaxModes(new ScriptStatement(0, sql, Kind.TABLE_DDL, ""), sqlModes);
  }

  /** Returns {@code failure} with this statement's first line before its message. */
  public SqlException addLineTo(SqlException failure) {
    return addLineTo(line, failure);
  }

  static SqlException addLineTo(int line, SqlException failure) {
    return new SqlException(failure.error(), "line " + line + ": " + failure.getMessage());
  }
}
