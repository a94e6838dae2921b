package io.schemalog.router.routing.shard;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.sql.query.OperandWidening;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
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
  public ClusterView view() {
    return tracker.view();
  }

  /** Returns the definition in this router's view of {@code shard}, if it has one. */
  public @Nullable TableDefinition findTable(int shard, String table) {
    ShardView shardView = view().getShardView(shard);
    return shardView == null ? null : shardView.findTable(table);
  }

  public OperandWidening findWidening(Query query, TableDefinition definition) {
    return OperandWidening.find(query, definition, view().listDefinitions(query.getTableName()));
  }
}
