package io.schemalog.launcher;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * The node processes of a cluster on this machine. Keeps no state of its own: each process is found
 * through {@code run/NODE.pid}, so separate commands can start and stop it.
 */
public final class LocalCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration EXEC_TIMEOUT = Duration.ofMinutes(1);
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");

  private final ClusterDirectory directory;
  private final String classPath;
  private final AotCache aotCache;

  /** Nodes run on this JVM's class path. */
  public LocalCluster(ClusterDirectory directory) {
    this(directory, System.getProperty("java.class.path"));
  }

  public LocalCluster(ClusterDirectory directory, String classPath) {
    this.directory = directory;
    this.classPath = classPath;
    this.aotCache = new AotCache(directory, classPath);
  }

  public AotCache getAotCache() {
    return aotCache;
  }

  /** Starts {@code node} so that it writes this directory's {@link AotCache} when it exits. */
  public Process startRecording(NodeName node) throws IOException {
    Process process = launch(List.of(node), aotCache.getRecordOptions(node));
    waitUntilListening(node, process);
    return process;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public Path getLogFile(NodeName node) {
    return directory.path().resolve("logs").resolve(node + ".log");
  }

  /** Starts every node that is not running, and returns once all listen. */
  public void startAll() {
    startNodes(directory.config().nodes().stream().map(NodeConfig::name).toList(), _ -> {});
  }

  /**
   * Starts those of {@code nodes} that are not running, and returns once they listen. Only as many
   * JVMs start at once as there are cores, so that those already up keep their heartbeats.
   *
   * @param progressListener gets the number of nodes that listen so far
   */
  public void startNodes(List<NodeName> nodes, IntConsumer progressListener) {
    List<NodeName> stopped = nodes.stream().filter(node -> findProcess(node).isEmpty()).toList();
    // All at first, so that a busy port does not leave some nodes running.
    stopped.forEach(this::requirePortsFree);
    AtomicInteger listeningCount = new AtomicInteger(nodes.size() - stopped.size());
    Futures.forEachConcurrently(
        groupIntoProcesses(stopped),
        Runtime.getRuntime().availableProcessors() + 1,
        group -> {
          Process process = launch(group);
          group.forEach(node -> waitUntilListening(node, process));
          progressListener.accept(listeningCount.addAndGet(group.size()));
        });
  }

  /** Starts {@code node} unless it is running, and returns at once. */
  public ProcessHandle start(NodeName node) {
    return findProcess(node).orElseGet(() -> launch(List.of(node)).toHandle());
  }

  /** Runs {@code node} on this process's standard streams, and returns its exit status. */
  public int runInForeground(NodeName node) throws IOException, InterruptedException {
    if (findProcess(node).isPresent()) {
      throw new LaunchException(node + " is already running");
    }
    requirePortsFree(node);
    ProcessBuilder builder =
        NodeCommand.createBuilder(directory, List.of(node), classPath, getAotOptions(node));
    if (Files.isExecutable(SETPRIV)) {
      // SIGKILL runs no shutdown hook, and would leave the node running with no supervisor.
      builder.command().addAll(0, List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
    }
    Process process = builder.inheritIO().start();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Processes.terminate(List.of(process.toHandle()))));
    writePidFile(node, process);
    return process.waitFor();
  }

  /**
   * Sends SIGTERM and waits for the exit. Like all signals, it reaches every server of a packed
   * process.
   */
  public void stop(NodeName node) {
    Processes.terminate(findProcess(node).stream().toList());
  }

  /** Stops the routers, then the servers, and returns the number of processes stopped. */
  public int stopAll() {
    List<ProcessHandle> routers = findProcesses(directory.config().routers());
    List<ProcessHandle> servers = findProcesses(directory.config().servers());
    Processes.terminate(routers);
    Processes.terminate(servers);
    return routers.size() + servers.size();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill(NodeName node) {
    Processes.kill(findProcess(node).stream().toList());
  }

  public void killAll() {
    Processes.kill(findProcesses(directory.config().nodes()));
  }

  public void pause(NodeName node) {
    sendSignal(node, "STOP");
  }

  public void resume(NodeName node) {
    sendSignal(node, "CONT");
  }

  /** Returns the running process of {@code node}; never another program that reuses its pid. */
  public Optional<ProcessHandle> findProcess(NodeName node) {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile(node)).strip()))
          .filter(process -> {
            String commandLine = process.info().commandLine().orElse("") + " ";
            return commandLine.contains(" " + node + " ")
                && commandLine.contains("Main " + directory.path() + " ");
          });
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the nodes that run in the process of {@code node}, which is always among them. */
  public List<NodeName> findNodesOfProcess(NodeName node) {
    Optional<ProcessHandle> process = findProcess(node);
    return directory.config().nodes().stream()
        .map(NodeConfig::name)
        .filter(other ->
            other.equals(node) || (process.isPresent() && process.equals(findProcess(other))))
        .toList();
  }

  /** Throws {@link LaunchException} if one of {@code nodes} has no process. */
  public void requireRunning(List<NodeName> nodes) {
    for (NodeName node : nodes) {
      if (findProcess(node).isEmpty()) {
        throw new LaunchException(node + " has exited; see " + getLogFile(node));
      }
    }
  }

  private List<ProcessHandle> findProcesses(List<NodeConfig> nodes) {
    return nodes.stream().flatMap(node -> findProcess(node.name()).stream()).distinct().toList();
  }

  /**
   * Servers first, in shard order, so that shards serve early; a process never has two of a shard.
   */
  private List<List<NodeName>> groupIntoProcesses(List<NodeName> nodes) {
    int serversPerProcess = directory.config().settings().get(Settings.SERVERS_PER_PROCESS);
    Map<NodeName, List<NodeName>> groups = new TreeMap<>();
    for (NodeName node : nodes) {
      NodeName key =
          node.isServer() ? NodeName.server(node.shard() / serversPerProcess, node.member()) : node;
      groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(node);
    }
    return groups.values().stream()
        .sorted(Comparator.comparing(group -> !group.getFirst().isServer()))
        .toList();
  }

  private List<String> getAotOptions(NodeName node) {
    return directory.config().settings().get(Settings.AOT_CACHE) == Settings.AotMode.NEVER
        ? List.of()
        : aotCache.getUseOptions(node);
  }

  private Process launch(List<NodeName> nodes) {
    return launch(nodes, getAotOptions(nodes.getFirst()));
  }

  private Process launch(List<NodeName> nodes, List<String> aotOptions) {
    nodes.forEach(this::requirePortsFree);
    try {
      Path log = getLogFile(nodes.getFirst());
      PrivateFiles.createDirectories(requireNonNull(log.getParent()));
      ProcessBuilder builder =
          NodeCommand.createBuilder(directory, nodes, classPath, aotOptions)
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log.toFile()));
      if (Files.isExecutable(SETSID)) {
        // Detaches the node from the terminal, whose signals would otherwise stop it.
        builder.command().addFirst(SETSID.toString());
      }
      Process process = builder.start();
      for (NodeName node : nodes) {
        writePidFile(node, process);
      }
      waitUntilFound(nodes.getFirst(), process);
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + nodes + ": " + e, e);
    }
  }

  /** While setsid executes the JVM, {@link #findProcess} would let a second start go ahead. */
  private void waitUntilFound(NodeName node, Process process) {
    Deadline deadline = Deadline.after(EXEC_TIMEOUT);
    while (process.isAlive() && !isJvm(node, process)) {
      if (deadline.hasPassed()) {
        process.destroyForcibly();
        throw new LaunchException(
            "cannot identify the process of " + node + " by its command line");
      }
      Futures.sleep(Duration.ofMillis(1));
    }
  }

  /** The command line of setsid names the node too, and is empty for a moment during exec. */
  private boolean isJvm(NodeName node, Process process) {
    return process.info().command().orElse("").endsWith("/java") && findProcess(node).isPresent();
  }

  private void requirePortsFree(NodeName node) {
    NodePorts.requireFree(directory.reloadConfig().getNode(node));
  }

  private void waitUntilListening(NodeName node, Process process) {
    Address address = directory.config().getNode(node).transportAddress();
    while (process.isAlive()) {
      try (Socket socket = new Socket()) {
        socket.connect(address.resolve());
        return;
      } catch (IOException _) {
        Futures.sleep(POLL_INTERVAL.multipliedBy(2));
      }
    }
    throw new LaunchException(
        node + " exited with status " + process.exitValue() + "; see " + getLogFile(node));
  }

  private Path getPidFile(NodeName node) {
    return directory.path().resolve("run").resolve(node + ".pid");
  }

  private void writePidFile(NodeName node, Process process) throws IOException {
    PrivateFiles.createDirectories(requireNonNull(getPidFile(node).getParent()));
    Files.writeString(getPidFile(node), process.pid() + "\n");
  }

  private void sendSignal(NodeName node, String signal) {
    ProcessHandle process =
        findProcess(node).orElseThrow(() -> new LaunchException(node + " is not running"));
    if (!Processes.sendSignal(List.of(process), signal)) {
      throw new LaunchException("cannot send SIG" + signal + " to " + node);
    }
  }

  /** Waits until every shard has a primary and no recovering server, and every router serves. */
  public void waitUntilServing(Duration timeout) {
    try (NettyEventLoop loop = NettyEventLoop.start(directory, Credential.ADMIN, "launcher")) {
      requireRunning(new ReadinessProbe(loop).waitUntilServing(timeout, _ -> {}));
    }
  }
}
