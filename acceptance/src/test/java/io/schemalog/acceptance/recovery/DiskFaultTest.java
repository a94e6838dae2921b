package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One shard whose log is pruned under a checkpoint, so that a rebuilt member needs both. After each
 * fault the affected member is made primary, and must serve every acknowledged row.
 */
final class DiskFaultTest {
  private static final List<NodeName> SERVERS = NodeName.serversOf(0);

  /** Makes a checkpoint large enough that a test can interrupt its transfer. */
  private static final int BULK_ROW_COUNT = 24;

  private static final int BULK_ROW_BYTES = 500_000;
  private static final int MAX_INTERRUPTION_ATTEMPTS = 10;

  private static final List<String> expectedNotes = new ArrayList<>();
  private static TestCluster cluster;
  private static LocalCluster nodes;
  private static String resumePosition;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1, 1);
    nodes = cluster.getNodes();
    cluster.execute(
        "orders",
        "CREATE TABLE note (id INT PRIMARY KEY, body VARCHAR(100))",
        "CREATE TABLE bulk (id INT PRIMARY KEY, body MEDIUMTEXT)");
    for (int id = 0; id < BULK_ROW_COUNT; id++) {
      cluster.execute(
          "orders", "INSERT INTO bulk VALUES (" + id + ", '" + "x".repeat(BULK_ROW_BYTES) + "')");
    }
    pruneLog();
    waitForPruning();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void waitUntilAllAreCurrent() {
    SERVERS.forEach(DiskFaultTest::waitUntilCurrent);
  }

  @Test
  void tornTailIsSuppliedByThePeers() throws Exception {
    String note = insertNote();
    NodeName target = killCurrentReplica();
    Path segment = getFiles(target).findSegmentWith(note);
    DataFiles.truncateFile(segment, DataFiles.findOffset(segment, note) + 2);
    restartAndVerify(target);
  }

  /** Damages a record in a sealed segment, and then one in the active segment. */
  @Test
  void damagedHistoryRecordIsRepairedAndNeverSkipped() throws Exception {
    for (boolean sealed : new boolean[] {true, false}) {
      String table = "history_" + sealed;
      cluster.execute("orders", "CREATE TABLE " + table + " (id INT PRIMARY KEY)");
      if (sealed) {
        promote(cluster.findReplicas(0).getFirst());
      }
      insertNote();
      NodeName target = killCurrentReplica();
      Path segment = getFiles(target).findSegmentWith(table);
      assertThat(segment.equals(getFiles(target).listSegments().getLast())).isNotEqualTo(sealed);
      int offset = DataFiles.findOffset(segment, table);
      DataFiles.flipByte(segment, offset);

      restartAndVerify(target);
      waitUntil("the record is repaired", () -> DataFiles.findOffset(segment, table) == offset);
      assertThat(readHistory(target))
          .contains(table)
          .isEqualTo(readHistory(cluster.findReplicas(0).getFirst()));
      assertThat(Files.readString(nodes.getLogFile(target)))
          .contains(sealed ? "Repaired log entry" : "damaged tail");
    }
  }

  @Test
  void damagedCheckpointIsCopiedFromAPeer() throws Exception {
    NodeName target = killCurrentReplica();
    Path checkpoint = getFiles(target).directory().resolve("checkpoint");
    DataFiles.flipByte(checkpoint, Files.size(checkpoint) / 2);
    restartAndVerify(target);
    assertThat(Files.readString(nodes.getLogFile(target)))
        .contains("fails its checksum", "Downloaded the checkpoint");
  }

  /** The write is on the primary and on the disk that turns old, so plain Raft would lose it. */
  @Test
  void oldDiskCannotHelpToElectAMemberThatLacksAWrite(@TempDir Path backup) throws Exception {
    NodeName primary = cluster.findPrimary(0);
    NodeName target = cluster.findReplicas(0).getFirst();
    NodeName laggingReplica = cluster.findReplicas(0).getLast();
    nodes.pause(target);
    getFiles(target).copyTo(backup);
    nodes.resume(target);
    nodes.kill(laggingReplica);
    insertNote();
    nodes.kill(target);
    nodes.kill(primary);
    getFiles(target).deleteAll();
    new DataFiles(backup).copyTo(getFiles(target).directory());

    startNodes(target, laggingReplica);
    // Neither has heard from the primary, so neither may serve, however long they wait.
    assertThatThrownBy(() -> cluster.queryRows("orders", "SELECT body FROM note"))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
    assertThat(List.of(getRole(target), getRole(laggingReplica)))
        .containsOnly(ServerRole.RECOVERING);
    startNodes(primary);
    verifyAsPrimary(target);
  }

  @Test
  void emptyDiskSurvivesACrashDuringItsTransfer() throws Exception {
    NodeName target = killCurrentReplica();
    killWhileFileExists(
        target,
        "checkpoint.download",
        () -> {
          nodes.kill(target);
          getFiles(target).deleteAll();
          nodes.start(target);
        },
        () -> getFiles(target).contains("checkpoint"));
    insertNote();
    restartAndVerify(target);
  }

  @Test
  void crashDuringACheckpointKeepsThePreviousOne() throws Exception {
    NodeName target = SERVERS.getLast();
    List<Path> segments = new ArrayList<>();
    killWhileFileExists(
        target,
        "checkpoint.tmp",
        () -> {
          segments.addFirst(getFiles(target).listSegments().getFirst());
          pruneLog();
        },
        () -> Files.notExists(segments.getFirst()));
    restartAndVerify(target);
    waitForPruning();
  }

  @Test
  void twoAndThenAllThreeRestartTogether() throws Exception {
    for (List<NodeName> victims :
        List.of(List.of(cluster.findPrimary(0), cluster.findReplicas(0).getFirst()), SERVERS)) {
      insertNote();
      victims.forEach(nodes::kill);
      startNodes(victims.toArray(NodeName[]::new));
      verifyAsPrimary(victims.getLast());
      waitUntilAllAreCurrent();
    }
  }

  @Test
  void fullDiskStopsThePrimaryAndLosesNothing() throws Exception {
    NodeName target = cluster.findPrimary(0);
    ProcessHandle process = nodes.findProcess(target).orElseThrow();
    CommandResult.run(
            List.of("prlimit", "--pid", Long.toString(process.pid()), "--fsize=" + BULK_ROW_BYTES))
        .requireSuccess();
    cluster.execute(
        "orders", "UPDATE bulk SET body = '" + "y".repeat(BULK_ROW_BYTES) + "' WHERE id = 0");
    waitUntil("the server has stopped itself", () -> nodes.findProcess(target).isEmpty());
    assertThat(Files.readString(nodes.getLogFile(target))).contains("cannot write");
    insertNote();
    restartAndVerify(target);
    assertThat(cluster.queryRows("orders", "SELECT body FROM bulk WHERE id = 0").getFirst())
        .startsWith("y");
  }

  @Test
  void replacingAllThreeInTurnLosesNoRowAndNoResumePoint() throws Exception {
    String note = insertNote();
    String events = readStream();
    assertThat(events).contains(note);
    for (NodeName server : SERVERS) {
      cluster.runCommand("cluster", "replace", server.toString()).requireSuccess();
      waitUntilAllAreCurrent();
    }
    assertThat(readStream()).isEqualTo(events);
    verifyAsPrimary(SERVERS.getFirst());
  }

  private interface Trigger {
    void run() throws Exception;
  }

  /** Repeats {@code trigger} until the server is caught with the unfinished file, and kills it. */
  private static void killWhileFileExists(
      NodeName server, String name, Trigger trigger, BooleanSupplier missed) throws Exception {
    DataFiles files = getFiles(server);
    for (int attempt = 0; attempt < MAX_INTERRUPTION_ATTEMPTS; attempt++) {
      trigger.run();
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      while (!files.contains(name) && !missed.getAsBoolean() && !deadline.hasPassed()) {
        Thread.onSpinWait();
      }
      nodes.kill(server);
      if (files.contains(name)) {
        return;
      }
      startNodes(server);
      waitUntilCurrent(server);
    }
    throw new AssertionError(server + " was never killed while " + name + " existed");
  }

  /** Seals the active segments with a new term, and prunes through it. */
  private static void pruneLog() throws Exception {
    NodeName primary = cluster.findPrimary(0);
    promote(SERVERS.get(primary.equals(SERVERS.getFirst()) ? 1 : 0));
    ControlResponse.Status status = getStatus(cluster.findPrimary(0));
    cluster.getControl().callLeader(0, new ControlRequest.Prune(status.appliedPosition()));
    resumePosition = status.appliedPosition().toString();
  }

  private static void waitForPruning() {
    String firstSegment =
        "%018d-"
            .formatted(
                Long.parseLong(resumePosition.substring(resumePosition.lastIndexOf(':') + 1)));
    for (NodeName server : SERVERS) {
      waitUntil(
          server + " has pruned its log",
          () ->
              getFiles(server)
                  .listSegments()
                  .getFirst()
                  .getFileName()
                  .toString()
                  .startsWith(firstSegment));
    }
  }

  private static String insertNote() throws SQLException {
    String note = "note-%04d".formatted(expectedNotes.size());
    cluster.execute(
        "orders", "INSERT INTO note VALUES (" + expectedNotes.size() + ", '" + note + "')");
    expectedNotes.add(note);
    return note;
  }

  private static NodeName killCurrentReplica() {
    NodeName replica = cluster.findReplicas(0).getFirst();
    waitUntilCurrent(replica);
    nodes.kill(replica);
    return replica;
  }

  private static void restartAndVerify(NodeName server) throws Exception {
    startNodes(server);
    verifyAsPrimary(server);
  }

  private static void verifyAsPrimary(NodeName server) throws Exception {
    promote(server);
    insertNote();
    assertThat(cluster.queryRows("orders", "SELECT body FROM note ORDER BY id"))
        .isEqualTo(expectedNotes);
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM bulk"))
        .containsExactly(Integer.toString(BULK_ROW_COUNT));
    assertThat(cluster.findPrimary(0)).isEqualTo(server);
  }

  private static void promote(NodeName server) {
    waitUntilCurrent(server);
    if (!cluster.findPrimary(0).equals(server)) {
      cluster.getControl().callLeader(0, new ControlRequest.TransferLeadership(server.member()));
      waitUntil(server + " is the primary", () -> getRole(server) == ServerRole.PRIMARY);
    }
  }

  private static void waitUntilCurrent(NodeName server) {
    waitUntil(
        server + " has caught up",
        () -> {
          ControlResponse.Status expected = getStatus(cluster.findPrimary(0));
          ControlResponse.Status actual = getStatus(server);
          return expected != null
              && actual != null
              && actual.role() != ServerRole.RECOVERING
              && actual.appliedPosition().equals(expected.appliedPosition());
        });
  }

  private static void startNodes(NodeName... servers) {
    nodes.startNodes(List.of(servers), _ -> {});
  }

  private static String readHistory(NodeName server) {
    return cluster
        .runCommand("history", "--shard", "0", "--server", server.toString(), "--json")
        .requireSuccess();
  }

  /** Returns the events after the prune floor, without the times at which they were read. */
  private static String readStream() {
    return cluster
        .runCommand("stream", "--from", resumePosition, "--until", "now", "--tables", "note")
        .requireSuccess()
        .replaceAll("\"ts_ms\": ?\\d+", "");
  }

  private static ControlResponse.@Nullable Status getStatus(NodeName server) {
    return cluster.getControl().getStatuses(List.of(server)).get(server);
  }

  private static @Nullable ServerRole getRole(NodeName server) {
    ControlResponse.Status status = getStatus(server);
    return status == null ? null : status.role();
  }

  private static DataFiles getFiles(NodeName server) {
    return new DataFiles(cluster.getDirectory().getDataDirectory(server));
  }
}
