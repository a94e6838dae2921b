package io.schemalog.workload.load;

import io.schemalog.client.MysqlEndpoint;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.transport.IoThread;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * The application instances that one generator thread simulates. Each has a pool for primaries and
 * one of half that size for replicas, and a request waits for its own instance's pool only.
 */
final class Applications {
  private final List<ConnectionPool> primaryPools = new ArrayList<>();
  private final List<ConnectionPool> replicaPools = new ArrayList<>();
  private final int poolSize;
  private final SplittableRandom random = new SplittableRandom(0);

  Applications(IoThread loop, LoadContext context, RequestTracker tracker) {
    ClientSettings clients = context.settings().clients();
    int connectionCount = clients.connectionCount() / context.settings().threadCount();
    poolSize =
        clients.poolSize() == ClientSettings.CAPPED_POOL ? connectionCount : clients.poolSize();
    for (int index = 0; index < Math.max(1, connectionCount / poolSize); index++) {
      // A pool with fewer connections than there are routers reaches only the first ones.
      List<MysqlEndpoint> routers = context.routers();
      int firstRouterIndex = index * poolSize % routers.size();
      primaryPools.add(
          new ConnectionPool(loop, routers, firstRouterIndex, ClusterDirectory.DATABASE, tracker));
      replicaPools.add(
          new ConnectionPool(
              loop, routers, firstRouterIndex, ClusterDirectory.DATABASE + "@replica", tracker));
    }
  }

  CompletableFuture<?> openConnections() {
    List<CompletableFuture<?>> futures = new ArrayList<>();
    primaryPools.forEach(pool -> futures.add(pool.open(poolSize)));
    replicaPools.forEach(pool -> futures.add(pool.open(Math.max(1, poolSize / 2))));
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the pool of a random instance, for all attempts of {@code operation}. */
  ConnectionPool drawPool(Operation operation) {
    return (operation.onReplica ? replicaPools : primaryPools)
        .get(random.nextInt(primaryPools.size()));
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
