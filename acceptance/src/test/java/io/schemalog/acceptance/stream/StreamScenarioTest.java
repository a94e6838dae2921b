package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.createOptions;
import static io.schemalog.acceptance.stream.StreamReads.getEnd;
import static io.schemalog.acceptance.stream.StreamReads.getRows;
import static io.schemalog.acceptance.stream.StreamReads.open;
import static io.schemalog.acceptance.stream.StreamReads.parseJsonLines;
import static io.schemalog.acceptance.stream.StreamReads.pollUntil;
import static io.schemalog.acceptance.stream.StreamReads.readAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeEvent.SchemaChanged;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that users of other change streams have reported, on a real cluster. */
class StreamScenarioTest {
  private static TestCluster cluster;
  private static long[] keys;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1, "stream_batch_delay=20ms");
    keys = ShardKeys.findKeys(2, 0, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void decodesEachRowWithItsOwnColumnsThoughWidthAndTypesAreEqual() throws Exception {
    LogPosition start = getEnd(cluster, 0);
    execute(
        "CREATE TABLE payout (id INT PRIMARY KEY, fee INT, net INT)",
        "INSERT INTO payout VALUES ($1, 5, 95)",
        "ALTER TABLE payout DROP fee, ADD tax INT",
        "INSERT INTO payout VALUES ($2, 80, 20)");

    assertThat(getRows(readAfter(start, "payout")))
        .containsExactly(format("{id=$1, fee=5, net=95}"), format("{id=$2, net=80, tax=20}"));
  }

  @Test
  void liveAndResumedReadersAgreeOnRapidChanges() throws Exception {
    execute("CREATE TABLE rapid (id INT PRIMARY KEY)");
    LogPosition start = getEnd(cluster, 0);
    try (ChangeStreamReader live =
        open(cluster, createOptions("rapid").fromPositions(List.of(start)))) {
      execute(
          "ALTER TABLE rapid ADD a INT",
          "INSERT INTO rapid VALUES ($1, 1)",
          "ALTER TABLE rapid ADD b INT",
          "INSERT INTO rapid VALUES ($2, 2, 3)",
          "ALTER TABLE rapid DROP a",
          "INSERT INTO rapid VALUES ($3, 4)");
      List<ChangeEvent> events = pollUntil(live, received -> received.size() >= 6);

      assertThat(getRows(events))
          .containsExactly(
              format("{id=$1, a=1}"), format("{id=$2, a=2, b=3}"), format("{id=$3, b=4}"));
      assertThat(readAfter(start, "rapid")).isEqualTo(events);
    }
  }

  @Test
  void keepsEnumLabelsAsInserted() throws Exception {
    LogPosition start = getEnd(cluster, 0);
    execute(
        "CREATE TABLE ticket (id INT PRIMARY KEY, state ENUM('open', 'paid'))",
        "INSERT INTO ticket VALUES ($1, 'open')",
        "ALTER TABLE ticket MODIFY state ENUM('paid', 'open')",
        "INSERT INTO ticket VALUES ($2, 'paid')",
        "ALTER TABLE ticket DROP state");

    assertThat(getRows(readAfter(start, "ticket")))
        .containsExactly(format("{id=$1, state=open}"), format("{id=$2, state=paid}"));
  }

  @Test
  void keepsEachShardsStructureApart() throws Exception {
    long otherKey = ShardKeys.findKeys(2, 1, 1)[0];
    cluster.execute("orders", "CREATE TABLE mixed (id INT PRIMARY KEY, a INT, b INT)");
    try (ChangeStreamReader reader = open(cluster, createOptions("mixed").from(StartPoint.now()))) {
      execute("ALTER TABLE mixed MODIFY b INT AFTER id");
      for (long key : new long[] {keys[0], otherKey, keys[1]}) {
        cluster.execute("orders", "INSERT INTO mixed (id, a, b) VALUES (" + key + ", 1, 2)");
      }

      assertThat(getRows(pollUntil(reader, events -> getRows(events).size() >= 3)))
          .containsExactlyInAnyOrder(
              format("{id=$1, b=2, a=1}"),
              "{id=" + otherKey + ", a=1, b=2}",
              format("{id=$2, b=2, a=1}"));
    }
  }

  @Test
  void deliversADdlOnlyToReadersThatResumeBeforeIt() throws Exception {
    LogPosition start = getEnd(cluster, 0);
    execute(
        "CREATE TABLE edge (id INT PRIMARY KEY)",
        "INSERT INTO edge VALUES ($1)",
        "ALTER TABLE edge ADD a INT",
        "INSERT INTO edge VALUES ($2, 1)",
        "INSERT INTO edge VALUES ($3, 2)");
    List<ChangeEvent> events = readAfter(start, "edge");

    assertThat(events).hasSize(5).element(2).isInstanceOf(SchemaChanged.class);
    for (int index = 1; index <= 3; index++) {
      assertThat(readAfter(events.get(index).position(), "edge"))
          .isEqualTo(events.subList(index + 1, 5));
    }
  }

  @Test
  void showsAShadowTableCutOverAsOneSchemaEvent() throws Exception {
    execute(
        "CREATE TABLE sale (id INT PRIMARY KEY, total INT)", "INSERT INTO sale VALUES ($1, 10)");
    LogPosition start = getEnd(cluster, 0);
    execute(
        "CREATE TABLE _sale_gho LIKE sale",
        "ALTER TABLE _sale_gho ADD note INT AFTER id",
        "INSERT INTO _sale_gho VALUES ($1, NULL, 10)",
        "RENAME TABLE sale TO _sale_del, _sale_gho TO sale",
        "INSERT INTO sale VALUES ($2, 7, 20)");
    List<ChangeEvent> events = readAfter(start, "sale");

    assertThat(events).hasSize(2);
    assertThat(((SchemaChanged) events.getFirst()).tables())
        .singleElement()
        .satisfies(table -> {
          assertThat(table.rowSource()).isEqualTo("_sale_gho");
          assertThat(table.before().findColumn("note")).isNull();
          assertThat(table.after().findColumn("note")).isNotNull();
        });
    assertThat(getRows(events)).containsExactly(format("{id=$2, note=7, total=20}"));
  }

  @Test
  void refusesBeforeThePruneFloorAndDecodesAtIt() throws Exception {
    execute("CREATE TABLE stable (id INT PRIMARY KEY, a INT)");
    LogPosition early = getEnd(cluster, 0);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> result :
          IntStream.range(0, 10)
              .mapToObj(number -> executor.submit(() -> createAndDrop("churn" + number, 200)))
              .toList()) {
        result.get();
      }
    }
    LogPosition floor = getEnd(cluster, 0);
    execute("INSERT INTO stable VALUES ($1, 1)", "ALTER TABLE stable ADD b INT FIRST");
    cluster.runCommand("prune", "--through", floor.toString()).requireSuccess();

    CommandResult refused =
        cluster.runCommand("stream", "--from", early.toString(), "--until", "now");
    assertThat(refused.exitStatus()).isEqualTo(3);
    assertThat(refused.errors()).contains(floor.toString());
    assertThat(refused.output()).isEmpty();
    assertThat(getRows(readAfter(floor, "*"))).containsExactly(format("{id=$1, a=1}"));
    assertThat(readAll(cluster, createOptions("churn*"))).isEmpty();
  }

  @Test
  void resumesWithOnlyACheckpointFromARebuiltReplica(@TempDir Path machine) throws Exception {
    execute("CREATE TABLE moved (id INT PRIMARY KEY, a INT)", "INSERT INTO moved VALUES ($1, 1)");
    Path checkpoint = machine.resolve("checkpoint.json");
    assertThat(
            parseJsonLines(
                cluster
                    .runCommand(
                        "stream",
                        "--from",
                        "earliest",
                        "--until",
                        "now",
                        "--tables",
                        "moved",
                        "--checkpoint",
                        checkpoint.toString())
                    .requireSuccess()))
        .hasSize(2);
    execute(
        "INSERT INTO moved VALUES ($2, 2)",
        "ALTER TABLE moved ADD b INT FIRST",
        "INSERT INTO moved VALUES (9, $3, 3)");
    List<NodeName> replicas = cluster.findReplicas(0);
    cluster.getNodes().kill(replicas.get(0));
    FileTrees.delete(cluster.getDirectory().getDataDirectory(replicas.get(0)));
    StreamReads.startAndRecover(cluster, replicas.get(0));
    Path clusterPath = cluster.getDirectory().path();
    for (Path file :
        List.of(
            ClusterDirectory.getClusterFile(clusterPath),
            ClusterDirectory.getSecretFile(clusterPath, Credential.STREAM))) {
      Path copy = machine.resolve(clusterPath.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
    }

    cluster.getControl().call(replicas.get(1), new ControlRequest.SetApplyDelay(90_000));

    ReaderOptions options =
        new ReaderOptions("moved")
            .tables(List.of("moved"))
            .resume(Checkpoint.readIfExists(checkpoint));
    try {
      TestCluster.waitUntil(
          "the rebuilt replica serves the reader",
          () -> {
            try (ChangeStreamReader reader = ChangeStreamReader.open(machine, options)) {
              assertThat(getRows(pollUntil(reader, events -> events.size() >= 3)))
                  .containsExactly(format("{id=$2, a=2}"), format("{b=9, id=$3, a=3}"));
              return countReaders(replicas.subList(0, 1), "moved") > 0;
            }
          });
    } finally {
      cluster.getControl().call(replicas.get(1), new ControlRequest.SetApplyDelay(0));
    }
  }

  @Test
  void reconnectingReadersAndNoOpDdlMakeNoVersions() throws Exception {
    execute("CREATE TABLE calm (id INT PRIMARY KEY, a INT)");
    LogPosition start = getEnd(cluster, 0);
    List<ChangeStreamReader> readers = new ArrayList<>();
    try (NettyEventLoop loop =
        NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test")) {
      for (int count = 0; count < 60; count++) {
        readers.add(
            ChangeStreamReader.open(
                loop,
                cluster.getDirectory().config(),
                new ReaderOptions("calm").fromPositions(List.of(start))));
      }
      TestCluster.waitUntil(
          "60 readers are subscribed", () -> countReaders(NodeName.serversOf(0), "calm") == 60);
      for (NodeName replica : cluster.findReplicas(0)) {
        cluster.getNodes().kill(replica);
        execute(
            "CREATE TABLE IF NOT EXISTS calm (id INT PRIMARY KEY)",
            "ALTER TABLE calm MODIFY a INT");
        StreamReads.startAndRecover(cluster, replica);
      }
      execute("INSERT INTO calm VALUES ($1, 1)");

      for (ChangeStreamReader reader : readers) {
        assertThat(pollUntil(reader, events -> !events.isEmpty()))
            .singleElement()
            .isInstanceOf(ChangeEvent.RowChanged.class);
      }
    }
  }

  @Test
  void refusesPositionsFromAnotherLog(@TempDir Path directory) throws Exception {
    LogPosition end = getEnd(cluster, 0);
    Path checkpoint = directory.resolve("checkpoint.json");
    new Checkpoint("another-cluster", new TreeMap<>(Map.of(0, new StartPoint.After(end))), Map.of())
        .write(checkpoint);
    Path unused = directory.resolve("unused.json");

    for (CommandResult result :
        List.of(
            cluster.runCommand("stream", "--checkpoint", checkpoint.toString()),
            cluster.runCommand(
                "stream",
                "--from",
                "0:" + (end.term() + 1) + ":" + end.index(),
                "--checkpoint",
                unused.toString()),
            cluster.runCommand(
                "stream",
                "--from",
                "0:" + end.term() + ":" + (end.index() + 1000),
                "--until",
                "now"),
            cluster.runCommand("stream", "--from", "2:1:1"))) {
      assertThat(result.exitStatus()).as(result.errors()).isEqualTo(4);
      assertThat(result.errors()).contains("is not from this cluster's log");
      assertThat(result.output()).isEmpty();
    }
    assertThat(unused).doesNotExist();
  }

  private static Void createAndDrop(String table, int repeatCount) throws SQLException {
    execute(
        IntStream.range(0, repeatCount)
            .boxed()
            .flatMap(count ->
                Stream.of(
                    "CREATE TABLE "
                        + table
                        + " (id INT PRIMARY KEY, "
                        + table
                        + "_"
                        + count
                        + " INT)",
                    "DROP TABLE " + table))
            .toArray(String[]::new));
    return null;
  }

  private static long countReaders(List<NodeName> servers, String name) {
    return cluster.getControl().getStatuses(servers).values().stream()
        .flatMap(status -> status.readers().stream())
        .filter(reader -> reader.name().equals(name))
        .count();
  }

  private static List<ChangeEvent> readAfter(LogPosition position, String table) throws Exception {
    return readAll(cluster, createOptions(table).fromPositions(List.of(position)));
  }

  /** Runs statements on shard 0, after {@link #format}. */
  private static void execute(String... statements) throws SQLException {
    cluster.execute(
        "orders:0",
        Arrays.stream(statements).map(StreamScenarioTest::format).toArray(String[]::new));
  }

  /** Replaces $1, $2 and $3 with keys of shard 0. */
  private static String format(String text) {
    return text.replace("$1", "" + keys[0]).replace("$2", "" + keys[1]).replace("$3", "" + keys[2]);
  }
}
