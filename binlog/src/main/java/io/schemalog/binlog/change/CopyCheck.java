package io.schemalog.binlog.change;

import io.schemalog.binlog.copy.CopyObstacles;
import io.schemalog.binlog.copy.CopyPlan;
import io.schemalog.binlog.copy.CopyTool;
import io.schemalog.binlog.copy.NonBlockingDdl;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.SqlException;
import io.schemalog.innodb.AlterCost;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.PlannedStatement;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds, before any shard changes, the statements that need an online copy, and refuses those for
 * which none can run.
 *
 * @param session is of no other use afterwards
 */
record CopyCheck(MysqlSession session, String database, CopyTool tool) {
  /** Returns an entry for each large one of {@code tables}. */
  Map<String, String> findLargeTables(List<String> tables) throws SQLException {
    Map<String, String> large = new HashMap<>();
    for (String table : tables) {
      try {
        if (NonBlockingDdl.isLarge(session, database, table)) {
          large.put(table, "");
        }
      } catch (SQLException failure) {
        // The statement waits for that lock, and is checked once it is free.
        if (failure.getErrorCode() != BatchRun.LOCK_WAIT_TIMEOUT_ERROR) {
          throw failure;
        }
      }
    }
    return large;
  }

  /** Answers {@link ControlRequest.PlanCopies}. */
  Map<String, String> planCopies(List<PlannedStatement> statements) throws SQLException {
    Map<String, String> causes = new HashMap<>();
    try {
      new ScratchDatabase(session, database)
          .tryStatements(
              new ControlRequest.TryStatements(
                  statements.stream().map(PlannedStatement::sql).toList(),
                  List.of(),
                  /* copiesTables= */ true,
                  /* allowsZeroDates= */ true,
                  null,
                  statements.stream().map(PlannedStatement::variables).toList()),
              (index, sql) -> tryWithoutLock(statements.get(index), sql, causes));
      return causes;
    } catch (SqlException | SQLException failure) {
      if (!isScratchUnavailable(failure)) {
        throw failure;
      }
      return predictCopies(statements);
    }
  }

  /** Returns whether the scratch database's {@code sql} needs no further execution. */
  private boolean tryWithoutLock(PlannedStatement statement, String sql, Map<String, String> causes)
      throws SQLException {
    PlannedStatement.LargeTable table = statement.largeTable();
    String nonBlockingSql = NonBlockingDdl.addLockClause(sql);
    if (table == null || nonBlockingSql == null) {
      return false;
    }
    try {
      new DdlSession(session).executeWithVariables(nonBlockingSql, statement.variables());
      causes.putIfAbsent(table.name(), "");
      return true;
    } catch (SQLException failure) {
      if (NonBlockingDdl.isRefusal(failure)) {
        addCopy(
            statement,
            table,
            NonBlockingDdl.describeRefusal(failure),
            ScratchDatabase.NAME,
            causes);
      }
      // A client gets MySQL's own error, when its statement runs.
      return statement.variables().containsKey(MysqlSettings.ACCOUNT);
    }
  }

  /** A wrong prediction only moves a refusal to the shard's turn, when MySQL decides. */
  private Map<String, String> predictCopies(List<PlannedStatement> statements) throws SQLException {
    Map<String, String> causes = new HashMap<>();
    for (PlannedStatement statement : statements) {
      PlannedStatement.LargeTable table = statement.largeTable();
      if (table != null
          && NonBlockingDdl.addLockClause(statement.sql()) != null
          && DdlParser.parseStatement(statement.sql()) instanceof DdlStatement.AlterTable alter) {
        AlterCost cost = AlterCost.predict(alter.clauses(), table.source(), table.target(), null);
        if (cost.blocksWrites()) {
          addCopy(statement, table, cost.cause(), database, causes);
        }
      }
    }
    return causes;
  }

  private void addCopy(
      PlannedStatement statement,
      PlannedStatement.LargeTable table,
      String cause,
      String childDatabase,
      Map<String, String> causes)
      throws SQLException {
    new CopyObstacles(session, database, tool)
        .requireNone(
            new CopyPlan(
                statement.sql(),
                table.name(),
                table.newName(),
                table.source(),
                table.target(),
                List.of()),
            cause,
            table.currentName(),
            childDatabase);
    causes.put(table.name(), cause);
  }

  /** An instant change needs neither the grants of the scratch database nor the end of a backup. */
  private static boolean isScratchUnavailable(Exception failure) {
    return Objects.requireNonNullElse(
                failure instanceof SqlException ? failure.getCause() : failure, failure)
            instanceof SQLException cause
        && (cause.getErrorCode() == BatchRun.LOCK_WAIT_TIMEOUT_ERROR
            || BatchRun.PRIVILEGE_ERRORS.contains(cause.getErrorCode())
            || (cause instanceof SQLTransientException && cause.getSQLState() == null));
  }
}
