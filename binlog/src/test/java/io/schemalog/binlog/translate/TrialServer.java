package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.change.ScratchDatabase;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.control.ControlRequest.TryStatements;
import io.schemalog.sql.revert.RevertTrial;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** Runs trials, and asserts that each leaves the server and its binary log as they were. */
record TrialServer(FollowedDatabase database) implements RevertTrial.Server {
  @Override
  public Map<String, String> tryStatements(List<String> statements, List<String> tables) {
    return runTrial(new TryStatements(statements, tables, true, false, null));
  }

  Map<String, String> runTrial(TryStatements trial) {
    try (MysqlSession session = new MysqlSession(database.mysql)) {
      List<Object> expected = readState();
      session.execute("SET sql_mode = DEFAULT");
      try {
        return new ScratchDatabase(session, "orders").tryStatements(trial);
      } finally {
        assertThat(readState()).isEqualTo(expected);
      }
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }

  private List<Object> readState() throws SQLException {
    return List.of(
        database.session.queryRows(database.session.getVersion().getLogStatusStatement()),
        database.session.queryRows("SHOW DATABASES"),
        RecordedRollout.readTexts(database));
  }
}
