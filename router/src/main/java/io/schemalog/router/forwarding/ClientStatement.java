package io.schemalog.router.forwarding;

import java.util.List;

/** A statement of a MySQL account, by who executes it. */
public sealed interface ClientStatement
    permits ForwardedSql,
        SetStatement,
        TableDdl,
        ClientStatement.LocalSelect,
        ClientStatement.Savepoint,
        ClientStatement.Control,
        ClientStatement.Empty {
  /** State that MySQL keeps for a connection, and a router for a session. */
  enum SessionValue {
    AUTOCOMMIT,
    CONNECTION_ID,
    LAST_INSERT_ID,
    READ_ONLY,
    ROW_COUNT,
    WARNING_COUNT
  }

  /** A SELECT of only such values. */
  record LocalSelect(List<String> labels, List<SessionValue> values) implements ClientStatement {}

  /** SAVEPOINT, ROLLBACK TO SAVEPOINT or RELEASE SAVEPOINT. */
  record Savepoint(Action action, String name) implements ClientStatement {
    /** What happens to the savepoint. */
    public enum Action {
      CREATE,
      ROLL_BACK,
      RELEASE
    }
  }

  /** Any other text, such as COMMIT or USE, for the parser that stand-ins' sessions use too. */
  record Control(String text) implements ClientStatement {}

  /** Only comments. */
  record Empty() implements ClientStatement {}
}
