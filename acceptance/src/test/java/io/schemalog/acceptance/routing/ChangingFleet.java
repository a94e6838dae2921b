package io.schemalog.acceptance.routing;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link RoutedFleet} whose cluster may list only its first shards, and has the test's own rules.
 */
record ChangingFleet(RoutedFleet fleet, Path directory, int maxShardCount)
    implements AutoCloseable {
  private static final List<String> DATABASES = List.of("orders", "orders_1", "orders_2");

  /** Starts one replica set, and runs {@code statements} on each shard. */
  static ChangingFleet startMysql(Path directory, int shardCount, String... statements)
      throws Exception {
    RoutedFleet fleet =
        new RoutedFleet(directory, 1)
            .withDatabases(DATABASES.subList(0, shardCount).toArray(String[]::new));
    try {
      fleet.startMysql(statements);
    } catch (Exception e) {
      fleet.close();
      throw e;
    }
    return new ChangingFleet(fleet, directory, shardCount);
  }

  /** Starts no node. Reserves the ports of the shards that may be added. */
  ClusterDirectory createCluster(int shardCount, String rules, int routerCount, Settings settings)
      throws IOException {
    int basePort = FreePorts.reservePorts(3 * routerCount + 6 * maxShardCount);
    return ClusterInitializer.create(
        getCluster(),
        new ClusterLayout(shardCount, routerCount, ClusterLayout.LOOPBACK, basePort, settings),
        MysqlFile.read(writeFile(shardCount, rules)));
  }

  Path getCluster() {
    return directory.resolve("cluster");
  }

  /** Runs {@code cluster up} with a file of the first {@code shardCount} shards. */
  CommandResult applyFile(int shardCount, String rules, String... options) throws IOException {
    return fleet.runCommand(
        Stream.concat(
                Stream.of("cluster", "up", "--mysql=" + writeFile(shardCount, rules)),
                Stream.of(options))
            .toArray(String[]::new));
  }

  Connection connect(int router, String target) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://%s/%s"
            .formatted(
                ClusterDirectory.open(getCluster())
                    .config()
                    .getNode(NodeName.router(router))
                    .address(),
                target.replace(":", "%3A")),
        "owner",
        RoutedFleet.PASSWORD);
  }

  private Path writeFile(int shardCount, String rules) throws IOException {
    return Files.writeString(
        directory.resolve("mysql.yaml"),
        """
        database: orders
        user: schemalog
        password_file: mysql.secret
        shards: %s
        placement: [%s]
        accounts: [{name: owner, password_file: shop.secret}]
        """
            .formatted(
                DATABASES.stream()
                    .limit(shardCount)
                    .map(database ->
                        "{servers: %s, database: %s}"
                            .formatted(fleet.shards.getFirst().getAddresses(), database))
                    .toList(),
                rules));
  }

  @Override
  public void close() {
    fleet.close();
  }
}
