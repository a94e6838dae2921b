package io.schemalog.router.forwarding;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement of a MySQL account, by who executes it. */
public sealed interface ClientStatement
    permits ForwardedSql,
        StatefulSql,
        SetStatement,
        TableDdl,
        ClientStatement.LocalSelect,
        ClientStatement.ShowConditions,
        ClientStatement.BeginSnapshot,
        ClientStatement.Prepare,
        ClientStatement.Execute,
        ClientStatement.Deallocate,
        ClientStatement.Savepoint,
        ClientStatement.Control,
        ClientStatement.Empty {
  default int getParameterCount() {
    return 0;
  }

  /** Returns the tables whose rows it uses. */
  default List<String> listTables() {
    return switch (this) {
      case ForwardedSql forwarded -> forwarded.getTables();
      case StatefulSql stateful -> stateful.sql().getTables();
      default -> List.of();
    };
  }

  /** A SELECT of only values that the router has. */
  record LocalSelect(List<String> labels, List<SessionValue> values) implements ClientStatement {}

  /** SHOW WARNINGS or SHOW ERRORS, or with {@code isCount} their number. */
  record ShowConditions(boolean hasOnlyErrors, boolean isCount, int offset, int limit)
      implements ClientStatement {
    public List<String> listLabels() {
      return isCount
          ? List.of(hasOnlyErrors ? "@@session.error_count" : "@@session.warning_count")
          : List.of("Level", "Code", "Message");
    }
  }

  /** START TRANSACTION WITH CONSISTENT SNAPSHOT, with its access mode if it has one. */
  record BeginSnapshot(@Nullable Boolean isReadOnly) implements ClientStatement {}

  /** PREPARE from either {@code sql} or the user variable {@code variable}. */
  record Prepare(String name, byte @Nullable [] sql, @Nullable String variable)
      implements ClientStatement {}

  /** EXECUTE with the user {@code variables} as its arguments. */
  record Execute(String name, List<String> variables) implements ClientStatement {}

  /** DEALLOCATE PREPARE. */
  record Deallocate(String name) implements ClientStatement {}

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
