package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.getEnd;
import static io.schemalog.acceptance.stream.StreamReads.parseJsonLines;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code stream} command as a process: signals and exit statuses. */
class StreamProcessTest {
  private static TestCluster cluster;
  private static long[] keys;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1, "stream_batch_delay=20ms");
    keys = ShardKeys.findKeys(2, 0, 300);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void repeatsNothingAfterSigterm(@TempDir Path directory) throws Exception {
    cluster.execute("orders:0", "CREATE TABLE feed (id INT PRIMARY KEY)");
    Path output = Files.createFile(directory.resolve("events.json"));
    List<String> command =
        cluster.createCommand(
            "stream",
            "--from",
            getEnd(cluster, 0).toString(),
            "--checkpoint",
            directory.resolve("checkpoint.json").toString());
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      for (int run = 0; run < 3; run++) {
        Process process =
            new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
                .start();
        for (int count = 0; count < 100; count++) {
          statement.execute("INSERT INTO feed VALUES (" + keys[run * 100 + count] + ")");
          int lineCount = run * 100 + count + 1;
          if (count == 20 || lineCount == keys.length) {
            TestCluster.waitUntil(
                "the rows are printed", () -> Files.readAllLines(output).size() >= lineCount);
          }
        }
        process.toHandle().destroy();
        assertThat(process.waitFor()).isZero();
      }
    }

    List<JsonNode> events = parseJsonLines(Files.readString(output));
    assertThat(events.stream().mapToLong(event -> event.at("/key/id").asLong()).toArray())
        .containsExactly(keys);
  }

  @Test
  void catchesUpAfterBeingPausedAcrossAFailover(@TempDir Path directory) throws Exception {
    cluster.execute("orders:0", "CREATE TABLE paused (id INT PRIMARY KEY, payload TEXT)");
    Path output = Files.createFile(directory.resolve("events.json"));
    Process process =
        new ProcessBuilder(cluster.createCommand("stream", "--from", getEnd(cluster, 0).toString()))
            .redirectOutput(output.toFile())
            .start();
    try {
      insertPausedRows(0, 10);
      TestCluster.waitUntil("the rows are printed", () -> Files.readAllLines(output).size() >= 10);
      sendSignal(process, "STOP");
      insertPausedRows(10, 150);
      // The primary is first, and the others follow so that the reader's server is among them.
      List<NodeName> servers = new ArrayList<>(cluster.findReplicas(0));
      servers.addFirst(cluster.findPrimary(0));
      for (NodeName server : servers) {
        cluster.getNodes().kill(server);
        StreamReads.startAndRecover(cluster, server);
      }
      cluster.execute("orders:0", "ALTER TABLE paused ADD revision INT DEFAULT 7");
      insertPausedRows(150, keys.length);
      assertThat(Files.readAllLines(output)).hasSize(10);

      sendSignal(process, "CONT");
      TestCluster.waitUntil(
          "the reader has caught up", () -> Files.readAllLines(output).size() > keys.length);
      process.toHandle().destroy();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }

    List<JsonNode> events = new ArrayList<>(parseJsonLines(Files.readString(output)));
    assertThat(events.remove(150).has("key")).as("event 150 is a row event").isFalse();
    assertThat(events.stream().mapToLong(event -> event.at("/key/id").asLong()).toArray())
        .containsExactly(keys);
    assertThat(events.subList(0, 150)).noneMatch(event -> event.get("after").has("revision"));
    assertThat(events.subList(150, keys.length))
        .allMatch(event -> event.at("/after/revision").asInt() == 7);
  }

  @Test
  void namesEachUsageError() {
    Map.of(
            "--from=yesterday",
            "invalid --from",
            "--from=0:1:1,0:1:2",
            "two positions",
            "--from=2999-01-01T00:00:00Z",
            "in the future",
            "--shards=1-0",
            "invalid --shards",
            "--shards=7",
            "shard 7 does not exist")
        .forEach((argument, message) -> {
          CommandResult result = cluster.runCommand("stream", argument);
          assertThat(result.exitStatus()).isEqualTo(2);
          assertThat(result.errors()).contains(message);
        });
  }

  /** Inserts rows of 20 kB, so that a paused reader's socket buffer fills. */
  private static void insertPausedRows(int fromIndex, int toIndex) throws SQLException {
    String template = "INSERT INTO paused (id, payload) VALUES (%d, '" + "x".repeat(20_000) + "')";
    cluster.execute(
        "orders:0",
        Arrays.stream(keys, fromIndex, toIndex)
            .mapToObj(template::formatted)
            .toArray(String[]::new));
  }

  private static void sendSignal(Process process, String signal) throws Exception {
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start();
    assertThat(kill.waitFor()).isZero();
  }
}
