package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator converts a cluster to the packed layout and back, and handles single servers. */
final class PackedClusterTest {
  private static final NodeName SERVER = NodeName.parse("shard0-a");
  private static final NodeName NEIGHBOR = NodeName.parse("shard1-c");

  private final int basePort = FreePorts.createLayout(2, 1, Settings.DEFAULTS).basePort();
  @TempDir private Path directory;
  private int rowCount;

  @AfterEach
  void killNodes() {
    getNodes().killAll();
  }

  @Test
  void convertsDirectoryAndStopsServersAlone() throws Exception {
    run("cluster up --shards 2 --routers 1 --base-port " + basePort).requireSuccess();
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (id INT PRIMARY KEY)");
    }
    addAndCountRows();
    assertThat(run("cluster up --servers-per-process 2").errors()).contains("cluster down");
    run("cluster down").requireSuccess();
    run("cluster up --servers-per-process 2 --set server_threads=2").requireSuccess();
    addAndCountRows();
    assertThat(getNodes().findNodesOfProcess(SERVER)).containsExactly(SERVER, NEIGHBOR);
    ProcessHandle process = getNodes().findProcess(SERVER).orElseThrow();

    run("cluster stop " + SERVER).requireSuccess();
    assertThat(run("status").output())
        .containsPattern(SERVER + " +\\S+ +down")
        .contains("1 node(s) are down: " + SERVER);
    assertThat(getNodes().findNodesOfProcess(NEIGHBOR)).containsExactly(NEIGHBOR);
    addAndCountRows();

    Path data = getNodes().getDirectory().getDataDirectory(SERVER);
    FileTrees.delete(data);
    Files.writeString(data, "not a directory");
    assertThatThrownBy(() -> getNodes().start(SERVER)).hasMessageContaining(data.toString());
    Files.delete(data);
    // This start fails after it has locked the directory.
    try (var _ =
        new DatagramSocket(
            getNodes().getDirectory().config().getNode(SERVER).address().resolve())) {
      assertThatThrownBy(() -> getNodes().start(SERVER)).hasMessageContaining("in use");
    }
    run("cluster start " + SERVER).requireSuccess();
    run("cluster wait").requireSuccess();
    assertThat(List.of(SERVER, NEIGHBOR))
        .allMatch(server -> getNodes().findProcess(server).orElseThrow().equals(process));

    failServer(data);
    assertThat(getNodes().findProcess(NEIGHBOR)).contains(process);
    addAndCountRows();

    assertThat(run("cluster down").requireSuccess()).contains("Stopped 4 processes");
    assertThat(run("status").output()).contains("Open rollouts: unknown");
    assertThat(run("status --json").output()).contains("\"open_rollouts\":null");
    run("cluster up --servers-per-process 1").requireSuccess();
    addAndCountRows();
  }

  @ParameterizedTest
  @CsvSource({"--shards 8, 1", "--shards 9, 9", "--shards 9 --servers-per-process 1, 1"})
  void packsANewClusterAboveEightShards(String options, int expectedServersPerProcess) {
    run("cluster init --hosts 127.0.0.1 " + options).requireSuccess();

    assertThat(getNodes().getDirectory().config().settings().get(Settings.SERVERS_PER_PROCESS))
        .isEqualTo(expectedServersPerProcess);
  }

  @Test
  void writesSurviveAPowerLossAndRepacking() throws Exception {
    run("cluster up --shards 2 --routers 1 --servers-per-process 2 --base-port " + basePort)
        .requireSuccess();
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (id INT PRIMARY KEY)");
    }
    // A process allocates its second file once it has committed to the first.
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (findDataFiles("1.v1.wal").size() < 3) {
      assertThat(deadline.hasPassed()).as("a process does not use its write-ahead log").isFalse();
      addAndCountRows();
    }
    Map<Path, byte[]> syncedContents = new HashMap<>();
    for (Path segment : findDataFiles(".log")) {
      syncedContents.put(segment, Files.readAllBytes(segment));
    }
    addAndCountRows();

    getNodes().killAll();
    for (Map.Entry<Path, byte[]> segment : syncedContents.entrySet()) {
      // A segment with an index has been sealed, and so synced.
      if (Files.exists(segment.getKey()) && Files.notExists(Path.of(segment.getKey() + ".index"))) {
        Files.write(segment.getKey(), segment.getValue());
      }
    }
    run("cluster up --servers-per-process 1").requireSuccess();

    addAndCountRows();
    run("cluster down").requireSuccess();
    run("cluster up --servers-per-process 2").requireSuccess();
    addAndCountRows();
    assertThat(findDataFiles("0.v1.wal")).hasSize(3);
  }

  private List<Path> findDataFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve("data"))) {
      return paths.filter(path -> path.toString().endsWith(suffix)).toList();
    }
  }

  /** A new term makes the running server create a file in its directory, which is gone. */
  private void failServer(Path data) {
    FileTrees.delete(data);
    var _ = run("replica promote shard0-b");
    var _ = run("replica promote shard0-c");
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (getNodes().findProcess(SERVER).isPresent()) {
      assertThat(deadline.hasPassed()).as("the server still runs without its directory").isFalse();
      Futures.sleep(Duration.ofMillis(50));
    }
    assertThatThrownBy(() -> getNodes().requireRunning(List.of(SERVER)))
        .hasMessageContaining(data.toString());
  }

  private void addAndCountRows() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < 10; index++) {
        statement.execute("INSERT INTO t VALUES (" + ++rowCount + ")");
      }
      try (ResultSet result = statement.executeQuery("SELECT COUNT(*) FROM t")) {
        assertThat(result.next()).isTrue();
        assertThat(result.getInt(1)).isEqualTo(rowCount);
      }
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:" + basePort + "/" + ClusterDirectory.DATABASE,
        ClusterDirectory.APPLICATION_USER,
        getNodes().getDirectory().getSecret(Credential.APPLICATION));
  }

  private LocalCluster getNodes() {
    return new LocalCluster(ClusterDirectory.open(directory));
  }

  private CommandResult run(String command) {
    return CommandResult.runSchemalog(
        Stream.concat(
                Stream.of(command.split(" ", -1)), Stream.of("--cluster", directory.toString()))
            .toArray(String[]::new));
  }
}
