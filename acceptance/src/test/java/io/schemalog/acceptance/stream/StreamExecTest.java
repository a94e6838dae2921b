package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.parseJsonLines;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.stream.AcknowledgementTracker;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the checkpoint of the {@code stream} command covers, for each destination. */
class StreamExecTest {
  private static final int SHARD_COUNT = 3;
  private static final long[] KEYS = ShardKeys.findKeys(SHARD_COUNT, 0, 14);
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(SHARD_COUNT, 1, "stream_batch_delay=20ms");
    cluster.execute("orders:0", "CREATE TABLE feed (id INT PRIMARY KEY)");
    for (long key : KEYS) {
      cluster.execute("orders:0", "INSERT INTO feed VALUES (" + key + ")");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesACheckpointOnAPipe() {
    CommandResult result = CommandResult.run(createFeedCommand(), ProcessBuilder.Redirect.PIPE);

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.errors()).contains("--exec");
    assertThat(getCheckpointFile()).doesNotExist();
  }

  @Test
  void resumesAfterTheOneConfirmedEvent() throws Exception {
    CommandResult first = CommandResult.run(createFeedCommand("--exec=read -r line; echo 1"));
    assertThat(first.exitStatus()).isEqualTo(1);
    assertThat(first.errors()).contains("has not confirmed");

    Path rest = directory.resolve("rest.jsonl");
    CommandResult.run(createFeedCommand("--exec=tee '" + rest + "' | wc -l")).requireSuccess();
    assertThat(readKeys(Files.readString(rest))).containsExactly(KEYS);
    assertThat(Files.readAllLines(rest)).hasSize(14);
    assertThat(CommandResult.run(createFeedCommand()).requireSuccess()).isEmpty();
  }

  @Test
  void refusesAnotherEntryAtAConfirmedPosition() throws Exception {
    CommandResult.run(createFeedCommand("--exec=head -n 4 | wc -l"));
    Checkpoint saved = Checkpoint.readIfExists(getCheckpointFile());
    StartPoint.After start = (StartPoint.After) saved.shards().get(0);
    StartPoint other = new StartPoint.After(start.position(), start.checksum() ^ 1, null);
    new Checkpoint(saved.clusterId(), new TreeMap<>(Map.of(0, other)), Map.of())
        .write(getCheckpointFile());

    assertThat(CommandResult.run(createFeedCommand("--exec=wc -l")).exitStatus()).isEqualTo(4);
  }

  @Test
  void unconfirmedStartOfNowHasTheServersTime() throws Exception {
    ReaderOptions options = new ReaderOptions("late").from(StartPoint.now()).untilNow(true);
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(cluster.getDirectory().path(), options)) {
      AcknowledgementTracker tracker = new AcknowledgementTracker(reader);
      while (!reader.isFinished()) {
        reader.poll(Duration.ofSeconds(1));
      }

      assertThat(tracker.getCheckpoint().shards().values())
          .hasSize(SHARD_COUNT)
          .allMatch(start -> start instanceof StartPoint.Now now && now.serverTime() != null);
    }
  }

  @Test
  void namesInvalidCountsAndConfirmsNothing() {
    Map.of(
            "cat", "must hold only the number",
            "echo 16; cat > /dev/null", "must count the lines of this run",
            "cat > /dev/null; true", "has not confirmed 15 ",
            "no-such-consumer", "status 127")
        .forEach((command, message) -> {
          CommandResult result = CommandResult.run(createFeedCommand("--exec=" + command));
          assertThat(result.exitStatus()).isEqualTo(1);
          assertThat(result.errors()).contains(message);
        });
    assertThat(CommandResult.run(createFeedCommand()).requireSuccess()).hasLineCount(15);
  }

  @Test
  void endsALineThatACrashLeftIncomplete() throws Exception {
    Path output = Files.writeString(directory.resolve("events.jsonl"), "{\"bef");
    Process process =
        new ProcessBuilder(createFeedCommand())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(Files.readAllLines(output)).hasSize(16).startsWith("{\"bef");
  }

  /**
   * Each run's consumer stores and confirms a random number of lines, and then kills itself or also
   * the command. The system property {@code schemalog.execRuns} sets the number of runs.
   */
  @Test
  void aConsumerThatIsKilledAtRandomMissesNoEvent() throws Exception {
    cluster.execute("orders", "CREATE TABLE sale (id INT PRIMARY KEY, body TEXT)");
    Random random = new Random(Long.getLong("schemalog.execSeed", 1));
    int runCount = Integer.getInteger("schemalog.execRuns", 12);
    SaleWriter writer = new SaleWriter(random, 40 + 25 * runCount);
    writer.insertRows(40);
    Path stored = directory.resolve("stored.jsonl");
    List<String> command =
        cluster.createCommand(
            "stream",
            "--from=snapshot",
            "--until=now",
            "--tables=sale",
            "--checkpoint=" + getCheckpointFile());
    List<String> uninterrupted = append(command, "--exec=tee -a '" + stored + "' | wc -l");
    int snapshotRunCount = 4;
    Set<String> interruptedKinds = new HashSet<>();
    for (int run = 0; run < runCount; run++) {
      String consumer =
          """
          count=0
          while [ $count -lt %d ] && read -r line; do
            printf '%%s\\n' "$line" >> '%s'; count=$((count + 1)); echo $count
          done
          %s kill -KILL $$
          """
              .formatted(
                  1 + random.nextInt(70),
                  stored,
                  random.nextInt(3) == 0
                      ? "sleep 0." + random.nextInt(10) + "; kill -KILL $PPID;"
                      : "");
      assertThat(CommandResult.run(append(command, "--exec=" + consumer)).exitStatus()).isNotZero();
      JsonNode last = StreamReads.parseJson(Files.readAllLines(stored).getLast());
      if (last.has("op") && !last.at("/transaction/last").asBoolean()) {
        interruptedKinds.add(last.get("op").asText());
      }
      if (run + 1 == snapshotRunCount) {
        CommandResult.run(uninterrupted).requireSuccess();
      }
      writer.insertRows(25);
    }
    CommandResult.run(uninterrupted).requireSuccess();

    assertThat(interruptedKinds).as("a snapshot and a transaction").contains("r", "c");
    Map<Integer, Set<Long>> keysByShard = new HashMap<>();
    for (JsonNode event : parseJsonLines(Files.readString(stored))) {
      int shard = event.at("/source/shard").asInt();
      if (event.path("snapshot").asText().equals("started")) {
        keysByShard.put(shard, new HashSet<>());
      } else if (event.has("op")) {
        keysByShard.get(shard).add(event.at("/key/id").asLong());
      }
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(keysByShard.get(shard).stream().mapToLong(Long::longValue).sorted().toArray())
          .containsExactly(writer.keys.get(shard));
    }
  }

  /** Inserts rows of 1 kB, so that the pipe fills, in transactions of up to 10 rows. */
  private static final class SaleWriter {
    private final List<long[]> keys = new ArrayList<>();
    private final Random random;
    private int rowCount;

    SaleWriter(Random random, int totalRowCount) {
      this.random = random;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        keys.add(ShardKeys.findKeys(SHARD_COUNT, shard, totalRowCount));
      }
    }

    void insertRows(int countPerShard) throws Exception {
      List<String> statements = new ArrayList<>();
      for (int limit = rowCount + countPerShard, end; rowCount < limit; rowCount = end) {
        end = Math.min(limit, rowCount + 1 + random.nextInt(10));
        for (long[] shardKeys : keys) {
          statements.add(
              Arrays.stream(shardKeys, rowCount, end)
                  .mapToObj(key -> "(" + key + ", '" + "x".repeat(1000) + "')")
                  .collect(joining(", ", "INSERT INTO sale VALUES ", "")));
        }
      }
      cluster.execute("orders", statements.toArray(String[]::new));
    }
  }

  @Test
  void reportsAChangeAsPassedOnlyOnceItIsConfirmed() throws Exception {
    cluster.execute("orders", "CREATE TABLE passed (id INT PRIMARY KEY)");
    List<String> command =
        cluster.createCommand(
            "stream",
            "--from=earliest",
            "--until=now",
            "--tables=passed",
            "--checkpoint=" + getCheckpointFile());

    assertThat(CommandResult.run(append(command, "--exec=cat > /dev/null; true")).errors())
        .doesNotContain("has passed");
    assertThat(CommandResult.run(append(command, "--exec=wc -l")).errors())
        .containsOnlyOnce("has passed");
  }

  @Test
  void reportsAChangeAsPassedOnlyOnceTheCheckpointCoversIt() throws Exception {
    cluster.execute("orders", "CREATE TABLE covered (id INT PRIMARY KEY)");
    List<String> command =
        cluster.createCommand(
            "stream", "--from=earliest", "--tables=covered", "--checkpoint=" + getCheckpointFile());
    Process process =
        new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      var signals =
          process.errorReader().lines().filter(line -> line.contains("has passed")).iterator();
      signals.next();
      cluster.execute("orders", "ALTER TABLE covered ADD amount INT");
      signals.next();
    } finally {
      process.destroyForcibly().waitFor();
    }

    assertThat(CommandResult.run(append(command, "--until=now")).requireSuccess()).isEmpty();
  }

  @Test
  void selectsTablesDespiteAMissingLocaleAndASpaceAfterTheComma() throws Exception {
    cluster.execute("orders", "CREATE TABLE `größe` (id INT PRIMARY KEY)");
    String script =
        "unset LC_ALL LC_CTYPE; LANG=xx_XX.UTF-8 \"$@\" --tables \"$(printf 'a, gr\\303\\266*')\"";
    List<String> command =
        List.of(
            "sh",
            "-c",
            script,
            "sh",
            System.getProperty("schemalog.home") + "/bin/schemalog",
            "stream",
            "--from=earliest",
            "--until=now",
            "--cluster=" + cluster.getDirectory().path());

    assertThat(CommandResult.run(command).requireSuccess()).contains("CREATE TABLE");
  }

  @ParameterizedTest
  @CsvSource({"echo 15, 0", "echo 15; kill $$, 0", "echo 15; exit 7, 1", "echo 14, 1"})
  void reportsAFailedCommandAfterSigterm(String ending, int expectedStatus) throws Exception {
    Path buffer = Files.createFile(directory.resolve("buffer"));
    List<String> command = createFeedCommand("--exec=cat > '" + buffer + "'; " + ending);
    command.remove("--until=now");
    Process process = new ProcessBuilder(command).start();
    try {
      TestCluster.waitUntil(
          "the command has all lines", () -> Files.readAllLines(buffer).size() == 15);
    } finally {
      process.destroy();
    }
    assertThat(process.waitFor()).isEqualTo(expectedStatus);
  }

  @Test
  void writesACheckpointThroughItsSymbolicLink() throws Exception {
    Files.createSymbolicLink(getCheckpointFile(), Path.of("target.json"));
    CommandResult.run(createFeedCommand("--exec=wc -l")).requireSuccess();

    assertThat(getCheckpointFile()).isSymbolicLink();
    assertThat(Checkpoint.readIfExists(directory.resolve("target.json"))).isNotNull();
  }

  private Path getCheckpointFile() {
    return directory.resolve("checkpoint.json");
  }

  private List<String> createFeedCommand(String... options) {
    return append(
        cluster.createCommand(
            "stream",
            "--from=earliest",
            "--until=now",
            "--shards=0",
            "--tables=feed",
            "--checkpoint=" + getCheckpointFile()),
        options);
  }

  private static List<String> append(List<String> command, String... options) {
    List<String> extended = new ArrayList<>(command);
    extended.addAll(List.of(options));
    return extended;
  }

  private static long[] readKeys(String lines) {
    return parseJsonLines(lines).stream()
        .filter(event -> event.has("op"))
        .mapToLong(event -> event.at("/key/id").asLong())
        .toArray();
  }
}
