package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.kafka.ConnectCluster.createSinkRequest;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSourceRequest;

import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One stand-in shard whose tables are mirrored into MySQL, each by two connectors of its own. */
final class MirrorFixture implements AutoCloseable {
  final ConnectCluster connect;
  final TestCluster cluster;
  final Connection target;
  private final ReferenceMySql mysql;

  MirrorFixture(Path directory) throws Exception {
    connect = new ConnectCluster(directory.resolve("kafka"));
    mysql = ReferenceMySql.start(Files.createDirectory(directory.resolve("mysql")));
    cluster = TestCluster.start(1, 1);
    target = mysql.connectToEmptyDatabase();
  }

  void execute(String... statements) throws SQLException {
    cluster.execute("orders", statements);
  }

  void createSource(String table, Map<String, String> overrides) throws Exception {
    Map<String, String> properties = new HashMap<>(Map.of("tables", table));
    properties.putAll(overrides);
    connect.createConnector(
        createSourceRequest(cluster.getDirectory().path()).put("name", table), properties);
  }

  void createSink(String table) throws Exception {
    connect.createConnector(
        createSinkRequest(target).put("name", table + "-sink"),
        Map.of("topics", "market.orders." + table, "collection.name.format", table));
  }

  List<String> waitUntilMirrored(String sql) throws Exception {
    try (Connection source = cluster.connect("orders")) {
      return connect.waitUntilMirrored(source, sql, target, sql);
    }
  }

  @Override
  public void close() throws Exception {
    try (connect;
        mysql;
        cluster) {
      // Closes all three even if one fails.
    }
  }
}
