package io.schemalog.acceptance.recovery;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shards on three loopback hosts, each with its own copy of a {@code cluster init} directory. */
final class TestMachines implements AutoCloseable {
  static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  private final Path root;
  private final List<String> machines = new ArrayList<>();
  private final Map<String, List<String>> launchersByMachine = new HashMap<>();

  TestMachines(Path root) {
    this(root, new ClusterLayout(1, 1, HOSTS, FreePorts.reservePorts(9), Settings.DEFAULTS));
  }

  TestMachines(Path root, ClusterLayout layout) {
    this.root = root;
    ClusterInitializer.create(root.resolve("template"), layout);
    HOSTS.forEach(this::copyTemplate);
  }

  void copyTemplate(String machine) {
    copyMachine("template", machine);
  }

  void copyMachine(String source, String machine) {
    FileTrees.copy(getPath(source), getPath(machine));
    machines.add(machine);
  }

  Path getPath(String machine) {
    return root.resolve(machine);
  }

  LocalCluster getNodes(String machine) {
    return new LocalCluster(ClusterDirectory.open(getPath(machine)));
  }

  /** Runs {@code command}, whose arguments are separated by spaces, in the machine's directory. */
  CommandResult runCommand(String machine, String command) {
    return CommandResult.run(createCommand(machine, command));
  }

  /** Like {@link #runCommand}, but in the background. The output goes to a file of the machine. */
  Process startCommand(String machine, String command) throws IOException {
    return new ProcessBuilder(createCommand(machine, command))
        .redirectErrorStream(true)
        .redirectOutput(root.resolve(machine + ".output").toFile())
        .start();
  }

  private List<String> createCommand(String machine, String command) {
    List<String> words =
        new ArrayList<>(
            launchersByMachine.getOrDefault(machine, JavaCommand.createSchemalogCommand()));
    words.addAll(List.of((command + " --cluster " + getPath(machine)).split(" ", -1)));
    return words;
  }

  /** Steps the wall clock of all processes that the machine has started since the first call. */
  void setClockOffset(String machine, Duration offset) throws IOException {
    Path file = root.resolve(machine + ".clock");
    PrivateFiles.write(file, "%+d".formatted(offset.toSeconds()));
    List<String> launcher =
        new ArrayList<>(
            List.of(
                "env",
                ExternalTool.FAKETIME_PRELOAD,
                "FAKETIME_TIMESTAMP_FILE=" + file,
                "FAKETIME_NO_CACHE=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0"));
    launcher.addAll(JavaCommand.createSchemalogCommand());
    launchersByMachine.put(machine, launcher);
  }

  /** Ignores the exit statuses, since a server may be fenced while its command runs. */
  void startAll() {
    Futures.forEachConcurrently(
        HOSTS, HOSTS.size(), host -> runCommand(host, "cluster up --host " + host));
  }

  void startAndWait() {
    startAll();
    runCommand(HOSTS.getFirst(), "cluster wait --timeout 1m").requireSuccess();
  }

  Connection connect() throws SQLException {
    ClusterDirectory directory = ClusterDirectory.open(getPath(HOSTS.getFirst()));
    return DriverManager.getConnection(
        "jdbc:mysql://" + directory.config().routers().getFirst().address() + "/orders",
        ClusterDirectory.APPLICATION_USER,
        directory.getSecret(Credential.APPLICATION));
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void killAll() {
    machines.forEach(machine -> getNodes(machine).killAll());
  }

  @Override
  public void close() {
    killAll();
  }
}
