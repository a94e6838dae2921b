package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.TestMachines.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and replacements on machines whose directories differ. */
final class SeveralMachinesTest {
  private static final NodeName LAST_SERVER = NodeName.server(0, 2);

  @TempDir private Path root;
  private TestMachines machines;

  @BeforeEach
  void takeBackup() throws SQLException {
    machines = new TestMachines(root);
    machines.startAndWait();
    machines.execute("CREATE TABLE item (id INT PRIMARY KEY)");
    machines.execute("INSERT INTO item VALUES (1)");
    machines.runCommand(HOSTS.getFirst(), "backup " + root.resolve("backup")).requireSuccess();
  }

  @AfterEach
  void killNodes() {
    machines.close();
  }

  @Test
  void restoredMachineReadsNoShardWhoseServersAreAllUnrestored() {
    machines.killAll();
    machines.copyTemplate("restored");
    machines.runCommand("restored", "restore " + root.resolve("backup")).requireSuccess();
    for (NodeName server : NodeName.serversOf(0)) {
      machines.getNodes(HOSTS.get(server.member())).start(server);
    }
    LocalCluster restored = machines.getNodes("restored");
    restored.start(NodeName.router(0));

    for (NodeName server : NodeName.serversOf(0)) {
      waitUntil(
          "the router refuses " + server,
          () ->
              Files.readString(restored.getLogFile(NodeName.router(0)))
                  .contains(server + " is older"));
    }
    CommandResult stream = machines.runCommand("restored", "stream --from earliest --until now");
    assertThat(stream.output()).isEmpty();
    assertThat(stream.errors()).contains("was not restored");
    assertThat(machines.runCommand("restored", "backup " + root.resolve("mixed")).errors())
        .contains("were not restored");
  }

  @Test
  void readerAcceptsRestoredServersWhateverGenerationsItsFileHas() {
    restoreAndStartAll();
    machines.copyTemplate("consumer");
    ClusterDirectory consumer = machines.getNodes("consumer").getDirectory();
    for (NodeConfig server : consumer.config().servers()) {
      consumer =
          ClusterInitializer.update(
              consumer,
              consumer.config().withNode(new NodeConfig(server.name(), server.address(), 2)));
    }

    assertThat(
            machines.runCommand("consumer", "stream --from earliest --until now").requireSuccess())
        .contains("item");
  }

  @Test
  void unrestoredServerExitsAndCanBeRebuilt() throws SQLException {
    restoreAndStartAll();
    machines.execute("INSERT INTO item VALUES (2)");
    machines.killAll();
    for (String host : HOSTS.subList(0, 2)) {
      FileTrees.delete(machines.getPath(host).resolve("data"));
      runRestore(host).requireSuccess();
    }
    machines.startAll();
    LocalCluster unrestored = machines.getNodes(HOSTS.getLast());
    waitUntil("the unrestored server exits", () -> unrestored.findProcess(LAST_SERVER).isEmpty());
    assertThat(unrestored.getLogFile(LAST_SERVER))
        .content()
        .contains("restore the same backup here");

    // The restored nodes keep running, and the third server is rebuilt from them.
    FileTrees.delete(machines.getPath(HOSTS.getLast()).resolve("data"));
    machines.startAndWait();
    assertHasRowsOfBackup();
  }

  @Test
  void machinesAgreeWhateverDataTheyHadAndHoweverOftenTheyAreRestored() throws Exception {
    restoreAndStartAll();
    machines.execute("INSERT INTO item VALUES (2)");
    machines.killAll();
    Path usage =
        Files.createDirectories(machines.getPath(HOSTS.getFirst()).resolve("data/router0"))
            .resolve("usage");
    Files.writeString(usage, "");
    runRestore(HOSTS.getFirst()).requireSuccess();
    assertThat(usage).doesNotExist();
    FileTrees.delete(machines.getPath(HOSTS.get(1)).resolve("data"));
    FileTrees.delete(machines.getPath(HOSTS.getLast()));
    machines.copyTemplate(HOSTS.getLast());
    restoreAndStartAll();
    assertHasRowsOfBackup();
  }

  @Test
  void restoreIsRefusedWhileANodeRunsThatCompletesNoHandshake() throws IOException {
    String last = HOSTS.getLast();
    machines.getNodes(last).killAll();
    Files.writeString(machines.getPath(last).resolve("secrets/admin.secret"), "other");
    assertThat(runRestore(last).errors()).contains("is running");

    machines.getNodes(HOSTS.get(1)).killAll();
    machines.getNodes(HOSTS.getFirst()).kill(NodeName.server(0, 0));
    machines.getNodes(HOSTS.getFirst()).pause(NodeName.router(0));
    assertThat(runRestore(last).errors()).contains("router0 is running");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementFromAnOutdatedClusterFileFencesTheRunningServer(boolean arePeersPaused) {
    restoreAndStartAll();
    machines.copyTemplate("new");
    for (int member = 0; arePeersPaused && member < 2; member++) {
      machines.getNodes(HOSTS.get(member)).pause(NodeName.server(0, member));
    }
    machines
        .runCommand(
            "new", "cluster replace shard0-c --address 127.0.0.4:" + FreePorts.reservePorts(2))
        .requireSuccess();
    for (int member = 0; member < 2; member++) {
      machines.getNodes(HOSTS.get(member)).resume(NodeName.server(0, member));
    }
    LocalCluster former = machines.getNodes(HOSTS.getLast());
    waitUntil("the replaced server exits", () -> former.findProcess(LAST_SERVER).isEmpty());
    machines.runCommand("new", "cluster wait --timeout 1m").requireSuccess();
    assertThat(machines.getNodes("new").findProcess(LAST_SERVER)).isPresent();
  }

  @Test
  void prunedDiskFromBeforeARestoreDoesNotRejoin() throws Exception {
    String last = HOSTS.getLast();
    restoreAndStartAll();
    for (int id = 10; id < 30; id++) {
      machines.execute("INSERT INTO item VALUES (" + id + ")");
    }
    // A new term begins a segment, so that the earlier ones can be deleted.
    machines.killAll();
    machines.startAndWait();
    machines.execute("DELETE FROM item");
    String position =
        machines.runCommand(last, "backup " + root.resolve("later")).requireSuccess().strip();
    machines.runCommand(last, "prune --through " + position).requireSuccess();
    DataFiles data = new DataFiles(machines.getPath(last).resolve("data/shard0-c"));
    waitUntil(
        "the earlier segments are deleted",
        () ->
            data.listSegments().stream()
                .noneMatch(file -> file.getFileName().toString().startsWith("0".repeat(17))));
    machines.killAll();
    data.copyTo(root.resolve("old"));

    restoreAndStartAll();
    LocalCluster nodes = machines.getNodes(last);
    nodes.killAll();
    data.deleteAll();
    FileTrees.copy(root.resolve("old"), data.directory());
    nodes.start(LAST_SERVER);
    waitUntil("the server exits", () -> nodes.findProcess(LAST_SERVER).isEmpty());
    assertThat(nodes.getLogFile(LAST_SERVER)).content().contains("from before a restore");
    assertHasRowsOfBackup();
  }

  @Test
  void replacementDiffersFromOneThatNeverStarted() throws IOException {
    List<Integer> generations = new ArrayList<>();
    for (String machine : List.of("failed", "new")) {
      machines.copyTemplate(machine);
      Path data = machines.getPath(machine).resolve("data");
      FileTrees.delete(data);
      Files.writeString(data, "not a directory");
      CommandResult result =
          machines.runCommand(
              machine, "cluster replace shard0-c --address 127.0.0.4:" + FreePorts.reservePorts(2));
      assertThat(result.errors()).contains("exited");
      generations.add(
          machines.getNodes(machine).getDirectory().config().getNode(LAST_SERVER).generation());
      Futures.sleep(Duration.ofSeconds(1));
    }
    assertThat(generations.getLast()).isGreaterThan(generations.getFirst());
  }

  @Test
  void restoredDiskThatJoinsLateCatchesUp() throws Exception {
    machines.killAll();
    HOSTS.subList(0, 2).forEach(host -> runRestore(host).requireSuccess());
    Futures.sleep(Duration.ofSeconds(1)); // Gives the last machine the highest term.
    runRestore(HOSTS.getLast()).requireSuccess();
    Path data = machines.getPath(HOSTS.getLast()).resolve("data/shard0-c");
    Path late = Files.move(data, root.resolve("late"));
    machines.startAndWait();
    machines.execute("INSERT INTO item VALUES (2)");

    machines.getNodes(HOSTS.getLast()).killAll();
    FileTrees.delete(data);
    Files.move(late, data);
    machines.runCommand(HOSTS.getLast(), "cluster start shard0-c").requireSuccess();
    machines.runCommand(HOSTS.getLast(), "cluster wait --timeout 1m").requireSuccess();
    assertThat(machines.runCommand(HOSTS.getLast(), "status").output())
        .doesNotContainPattern("shard0-. +\\S+ +(down|recovering)");
    machines.execute("INSERT INTO item VALUES (3)");
    try (Connection connection = machines.connect()) {
      assertThat(TestCluster.queryRows(connection, "SELECT id FROM item ORDER BY id"))
          .containsExactly("1", "2", "3");
    }
  }

  @Test
  void primaryThatRanThroughASecondRestoreExits() throws Exception {
    restoreAndStartAll();
    machines.execute("INSERT INTO item VALUES (2)");
    String host = HOSTS.getFirst();
    machines.getNodes(host).killAll();
    runRestoreWithUnreachablePeers(host);
    runRestoreWithUnreachablePeers(host);
    waitUntil(
        "the other servers have a primary",
        () ->
            machines
                .runCommand(HOSTS.getLast(), "status")
                .output()
                .matches("(?s).*shard0-[bc] +\\S+ +primary.*"));
    machines.runCommand(host, "cluster start shard0-a");

    waitUntil(
        "the unrestored primary exits",
        () ->
            machines.getNodes(HOSTS.get(1)).findProcess(NodeName.server(0, 1)).isEmpty()
                || machines.getNodes(HOSTS.getLast()).findProcess(LAST_SERVER).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersThatRanThroughARestoreExitAlthoughThePreviousDataIsLost(boolean arePeersReplacements)
      throws Exception {
    if (arePeersReplacements) {
      for (NodeName peer : NodeName.serversOf(0).subList(1, 3)) {
        machines.runCommand(HOSTS.get(peer.member()), "cluster replace " + peer).requireSuccess();
        machines.runCommand(HOSTS.getFirst(), "cluster wait --timeout 1m").requireSuccess();
      }
    } else {
      restoreAndStartAll();
    }
    restoreFirstMachineOntoEmptyDisk();

    assertPeersExitAndCanBeRebuilt();
  }

  @Test
  @RequiresTool(ExternalTool.RELEASE_0_4_0)
  void peersOfThePreviousReleaseThatRanThroughARestoreExit() throws Exception {
    machines.killAll();
    HOSTS.forEach(host -> runRestore(host).requireSuccess());
    HOSTS.subList(1, 3).forEach(machines::usePreviousRelease);
    machines.startAndWait();
    restoreFirstMachineOntoEmptyDisk();

    assertPeersExitAndCanBeRebuilt();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  @RequiresTool(ExternalTool.FAKETIME)
  void peersThatRanThroughARestoreExitAlthoughItsClockWasWrong(int offsetHours) throws Exception {
    restoreAndStartAll();
    machines.setClockOffset(HOSTS.getFirst(), Duration.ofHours(offsetHours));
    restoreFirstMachineOntoEmptyDisk();
    machines.setClockOffset(HOSTS.getFirst(), Duration.ZERO);

    assertPeersExitAndCanBeRebuilt();
  }

  private void restoreFirstMachineOntoEmptyDisk() throws Exception {
    machines.execute("INSERT INTO item VALUES (2)");
    String host = HOSTS.getFirst();
    machines.getNodes(host).killAll();
    FileTrees.delete(machines.getPath(host).resolve("data"));
    runRestoreWithUnreachablePeers(host);
  }

  private void assertPeersExitAndCanBeRebuilt() throws SQLException {
    machines.runCommand(HOSTS.getFirst(), "cluster start shard0-a").requireSuccess();

    for (NodeName peer : NodeName.serversOf(0).subList(1, 3)) {
      LocalCluster nodes = machines.getNodes(HOSTS.get(peer.member()));
      waitUntil(peer + " exits", () -> nodes.findProcess(peer).isEmpty());
      FileTrees.delete(nodes.getDirectory().getDataDirectory(peer));
    }
    machines.startAndWait();
    assertHasRowsOfBackup();
  }

  @Test
  void startFromCopiesOfAllDirectoriesContinuesInANewTermRange() {
    machines.killAll();
    replaceDataWithCopy(HOSTS.getFirst());
    machines.startAndWait();
    assertThat(readTerm()).isLessThan(10_000);

    machines.killAll();
    HOSTS.forEach(this::replaceDataWithCopy);
    machines.startAndWait();
    long term = readTerm();
    assertThat(term).isGreaterThan(1_000_000);

    machines.killAll();
    machines.startAndWait();
    assertThat(readTerm()).isBetween(term, term + 10_000);
  }

  private void replaceDataWithCopy(String host) {
    Path data = machines.getPath(host).resolve("data");
    Path copy = root.resolve("copy");
    FileTrees.copy(data, copy);
    FileTrees.delete(data);
    FileTrees.copy(copy, data);
    FileTrees.delete(copy);
  }

  private long readTerm() {
    Path backup = root.resolve("latest");
    String position = machines.runCommand(HOSTS.getFirst(), "backup " + backup).requireSuccess();
    FileTrees.delete(backup);
    return LogPosition.parse(position.strip()).term();
  }

  private void runRestoreWithUnreachablePeers(String host) throws IOException {
    Path file = machines.getPath(host).resolve("cluster.yaml");
    String original = Files.readString(file);
    Files.writeString(file, original.replaceAll("127\\.0\\.0\\.([23])", "127.0.1.$1"));
    runRestore(host).requireSuccess();
    Files.writeString(file, original);
  }

  private void restoreAndStartAll() {
    machines.killAll();
    HOSTS.forEach(host -> runRestore(host).requireSuccess());
    machines.startAndWait();
  }

  private CommandResult runRestore(String host) {
    return machines.runCommand(host, "restore " + root.resolve("backup") + " --host " + host);
  }

  private void assertHasRowsOfBackup() throws SQLException {
    try (Connection connection = machines.connect()) {
      assertThat(TestCluster.queryRows(connection, "SELECT id FROM item")).containsExactly("1");
    }
  }
}
