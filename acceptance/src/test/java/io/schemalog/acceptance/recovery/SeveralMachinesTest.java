package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.TestMachines.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.RestoreIds;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and replacements on machines whose directories differ. */
final class SeveralMachinesTest {
  private static final NodeName LAST_SERVER = NodeName.server(0, 2);
  private static final NodeName ROUTER = NodeName.router(0);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredMachineReadsNoShardWhoseServersAreAllUnrestored(boolean isSecondRestore) {
    if (isSecondRestore) {
      restoreAndStartAll();
    }
    machines.killAll();
    machines.copyMachine(HOSTS.getFirst(), "restored");
    machines
        .runCommand("restored", "restore " + root.resolve("backup") + " --host " + HOSTS.getFirst())
        .requireSuccess();
    for (NodeName server : NodeName.serversOf(0)) {
      machines.getNodes(HOSTS.get(server.member())).start(server);
    }
    LocalCluster restored = machines.getNodes("restored");
    restored.start(ROUTER);

    for (NodeName server : NodeName.serversOf(0)) {
      waitUntilLogged(restored, ROUTER, server + " belongs to ");
    }
    CommandResult stream = machines.runCommand("restored", "stream --from earliest --until now");
    assertThat(stream.output()).isEmpty();
    assertThat(stream.errors()).contains("was not restored");
    assertThat(machines.runCommand("restored", "backup " + root.resolve("mixed")).errors())
        .contains("was not restored");
  }

  @Test
  void onlyReadersMayKeepAnOutdatedClusterFile() {
    restoreAndStartAll();
    machines.copyTemplate("outdated");
    assertThat(readEvents("outdated")).contains("item");

    ClusterDirectory outdated = machines.getNodes("outdated").getDirectory();
    ClusterInitializer.update(
        outdated, outdated.config().withRestoreIds(RestoreIds.of("other", List.of())));
    assertThat(readEvents("outdated")).contains("item");
    CommandResult replacement =
        machines.runCommand(
            "outdated",
            "cluster replace shard0-c --address 127.0.0.4:" + FreePorts.reservePorts(2));
    assertThat(replacement.exitStatus()).isOne();
    assertThat(replacement.errors()).contains("this cluster.yaml to restore other");
  }

  @Test
  void unrestoredServerIsRefusedAndCanBeRebuilt() throws Exception {
    restoreAndStartAll();
    machines.execute("INSERT INTO item VALUES (2)");
    machines.killAll();
    HOSTS.subList(0, 2).forEach(host -> runRestore(host).requireSuccess());
    machines.startAll();
    LocalCluster unrestored = machines.getNodes(HOSTS.getLast());
    waitUntilLogged(unrestored, LAST_SERVER, "restore all machines with one --id");

    unrestored.killAll();
    copyClusterFileTo(HOSTS.getLast());
    assertThat(machines.runCommand(HOSTS.getLast(), "cluster start shard0-c").exitStatus()).isOne();
    assertThat(unrestored.getLogFile(LAST_SERVER)).content().contains("the data belongs to");

    // The restored nodes keep running, and the third server is rebuilt from them.
    FileTrees.delete(machines.getPath(HOSTS.getLast()).resolve("data"));
    machines.startAndWait();
    assertHasRowsOfBackup();
  }

  @Test
  void machinesAgreeWhateverDataTheyHadAndHoweverOftenTheyAreRestored() throws Exception {
    restoreAndStartAll();
    String usedId = readRestoreId();
    machines.execute("INSERT INTO item VALUES (2)");
    machines.killAll();
    assertThat(runRestore(HOSTS.getFirst(), "--id", usedId).errors())
        .contains("has already served");
    String output = runRestore(HOSTS.getFirst()).requireSuccess();
    String id = readRestoreId();
    assertThat(output).contains("--id " + id);
    assertThat(runRestore(HOSTS.getFirst()).requireSuccess()).isEqualTo(output);

    FileTrees.delete(machines.getPath(HOSTS.get(1)).resolve("data"));
    FileTrees.delete(machines.getPath(HOSTS.getLast()));
    machines.copyTemplate(HOSTS.getLast());
    for (String host : HOSTS.subList(1, 3)) {
      assertThat(runRestore(host).errors()).contains("add --id");
      runRestore(host, "--id", id).requireSuccess();
    }
    assertThat(machines.getPath(HOSTS.get(1)).resolve("cluster.yaml"))
        .hasSameTextualContentAs(machines.getPath(HOSTS.getFirst()).resolve("cluster.yaml"));
    machines.startAndWait();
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
    machines.runCommand(HOSTS.getLast(), "cluster replace shard0-c").requireSuccess();
    machines.runCommand(HOSTS.getLast(), "cluster wait --timeout 1m").requireSuccess();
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
    HOSTS.forEach(host -> runRestore(host).requireSuccess());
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
  void peersThatRanThroughASecondRestoreDoNotUndoIt() throws Exception {
    restoreAndStartAll();
    machines.execute("INSERT INTO item VALUES (2)");
    String host = HOSTS.getFirst();
    machines.getNodes(host).killAll();
    FileTrees.delete(machines.getPath(host).resolve("data"));
    runRestoreWithUnreachablePeers(host, "second");
    machines.runCommand(host, "cluster start shard0-a").requireSuccess();

    for (NodeName peer : NodeName.serversOf(0).subList(1, 3)) {
      waitUntilLogged(machines.getNodes(host), NodeName.server(0, 0), peer + " belongs to ");
    }
    for (String peerHost : HOSTS.subList(1, 3)) {
      machines.getNodes(peerHost).killAll();
      FileTrees.delete(machines.getPath(peerHost).resolve("data"));
      copyClusterFileTo(peerHost);
    }
    machines.startAndWait();
    assertHasRowsOfBackup();
  }

  @Test
  void routerAndReaderNoticeARollbackOfAllDisksButNotAMove() throws Exception {
    LocalCluster first = machines.getNodes(HOSTS.getFirst());
    first.pause(ROUTER);
    restartServers(directory -> {
      Path snapshot = root.resolve(directory.getFileName());
      FileTrees.copy(directory, snapshot);
      replaceDirectory(snapshot, directory);
    });
    machines.runCommand(HOSTS.getLast(), "cluster replace shard0-c").requireSuccess();
    first.resume(ROUTER);
    machines.runCommand(HOSTS.getFirst(), "cluster wait --timeout 1m").requireSuccess();
    machines.execute("ALTER TABLE item ADD lost INT");
    String lostPosition =
        machines.runCommand(HOSTS.getFirst(), "backup " + root.resolve("later")).requireSuccess();

    // The replacement has fenced the third snapshot, so that server is rebuilt.
    restartServers(directory -> {
      if (directory.endsWith(LAST_SERVER.toString())) {
        FileTrees.delete(directory);
      } else {
        replaceDirectory(root.resolve(directory.getFileName()), directory);
      }
    });
    waitUntil("the router exits", () -> first.findProcess(ROUTER).isEmpty());
    assertThat(first.getLogFile(ROUTER)).content().contains("was restored from earlier data");
    machines.startAndWait();
    for (int id = 2; id < 10; id++) {
      machines.execute("INSERT INTO item VALUES (" + id + ")");
    }
    CommandResult stream =
        machines.runCommand(HOSTS.getFirst(), "stream --until now --from " + lostPosition.strip());
    assertThat(stream.exitStatus()).isEqualTo(4);
  }

  /** Applies {@code action} to each server's data directory while all three are down. */
  private void restartServers(Consumer<Path> action) {
    List<NodeName> servers = NodeName.serversOf(0);
    servers.forEach(server -> getNodes(server).kill(server));
    servers.forEach(
        server -> action.accept(getNodes(server).getDirectory().getDataDirectory(server)));
    servers.forEach(server -> getNodes(server).start(server));
    waitUntil(
        "all servers have recovered",
        () ->
            machines
                .runCommand(HOSTS.getLast(), "status")
                .output()
                .matches("(?s)(.*?shard0-. +\\S+ +(primary|replica)){3}.*"));
  }

  private LocalCluster getNodes(NodeName server) {
    return machines.getNodes(HOSTS.get(server.member()));
  }

  private static void replaceDirectory(Path source, Path destination) {
    FileTrees.delete(destination);
    FileTrees.copy(source, destination);
  }

  private static void waitUntilLogged(LocalCluster nodes, NodeName node, String text) {
    waitUntil(
        node + " logs " + text, () -> Files.readString(nodes.getLogFile(node)).contains(text));
  }

  private String readEvents(String machine) {
    return machines.runCommand(machine, "stream --from earliest --until now").requireSuccess();
  }

  private String readRestoreId() {
    return machines.getNodes(HOSTS.getFirst()).getDirectory().config().restoreIds().current();
  }

  private void copyClusterFileTo(String host) throws IOException {
    Files.writeString(
        machines.getPath(host).resolve("cluster.yaml"),
        Files.readString(machines.getPath(HOSTS.getFirst()).resolve("cluster.yaml")));
  }

  private void runRestoreWithUnreachablePeers(String host, String id) throws IOException {
    Path file = machines.getPath(host).resolve("cluster.yaml");
    Files.writeString(
        file, Files.readString(file).replaceAll("127\\.0\\.0\\.([23])", "127.0.1.$1"));
    runRestore(host, "--id", id).requireSuccess();
    Files.writeString(file, Files.readString(file).replace("127.0.1.", "127.0.0."));
  }

  private void restoreAndStartAll() {
    machines.killAll();
    HOSTS.forEach(host -> runRestore(host).requireSuccess());
    machines.startAndWait();
  }

  private CommandResult runRestore(String host, String... options) {
    String command =
        "restore %s --host %s %s"
            .formatted(root.resolve("backup"), host, String.join(" ", options));
    return machines.runCommand(host, command.strip());
  }

  private void assertHasRowsOfBackup() throws SQLException {
    try (Connection connection = machines.connect()) {
      assertThat(TestCluster.queryRows(connection, "SELECT id FROM item")).containsExactly("1");
    }
  }
}
