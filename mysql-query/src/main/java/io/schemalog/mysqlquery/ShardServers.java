package io.schemalog.mysqlquery;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The MySQL servers of one shard, each with its pool. Owned by the event loop. */
final class ShardServers {
  /** Replicas may notice a primary's exit a little later than its own probe does. */
  private static final int CUT_OFF_REFRESH_COUNT = 3;

  final ShardMonitor monitor;
  private final ExecutorHost host;
  private final int shard;
  private final Function<String, @Nullable TableDefinition> history;
  private final Duration timeout;
  private final Map<Address, ServerPool> pools = new HashMap<>();
  private ShardMonitor.@Nullable Server latestPrimary;
  private long cutOffCount;

  ShardServers(ExecutorHost host, int shard, Function<String, @Nullable TableDefinition> history) {
    this.host = host;
    this.history = history;
    this.shard = shard;
    this.timeout = host.getSettings().get(Settings.QUERY_TIMEOUT);
    this.monitor =
        new ShardMonitor(
            host.loop(),
            host.dialer(),
            timeout,
            host.getSettings().get(Settings.MAX_REPLICA_LAG),
            this::disconnect);
  }

  ServerPool getPool(Address address) {
    ServerPool pool = pools.get(address);
    if (pool == null) {
      pool =
          new ServerPool(
              address,
              host.getSources(),
              host.loop(),
              host.dialer(),
              timeout,
              host.share(),
              history);
      pools.put(address, pool);
    }
    return pool;
  }

  /** Follows the cluster file, polls the servers and enforces timeouts. Called periodically. */
  void refresh() {
    monitor.refresh(host.getSources(), shard);
    for (Address address : List.copyOf(pools.keySet())) {
      if (monitor.hasServer(address)) {
        getPool(address).refresh();
      } else {
        getPool(address).close();
        pools.remove(address);
      }
    }
    ShardMonitor.Server primary = monitor.findPrimary();
    if (primary != null) {
      // A commit on the former primary may wait for a semi-synchronous replica for ever.
      if (latestPrimary != null
          && !latestPrimary.equals(primary)
          && monitor.hasServer(latestPrimary.address())) {
        disconnect(
            latestPrimary.address(), new IOException(primary.address() + " became the primary"));
      }
      latestPrimary = primary;
    }
    updateCutOffState();
  }

  /** Like {@link ShardMonitor#listReplicas}, but those in this node's zone come first. */
  List<ShardMonitor.Server> listReplicas(long schemaIndex) {
    List<ShardMonitor.Server> replicas = monitor.listReplicas(schemaIndex);
    replicas.sort(Comparator.comparing(replica -> !host.sharesZone(replica.address())));
    return replicas;
  }

  private void updateCutOffState() {
    cutOffCount = monitor.isCutOff() ? cutOffCount + 1 : 0;
    host.cutOffShards().set(shard, cutOffCount >= CUT_OFF_REFRESH_COUNT);
    if (cutOffCount == CUT_OFF_REFRESH_COUNT && latestPrimary != null) {
      ServerPool pool = pools.get(latestPrimary.address());
      if (pool != null) {
        pool.abandonRecentStatements(new IOException(latestPrimary.address() + " is unreachable"));
      }
    }
  }

  void close() {
    monitor.close();
    pools.values().forEach(ServerPool::close);
  }

  private void disconnect(Address address, IOException cause) {
    getPool(address).disconnect(cause);
  }
}
