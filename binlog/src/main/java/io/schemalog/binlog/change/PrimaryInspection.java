package io.schemalog.binlog.change;

import io.schemalog.binlog.follow.UnsavedRenames;
import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.InspectedTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers one {@link ControlRequest.InspectTables} from the MySQL primary. */
record PrimaryInspection(MysqlShard shard, TopologyMonitor monitor, AttemptLog log) {
  /** Ends well before the request's first timeout. */
  private static final Duration HISTORY_TIMEOUT = Duration.ofMillis(1500);

  /** Blocks. */
  ControlResponse inspectTables(ControlRequest.InspectTables request) {
    try (PrimarySession primary = new PrimarySession(shard, monitor)) {
      boolean isHistoryCurrent =
          request.waitsForHistory() && primary.tryWaitUntilSaved(log.applied(), HISTORY_TIMEOUT);
      SchemaHistory history =
          CompletableFuture.supplyAsync(log.context().state()::getHistory, log.context().loop())
              .join();
      TableInspector inspector = primary.createInspector();
      Map<String, InspectedTable> tables = new HashMap<>();
      for (String table : request.tables()) {
        tables.put(table, inspector.inspectTable(table, history.catalog().find(table)));
      }
      return new ControlResponse.Inspection(
          tables,
          isHistoryCurrent,
          inspector.listFalseConditions(request.conditions()),
          new UnsavedRenames(primary.getConnector(), shard.getDatabase())
              .readNames(request.tracedTables(), log.applied().get().getSavedSet()));
    } catch (SQLException
        | IOException
        | UnfollowableException
        | InterruptedException
        | RuntimeException failure) {
      return new ControlResponse.Failed(
          new SqlException(
              SqlError.NO_PRIMARY,
              "cannot read the tables of the MySQL primary: "
                  + TopologyMonitor.describeFailure(failure)));
    }
  }
}
