package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.pool.ExecutedSet;
import io.schemalog.mysqlquery.pool.PinWarmer;
import io.schemalog.mysqlquery.pool.ServerPool;
import io.schemalog.mysqlquery.pool.ShardDatabase;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.query.MysqlConnections;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One shard's database and its MySQL servers. Owned by the event loop. */
final class ShardServers {
  final int shard;
  final ShardDatabase database;
  private final ExecutorHost host;
  private final Map<ServerPool, PinWarmer.Target> warmingTargets = new HashMap<>();

  /** Null before the first {@link #refresh}. */
  private @Nullable ServerSet servers;

  ShardServers(ExecutorHost host, int shard, Function<String, @Nullable TableDefinition> history) {
    this.host = host;
    this.shard = shard;
    this.database = new ShardDatabase(host.getSources(), shard, history);
  }

  ShardMonitor getMonitor() {
    return requireNonNull(servers).monitor;
  }

  ServerPool getPool(Address address) {
    return requireNonNull(servers).getPool(address);
  }

  /** Called periodically. */
  void refresh() {
    ServerSet current = servers;
    if (current == null || !current.hasServersOf(shard)) {
      close();
      current = ServerSet.acquire(host, shard);
      servers = current;
    }
    database.updateSources(host.getSources());
    current.refresh(shard);
    host.cutOffShards().set(shard, current.isCutOff());
  }

  /** Like {@link ShardMonitor#listReplicas}, but those in this node's zone come first. */
  List<ShardMonitor.Server> listReplicas(long schemaIndex) {
    List<ShardMonitor.Server> replicas = getMonitor().listReplicas(shard, schemaIndex);
    replicas.sort(Comparator.comparing(replica -> !host.sharesZone(replica.address())));
    return replicas;
  }

  /** See {@link ServerPool#checkConnections}. */
  void checkConnections(MysqlConnections connections, Consumer<Boolean> listener) {
    ShardMonitor.Server primary = getMonitor().findPrimary();
    if (primary == null) {
      listener.accept(false);
    } else {
      getPool(primary.address()).checkConnections(connections, listener);
    }
  }

  /** Lets the pools pin the tables that others have used. Called periodically. */
  void warmPins(Predicate<ExecutedSet> isLogRead) {
    Collection<ServerPool> pools = requireNonNull(servers).getPools();
    ShardMonitor.Server primary = getMonitor().findPrimary();
    ServerPool primaryPool = primary == null ? null : getPool(primary.address());
    warmingTargets.keySet().retainAll(pools);
    for (ServerPool pool : pools) {
      host.getPinWarmer()
          .requestTurns(
              warmingTargets.computeIfAbsent(
                  pool, _ -> new PinWarmer.Target(pool, database, isLogRead)),
              pool.equals(primaryPool));
    }
  }

  void close() {
    if (servers != null) {
      IOException cause = new IOException("shard " + shard + " no longer uses the server");
      List.copyOf(servers.getPools()).forEach(pool -> pool.closeDatabase(database, cause));
      servers.release(shard);
    }
  }
}
