package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.kafka.ConnectCluster.createSinkRequest;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSourceRequest;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.kafka.ConnectCluster;
import io.schemalog.protocol.cluster.Settings;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running Kafka connector while a third shard is added, retired and added again. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class ShardListKafkaTest {
  private static final String RULES = "{tables: ['*'], column: id, function: range, bounds: [%s]}";
  private static final String QUERY = "SELECT id FROM invoice ORDER BY id";
  private static final String SINK_QUERY = "SELECT id FROM copy ORDER BY id";

  @Test
  void sinkGetsTheRowsOfAnAddedShardAndTheDeletesOfARetiredOne(@TempDir Path directory)
      throws Exception {
    try (ConnectCluster connect = new ConnectCluster(directory.resolve("kafka"));
        ChangingFleet mysql =
            ChangingFleet.startMysql(directory, 3, "CREATE TABLE invoice (id INT PRIMARY KEY)");
        Connection sink =
            DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:%d/mirror?createDatabaseIfNotExist=true"
                    .formatted(mysql.fleet().shards.getFirst().getPrimary().getPort()),
                "root",
                "")) {
      mysql.createCluster(
          2, RULES.formatted("10"), 1, Settings.DEFAULTS.with("servers_per_process", "3"));
      mysql.fleet().runCommand("cluster", "up").requireSuccess();
      try (Connection client = mysql.connect(0, "orders")) {
        execute(client, "INSERT INTO invoice VALUES (1)", "INSERT INTO invoice VALUES (11)");
        connect.createConnector(
            createSourceRequest(mysql.getCluster()),
            Map.of("tasks.max", "3", "heartbeat.interval.ms", "500"));
        connect.createConnector(
            createSinkRequest(sink),
            Map.of("topics", "market.orders.invoice", "collection.name.format", "copy"));
        assertThat(connect.waitUntilMirrored(client, QUERY, sink, SINK_QUERY)).hasSize(2);

        mysql.fleet().executeOnShard(2, "INSERT INTO invoice VALUES (21)");
        mysql.applyFile(3, RULES.formatted("10, 20")).requireSuccess();
        execute(client, "INSERT INTO invoice VALUES (22)");
        assertThat(connect.waitUntilMirrored(client, QUERY, sink, SINK_QUERY)).hasSize(4);

        execute(client, "DELETE FROM invoice WHERE id >= 20");
        mysql.applyFile(2, RULES.formatted("10"), "--retire-shards").requireSuccess();
        waitUntil(() -> connect.callApi("GET", "/connectors/source/tasks").size() == 2);
        execute(client, "INSERT INTO invoice VALUES (23)");
        assertThat(connect.waitUntilMirrored(client, QUERY, sink, SINK_QUERY))
            .containsExactly("1", "11", "23");

        // Connect still has the offset of the first shard with that number.
        mysql.fleet().executeOnShard(2, "INSERT INTO invoice VALUES (31)");
        mysql.applyFile(3, RULES.formatted("10, 30")).requireSuccess();
        assertThat(connect.waitUntilMirrored(client, QUERY, sink, SINK_QUERY)).endsWith("31");

        // Each shard has another database name. A new default makes the connector read its rows
        // again.
        for (int shard = 0; shard < 3; shard++) {
          mysql.fleet().executeOnShard(shard, "ALTER TABLE invoice ADD total INT DEFAULT 5");
        }
        assertThat(
                connect.waitUntilMirrored(
                    client,
                    "SELECT * FROM invoice ORDER BY id",
                    sink,
                    "SELECT id, total FROM copy ORDER BY id"))
            .containsExactly("1|5", "11|5", "23|5", "31|5");
      }
    }
  }
}
