package io.schemalog.mysqlquery;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The MySQL servers of one shard, each with its pool. Owned by the event loop. */
final class ShardServers {
  final ShardMonitor monitor;
  private final EventLoop loop;
  private final MysqlDialer dialer;
  private final Supplier<MysqlSources> sources;
  private final int shard;
  private final Function<String, @Nullable TableDefinition> history;
  private final Duration timeout;
  private final Map<Address, ServerPool> pools = new HashMap<>();
  private ShardMonitor.@Nullable Server latestPrimary;

  ShardServers(
      EventLoop loop,
      MysqlDialer dialer,
      Supplier<MysqlSources> sources,
      int shard,
      Settings settings,
      Function<String, @Nullable TableDefinition> history) {
    this.history = history;
    this.loop = loop;
    this.dialer = dialer;
    this.sources = sources;
    this.shard = shard;
    this.timeout = settings.get(Settings.QUERY_TIMEOUT);
    this.monitor =
        new ShardMonitor(
            loop, dialer, timeout, settings.get(Settings.MAX_REPLICA_LAG), this::disconnect);
  }

  ServerPool getPool(Address address) {
    return pools.computeIfAbsent(
        address, _ -> new ServerPool(address, sources.get(), loop, dialer, timeout, history));
  }

  /** Follows the cluster file, polls the servers and enforces timeouts. Called periodically. */
  void refresh() {
    MysqlSources current = sources.get();
    List<Address> addresses = current.shards().get(shard);
    for (Address address : List.copyOf(pools.keySet())) {
      if (addresses.contains(address)) {
        getPool(address).refresh();
      } else {
        getPool(address).close();
        pools.remove(address);
      }
    }
    monitor.refresh(addresses, current.confirmationCount());
    ShardMonitor.Server primary = monitor.findPrimary();
    if (primary != null) {
      // A commit on the former primary may wait for a semi-synchronous replica for ever.
      if (latestPrimary != null && !latestPrimary.equals(primary)) {
        disconnect(
            latestPrimary.address(), new IOException(primary.address() + " became the primary"));
      }
      latestPrimary = primary;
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
