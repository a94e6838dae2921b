package io.schemalog.mysqlquery;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ProgramUse;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.StoredPrograms;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.sql.routing.RoutineBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the triggers, views and routines of one statement none of another session's state, and
 * removes theirs afterwards. See journal/stored-program-state.md.
 *
 * @param objectNames where the search for {@code programs} has begun
 * @param variables those that the router does not copy
 * @param sharedVariables the same, unless the session keeps the connection
 */
record ProgramRun(
    PooledConnection connection,
    StatementPayload statement,
    List<String> objectNames,
    StoredPrograms programs,
    boolean isPresent,
    List<String> variables,
    List<String> sharedVariables) {
  /** Returns whether the statement that {@code guard} has pinned may run a stored program. */
  static boolean isNeeded(TableGuard guard) {
    return !guard.statement().programs().objectNames().isEmpty() || hasTriggers(guard);
  }

  /**
   * Finds the programs of the statement that {@code guard} has pinned, and prepares its connection
   * for them, without a flush. After {@code onBegun}, the caller must {@link #end} the run.
   */
  static void begin(TableGuard guard, Consumer<ProgramRun> onBegun, Consumer<Exception> onFailure) {
    StatementPayload statement = guard.statement();
    PooledConnection connection = guard.connection();
    List<String> names = new ArrayList<>(statement.programs().objectNames());
    for (PlannedTable table : guard.tables()) {
      if (statement.kind() == StatementPayload.Kind.WRITE
          && guard.getSideEffects(table).escape() != null) {
        names.add(table.name());
      }
    }
    boolean runsTriggers = hasTriggers(guard);
    Consumer<StoredPrograms> onFound =
        programs -> {
          ProgramRun run;
          try {
            run = plan(connection, statement, names, programs, runsTriggers);
          } catch (SqlException refusal) {
            onFailure.accept(refusal);
            return;
          }
          if (run.isPresent) {
            // Only a program that was created during an earlier statement can have left a value.
            run.sendReset("'*'");
            connection.addVariables(run.sharedVariables);
          }
          onBegun.accept(run);
        };
    if (names.isEmpty()) {
      onFound.accept(StoredPrograms.NONE);
    } else {
      connection.findPrograms(names, statement.kind().isWrite(), onFound, onFailure);
    }
  }

  boolean namesVariables() {
    return !programs.variables().isEmpty();
  }

  /**
   * Reads the programs again after the statement, since DDL can commit between the first read and
   * the statement's metadata locks. {@code onVerified} gets null if the preparation has sufficed
   * for them, and otherwise the statement's failure.
   */
  void verify(Consumer<@Nullable Exception> onVerified) {
    if (objectNames.isEmpty()) {
      onVerified.accept(null);
      return;
    }
    connection.findPrograms(
        objectNames,
        statement.kind().isWrite(),
        current ->
            onVerified.accept(
                isPreparedFor(current)
                    ? null
                    : closeConnection("one of its stored programs changed while it ran")),
        failure -> {
          connection.retire();
          onVerified.accept(
              failure instanceof SqlException refusal
                  // A rollback does not undo a write to a table of another engine.
                  ? new SqlException(
                      SqlError.OUTCOME_UNKNOWN,
                      "The outcome of the statement is unknown, since its tables or stored programs changed while it ran: "
                          + refusal.getMessage())
                  : closeConnection("its stored programs are unreadable: " + failure.getMessage()));
        });
  }

  private boolean isPreparedFor(StoredPrograms current) {
    if (current.equals(programs)) {
      return true;
    }
    try {
      ProgramRun needed = plan(connection, statement, objectNames, current, false);
      return (isPresent || !needed.isPresent) && variables.containsAll(needed.sharedVariables);
    } catch (SqlException _) {
      return false;
    }
  }

  /** This rolls back its transaction, and ends any state that the programs have left. */
  private IOException closeConnection(String reason) {
    IOException cause = new IOException(reason);
    connection.getChannel().close(cause);
    return cause;
  }

  /** Sends what removes the programs' state, once that has been read. */
  void end() {
    if (isPresent) {
      sendReset("''");
    }
  }

  private static boolean hasTriggers(TableGuard guard) {
    List<PlannedTable> tables = guard.tables();
    for (int index = 0; guard.statement().kind().isWrite() && index < tables.size(); index++) {
      if (guard.getSideEffects(tables.get(index)).hasTriggers()) {
        return true;
      }
    }
    return false;
  }

  /** Throws error 1235 if the statement must not run. */
  private static ProgramRun plan(
      PooledConnection connection,
      StatementPayload statement,
      List<String> objectNames,
      StoredPrograms programs,
      boolean hasTriggers) {
    ProgramUse use = statement.programs();
    RoutineBody expected = RoutineBody.decode(use.routineFlags());
    if ((!use.objectNames().isEmpty() && !expected.covers(programs.calledRoutines()))
        || (programs.writesThroughView()
            && !statement.kind().isWrite()
            && !expected.usesTables())) {
      throw new SqlException(SqlError.NOT_SUPPORTED, ProgramUse.MISMATCH_MESSAGE);
    }
    if (programs.connectionUse() != null && !use.keepsConnection()) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The statement could leave state on a shared connection, since %s"
              .formatted(programs.connectionUse()));
    }
    List<String> variables = new ArrayList<>();
    for (String name : programs.variables()) {
      if (use.renamedVariables().contains(name)) {
        throw createUnsetRefusal(name);
      } else if (!use.copiedVariables().contains(name)) {
        if (use.keepsConnection()
            ? programs.earlyReadVariables().contains(name)
                && connection.getVariables().contains(name)
            : programs.updatedVariables().contains(name)) {
          throw createUnsetRefusal(name);
        }
        variables.add(name);
      }
    }
    return new ProgramRun(
        connection,
        statement,
        objectNames,
        programs,
        hasTriggers || programs.isPresent(),
        variables,
        use.keepsConnection() ? List.of() : variables);
  }

  /** The tracking is mostly off, since it adds {@code statement_id} to every reply. */
  private void sendReset(String trackedSettings) {
    connection
        .getChannel()
        .sendRequiredQuery(
            sharedVariables.stream()
                .map(name -> ", " + VariableSql.formatReset(name))
                .collect(
                    joining("", "SET session_track_system_variables = " + trackedSettings, "")));
  }

  private static SqlException createUnsetRefusal(String name) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "The statement or a stored program may read @%s before its first assignment, so a router cannot reproduce its type; SET it in an earlier statement"
            .formatted(name));
  }
}
