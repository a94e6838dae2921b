package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse.ReaderDescription;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A checkpoint belongs to one selection of tables, and to one running reader. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class ResumeCheckTest {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final String FENCED = "another reader named";
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1, "stream_batch_delay=20ms");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void commandRefusesAWiderSelectionAndKeepsTheCheckpoint() throws Exception {
    createTable("invoice");
    createTable("payout");
    runStream("--tables=invoice").requireSuccess();
    String saved = Files.readString(getCheckpointFile());
    cluster.execute("orders", "INSERT INTO payout VALUES (2)");

    CommandResult refused = runStream("--tables=invoice,payout");
    assertThat(refused.exitStatus()).isEqualTo(2);
    assertThat(refused.errors()).contains("[payout]", "--accept-added-tables");
    assertThat(runStream().exitStatus()).isEqualTo(2);
    assertThat(getCheckpointFile()).hasContent(saved);

    assertThat(
            runStream("--tables=invoice,payout", "--accept-added-tables").requireSuccess().lines())
        .singleElement()
        .asString()
        .contains("\"after\":{\"id\":2}");
    runStream("--tables=invoice,payout").requireSuccess();
  }

  @Test
  void libraryResumesOnlyTablesThatWereReadThroughout() throws Exception {
    createTable("sale");
    Checkpoint wide = readToEnd(null, "sale*", "r?fund");
    Checkpoint narrowed = readToEnd(wide, "sale", "sale_*_2024", "sale?", "refund");

    for (String glob : List.of("*", "s*", "r*fund", "other")) {
      assertThatThrownBy(() -> readToEnd(wide, glob)).hasMessageContaining("[" + glob + "]");
    }
    assertThatThrownBy(() -> readToEnd(narrowed, "sale*")).hasMessageContaining("[sale*]");
  }

  @Test
  void checkpointWithoutTablesIsComparedWithTheShardsRecordOfTheReader() throws Exception {
    createTable("old");
    createTable("older");
    // Only shard 1 has a record, so shard 0 accepts any selection.
    runStream("--tables=old").requireSuccess();
    Checkpoint current = Checkpoint.readIfExists(getCheckpointFile());
    try (ChangeStreamReader reader = open(createOptions("old").shards(List.of(1)))) {
      pollUntilSnapshotsComplete(reader);
      waitUntilRecorded("old", 1);
    }
    new Checkpoint(current.clusterId(), current.shards(), Map.of()).write(getCheckpointFile());

    for (int attempt = 0; attempt < 2; attempt++) {
      CommandResult refused = runStream("--name=old", "--tables=old,older");
      assertThat(refused.exitStatus()).as(refused.errors()).isEqualTo(2);
      assertThat(refused.errors()).contains("[older]", "--accept-added-tables");
      assertThat(Checkpoint.readIfExists(getCheckpointFile()).tables()).isNull();
    }
    runStream("--name=old", "--tables=old").requireSuccess();
    assertThat(Checkpoint.readIfExists(getCheckpointFile()).tables()).containsExactly("old");

    new Checkpoint(current.clusterId(), current.shards(), Map.of()).write(getCheckpointFile());
    runStream("--name=old", "--tables=old,older", "--accept-added-tables").requireSuccess();
  }

  @Test
  void unnamedReaderFencesOnlyTheEarlierReadersOfItsCheckpoint() throws Exception {
    createTable("shared");
    ReaderOptions options = createOptions("shared").unnamed().resume(null);
    try (ChangeStreamReader first = open(options);
        ChangeStreamReader independent = open(options)) {
      pollUntilSnapshotsComplete(first);
      Checkpoint copy = Checkpoint.parse(first.getCheckpoint().toJson());
      try (ChangeStreamReader second = open(options.resume(copy))) {
        // The first row shows that the second reader has claimed the shard.
        long[] keys = ShardKeys.findKeys(2, 0, 5);
        cluster.execute("orders", "INSERT INTO shared VALUES (" + keys[3] + ")");
        pollUntilRow(second, keys[3]);
        long key = keys[4];
        cluster.execute("orders", "INSERT INTO shared VALUES (" + key + ")");

        pollUntilRow(second, key);
        pollUntilRow(independent, key);
        assertThatThrownBy(() -> pollUntilRow(first, key))
            .hasMessageContaining("another reader of this checkpoint");
      }
    }
  }

  @Test
  void secondProcessCannotUseTheCheckpointFile() throws Exception {
    createTable("locked");
    Process first =
        new ProcessBuilder(
                cluster.createCommand(
                    "stream", "--tables=locked", "--checkpoint=" + getCheckpointFile()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      TestCluster.waitUntil("the checkpoint exists", () -> Files.exists(getCheckpointFile()));
      CommandResult second = runStream("--tables=locked");

      assertThat(second.exitStatus()).isEqualTo(1);
      assertThat(second.errors()).contains("in use by another reader");
      assertThat(first.isAlive()).isTrue();
    } finally {
      first.destroyForcibly().waitFor();
    }
    runStream("--tables=locked").requireSuccess();
  }

  @Test
  void laterReaderFencesTheEarlierOneBeforeTheNextEvent() throws Exception {
    createTable("ledger");
    try (ChangeStreamReader earlier = open(createOptions("ledger").resume(null));
        ChangeStreamReader observer = open(createOptions("ledger"))) {
      pollUntilSnapshotsComplete(earlier);
      cluster.execute("orders", "INSERT INTO ledger VALUES (2)");
      pollUntilRow(earlier, 2);
      try (ChangeStreamReader later = open(createOptions("ledger").resume(null))) {
        pollUntilSnapshotsComplete(later);
        cluster.execute("orders", "INSERT INTO ledger VALUES (3)");

        pollUntilRow(later, 3);
        pollUntilRow(observer, 3);
        assertThatThrownBy(() -> pollUntilRow(earlier, 3)).hasStackTraceContaining(FENCED);
      }
    }
  }

  @Test
  void readersOfDifferentShardsShareAName() throws Exception {
    createTable("split");
    try (ChangeStreamReader first = open(createOptions("split").shards(List.of(0)).resume(null));
        ChangeStreamReader second = open(createOptions("split").shards(List.of(1)).resume(null))) {
      pollUntilSnapshotsComplete(first);
      pollUntilSnapshotsComplete(second);
      long[] keys = {ShardKeys.findKeys(2, 0, 5)[4], ShardKeys.findKeys(2, 1, 5)[4]};
      for (long key : keys) {
        cluster.execute("orders", "INSERT INTO split VALUES (" + key + ")");
      }

      pollUntilRow(first, keys[0]);
      pollUntilRow(second, keys[1]);
    }
  }

  @Test
  void oneOfReadersThatStartTogetherContinuesAlsoAfterARestart() throws Exception {
    createTable("raced");
    List<NodeName> servers = NodeName.serversOf(1);
    servers.forEach(cluster.getNodes()::kill);
    List<ChangeStreamReader> readers = new ArrayList<>();
    try {
      for (int index = 0; index < 3; index++) {
        readers.add(open(createOptions("raced").resume(null)));
      }
      cluster.getNodes().startAll();
      cluster.waitUntilServing();
      TestCluster.waitUntil(
          "two readers are fenced",
          () -> {
            for (ChangeStreamReader reader : List.copyOf(readers)) {
              try {
                var _ = reader.poll(POLL_TIMEOUT);
              } catch (IllegalStateException failure) {
                assertThat(failure).hasMessageContaining(FENCED);
                readers.remove(reader);
                reader.close();
              }
            }
            return readers.size() <= 1;
          });
      assertThat(readers).hasSize(1);
      for (int shard = 0; shard < 2; shard++) {
        long key = ShardKeys.findKeys(2, shard, 5)[4];
        cluster.execute("orders", "INSERT INTO raced VALUES (" + key + ")");
        pollUntilRow(readers.getFirst(), key);
      }
    } finally {
      readers.forEach(ChangeStreamReader::close);
    }
  }

  private static void createTable(String name) throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE " + name + " (id INT PRIMARY KEY)",
        "INSERT INTO " + name + " VALUES (1)");
  }

  private static void waitUntilRecorded(String name, int shard) {
    try (var loop = NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");
        var leader = new LeaderClient(loop, shard)) {
      var request = new ConnectorRequest.DescribeReader(name, 0, 0L);
      TestCluster.waitUntil(
          "the reader is recorded",
          () -> leader.sendRequest(request, ReaderDescription.class).join().filter() != null);
    }
  }

  private static ReaderOptions createOptions(String table) {
    return new ReaderOptions(table).from(StartPoint.SNAPSHOT).tables(List.of(table));
  }

  private static ChangeStreamReader open(ReaderOptions options) throws Exception {
    return ChangeStreamReader.open(cluster.getDirectory().path(), options);
  }

  private static Checkpoint readToEnd(Checkpoint start, String... globs) throws Exception {
    try (ChangeStreamReader reader =
        open(createOptions("sale").tables(List.of(globs)).resume(start).untilNow(true))) {
      while (!reader.isFinished()) {
        var _ = reader.poll(POLL_TIMEOUT);
      }
      return Checkpoint.parse(reader.getCheckpoint().toJson());
    }
  }

  private static void pollUntilSnapshotsComplete(ChangeStreamReader reader) throws Exception {
    while (!reader.getCheckpoint().shards().values().stream()
        .allMatch(StartPoint.After.class::isInstance)) {
      var _ = reader.poll(POLL_TIMEOUT);
    }
  }

  private static void pollUntilRow(ChangeStreamReader reader, long id) throws Exception {
    while (reader.poll(POLL_TIMEOUT).stream()
        .noneMatch(event ->
            event instanceof ChangeEvent.RowChanged row
                && row.latestImage().getLong("id") == id)) {}
  }

  private Path getCheckpointFile() {
    return directory.resolve("checkpoint.json");
  }

  private CommandResult runStream(String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "stream", "--from=snapshot", "--until=now", "--checkpoint=" + getCheckpointFile()));
    arguments.addAll(List.of(options));
    return cluster.runCommand(arguments.toArray(String[]::new));
  }
}
