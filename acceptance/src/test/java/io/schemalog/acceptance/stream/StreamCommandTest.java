package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.parseJsonLines;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.NodeName;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a consumer learns from the output of the {@code stream} command alone. */
class StreamCommandTest {
  private static final long[] KEYS = ShardKeys.findKeys(3, 0, 100);
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(3, 1, "stream_batch_delay=20ms");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesACheckpointFromBeforeARestore() throws Exception {
    execute("CREATE TABLE restored (id INT PRIMARY KEY)");
    Path data = cluster.getDirectory().path().resolve("data");
    Path copy = directory.resolve("copy");
    Path checkpoint = directory.resolve("checkpoint.json");
    String[] options = {"--from=earliest", "--checkpoint=" + checkpoint};
    restartCluster(() -> FileTrees.copy(data, copy));
    insertRows("restored", 0, 5, "");
    assertThat(read("restored", options)).hasSize(6);

    restartCluster(() -> {
      FileTrees.delete(data);
      FileTrees.copy(copy, data);
    });
    insertRows("restored", 10, 20, "");
    CommandResult result = runStream("restored", options);

    assertThat(result.exitStatus()).as(result.errors()).isEqualTo(4);
    assertThat(result.output()).isEmpty();
  }

  @Test
  void startsAtAFutureTime() throws Exception {
    execute("CREATE TABLE timed (id INT PRIMARY KEY)");
    insertRows("timed", 0, 1, "");
    Instant start = Instant.now().plusSeconds(5);
    String[] options = {"--from=" + start, "--checkpoint=" + directory.resolve("timed.json")};
    var waiting =
        CompletableFuture.supplyAsync(() -> read("timed", options), Thread::startVirtualThread);
    int rowCount = 1;
    while (!waiting.isDone() && rowCount < KEYS.length - 1) {
      insertRows("timed", rowCount, ++rowCount, "");
      Thread.sleep(250); // Limits the number of rows; the assertions hold in any order.
    }
    List<JsonNode> delivered = new ArrayList<>(waiting.join());
    // The shard's clock may be up to a second ahead.
    assertThat(Instant.now()).as("the reader waits").isAfter(start.minusSeconds(1));
    insertRows("timed", rowCount, rowCount + 1, "");
    delivered.addAll(read("timed", options));

    List<Long> expectedKeys =
        read("timed", "--from=earliest").stream()
            .filter(event -> event.has("op"))
            .filter(event -> event.at("/source/ts_ms").asLong() >= start.toEpochMilli())
            .map(event -> event.at("/key/id").asLong())
            .toList();
    assertThat(delivered)
        .map(event -> event.at("/key/id").asLong())
        .containsExactlyElementsOf(expectedKeys)
        .endsWith(KEYS[rowCount])
        .doesNotContain(KEYS[0]);
  }

  @Test
  void addedColumnsHaveDefaultsAndFillValues() throws Exception {
    execute(
        "CREATE TABLE filled (id INT PRIMARY KEY, total INT DEFAULT 5)",
        "INSERT INTO filled (id) VALUES (" + KEYS[0] + ")",
        """
        ALTER TABLE filled ADD currency CHAR(3) NOT NULL DEFAULT 'EUR',
          ADD seen DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6), ADD n INT NOT NULL, ADD note TEXT
        """);
    JsonNode columns =
        read("filled", "--from=earliest").getLast().at("/tableChanges/0/table/columns");
    String seen = cluster.queryRows("orders:0", "SELECT seen FROM filled").getFirst();

    assertThat(
            columns.valueStream().map(column -> column.path("defaultValueExpression").textValue()))
        .containsExactly(null, "5", "EUR", "CURRENT_TIMESTAMP(6)", null, null);
    assertThat(columns.get(1).has("fillValue")).isFalse();
    assertThat(columns.at("/2/fillValue").textValue()).isEqualTo("EUR");
    assertThat(LocalDateTime.parse(columns.at("/3/fillValue").asText()))
        .isEqualTo(seen.replace(' ', 'T'));
    assertThat(columns.at("/4/fillValue").toString()).isEqualTo("0");
    assertThat(columns.at("/5/fillValue").isNull()).isTrue();
  }

  @Test
  void snapshotRestartAndDefinitionsAreEvents() throws Exception {
    execute(
        "CREATE TABLE copied (id INT PRIMARY KEY, body MEDIUMTEXT)",
        "CREATE TABLE copied_empty (id INT PRIMARY KEY)");
    // The snapshot is incomplete while the pipe is full.
    insertRows("copied", 0, 100, ", '" + "x".repeat(300_000) + "'");
    String[] options = {"--from=snapshot", "--checkpoint=" + directory.resolve("copied.json")};
    Process process =
        new ProcessBuilder(
                createCommand("copied*", options[0], options[1], "--exec=tee /dev/stderr | wc -l"))
            .start();
    try (BufferedReader output = process.errorReader()) {
      assertThat(output.lines().filter(line -> line.contains("\"op\"")).findFirst()).isPresent();
      process.toHandle().destroy();
      Thread.sleep(500);
      output.transferTo(Writer.nullWriter());
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
    execute("DELETE FROM copied WHERE id > " + KEYS[1]);

    List<JsonNode> events = read("copied*", options);
    assertThat(events)
        .map(event ->
            event.path("snapshot").asText("row") + " " + event.at("/source/table").asText())
        .containsExactly(
            "started ",
            "definition copied",
            "row copied",
            "row copied",
            "definition copied_empty",
            "completed ");
    assertThat(events.getFirst().get("restarted").asBoolean()).isTrue();
    assertThat(events.get(4).at("/tableChanges/0/table/columns/0/name").asText()).isEqualTo("id");
  }

  @Test
  void renameIsOneAlter() throws Exception {
    execute(
        "CREATE TABLE r_a (id INT PRIMARY KEY, a INT)",
        "CREATE TABLE r_c (id INT PRIMARY KEY, c INT)",
        "RENAME TABLE r_a TO r_b",
        "RENAME TABLE r_b TO spare, r_c TO r_b, spare TO r_c",
        "RENAME TABLE r_c TO r_d, r_b TO r_c");
    List<JsonNode> events = read("r_*", "--from=earliest");

    assertThat(describeChanges(events.get(2))).containsExactly("ALTER r_a to r_b, from a");
    assertThat(events.get(2).at("/tableChanges/0/id").asText()).isEqualTo("\"orders\".\"r_b\"");
    assertThat(describeChanges(events.get(3)))
        .containsExactlyInAnyOrder("ALTER r_b to r_c, from a", "ALTER r_c to r_b, from c");
    assertThat(describeChanges(events.get(4)))
        .containsExactly("ALTER r_c to r_d, from a", "ALTER r_b to r_c, from c");
    assertThat(describeChanges(read("r_a", "--from=earliest").getLast()))
        .containsExactly("ALTER r_a to r_b, from a");
    assertThat(read("r_d", "--from=earliest").getLast().at("/tableChanges/0/previouslySelected"))
        .hasToString("false");
  }

  @Test
  void namesItsOwnShardsWhenAChangeHasPassed() throws Exception {
    cluster.execute("orders", "CREATE TABLE passed (id INT PRIMARY KEY)");
    for (String shards : List.of("0-1", "2", "0-2")) {
      CommandResult result =
          cluster.runCommand(
              "stream", "--from=earliest", "--until=now", "--tables=passed", "--shards=" + shards);
      assertThat(result.errors())
          .containsOnlyOnce(
              switch (shards) {
                case "0-1" -> "has passed on shards 0-1\n";
                case "2" -> "has passed on shard 2\n";
                default -> "has passed on all shards\n";
              });
    }
  }

  @Test
  void lagOfAPausedProcessGrows() throws Exception {
    execute("CREATE TABLE lagging (id INT PRIMARY KEY)");
    Path output = directory.resolve("events.json");
    Process process =
        new ProcessBuilder(
                cluster.createCommand(
                    "stream", "--from=earliest", "--shards=0", "--tables=lagging", "--name=paused"))
            .redirectOutput(output.toFile())
            .start();
    try {
      TestCluster.waitUntil("the reader is current", () -> Files.size(output) > 0);
      CommandResult.run(List.of("sh", "-c", "kill -STOP " + process.pid())).requireSuccess();
      insertRows("lagging", 0, 1, "");

      TestCluster.waitUntil(
          "a server reports a lag of 7 s",
          () ->
              cluster.getControl().getStatuses(NodeName.serversOf(0)).values().stream()
                  .flatMap(status -> status.readers().stream())
                  .anyMatch(reader -> reader.name().equals("paused") && reader.lagMillis() > 7000));
    } finally {
      process.destroyForcibly();
    }
  }

  private static List<String> describeChanges(JsonNode event) {
    return event
        .get("tableChanges")
        .valueStream()
        .map(change ->
            "%s %s to %s, from %s"
                .formatted(
                    change.path("type").asText(),
                    change.path("rowSource").asText(),
                    change.path("name").asText(),
                    change.at("/previousTable/columns/1/name").asText()))
        .toList();
  }

  private static void restartCluster(Runnable whileStopped) {
    cluster.getNodes().killAll();
    whileStopped.run();
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
  }

  private static List<String> createCommand(String tables, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("stream", "--shards=0", "--until=now", "--tables=" + tables));
    arguments.addAll(List.of(options));
    return cluster.createCommand(arguments.toArray(String[]::new));
  }

  private static CommandResult runStream(String tables, String... options) {
    return CommandResult.run(createCommand(tables, options));
  }

  private static List<JsonNode> read(String tables, String... options) {
    return parseJsonLines(runStream(tables, options).requireSuccess());
  }

  private static void insertRows(String table, int fromIndex, int toIndex, String otherValues)
      throws Exception {
    Stream<String> inserts =
        Arrays.stream(KEYS, fromIndex, toIndex)
            .mapToObj(key -> "INSERT INTO " + table + " VALUES (" + key + otherValues + ")");
    execute(inserts.toArray(String[]::new));
  }

  private static void execute(String... statements) throws Exception {
    cluster.execute("orders:0", statements);
  }
}
