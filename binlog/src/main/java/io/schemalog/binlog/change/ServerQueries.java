package io.schemalog.binlog.change;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.ddl.MysqlSettings;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Answers a {@link ControlRequest.ServerQuery} from the MySQL primary. */
record ServerQueries(MysqlShard shard, TopologyMonitor monitor, CopyCleaner copyCleaner) {
  /** Blocks, also through a usual failover. */
  ControlResponse answerQuery(ControlRequest.ServerQuery query) throws InterruptedException {
    if (query instanceof ControlRequest.DiscardCopy(String rolloutId)) {
      copyCleaner.discardCopy(rolloutId);
      return new ControlResponse.Done();
    }
    Deadline deadline = Deadline.after(ChangeValidator.TIMEOUT);
    while (true) {
      try (PrimarySession primary = new PrimarySession(shard, monitor)) {
        return switch (query) {
          case ControlRequest.GetSettings(List<String> localTimes) ->
              readSettings(primary.getSession(), localTimes);
          case ControlRequest.ListDependents(List<String> tables) ->
              new DependentObjects(primary.getSession(), shard.getDatabase())
                  .listObjects(Set.copyOf(tables));
          case ControlRequest.DiscardCopy _ -> throw new AssertionError();
        };
      } catch (SQLException | RuntimeException failure) {
        if (deadline.hasPassed()) {
          return new ControlResponse.Failed(
              new SqlException(SqlError.ROLLOUT_STOPPED, TopologyMonitor.describeFailure(failure)));
        }
        Thread.sleep(ChangeValidator.RETRY_DELAY);
      }
    }
  }

  private ControlResponse.Settings readSettings(MysqlSession session, List<String> localTimes)
      throws SQLException {
    Map<String, String> variables = new TreeMap<>();
    for (String name : MysqlSettings.VARIABLE_NAMES) {
      variables.put(name, session.queryValue("SELECT @@GLOBAL." + name));
    }
    Map<String, Integer> offsetSeconds = new TreeMap<>();
    for (String time : localTimes) {
      String offset =
          session.queryValue(
              "SELECT TIMESTAMPDIFF(SECOND, CONVERT_TZ(?, @@GLOBAL.time_zone, '+00:00'), ?)",
              time,
              time);
      offsetSeconds.put(time, offset.isEmpty() ? 0 : Integer.parseInt(offset));
    }
    String collation =
        session.queryValue(
            "SELECT MAX(default_collation_name) FROM information_schema.schemata WHERE schema_name = ?",
            shard.getDatabase());
    return new ControlResponse.Settings(collation, variables, offsetSeconds);
  }
}
