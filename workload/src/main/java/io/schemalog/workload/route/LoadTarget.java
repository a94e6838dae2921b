package io.schemalog.workload.route;

import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.IoThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes of a load. Each list but {@code shardRoutes} has one route for all shards, or one for
 * each shard if the client does the routing.
 *
 * @param routers the cluster's routers, whose views are polled whichever routes the load takes
 * @param auditRoutes for statements on whole tables; on MySQL, the audit merges their results
 *     itself
 * @param shardRoutes for statements on one shard's primary
 */
public record LoadTarget(
    boolean isMysql,
    Route routers,
    List<Route> primaryRoutes,
    List<Route> replicaRoutes,
    List<Route> auditRoutes,
    List<Route> shardRoutes) {
  /** For a load's set-up, which visits every shard. */
  public static final int MAX_CONCURRENT_LOGINS = 16;

  /** Appended to the database name to make another proxy read from replicas. */
  private static final String PROXY_REPLICA_SUFFIX = "_replica";

  public static LoadTarget ofAllRouters(ClusterDirectory cluster) {
    return ofRouters(cluster, MysqlEndpoint.ofAllRouters(cluster));
  }

  /** On MySQL, the sessions use the first of the cluster's accounts. */
  public static LoadTarget ofRouters(ClusterDirectory cluster, List<MysqlEndpoint> routers) {
    MysqlSources mysql = cluster.config().findMysql();
    String database = mysql == null ? ClusterDirectory.DATABASE : mysql.database();
    List<MysqlEndpoint> endpoints =
        mysql == null
            ? routers
            : routers.stream()
                .map(router ->
                    createEndpoint(cluster, router.name(), router.address(), router.tls()))
                .toList();
    Route primaries = new Route(endpoints, database);
    List<Route> shards =
        IntStream.range(0, cluster.config().shardCount())
            .mapToObj(shard -> new Route(endpoints, database + ":" + shard))
            .toList();
    return new LoadTarget(
        mysql != null,
        primaries,
        List.of(primaries),
        List.of(new Route(endpoints, database + "@replica")),
        mysql == null ? List.of(primaries) : shards,
        shards);
  }

  /**
   * Returns routes to the MySQL servers in their current roles, which do not follow a failover.
   *
   * @param portOffset added to each server's port for the load, to pass through a TCP proxy
   */
  public LoadTarget bypassRouters(ClusterDirectory cluster, IoThread loop, int portOffset) {
    List<Route> shards = new ArrayList<>();
    List<Route> primaries = new ArrayList<>();
    List<Route> replicas = new ArrayList<>();
    List<MysqlSources.Shard> sources = requireMysql(cluster).shards();
    List<Address> primaryAddresses =
        Futures.mapConcurrently(
            sources, MAX_CONCURRENT_LOGINS, shard -> findPrimary(cluster, loop, shard));
    for (int index = 0; index < sources.size(); index++) {
      MysqlSources.Shard shard = sources.get(index);
      List<Address> writable = List.of(primaryAddresses.get(index));
      List<Address> readOnly =
          shard.servers().stream().filter(server -> !writable.contains(server)).toList();
      shards.add(createDirectRoute(cluster, writable, shard.database(), 0));
      primaries.add(createDirectRoute(cluster, writable, shard.database(), portOffset));
      replicas.add(createDirectRoute(cluster, readOnly, shard.database(), portOffset));
    }
    return new LoadTarget(isMysql, routers, primaries, replicas, shards, shards);
  }

  /** Sends the load, but no audit, to a sharding proxy that accepts the account without TLS. */
  public LoadTarget useProxy(ClusterDirectory cluster, Address proxy) {
    if (!proxy.isLoopback()) {
      throw new IllegalArgumentException(
          "the proxy " + proxy + " must be on loopback, since it gets a password without TLS");
    }
    List<MysqlEndpoint> endpoints = List.of(createEndpoint(cluster, "proxy", proxy, null));
    return new LoadTarget(
        isMysql,
        routers,
        List.of(new Route(endpoints, routers.database())),
        List.of(new Route(endpoints, routers.database() + PROXY_REPLICA_SUFFIX)),
        auditRoutes,
        shardRoutes);
  }

  private Address findPrimary(ClusterDirectory cluster, IoThread loop, MysqlSources.Shard shard) {
    List<Address> writable =
        shard.servers().stream()
            .filter(server -> isWritable(cluster, loop, server, shard.database()))
            .toList();
    if (writable.size() != 1) {
      throw new IllegalArgumentException(
          "expected one writable server among " + shard.servers() + "; found " + writable);
    }
    return writable.getFirst();
  }

  private boolean isWritable(
      ClusterDirectory cluster, IoThread loop, Address server, String database) {
    try (BlockingSession session =
        createDirectRoute(cluster, List.of(server), database, 0).openSession(loop, 0)) {
      return session.execute("SELECT @@read_only").getFirst().getFirst().equals("0");
    }
  }

  private Route createDirectRoute(
      ClusterDirectory cluster, List<Address> servers, String database, int portOffset) {
    return new Route(
        servers.stream()
            .map(server -> new Address(server.host(), server.port() + portOffset))
            .map(address ->
                createEndpoint(cluster, "mysqld", address, createMysqlTls(cluster, address)))
            .toList(),
        database);
  }

  private static @Nullable SslContext createMysqlTls(ClusterDirectory cluster, Address server) {
    Path authorityFile = ClusterDirectory.getMysqlAuthorityFile(cluster.path());
    try {
      return MysqlDialer.createTlsContext(
          server,
          Files.exists(authorityFile) ? Files.readString(authorityFile) : null,
          MysqlSslMode.parse(
              Files.readString(ClusterDirectory.getMysqlSslModeFile(cluster.path()))));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot connect to " + server + ": " + exception.getMessage(), exception);
    }
  }

  private static MysqlEndpoint createEndpoint(
      ClusterDirectory cluster, String name, Address address, @Nullable SslContext tls) {
    List<String> accounts = requireMysql(cluster).accounts();
    if (accounts.isEmpty()) {
      throw new IllegalArgumentException(
          "a load on MySQL needs an entry under 'accounts' in the file of --mysql");
    }
    String account = accounts.getFirst();
    return new MysqlEndpoint(
        name, address, account, requireNonNull(cluster.findAccountPassword(account)), tls);
  }

  private static MysqlSources requireMysql(ClusterDirectory cluster) {
    MysqlSources mysql = cluster.config().findMysql();
    if (mysql == null) {
      throw new IllegalArgumentException(
          "only a cluster on MySQL can be reached without its routers");
    }
    return mysql;
  }
}
