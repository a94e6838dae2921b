package io.schemalog.router.forwarding;

import java.util.List;

/**
 * A statement that uses or changes the state of its session.
 *
 * @param sql its tables and conditions, which choose the shard
 * @param text what MySQL runs, unless the use has a template
 * @param routines the stored routines that it calls
 * @param temporaryTables those that it creates, changes, drops or copies
 */
public record StatefulSql(
    Kind kind,
    ForwardedSql sql,
    byte[] text,
    StateUse use,
    List<String> routines,
    List<String> temporaryTables)
    implements ClientStatement {
  /** The kinds that a session treats differently. */
  public enum Kind {
    /** A statement that {@link #sql} describes whole. */
    PLAIN,
    /** SET or DO, whose {@link #sql} is a SELECT of its expressions. */
    EXPRESSIONS,
    CALL,
    LOCK_TABLES,
    UNLOCK_TABLES,
    SHOW_VARIABLES,
    /** CREATE or DROP with the keyword TEMPORARY. */
    TEMPORARY_TABLE,
    /** The same with LIKE, whose source is the last of the temporary tables. */
    TEMPORARY_COPY,
    /** Other DDL that changes no shared structure, and commits first. */
    COMMITTING_CHANGE
  }

  @Override
  public int getParameterCount() {
    return sql.getParameterCount();
  }

  /** Returns a statement whose text shows no use of state. */
  public static StatefulSql of(Kind kind, ForwardedSql sql, byte[] text) {
    return new StatefulSql(kind, sql, text, StateUse.NONE, List.of(), List.of());
  }
}
