package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.CommandResult.runSchemalog;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.MountNamespace.runWithMountPoint;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LaunchException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One backup, taken under writes and schema changes with a paused rollout, a pruned log and a
 * server down, and the restores of it.
 */
final class BackupTest {
  private static final int SHARD_COUNT = 2;
  private static final int PORT_COUNT = 3 + 6 * SHARD_COUNT;
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir private static Path workDirectory;
  private static Path backup;
  private static List<LogPosition> positions;
  private static String pausedRollout;
  private static String password;

  /** The original's events, from before the load until after the backup. */
  private static List<JsonNode> originalEvents;

  @BeforeAll
  static void takeBackupUnderLoad() throws Exception {
    backup = workDirectory.resolve("backup");
    try (TestCluster cluster = TestCluster.start(SHARD_COUNT, 1)) {
      password = cluster.getPassword();
      cluster.execute(
          "orders",
          "CREATE TABLE item (id BIGINT PRIMARY KEY, amount INT)",
          "CREATE TABLE document (id BIGINT PRIMARY KEY, body LONGTEXT)",
          "CREATE TABLE canary (id BIGINT PRIMARY KEY)");
      fillAndPruneFirstSegment(cluster);
      pausedRollout =
          cluster
              .runCommand(
                  "rollout",
                  "start",
                  "--sql",
                  "ALTER TABLE canary ADD note TEXT",
                  "--pause-after",
                  "1",
                  "--duration",
                  "0s")
              .requireSuccess()
              .strip();
      readEvents(cluster, "--from", "earliest", "--checkpoint", getCheckpoint("earlier"));

      AtomicBoolean stopped = new AtomicBoolean();
      AtomicInteger writeCount = new AtomicInteger();
      FutureTask<Void> load = new FutureTask<>(() -> runLoad(cluster, stopped, writeCount), null);
      Thread.ofPlatform().start(load);
      waitUntil("the load runs", () -> writeCount.get() > 200 || load.isDone());
      int preferredSource = NodeName.getStreamMember(cluster.findPrimary(1).member());
      cluster.getNodes().kill(NodeName.server(1, preferredSource));
      String output = cluster.runCommand("backup", backup.toString()).requireSuccess();
      positions = Arrays.stream(output.strip().split(",")).map(LogPosition::parse).toList();
      int countAtBackup = writeCount.get();
      waitUntil("later writes", () -> writeCount.get() > countAtBackup + 50 || load.isDone());
      stopped.set(true);
      Futures.await(load);

      originalEvents =
          readEvents(cluster, "--from", "earliest", "--checkpoint", getCheckpoint("later"));
      assertRefused(cluster.runCommand("backup", backup.toString()), "not an empty directory");
      assertRefused(cluster.runCommand("restore", backup.toString()), "run 'cluster down' first");
    }
  }

  @Test
  void clusterRestoredElsewhereEqualsTheStreamUpToThePositions() throws Exception {
    Path path = workDirectory.resolve("restored");
    String port = Integer.toString(FreePorts.reservePorts(PORT_COUNT));
    runRestore(backup, path, "--base-port", port).requireSuccess();
    try (TestCluster restored = TestCluster.start(ClusterDirectory.open(path), CLASS_PATH)) {
      assertEqualsBackup(restored);
      assertThat(restored.getPassword()).isEqualTo(password);
      assertThat(restored.queryRows("orders", "SELECT body FROM document"))
          .containsExactly("j".repeat(1_000_000));
      assertThat(restored.runCommand("history", "--shard", "0").requireSuccess())
          .contains("CREATE TABLE item");
      assertThat(readEvents(restored, "--checkpoint", getCheckpoint("earlier"))).isNotEmpty();
      assertLaterPositionsRefused(restored);

      restored.runCommand("rollout", "resume", pausedRollout, "--wait").requireSuccess();
      restored.execute("orders", "ALTER TABLE item ADD after_restore INT");
      restored.runCommand("schema", "diff", "--exit-code").requireSuccess();
      // The log now grows past the lost entries, whose indexes it uses again.
      for (int round = 0;
          round < originalEvents.size() - listEventsThroughBackup().size() + 50;
          round++) {
        restored.execute(
            "orders",
            "INSERT INTO item (id) VALUES (%d)".formatted(-1 - 2 * round),
            "INSERT INTO item (id) VALUES (%d)".formatted(-2 - 2 * round));
      }
      assertLaterPositionsRefused(restored);

      restored.getNodes().killAll();
      assertThat(runRestore(backup, path).errors()).contains("data.before-restore-1");
      assertPreviousDataIsFenced(restored, path);
      restored.getNodes().startAll();
      restored.waitUntilServing();
      assertEqualsBackup(restored);
    }
  }

  @Test
  void eachOfSeveralMachinesRestoresItsOwnServers() throws Exception {
    List<String> hosts = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");
    Settings settings = Settings.DEFAULTS.with("tls", "always").with("servers_per_process", "2");
    Path path = workDirectory.resolve("machines");
    ClusterInitializer.create(
        path,
        new ClusterLayout(SHARD_COUNT, 1, hosts, FreePorts.reservePorts(PORT_COUNT), settings));
    Path collected = Files.createDirectory(workDirectory.resolve("collected"));
    for (String host : hosts) {
      Path machine = workDirectory.resolve(host);
      FileTrees.copy(path, machine);
      assertThat(runRestore(backup, machine, "--host", host, "--id", "monday").requireSuccess())
          .contains("2 server");
      assertThat(machine.resolve("cluster.yaml"))
          .hasSameTextualContentAs(workDirectory.resolve("127.0.0.1/cluster.yaml"));
      try (Stream<Path> servers = Files.list(machine.resolve("data"))) {
        for (Path server : servers.toList()) {
          Files.move(server, collected.resolve(server.getFileName()));
        }
      }
    }
    Path combined = workDirectory.resolve(hosts.getFirst());
    Files.delete(combined.resolve("data"));
    Files.move(collected, combined.resolve("data"));
    try (TestCluster restored = TestCluster.start(ClusterDirectory.open(combined), CLASS_PATH)) {
      assertEqualsBackup(restored);

      // An operator's machine has no data and one secret.
      Path operator = workDirectory.resolve("operator");
      Files.createDirectories(operator.resolve("secrets"));
      for (String name : List.of("cluster.yaml", "ca.pem", "secrets/admin.secret")) {
        Files.copy(combined.resolve(name), operator.resolve(name));
      }
      String second = workDirectory.resolve("second").toString();
      String output =
          runSchemalog("backup", second, "--cluster", operator.toString()).requireSuccess();
      assertThat(runSchemalog("backup", second, "--verify").requireSuccess()).isEqualTo(output);
    }
  }

  @Test
  void incompleteOrDamagedBackupIsRefusedAndNothingIsWritten() throws IOException {
    Path damaged = workDirectory.resolve("damaged");
    FileTrees.copy(backup, damaged);
    Path segment;
    try (Stream<Path> files = Files.list(damaged.resolve("shard1"))) {
      segment = files.filter(file -> file.toString().endsWith(".log")).findFirst().orElseThrow();
    }
    Path target = workDirectory.resolve("never");
    for (Path file :
        List.of(damaged.resolve("manifest"), damaged.resolve("shard0/checkpoint"), segment)) {
      byte[] content = Files.readAllBytes(file);
      Files.delete(file);
      assertRefused(runRestore(damaged, target), file.getFileName().toString());
      Files.write(file, Arrays.copyOf(content, content.length - 1));
      assertRefused(runRestore(damaged, target), "damaged");
      byte[] flipped = content.clone();
      flipped[content.length / 2] ^= 1;
      Files.write(file, flipped);
      assertRefused(runSchemalog("backup", "--verify", damaged.toString()), "damaged");
      Files.write(file, content);
    }
    assertThat(target).doesNotExist();
    runSchemalog("backup", "--verify", damaged.toString()).requireSuccess();
  }

  @Test
  void directoryOfAnotherClusterIsRefused() throws IOException {
    Path larger = workDirectory.resolve("larger");
    ClusterInitializer.create(larger, FreePorts.createLayout(3, 1, Settings.DEFAULTS));
    assertRefused(runRestore(backup, larger), "the backup has 2 shard(s)");

    Path used = workDirectory.resolve("used");
    ClusterInitializer.create(used, FreePorts.createLayout(SHARD_COUNT, 1, Settings.DEFAULTS));
    Path file = Files.writeString(used.resolve("data/shard0-a/checkpoint"), "rows");
    assertRefused(runRestore(backup, used), "another cluster's data");
    assertThat(file).hasContent("rows");
  }

  @Test
  void restoresIntoAMountPoint() throws IOException {
    Path path = workDirectory.resolve("mounted");
    Path data = Files.createDirectories(path.resolve("data/lost+found")).getParent();
    String port = Integer.toString(FreePorts.reservePorts(PORT_COUNT));
    runWithMountPoint(data, path, "restore", backup.toString(), "--base-port", port)
        .requireSuccess();
    Files.writeString(data.resolve("shard1-c/marker"), "previous");

    assertThat(runWithMountPoint(data, path, "restore", backup.toString()).errors())
        .contains("data/before-restore-1");
    assertThat(data.resolve("before-restore-1/shard1-c/marker")).hasContent("previous");
    assertThat(data.resolve("shard1-c/marker")).doesNotExist();
    assertThat(data.resolve("shard0-c/checkpoint"))
        .hasSameBinaryContentAs(backup.resolve("shard0/checkpoint"));
  }

  @Test
  void dataThatCannotBeMovedAsideKeepsItsGeneration() throws IOException {
    Path path = workDirectory.resolve("immovable");
    String port = Integer.toString(FreePorts.reservePorts(PORT_COUNT));
    runRestore(backup, path, "--base-port", port).requireSuccess();
    String clusterFile = Files.readString(path.resolve("cluster.yaml"));
    Path marker = Files.writeString(path.resolve("data/shard0-a/marker"), "previous");
    Path mountPoint = path.resolve("data/shard1-b");

    assertRefused(
        runWithMountPoint(mountPoint, path, "restore", backup.toString()), "nothing was changed");
    assertRefused(
        runWithMountPoint(mountPoint, path, "cluster", "replace", "shard1-b"), "not replaced");
    assertThat(path.resolve("cluster.yaml")).hasContent(clusterFile);
    assertThat(marker).hasContent("previous");
    assertThat(mountPoint).isNotEmptyDirectory();
  }

  /** Leaves shard 0 with a checkpoint of several pages, and a log that starts after entry 1. */
  private static void fillAndPruneFirstSegment(TestCluster cluster) throws SQLException {
    cluster.execute("orders", "INSERT INTO document VALUES (1, '')");
    for (char letter = 'a'; letter < 'k'; letter++) {
      cluster.execute(
          "orders",
          "UPDATE document SET body = '%s' WHERE id = 1"
              .formatted(String.valueOf(letter).repeat(1_000_000)));
    }
    NodeName primary = cluster.findPrimary(0);
    ControlResponse.Status status = cluster.getControl().getStatuses(List.of(primary)).get(primary);
    cluster.getControl().callLeader(0, new ControlRequest.Prune(status.appliedPosition()));
    waitUntil(
        "the first segment is deleted",
        () ->
            cluster.getControl().getStatuses(NodeName.serversOf(0)).values().stream()
                .allMatch(server -> server.logBytes() < 16 << 20));
  }

  private static void runLoad(TestCluster cluster, AtomicBoolean stopped, AtomicInteger count) {
    Random random = new Random(1);
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      while (!stopped.get()) {
        int step = count.incrementAndGet();
        int id = random.nextInt(step);
        statement.execute(
            step % 40 == 0
                ? "CREATE TABLE extra%d (id INT PRIMARY KEY)".formatted(step)
                : step % 5 == 0
                    ? "DELETE FROM item WHERE id = " + id
                    : step % 5 == 1
                        ? "UPDATE item SET amount = amount + 1 WHERE id = " + id
                        : "INSERT INTO item VALUES (%d, 0)".formatted(step));
      }
    } catch (SQLException e) {
      throw new AssertionError("the load failed", e);
    }
  }

  private static void assertEqualsBackup(TestCluster restored) throws Exception {
    List<JsonNode> expectedEvents = listEventsThroughBackup();
    assertThat(expectedEvents).hasSizeBetween(100, originalEvents.size() - 1);
    // The rollout that was running at the backup continues, and may add its table.
    List<JsonNode> events = readEvents(restored, "--from", "earliest");
    assertThat(events.stream().filter(event -> event.has("op") || isInBackup(event)))
        .containsExactlyElementsOf(expectedEvents);

    Map<Long, String> expectedRows = new TreeMap<>();
    for (JsonNode event : expectedEvents) {
      long id = event.at("/key/id").asLong();
      if (event.path("op").asText().equals("d")) {
        expectedRows.remove(id);
      } else if (event.has("op")) {
        expectedRows.put(id, id + "|" + event.at("/after/amount"));
      }
    }
    assertThat(restored.queryRows("orders", "SELECT id, amount FROM item ORDER BY id"))
        .containsExactlyElementsOf(expectedRows.values());
  }

  private static void assertLaterPositionsRefused(TestCluster restored) {
    String lostPosition = getPosition(originalEvents.getLast()).toString();
    assertThat(
            List.of(
                restored.runCommand(
                    "stream", "--until=now", "--checkpoint", getCheckpoint("later")),
                restored.runCommand("stream", "--until", "now", "--from", lostPosition)))
        .allMatch(result -> result.exitStatus() == 4 && result.output().isEmpty());
  }

  /** A machine that was not restored must not bring the lost entries back. */
  private static void assertPreviousDataIsFenced(TestCluster restored, Path path)
      throws IOException {
    Path current = Files.move(path.resolve("data"), path.resolve("current"));
    Files.move(path.resolve("data.before-restore-1"), path.resolve("data"));
    NodeName server = NodeName.server(0, 0);
    assertThatThrownBy(() -> restored.getNodes().startNodes(List.of(server), _ -> {}))
        .isInstanceOf(LaunchException.class);
    assertThat(restored.getNodes().getLogFile(server))
        .content()
        .contains("the data belongs to restore");
    FileTrees.delete(path.resolve("data"));
    Files.move(current, path.resolve("data"));
  }

  private static List<JsonNode> listEventsThroughBackup() {
    return originalEvents.stream().filter(BackupTest::isInBackup).toList();
  }

  private static boolean isInBackup(JsonNode event) {
    LogPosition position = getPosition(event);
    return position.index() <= positions.get(position.shard()).index();
  }

  private static LogPosition getPosition(JsonNode event) {
    return LogPosition.parse(event.at("/source/position").asText());
  }

  /** Returns the events by shard, without the time at which the reader wrote them. */
  private static List<JsonNode> readEvents(TestCluster cluster, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("stream", "--until", "now"));
    arguments.addAll(List.of(options));
    List<JsonNode> events = new ArrayList<>();
    ObjectMapper mapper = new ObjectMapper();
    for (String line :
        cluster.runCommand(arguments.toArray(String[]::new)).requireSuccess().lines().toList()) {
      events.add(((ObjectNode) mapper.readTree(line)).without("ts_ms"));
    }
    events.sort(Comparator.comparingInt(event -> getPosition(event).shard()));
    return events;
  }

  private static CommandResult runRestore(Path source, Path target, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("restore", source.toString(), "--cluster", target.toString()));
    arguments.addAll(List.of(options));
    return runSchemalog(arguments.toArray(String[]::new));
  }

  private static String getCheckpoint(String name) {
    return workDirectory.resolve(name + ".json").toString();
  }

  private static void assertRefused(CommandResult result, String expectedMessage) {
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(1);
  }
}
