package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that create, start, stop and repair a cluster, run as an operator runs them. */
class ClusterCommandTest {
  /** Enough for 2 shards and 2 routers, and for one replaced server after them. */
  private final int basePort = FreePorts.createLayout(3, 2, Settings.DEFAULTS).basePort();

  private final List<Path> directories = new ArrayList<>();
  private Path root;
  private Path directory;

  @BeforeEach
  void chooseDirectory(@TempDir Path temporary) {
    root = temporary;
    directory = root.resolve("my cluster");
    directories.add(directory);
  }

  @AfterEach
  void killNodes() {
    directories.stream()
        .filter(path -> Files.exists(ClusterDirectory.getClusterFile(path)))
        .forEach(path -> new LocalCluster(ClusterDirectory.open(path)).killAll());
  }

  @Test
  void stopsPausedNodesThroughSymbolicLinkAndRestartsWithData() throws Exception {
    assertThat(run("cluster up --shards 1 --routers 1 --base-port " + basePort).requireSuccess())
        .contains("--defaults-file='" + directory + "/client.cnf'");
    insertRows();
    assertThat(run("cluster up --shards 2").exitStatus()).isEqualTo(2);
    getNodes().pause(NodeName.router(0));
    getNodes().pause(NodeName.parse("shard0-b"));

    JsonNode status = getStatus();
    assertThat(status.at("/routers/0/up").asBoolean()).isFalse();
    assertThat(status.at("/servers/1/role").asText()).isEqualTo("down");
    Path link = Files.createSymbolicLink(root.resolve("link"), directory);
    assertThat(run(link, "cluster down").requireSuccess()).contains("Stopped 4 processes");
    assertThat(getStatus().findValuesAsText("role")).containsOnly("down");

    run(link, "cluster up").requireSuccess();
    assertThat(getStatus().findValuesAsText("role"))
        .containsExactlyInAnyOrder("primary", "replica", "replica");
    assertRowsExist();
  }

  @Test
  void refusedOptionsAndBusyPortsLeaveNoDirectory() throws IOException {
    String command = "cluster up --shards 1 --routers 1 --base-port " + basePort;
    assertThat(run(command + " --set server_heap=1MB").errors()).contains("less than 64MB");
    try (ServerSocket busy = listen(basePort + 8)) {
      CommandResult result = run(command);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errors()).contains("shard0-c", ":" + busy.getLocalPort(), "--base-port");
    }
    assertThat(directory).doesNotExist();
  }

  @Test
  void replacesServerWhileItsShardWaits() throws Exception {
    run("cluster up --shards 2 --routers 1 --servers-per-process 2 --base-port " + basePort)
        .requireSuccess();
    insertRows();
    run("cluster replace shard1-c").requireSuccess();
    run("cluster wait").requireSuccess();
    assertThat(getStatus().findValuesAsText("role")).doesNotContain("down", "recovering");

    getNodes().kill(NodeName.parse("shard0-a"));
    getNodes().kill(NodeName.parse("shard0-b"));
    ProcessHandle restarted = getNodes().start(NodeName.parse("shard0-a"));
    assertThat(getNodes().start(NodeName.parse("shard0-a"))).isEqualTo(restarted);
    getNodes().kill(NodeName.parse("shard0-a"));
    run("cluster start shard0-a").requireSuccess();
    assertThat(run("cluster wait --timeout 1s").errors()).contains("shard 0 has no primary");

    Path clusterFile = ClusterDirectory.getClusterFile(directory);
    String original = Files.readString(clusterFile);
    String replace = "cluster replace shard0-b --address 127.0.0.1:" + (basePort + 20);
    try (var _ = listen(basePort + 20)) {
      assertThat(run(replace).errors()).contains("cannot listen");
    }
    assertThat(clusterFile).hasContent(original);
    assertThat(directory.resolve("data/shard0-b")).isNotEmptyDirectory();

    assertThat(run(replace).errors()).contains("Risk:");
    run("cluster up").requireSuccess();
    assertRowsExist();
  }

  @Test
  void runsEachHostFromItsOwnCopyAndOneRouterInTheForeground() throws Exception {
    run("cluster init --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --shards 1 --routers 2 --base-port "
            + basePort)
        .requireSuccess();
    for (String host : List.of("127.0.0.2", "127.0.0.3", "127.0.0.4")) {
      Path copy = root.resolve(host);
      directories.add(copy);
      CommandResult.run(List.of("cp", "-a", directory.toString(), copy.toString()))
          .requireSuccess();
      run(copy, "cluster up --host " + host).requireSuccess();
    }
    assertThat(run("cluster wait").requireSuccess()).contains("1 shard(s), 2 router(s)");
    insertRows();

    NodeName router = NodeName.router(1);
    new LocalCluster(ClusterDirectory.open(root.resolve("127.0.0.3"))).kill(router);
    CommandResult result = run("cluster wait");
    assertThat(result.requireSuccess()).contains("1 router(s)");
    assertThat(result.errors()).contains("router1 is down");

    Process foreground =
        new ProcessBuilder(createCommand(directory, "router router1"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    try {
      TestCluster.waitUntil("router1 is up", () -> getStatus().at("/routers/1/up").asBoolean());
    } finally {
      foreground.destroyForcibly();
    }
    TestCluster.waitUntil(
        "router1 has exited with its command", () -> getNodes().findProcess(router).isEmpty());
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private static List<String> createCommand(Path cluster, String arguments) {
    List<String> command = JavaCommand.createSchemalogCommand(arguments.split(" ", -1));
    command.addAll(List.of("--cluster", cluster.toString()));
    return command;
  }

  private static CommandResult run(Path cluster, String arguments) {
    return CommandResult.run(createCommand(cluster, arguments));
  }

  private CommandResult run(String arguments) {
    return run(directory, arguments);
  }

  private LocalCluster getNodes() {
    return new LocalCluster(ClusterDirectory.open(directory));
  }

  private JsonNode getStatus() throws IOException {
    return new ObjectMapper().readTree(run("status --json").requireSuccess());
  }

  private Connection connect() throws SQLException {
    ClusterDirectory cluster = ClusterDirectory.open(directory);
    return DriverManager.getConnection(
        "jdbc:mysql://" + cluster.config().routers().getFirst().address() + "/orders",
        ClusterDirectory.APPLICATION_USER,
        cluster.getSecret(Credential.APPLICATION));
  }

  private void insertRows() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE invoice (id INT PRIMARY KEY)");
      for (int id = 1; id <= 8; id++) {
        statement.execute("INSERT INTO invoice VALUES (" + id + ")");
      }
    }
  }

  private void assertRowsExist() throws SQLException {
    try (Connection connection = connect()) {
      assertThat(TestCluster.queryRows(connection, "SELECT COUNT(*), SUM(id) FROM invoice"))
          .containsExactly("8|36");
    }
  }
}
