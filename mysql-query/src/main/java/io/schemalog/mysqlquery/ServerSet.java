package io.schemalog.mysqlquery;

import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The monitor and the pools of one replica set, which all executors of an event loop share whose
 * shards are on it. Owned by that loop.
 */
final class ServerSet {
  /** Replicas may notice a primary's exit a little later than its own probe does. */
  private static final int CUT_OFF_REFRESH_COUNT = 3;

  /** The sets of one event loop. */
  static final class Registry {
    private final List<ServerSet> sets = new ArrayList<>();
  }

  final ShardMonitor monitor;
  private final ExecutorHost host;
  private final Duration timeout;
  private final Map<Address, ServerPool> pools = new HashMap<>();

  /** The shards of the executors that use it. The first decides which servers it has. */
  private final List<Integer> shards = new ArrayList<>();

  private ShardMonitor.@Nullable Server latestPrimary;
  private long cutOffCount;

  private ServerSet(ExecutorHost host) {
    this.host = host;
    this.timeout = host.getSettings().get(Settings.QUERY_TIMEOUT);
    this.monitor =
        new ShardMonitor(
            host.sharedLoop(),
            host.dialer(),
            timeout,
            host.getSettings().get(Settings.MAX_REPLICA_LAG),
            (address, cause) -> getPool(address).disconnect(cause));
  }

  /** The caller calls {@link #refresh} periodically, and {@link #release} once. */
  static ServerSet acquire(ExecutorHost host, int shard) {
    List<ServerSet> sets = host.serverSets().sets;
    ServerSet set = sets.stream().filter(open -> open.hasServersOf(shard)).findFirst().orElse(null);
    if (set == null) {
      set = new ServerSet(host);
      sets.add(set);
    }
    set.shards.add(shard);
    return set;
  }

  void release(int shard) {
    shards.remove(Integer.valueOf(shard));
    if (shards.isEmpty()) {
      host.serverSets().sets.remove(this);
      monitor.close();
      pools.values().forEach(ServerPool::close);
    }
  }

  /** Returns false once the cluster file has moved {@code shard} away from the others. */
  boolean hasServersOf(int shard) {
    List<Address> own = host.getSources().shards().get(shards.getFirst()).servers();
    List<Address> listed = host.getSources().shards().get(shard).servers();
    return own.equals(listed) || Set.copyOf(own).equals(Set.copyOf(listed));
  }

  ServerPool getPool(Address address) {
    ServerPool pool = pools.get(address);
    if (pool == null) {
      pool =
          new ServerPool(
              address, host.getSources(), host.sharedLoop(), host.dialer(), timeout, host.share());
      pools.put(address, pool);
    }
    return pool;
  }

  Collection<ServerPool> getPools() {
    return pools.values();
  }

  /** See {@link ShardMonitor#isCutOff}. */
  boolean isCutOff() {
    return cutOffCount >= CUT_OFF_REFRESH_COUNT;
  }

  /**
   * Follows the cluster file, polls the servers and enforces timeouts, if {@code shard} is the
   * first.
   */
  void refresh(int shard) {
    if (shard != shards.getFirst()) {
      return;
    }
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
    ServerPool latestPool = latestPrimary == null ? null : pools.get(latestPrimary.address());
    cutOffCount = monitor.isCutOff() ? cutOffCount + 1 : 0;
    if (latestPool != null && primary != null && !primary.equals(latestPrimary)) {
      // A commit on the former primary may wait for a semi-synchronous replica for ever.
      latestPool.disconnect(new IOException(primary.address() + " became the primary"));
    } else if (latestPrimary != null
        && latestPool != null
        && cutOffCount == CUT_OFF_REFRESH_COUNT) {
      latestPool.abandonRecentStatements(
          new IOException(latestPrimary.address() + " is unreachable"));
    }
    latestPrimary = primary == null ? latestPrimary : primary;
  }
}
