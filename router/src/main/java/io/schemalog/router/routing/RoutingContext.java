package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.SchemaSubscriber;
import io.schemalog.tracker.ShardView;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What every part of one loop's routing needs. All but the first two are shared between loops.
 *
 * @param resultBudget bounds the rows that are arriving from shards or waiting to be merged
 * @param mergeExecutor runs long merges and prepares large queries, which would stall the loop's
 *     other queries
 */
public record RoutingContext(
    EventLoop loop,
    Connector connector,
    SchemaSubscriber tracker,
    PlanCache plans,
    RoutingSettings settings,
    RoutingMetrics metrics,
    ConnectionBudget resultBudget,
    Executor mergeExecutor) {
  ClusterView view() {
    return tracker.view();
  }

  /**
   * Returns {@code error}, which denies that a table or column exists, or error 9002 if a shard
   * that may have it has no view.
   */
  public SqlException qualifyAbsenceError(SqlException error) {
    int missingCount = view().getShardCount() - view().getLoadedShardCount();
    return missingCount == 0
        ? error
        : new SqlException(
            SqlError.NO_PRIMARY,
            "%s on the shards that answered; %d have had no reachable primary since this router started"
                .formatted(error.getMessage(), missingCount));
  }

  /** Returns the definition in this router's view of {@code shard}, if it has one. */
  @Nullable TableDefinition findTable(int shard, String table) {
    ShardView shardView = view().getShardView(shard);
    return shardView == null ? null : shardView.findTable(table);
  }
}
