package io.schemalog.acceptance.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.launcher.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLSyntaxErrorException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connectors of docs/kafka.md, on a real broker and worker, with MySQL as the mirror. */
@RequiresTool({ExternalTool.KAFKA, ExternalTool.MYSQL_SERVER})
class KafkaConnectTest {
  private static final String COLUMNS = "id, total, state, paid_at, due, quantity";
  private static final String MIRROR = "mirror.kiwano_orders_invoice";

  @TempDir private static Path directory;
  @AutoClose private TestCluster cluster;
  @AutoClose private LocalMysql mysql;
  @AutoClose private LocalKafka kafka;

  @Test
  void mirrorsATableThroughARolloutAndAKilledWorker() throws Exception {
    kafka = new LocalKafka(directory);
    cluster = TestCluster.start(3, 1, "stream_batch_delay=20ms");
    mysql = LocalMysql.start(directory.resolve("mysql"), FreePorts.reservePorts(1));
    mysql.execute("CREATE DATABASE mirror");
    cluster.execute(
        "orders",
        "CREATE TABLE invoice (id BIGINT PRIMARY KEY, total DECIMAL(10,2) NOT NULL,"
            + " state VARCHAR(9) DEFAULT 'new', paid_at DATETIME(6), due DATE, quantity INT UNSIGNED)");
    insertRows(0, 300);
    Map<String, String> source = readDocumentedConfig(0);
    source.put("cluster.directory", cluster.getDirectory().path().toString());
    kafka.putConnector("source", source);
    Map<String, String> sink = readDocumentedConfig(1);
    sink.put("connection.url", "jdbc:mysql://127.0.0.1:" + mysql.getPort() + "/mirror");
    sink.put("connection.username", "root");
    sink.put("connection.password", "");
    kafka.putConnector("sink", sink);
    waitUntilMirrored(COLUMNS, MIRROR);
    waitUntilSnapshotsAreCommitted();

    cluster
        .runCommand(
            "rollout",
            "start",
            "--pause-after=1",
            "--duration=0s",
            "--wait",
            "--sql=ALTER TABLE invoice ADD currency CHAR(3) NOT NULL DEFAULT 'EUR' AFTER id,"
                + " ADD points INT NOT NULL DEFAULT 5")
        .requireSuccess();
    for (int round = 1; round <= 6; round++) {
      insertRows(300 * round, 300 * (round + 1));
      for (int id = round; id < 300 * round; id += 97) {
        cluster.execute(
            "orders",
            "UPDATE invoice SET total = total + 1, state = NULL WHERE id = " + id,
            "DELETE FROM invoice WHERE id = " + (id + 50));
      }
      if (round == 3) {
        kafka.killWorker();
        cluster.runCommand("rollout", "resume", "r2", "--wait").requireSuccess();
        kafka.startWorker();
      }
    }
    cluster.execute("orders", "UPDATE invoice SET points = 6 WHERE id = 7");
    source.put("tasks.max", "3");
    kafka.putConnector("source", source);
    waitUntilMirrored(COLUMNS + ", points", MIRROR);

    sink.put("collection.name.format", "flat");
    sink.put("transforms", "unwrap");
    sink.put("transforms.unwrap.type", "io.debezium.transforms.ExtractNewRecordState");
    sink.put("transforms.unwrap.delete.tombstone.handling.mode", "tombstone");
    kafka.putConnector("flat-sink", sink);
    waitUntilMirrored(COLUMNS + ", points", "mirror.flat");
  }

  private static Map<String, String> readDocumentedConfig(int index) throws Exception {
    String page = Files.readString(Path.of(System.getProperty("schemalog.home"), "docs/kafka.md"));
    String json =
        Pattern.compile("-d '(.*?)'", Pattern.DOTALL)
            .matcher(page)
            .results()
            .toList()
            .get(index)
            .group(1);
    return new ObjectMapper().readValue(json, new TypeReference<HashMap<String, String>>() {});
  }

  /** Inserts in transactions of 20 rows on one shard each. */
  private void insertRows(int firstId, int endId) throws SQLException {
    for (int shard = 0; shard < 3; shard++) {
      int targetShard = shard;
      List<String> rows =
          IntStream.range(firstId, endId)
              .filter(id -> ShardHash.computeShard((long) id, ColumnType.BIGINT, 3) == targetShard)
              .mapToObj(id ->
                  "(%1$d, %1$d.25, 'paid', '2027-01-07 12:00:00.%1$06d', '2027-02-03', 4000000000)"
                      .formatted(id))
              .toList();
      for (int offset = 0; offset < rows.size(); offset += 20) {
        cluster.execute(
            "orders",
            rows.stream()
                .skip(offset)
                .limit(20)
                .collect(joining(", ", "INSERT INTO invoice (" + COLUMNS + ") VALUES ", "")));
      }
    }
  }

  private void waitUntilSnapshotsAreCommitted() {
    TestCluster.waitUntil(
        "the snapshots' offsets are committed",
        () -> {
          List<String> flags =
              kafka.getResource("connectors/source/offsets").findValuesAsText("snapshot");
          return flags.equals(List.of("false", "false", "false"));
        });
  }

  private void waitUntilMirrored(String columns, String mirror) throws SQLException {
    List<String> expected =
        cluster.queryRows("orders", "SELECT " + columns + " FROM invoice ORDER BY id");
    assertThat(expected).hasSizeGreaterThanOrEqualTo(300);
    // The cluster's driver, so that both sides format values alike.
    String url = "jdbc:mysql://127.0.0.1:" + mysql.getPort() + "/mirror";
    TestCluster.waitUntil(
        mirror + " equals the table",
        () -> {
          JsonNode statuses = kafka.getResource("connectors?expand=status");
          assertThat(statuses.findValuesAsText("trace")).isEmpty();
          try (Connection connection = DriverManager.getConnection(url, "root", "")) {
            return TestCluster.queryRows(
                    connection, "SELECT " + columns + " FROM " + mirror + " ORDER BY id")
                .equals(expected);
          } catch (SQLSyntaxErrorException e) {
            return false;
          }
        });
  }
}
