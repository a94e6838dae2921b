package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each node as a container would: from one unchanging directory, with a state directory of its
 * own.
 */
class MembershipTest {
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopNodes() {
    for (Process process : processes) {
      List<ProcessHandle> nodes = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      nodes.forEach(ProcessHandle::destroyForcibly);
      nodes.forEach(node -> node.onExit().join());
    }
  }

  @Test
  void routersAreAddedAndRemovedWithoutAChangeOfTheMountedFiles() throws Exception {
    ClusterDirectory mounted =
        ClusterInitializer.create(
            directory.resolve("mounted"), FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    Map<Path, String> files = readFiles(mounted.path());
    for (NodeName server : NodeName.serversOf(0)) {
      startNode("server", server.toString(), "--new-shard");
    }
    Process firstRouter = startNode("router", "router0");
    runCommand("first", "cluster", "wait").requireSuccess();

    int port = FreePorts.reservePorts(3);
    assertThat(
            runCommand("first", "cluster", "add-router", "--port=" + port, "--no-start")
                .requireSuccess())
        .contains("router1");
    Process secondRouter = startNode("router", "router1");
    waitUntil(
        "router1 serves",
        () -> {
          assertThat(secondRouter.isAlive())
              .as(Files.readString(directory.resolve("router1.log")))
              .isTrue();
          return runCommand("second", "status").output().matches("(?s).*router1 +\\S+ +up.*");
        });

    runCommand("second", "cluster", "remove-router", "router0").requireSuccess();
    assertThat(firstRouter.waitFor()).isZero();
    assertThat(runCommand("third", "status").requireSuccess())
        .contains("router1")
        .doesNotContain("router0");
    assertThat(runCommand("third", "cluster", "remove-router", "router1").errors())
        .contains("the only router");
    assertThat(runCommand("fourth", "router", "router0").errors()).contains("router0");

    runCommand(
            "third",
            "rollout",
            "start",
            "--sql=CREATE TABLE item (id INT PRIMARY KEY)",
            "--duration=0s",
            "--wait")
        .requireSuccess();
    try (Connection client =
        DriverManager.getConnection(
            "jdbc:mysql://127.0.0.1:" + port + "/orders",
            "app",
            mounted.getSecret(Credential.APPLICATION))) {
      assertThat(queryRows(client, "SELECT COUNT(*) FROM item")).containsExactly("0");
    }
    assertThat(readFiles(mounted.path())).isEqualTo(files);
  }

  private Process startNode(String... arguments) throws IOException {
    processes.add(
        new ProcessBuilder(createCommand(arguments[1], arguments))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(arguments[1] + ".log").toFile())
            .start());
    return processes.getLast();
  }

  private CommandResult runCommand(String machine, String... arguments) {
    return CommandResult.run(createCommand(machine, arguments));
  }

  private List<String> createCommand(String machine, String... arguments) {
    List<String> command = JavaCommand.createSchemalogCommand(arguments);
    command.addAll(
        List.of(
            "--cluster=" + directory.resolve("mounted"), "--state=" + directory.resolve(machine)));
    return command;
  }

  private static Map<Path, String> readFiles(Path root) throws IOException {
    Map<Path, String> contents = new HashMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        contents.put(file, Files.isDirectory(file) ? "" : Files.readString(file));
      }
    }
    return contents;
  }
}
