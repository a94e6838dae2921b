package io.schemalog.workload.load;

import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.route.LoadTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * The application instances that one generator thread simulates. Each has a pool for primaries and
 * one of half that size for replicas, and a request waits for its own instance's pool only. An
 * application that does its own routing divides each pool among the shards.
 */
final class Applications {
  private final List<ConnectionPool> primaryPools = new ArrayList<>();
  private final List<ConnectionPool> replicaPools = new ArrayList<>();
  private final int instanceCount;
  private final int routeCount;
  private final int poolSize;
  private final SplittableRandom random = new SplittableRandom(0);

  Applications(IoThread loop, LoadContext context, RequestTracker tracker) {
    ClientSettings clients = context.settings().clients();
    LoadTarget target = context.target();
    int connectionCount = clients.connectionCount() / context.settings().threadCount();
    int instanceConnectionCount =
        clients.poolSize() == ClientSettings.CAPPED_POOL ? connectionCount : clients.poolSize();
    instanceCount = Math.max(1, connectionCount / instanceConnectionCount);
    routeCount = target.primaryRoutes().size();
    poolSize = Math.ceilDiv(instanceConnectionCount, routeCount);
    for (int instance = 0; instance < instanceCount; instance++) {
      // A pool with fewer connections than there are routers reaches only the first ones.
      int firstRouterIndex = instance * poolSize;
      for (int route = 0; route < routeCount; route++) {
        primaryPools.add(
            new ConnectionPool(loop, target.primaryRoutes().get(route), firstRouterIndex, tracker));
        replicaPools.add(
            new ConnectionPool(loop, target.replicaRoutes().get(route), firstRouterIndex, tracker));
      }
    }
  }

  CompletableFuture<?> openConnections() {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    primaryPools.forEach(pool -> futures.add(pool.open(poolSize)));
    replicaPools.forEach(pool -> futures.add(pool.open(Math.max(1, poolSize / 2))));
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns whether each connection reaches only one of several shards. */
  boolean routesByShard() {
    return routeCount > 1;
  }

  /** Returns the pool of a random instance, for all attempts of {@code operation}. */
  ConnectionPool drawPool(Operation operation) {
    return (operation.onReplica ? replicaPools : primaryPools)
        .get(random.nextInt(instanceCount) * routeCount + (routesByShard() ? operation.shard : 0));
  }

  void enforceTimeouts(long nowNanos) {
    primaryPools.forEach(pool -> pool.enforceTimeouts(nowNanos));
    replicaPools.forEach(pool -> pool.enforceTimeouts(nowNanos));
  }

  void closeConnections() {
    primaryPools.forEach(ConnectionPool::close);
    replicaPools.forEach(ConnectionPool::close);
  }
}
