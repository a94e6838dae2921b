package io.schemalog.binlog.follow;

import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads from a primary's binary log how its unsaved transactions have renamed tables. */
public record UnsavedRenames(MysqlConnector primary, String database) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns the current name of each of {@code tables} that was renamed after {@code saved}. */
  public Map<String, String> readNames(List<String> tables, GtidSet saved)
      throws SQLException, IOException, UnfollowableException {
    List<LoggedStatement> statements = tables.isEmpty() ? List.of() : readStatements(saved);
    Map<String, String> names = new HashMap<>();
    for (String table : tables) {
      String name = LoggedStatement.findNameAfter(table, statements);
      if (name != null && !name.equals(table)) {
        names.put(table, name);
      }
    }
    return names;
  }

  private List<LoggedStatement> readStatements(GtidSet saved)
      throws SQLException, IOException, UnfollowableException {
    ServerFacts server = new ServerFacts(primary);
    GtidSet unsaved = server.query(MysqlSession::queryExecutedSet).subtract(saved);
    Deadline deadline = Deadline.after(TIMEOUT);
    List<LoggedStatement> statements = new ArrayList<>();
    try {
      var _ =
          SummaryReader.visitTransactions(
              primary,
              database,
              unsaved,
              deadline::hasPassed,
              summary -> {
                if (summary.statement() != null) {
                  LoggedStatement statement =
                      new LoggedStatement(database, summary.header(), summary.statement(), server);
                  if (statement.mayRenameTables()) {
                    statements.add(statement);
                  }
                }
                return true;
              });
    } catch (IOException failure) {
      throw deadline.hasPassed()
          ? new IOException(
              "its replicas lack more transactions than can be read in %d s"
                  .formatted(TIMEOUT.toSeconds()),
              failure)
          : failure;
    }
    return statements;
  }
}
