package io.schemalog.router;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import io.schemalog.router.routing.mysql.ForwardedStatement;
import java.util.List;
import java.util.Set;

/** Asks a MySQL primary whether a change of the placement is in progress. */
record ChangeLockProbe(QueryRouter router) {
  /** Runs {@code onFree} on the router's loop if nobody holds the lock. Callable on any thread. */
  void probeLock(ClusterConfig config, int shard, String account, Runnable onFree) {
    ForwardedQuery query =
        ForwardedQuery.ofInternalRead(
            "SELECT IS_FREE_LOCK('%s') LIMIT 1".formatted(config.getChangeLockName()),
            new ConnectionSettings(account, false, List.of(), Set.of()).encode());
    ForwardedQuery.Receiver receiver =
        new ForwardedQuery.Receiver() {
          @Override
          public void onChunk(byte[] content, Runnable onConsumed) {
            onConsumed.run();
          }

          @Override
          public void onLastChunk(byte[] content) {
            if (!ResultPackets.isError(content)
                && "1".equals(ResultPackets.readFirstRow(content).getFirst())) {
              onFree.run();
            }
          }

          @Override
          public void onFailure(SqlException error) {}
        };
    PlacementRouter placement =
        new PlacementRouter(
            config.getDatabase(), Placement.NONE, router.getContext().tracker().view());
    router
        .getContext()
        .loop()
        .execute(() -> {
          var _ =
              ForwardedStatement.forward(
                  router,
                  placement,
                  query,
                  new QueryOptions(new Target(shard, false), null, false, 0),
                  receiver);
        });
  }
}
