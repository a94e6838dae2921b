package io.schemalog.acceptance.routing;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * MySQL shards behind one router. The account {@code shop} may use rows, and {@code owner} may also
 * change tables.
 */
public final class RoutedFleet implements AutoCloseable {
  static final String PASSWORD = "shop secret";

  private static final String[] OPTIONS = {
    "--character-set-server=utf8mb4", "--collation-server=utf8mb4_0900_ai_ci"
  };

  public final List<ReplicaSet> shards;
  private final Path directory;
  private final Path cluster;
  private List<String> databases = List.of("orders");
  private List<String> placementRules = List.of();
  private List<String> clusterOptions = List.of();
  private int routerCount = 1;

  RoutedFleet(Path directory) {
    this(directory, 2);
  }

  public RoutedFleet(Path directory, int shardCount) {
    this.directory = directory;
    this.cluster = directory.resolve("cluster");
    this.shards =
        Stream.generate(() -> new ReplicaSet(directory, OPTIONS)).limit(shardCount).toList();
  }

  /** Puts {@code rules}, which are YAML mappings, before the default ones. */
  RoutedFleet withRules(String... rules) {
    placementRules = List.of(rules);
    return this;
  }

  /**
   * Gives each replica set a shard for each of {@code names}, the first of which is {@code orders}.
   */
  public RoutedFleet withDatabases(String... names) {
    databases = List.of(names);
    return this;
  }

  RoutedFleet withRouterCount(int count) {
    routerCount = count;
    return this;
  }

  /** Adds {@code options} to {@code cluster up}. */
  public RoutedFleet withOptions(String... options) {
    clusterOptions = List.of(options);
    return this;
  }

  /** Runs {@code statements} on each shard, and writes the password files. */
  void startMysql(String... statements) throws Exception {
    for (ReplicaSet shard : shards) {
      shard.start("orders");
      shard
          .getPrimary()
          .execute(
              "CREATE USER shop IDENTIFIED BY '" + PASSWORD + "'",
              "GRANT SELECT, INSERT, UPDATE, DELETE ON orders.* TO shop",
              "CREATE USER owner IDENTIFIED BY '" + PASSWORD + "'",
              "GRANT ALL ON orders.* TO owner");
      for (String database : databases.subList(1, databases.size())) {
        shard
            .getPrimary()
            .execute(
                "CREATE DATABASE " + database,
                "GRANT SELECT, LOCK TABLES ON %s.* TO schemalog".formatted(database),
                "GRANT SELECT, INSERT, UPDATE, DELETE ON %s.* TO shop".formatted(database),
                "GRANT ALL ON %s.* TO owner".formatted(database));
      }
    }
    executeDirectly(statements);
    for (ReplicaSet shard : shards) {
      shard.waitForReplicas();
    }
    Files.writeString(directory.resolve("mysql.secret"), ReplicaSet.PASSWORD);
    Files.writeString(directory.resolve("shop.secret"), PASSWORD);
  }

  /** Runs {@code statements} on each shard, and then starts the cluster. */
  public void start(String... statements) throws Exception {
    startMysql(statements);
    Path file =
        Files.writeString(
            directory.resolve("mysql.yaml"),
            """
            database: orders
            user: schemalog
            password_file: mysql.secret
            shards: %s
            placement:%s
              - {tables: [currency], reference: true}
              - {tables: ["local_*"], shard: 0}
              - {tables: ["*"], column: seller_id, function: modulo}
            accounts:
              - {name: shop, password_file: shop.secret}
              - {name: owner, password_file: shop.secret}
            """
                .formatted(
                    shards.stream()
                        .flatMap(shard ->
                            databases.stream()
                                .map(name ->
                                    "{servers: %s, database: %s}"
                                        .formatted(shard.getAddresses(), name)))
                        .toList(),
                    placementRules.stream()
                        .map(rule -> "\n  - " + rule)
                        .collect(Collectors.joining())));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "cluster",
                "up",
                "--mysql=" + file,
                "--routers=" + routerCount,
                "--base-port="
                    + FreePorts.reservePorts(
                        3 * routerCount + 6 * shards.size() * databases.size())));
    arguments.addAll(clusterOptions);
    runCommand(arguments.toArray(String[]::new)).requireSuccess();
  }

  public CommandResult runCommand(String... arguments) {
    return CommandResult.runSchemalog(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster))
            .toArray(String[]::new));
  }

  /** Runs {@code statements} on each primary, past the router. */
  void executeDirectly(String... statements) throws SQLException {
    for (int shard = 0; shard < shards.size() * databases.size(); shard++) {
      executeOnShard(shard, statements);
    }
  }

  /** Runs {@code statements} through the router, so that their changes are saved on return. */
  void migrate(String... statements) throws SQLException {
    try (Connection connection = connectAs("owner", "orders")) {
      SqlAssertions.execute(connection, statements);
    }
  }

  public void executeOnShard(int shard, String... statements) throws SQLException {
    shards
        .get(shard / databases.size())
        .getPrimary()
        .execute(
            Stream.concat(
                    Stream.of("USE " + databases.get(shard % databases.size())),
                    Stream.of(statements))
                .toArray(String[]::new));
  }

  Connection connectDirectly(int shard) throws SQLException {
    Connection connection = shards.get(shard / databases.size()).getPrimary().connect();
    connection.setCatalog(databases.get(shard % databases.size()));
    return connection;
  }

  /** Ends the connections of {@code account} on the primary of {@code shard}. */
  void killConnections(int shard, String account) throws SQLException {
    String query = "SELECT id FROM information_schema.processlist WHERE user = '" + account + "'";
    try (Connection connection = connectDirectly(shard)) {
      for (String id : TestCluster.queryRows(connection, query)) {
        // The connection may have ended by itself.
        var _ = SessionPair.executeText(connection, "KILL " + id);
      }
    }
  }

  List<String> queryDirectly(int shard, String sql) throws SQLException {
    try (Connection connection = connectDirectly(shard)) {
      return TestCluster.queryRows(connection, sql);
    }
  }

  Connection connect(String target, String... options) throws SQLException {
    return connectAs("shop", target, options);
  }

  public Connection connectAs(String account, String target, String... options)
      throws SQLException {
    String database = target.replace("@", "%40").replace(":", "%3A");
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/%s?%s"
            .formatted(getRouterPort(), database, String.join("&", options)),
        account,
        PASSWORD);
  }

  int getRouterPort() {
    return getRouterPort(0);
  }

  int getRouterPort(int router) {
    return ClusterDirectory.open(cluster)
        .config()
        .getNode(NodeName.router(router))
        .address()
        .port();
  }

  public LocalCluster getNodes() {
    return new LocalCluster(ClusterDirectory.open(cluster));
  }

  @Override
  public void close() {
    if (Files.exists(ClusterDirectory.getClusterFile(cluster))) {
      getNodes().killAll();
    }
    shards.forEach(ReplicaSet::close);
  }
}
