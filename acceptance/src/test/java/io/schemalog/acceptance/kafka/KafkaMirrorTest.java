package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSinkRequest;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSourceRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The connector in a real worker, with Debezium's JDBC sink. Each test has a table of its own. */
@RequiresTool(ExternalTool.MYSQL_8_4)
@Timeout(600)
final class KafkaMirrorTest {
  private static final int SHARD_COUNT = 2;

  @TempDir static Path directory;
  @AutoClose private static ConnectCluster connect;
  @AutoClose private static ReferenceMySql mysql;
  @AutoClose private static TestCluster cluster;
  private static Connection source;
  private static Connection target;

  private final AtomicInteger nextId = new AtomicInteger(1);

  @BeforeAll
  static void startProcesses() throws Exception {
    connect = new ConnectCluster(directory.resolve("kafka"));
    mysql = ReferenceMySql.start(Files.createDirectory(directory.resolve("mysql")));
    cluster = TestCluster.start(SHARD_COUNT, 1);
    source = cluster.connect("orders");
    target = mysql.connectToEmptyDatabase();
  }

  @Test
  void sinksMirrorATableThroughARolloutAndAKilledWorker() throws Exception {
    cluster.execute(
        "orders", "CREATE TABLE invoice (id BIGINT PRIMARY KEY, total DECIMAL(10,2) NOT NULL)");
    while (nextId.get() < 200) {
      writeRows(source);
    }
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Void> writer = new FutureTask<>(() -> writeUntil(stopped));
    Thread.ofPlatform().daemon().start(writer);
    connect.createConnector(createSourceRequest(cluster.getDirectory().path()), Map.of());
    connect.createConnector(createSinkRequest(target), Map.of());
    connect.createConnector(
        createSinkRequest(target).put("name", "flattened"),
        Map.of(
            "collection.name.format", "flattened",
            "transforms", "unwrap",
            "transforms.unwrap.type", "io.debezium.transforms.ExtractNewRecordState",
            "transforms.unwrap.add.fields", "op,source.shard"));
    waitUntilNewRowArrives();
    assertThat(connect.callApi("GET", "/connectors/source/status").get("tasks")).hasSize(2);

    // The worker is killed while one shard has the new columns and the other does not.
    String ddl = "ALTER TABLE invoice ADD note TEXT, ADD currency CHAR(3) NOT NULL DEFAULT 'EUR'";
    String output =
        cluster
            .runCommand(
                "rollout", "start", "--duration=0s", "--pause-after=1", "--wait", "--sql", ddl)
            .requireSuccess();
    String rolloutId = output.lines().findFirst().orElseThrow();
    waitUntilNewRowArrives();
    connect.killWorker();
    cluster.runCommand("rollout", "resume", rolloutId, "--wait").requireSuccess();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      cluster.execute(
          "orders:" + shard, "UPDATE invoice SET note = 'paid', currency = 'NZD' WHERE id < 50");
    }
    connect.startWorker();
    waitUntilNewRowArrives();
    stopped.set(true);
    writer.get();

    String sql = "SELECT id, total, note, currency FROM %s ORDER BY id";
    for (String table : List.of("invoice", "flattened")) {
      assertThat(
              connect.waitUntilMirrored(
                  source, sql.formatted("invoice"), target, sql.formatted(table)))
          .hasSizeGreaterThan(150)
          .anyMatch(row -> row.endsWith("|paid|NZD"))
          .anyMatch(row -> row.endsWith("|null|EUR"));
    }
    assertThat(queryRows(target, "SELECT DISTINCT __source_shard FROM flattened"))
        .containsExactlyInAnyOrder("0", "1");
    assertThat(queryRows(target, "SELECT DISTINCT __op FROM flattened")).contains("r", "c", "u");
    connect.callApi("DELETE", "/connectors/source");

    assertThat(ConnectorFixture.countRecords(cluster, "kafka-fields/market")).isEqualTo(1);
    connect.createConnector(
        createSourceRequest(cluster.getDirectory().path()).put("initial_state", "STOPPED"),
        Map.of("reset.fields", "true"));
    connect.callApi("DELETE", "/connectors/source/offsets");
    assertThat(ConnectorFixture.countRecords(cluster, "kafka-fields/market")).isZero();
    connect.callApi("DELETE", "/connectors/source");
  }

  @Test
  void prunedOffsetFailsTheTaskUntilOffsetsAreDeleted() throws Exception {
    cluster.execute("orders", "CREATE TABLE payout (id BIGINT PRIMARY KEY)");
    connect.createConnector(
        createSourceRequest(cluster.getDirectory().path()).put("name", "pruned"),
        Map.of("tables", "payout", "topic.prefix", "pruned", "tasks.max", "1"));
    waitUntilSnapshotsAreCommitted();
    connect.callApi("PUT", "/connectors/pruned/stop");
    waitUntilStopped();
    for (long key : ShardKeys.findKeys(SHARD_COUNT, 0, 2)) {
      cluster.execute("orders", "INSERT INTO payout VALUES (" + key + ")");
    }
    cluster.runCommand("prune", "--through", findLastPosition()).requireSuccess();

    connect.callApi("PUT", "/connectors/pruned/resume");
    waitUntil("the task fails", () -> getStatus().at("/tasks/0/trace").isTextual());
    assertThat(getStatus().at("/tasks/0/trace").asText())
        .contains("is pruned: the oldest available position of shard 0", "delete its offsets");

    connect.callApi("PUT", "/connectors/pruned/stop");
    waitUntilStopped();
    connect.callApi("DELETE", "/connectors/pruned/offsets");
    assertThat(ConnectorFixture.countRecords(cluster, "kafka-tables/pruned/pruned")).isZero();
    connect.callApi("PUT", "/connectors/pruned/resume");
    waitUntilSnapshotsAreCommitted();
    connect.callApi("DELETE", "/connectors/pruned");
  }

  @Test
  void invalidPropertiesAreRefusedByName() throws Exception {
    HttpResponse<String> response =
        connect.postConnector(
            createSourceRequest(directory).put("name", "invalid"), Map.of("start", "now"));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body())
        .contains("cluster.directory", "cluster.yaml does not exist", "expected snapshot");
  }

  private static JsonNode getStatus() throws Exception {
    return connect.callApi("GET", "/connectors/pruned/status");
  }

  private static void waitUntilStopped() {
    waitUntil(
        "the connector is stopped",
        () ->
            getStatus().at("/connector/state").asText().equals("STOPPED")
                && getStatus().get("tasks").isEmpty());
  }

  private static void waitUntilSnapshotsAreCommitted() {
    waitUntil(
        "each shard has an offset after its snapshot",
        () ->
            connect
                .callApi("GET", "/connectors/pruned/offsets")
                .findValuesAsText("snapshot")
                .equals(List.of("false", "false")));
  }

  private static String findLastPosition() {
    return cluster
        .runCommand("stream", "--from", "earliest", "--until", "now", "--tables", "payout")
        .requireSuccess()
        .lines()
        .filter(line -> line.contains("\"op\":\"c\""))
        .toList()
        .getLast()
        .replaceFirst(".*\"position\":\"([\\d:]+)\".*", "$1");
  }

  private Void writeUntil(AtomicBoolean stopped) throws Exception {
    try (Connection connection = cluster.connect("orders")) {
      while (!stopped.get()) {
        writeRows(connection);
        Thread.sleep(20);
      }
    }
    return null;
  }

  /** Inserts five rows, then updates the first and deletes the second. */
  private void writeRows(Connection connection) throws SQLException {
    int id = nextId.get();
    try (Statement statement = connection.createStatement()) {
      for (int index = 0; index < 5; index++) {
        statement.execute("INSERT INTO invoice (id, total) VALUES (" + (id + index) + ", 19.90)");
      }
      statement.execute("UPDATE invoice SET total = total + id WHERE id = " + id);
      statement.execute("DELETE FROM invoice WHERE id = " + (id + 1));
    }
    nextId.addAndGet(5);
  }

  private void waitUntilNewRowArrives() throws Exception {
    int id = nextId.get() + 5;
    waitUntil("row " + id + " is written", () -> nextId.get() > id);
    String sql = "SELECT id FROM invoice WHERE id = " + id;
    assertThat(connect.waitUntilMirrored(source, sql, target, sql)).hasSize(1);
  }
}
