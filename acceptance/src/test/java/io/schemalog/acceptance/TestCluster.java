package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.ReadinessProbe;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;

/** A cluster of real processes in a temporary directory, with the calls that tests share. */
public final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory directory;
  private final LocalCluster nodes;
  private final NettyEventLoop loop;
  private final ControlClient control;
  private final RolloutClient rollouts;
  private final Thread shutdownHook;

  private TestCluster(ClusterDirectory directory, String classPath) {
    this.directory = directory;
    nodes = new LocalCluster(directory, classPath);
    loop = NettyEventLoop.start(directory, Credential.ADMIN, "test");
    control = new ControlClient(loop);
    rollouts = new RolloutClient(loop, directory.config());
    shutdownHook = new Thread(nodes::killAll);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts a cluster and waits until it serves; {@code settings} are of the form key=value. */
  public static TestCluster start(int shardCount, int routerCount, String... settings) {
    return start(System.getProperty("java.class.path"), shardCount, routerCount, settings);
  }

  public static TestCluster start(
      String classPath, int shardCount, int routerCount, String... settings) {
    Settings parsed = Settings.DEFAULTS;
    for (String setting : settings) {
      parsed =
          parsed.with(
              setting.substring(0, setting.indexOf('=')),
              setting.substring(setting.indexOf('=') + 1));
    }
    try {
      return start(
          ClusterInitializer.create(
              Files.createTempDirectory("schemalog-test"),
              FreePorts.createLayout(shardCount, routerCount, parsed)),
          classPath);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts the existing cluster in {@code directory}, which {@link #close} deletes. */
  public static TestCluster start(ClusterDirectory directory, String classPath) {
    TestCluster cluster = new TestCluster(directory, classPath);
    cluster.nodes.startAll();
    cluster.waitUntilServing();
    return cluster;
  }

  /** Polls {@code condition} until it holds, and fails the test after two minutes. */
  public static void waitUntil(String description, Callable<Boolean> condition) {
    Deadline deadline = Deadline.after(TIMEOUT);
    try {
      while (!condition.call()) {
        assertThat(deadline.hasPassed()).as("timed out waiting until " + description).isFalse();
        Futures.sleep(Duration.ofMillis(20));
      }
    } catch (Exception e) {
      throw new AssertionError("failed while waiting until " + description, e);
    }
  }

  /** Runs a query and returns each row as its values in text form, joined by '|'. */
  public static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (results.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          values.add(String.valueOf(results.getString(column)));
        }
        rows.add(String.join("|", values));
      }
      return rows;
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public LocalCluster getNodes() {
    return nodes;
  }

  public ControlClient getControl() {
    return control;
  }

  public RolloutClient getRollouts() {
    return rollouts;
  }

  public String getPassword() {
    return directory.getSecret(Credential.APPLICATION);
  }

  public void waitUntilServing() {
    nodes.requireRunning(new ReadinessProbe(loop).waitUntilServing(TIMEOUT, _ -> {}));
  }

  /** Waits until {@code shard} has a primary, and returns the one with the highest term. */
  public NodeName findPrimary(int shard) {
    List<NodeName> primaries = new ArrayList<>();
    waitUntil(
        "shard " + shard + " has a primary",
        () -> {
          control.getStatuses(NodeName.serversOf(shard)).entrySet().stream()
              .filter(entry -> entry.getValue().role() == ServerRole.PRIMARY)
              .max(Comparator.comparingLong(entry -> entry.getValue().term()))
              .ifPresent(entry -> primaries.add(entry.getKey()));
          return !primaries.isEmpty();
        });
    return primaries.getFirst();
  }

  public List<NodeName> findReplicas(int shard) {
    NodeName primary = findPrimary(shard);
    return NodeName.serversOf(shard).stream().filter(server -> !server.equals(primary)).toList();
  }

  /** Returns a Connector/J URL; {@code options} are of the form key=value. */
  public String getJdbcUrl(int router, String database, String... options) {
    return "jdbc:mysql://"
        + directory.config().getNode(NodeName.router(router)).address()
        + "/"
        + database.replace("@", "%40").replace(":", "%3A")
        + "?"
        + String.join("&", options);
  }

  public Connection connect(String database, String... options) throws SQLException {
    return connect(0, database, options);
  }

  public Connection connect(int router, String database, String... options) throws SQLException {
    return DriverManager.getConnection(
        getJdbcUrl(router, database, options), ClusterDirectory.APPLICATION_USER, getPassword());
  }

  /** Executes {@code statements} in order on a new connection to {@code database}. */
  public void execute(String database, String... statements) throws SQLException {
    try (Connection connection = connect(database);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  public List<String> queryRows(String database, String sql) throws SQLException {
    try (Connection connection = connect(database)) {
      return queryRows(connection, sql);
    }
  }

  /** Returns the command line of a schemalog command on this cluster. */
  public List<String> createCommand(String... arguments) {
    List<String> command = JavaCommand.createSchemalogCommand(arguments);
    command.addAll(List.of("--cluster", directory.path().toString()));
    return command;
  }

  public CommandResult runCommand(String... arguments) {
    return CommandResult.run(createCommand(arguments));
  }

  /**
   * Kills the nodes, and prints their logged errors, which explain most test failures. Fails if an
   * assertion of a node has.
   */
  @Override
  public void close() throws IOException {
    nodes.killAll();
    loop.close();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    List<String> failedAssertions = new ArrayList<>();
    for (NodeConfig node : directory.config().nodes()) {
      Path log = nodes.getLogFile(node.name());
      if (Files.exists(log)) {
        List<String> lines = Files.readString(log).lines().toList();
        lines.stream()
            .filter(line -> line.contains("AssertionError"))
            .forEach(failedAssertions::add);
        lines.stream()
            .dropWhile(line -> !line.contains("ERROR") && !line.contains("Exception"))
            .limit(20)
            .forEach(line -> System.err.println(node.name() + ": " + line));
      }
    }
    FileTrees.delete(directory.path());
    assertThat(failedAssertions).as("failed assertions of nodes").isEmpty();
  }

  /** Starts {@code script} with no canary. */
  public Rollout startRollout(String script, Duration duration, boolean allowBreaking) {
    return getRollouts()
        .sendCommand(
            new RouterRequest.StartRollout(script, duration, 0, allowBreaking, false, false))
        .rollouts()
        .getFirst();
  }
}
