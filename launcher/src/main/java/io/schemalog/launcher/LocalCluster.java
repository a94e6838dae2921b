package io.schemalog.launcher;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.FileOwners;
import io.schemalog.protocol.admin.ProcessRequest;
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
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The node processes of a cluster on this machine. Each process is found through {@code
 * run/NODE.pid}, so separate commands can start and stop it.
 */
public final class LocalCluster {
  private static final Duration EXEC_TIMEOUT = Duration.ofMinutes(1);
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Path SETPRIV = Path.of("/usr/bin/setpriv");

  private final ClusterDirectory directory;
  private final String classPath;
  private final List<String> jvmOptions;
  private final AotCache aotCache;
  private final RunFiles runFiles;
  private final ProcessGroups groups;

  /** The logs of the processes that this object has started. */
  private final Map<NodeName, NodeLog> launchLogs = new ConcurrentHashMap<>();

  /** Nodes run on this JVM's class path. */
  public LocalCluster(ClusterDirectory directory) {
    this(directory, System.getProperty("java.class.path"));
  }

  public LocalCluster(ClusterDirectory directory, String classPath) {
    this(directory, classPath, List.of());
  }

  private LocalCluster(ClusterDirectory directory, String classPath, List<String> jvmOptions) {
    this.jvmOptions = jvmOptions;
    this.directory = directory;
    this.classPath = classPath;
    this.aotCache = new AotCache(directory, classPath);
    this.runFiles = new RunFiles(directory);
    this.groups = new ProcessGroups(directory);
  }

  /** Returns a copy that adds {@code options} to each node that it starts in the background. */
  public LocalCluster withJvmOptions(List<String> options) {
    return new LocalCluster(directory, classPath, options);
  }

  public AotCache getAotCache() {
    return aotCache;
  }

  /** Starts {@code node} so that it writes this directory's {@link AotCache} when it exits. */
  public Process startRecording(NodeName node) throws IOException {
    Process process = launch(List.of(node), List.of(node), aotCache.getRecordOptions(node));
    waitUntilListening(node, process);
    return process;
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** The servers of a packed process share the first one's file. */
  public Path getLogFile(NodeName node) {
    NodeName firstNode = groups.getProcessName(node);
    return directory.path().resolve("logs").resolve(firstNode + ".log");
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
    stopped.forEach(node -> JoiningServers.prepareDirectory(directory, node));
    Map<NodeName, ProcessHandle> hosted = findPackedProcesses(stopped);
    List<NodeName> unhosted = stopped.stream().filter(node -> !hosted.containsKey(node)).toList();
    // All at first, so that a busy port does not leave some nodes running.
    unhosted.forEach(this::requirePortsFree);
    // A process that has just started binds its servers' addresses one after another.
    hosted.forEach(
        (node, process) -> NodePorts.waitUntilListening(directory.config().getNode(node), process));
    PackedServers.applyAction(directory, ProcessRequest.Action.START, hosted);
    AtomicInteger listeningCount = new AtomicInteger(nodes.size() - unhosted.size());
    Futures.forEachConcurrently(
        groupIntoProcesses(unhosted),
        Runtime.getRuntime().availableProcessors() + 1,
        group -> {
          Process process = launch(group);
          group.forEach(node -> waitUntilListening(node, process));
          progressListener.accept(listeningCount.addAndGet(group.size()));
        });
  }

  /** Starts {@code node} unless it is running. Returns at once unless it is a packed server. */
  public ProcessHandle start(NodeName node) {
    if (isPacked(node)) {
      startNodes(List.of(node), _ -> {});
      return runFiles.findHostProcess(node).orElseThrow(() -> createExitException(node));
    }
    return findProcess(node).orElseGet(() -> launch(List.of(node)).toHandle());
  }

  /** Records the packed processes of this machine, so that moving a server regroups none. */
  public void recordProcesses() {
    if (directory.config().settings().isPacked()) {
      // A server that has moved away leaves its pid file, which says nothing about its new host.
      boolean hasRecord = groups.hasRecord();
      groups.recordGroups(
          directory.config().servers().stream()
              .map(NodeConfig::name)
              .filter(name -> hasRecord ? findProcess(name).isPresent() : runFiles.hasPidFile(name))
              .toList());
    }
  }

  /** Returns the server whose service unit runs the process of {@code node}. */
  public NodeName getProcessName(NodeName node) {
    return groups.getProcessName(node);
  }

  /**
   * Runs {@code node} on this process's standard streams, and returns its exit status.
   *
   * @param runsWholeProcess whether to include the servers that are packed with it
   */
  public int runInForeground(NodeName node, boolean runsWholeProcess)
      throws IOException, InterruptedException {
    Process process;
    try (var _ = ClusterLock.lockDirectory(directory.path())) {
      directory.reloadConfig();
      List<NodeName> nodes = runsWholeProcess ? groups.getNodesOfNamedProcess(node) : List.of(node);
      // 'cluster replace' starts a server that has moved here in a process of its own.
      List<NodeName> moved =
          nodes.stream().allMatch(this::isHosted)
                  && !(runsWholeProcess && nodes.stream().allMatch(this::runsAloneInBackground))
              ? List.of()
              : nodes.stream()
                  .filter(name -> isHosted(name) && nodes.containsAll(findNodesOfProcess(name)))
                  .toList();
      // A start that is refused must neither stop nor record anything.
      nodes.stream().filter(name -> !moved.contains(name)).forEach(this::requireStartable);
      groups.recordGroups(nodes);
      moved.forEach(this::stopProcess);
      moved.forEach(this::requireStartable);
      process = startInForeground(nodes);
    }
    return process.waitFor();
  }

  private boolean runsAloneInBackground(NodeName node) {
    return isPacked(node)
        && findNodesOfProcess(node).size() == 1
        && runFiles
            .findHostProcess(node)
            .flatMap(ProcessHandle::parent)
            .flatMap(parent -> parent.info().arguments())
            .filter(arguments -> List.of(arguments).contains("server"))
            .isEmpty();
  }

  private void requireStartable(NodeName node) {
    if (findProcess(node).isPresent()) {
      throw new LaunchException(node + " is already running");
    }
    requirePortsFree(node);
  }

  private Process startInForeground(List<NodeName> nodes) throws IOException {
    for (NodeName node : nodes) {
      JoiningServers.prepareDirectory(directory, node);
      runFiles.setStopped(node, false);
    }
    updateClientOptions(nodes.getFirst());
    ProcessBuilder builder =
        NodeCommand.createBuilder(directory, nodes, classPath, getAotOptions(nodes.getFirst()));
    if (Files.isExecutable(SETPRIV)) {
      // SIGKILL runs no shutdown hook, and would leave the node running with no supervisor.
      builder.command().addAll(0, List.of(SETPRIV.toString(), "--pdeathsig", "KILL"));
    }
    Process process = builder.inheritIO().start();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> Processes.terminate(List.of(process.toHandle()))));
    for (NodeName node : nodes) {
      runFiles.writePidFile(node, process);
    }
    waitUntilFound(nodes.getFirst(), process);
    return process;
  }

  /** Stops {@code node} alone, after it has handed a primary's role over. */
  public void stop(NodeName node) {
    if (isPacked(node)) {
      PackedServers.applyAction(
          directory, ProcessRequest.Action.STOP, findPackedProcesses(List.of(node)));
    } else {
      stopProcess(node);
    }
  }

  /** Stops {@code node} alone and at once, as a crash would. */
  public void abort(NodeName node) {
    if (isPacked(node)) {
      PackedServers.applyAction(
          directory, ProcessRequest.Action.ABORT, findPackedProcesses(List.of(node)));
    } else {
      kill(node);
    }
  }

  /** Makes the next start of the stopped {@code node} use a new process, as a new address needs. */
  public void detachFromProcess(NodeName node) {
    Optional<ProcessHandle> process = runFiles.findHostProcess(node);
    if (directory.config().servers().stream()
        .map(NodeConfig::name)
        .noneMatch(
            other -> !other.equals(node) && process.equals(runFiles.findHostProcess(other)))) {
      // Without its last pid file, no command would find the process.
      stopProcess(node);
    }
    runFiles.deletePidFile(node);
  }

  /**
   * Sends SIGTERM and waits for the exit. Like all signals, it reaches every server of a packed
   * process.
   */
  public void stopProcess(NodeName node) {
    Processes.terminate(runFiles.findHostProcess(node).stream().toList());
  }

  /** Stops the routers, then the servers, and returns the number of processes stopped. */
  public int stopAll() {
    List<ProcessHandle> routers = findProcesses(directory.config().routers());
    // A node that was cut off when it was removed may still run.
    List<ProcessHandle> servers =
        runFiles.listStartedNodes().stream()
            .flatMap(node -> runFiles.findHostProcess(node).stream())
            .distinct()
            .filter(process -> !routers.contains(process))
            .toList();
    Processes.terminate(routers);
    Processes.terminate(servers);
    return routers.size() + servers.size();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill(NodeName node) {
    Processes.kill(runFiles.findHostProcess(node).stream().toList());
  }

  public void killAll() {
    Processes.kill(
        runFiles.listStartedNodes().stream()
            .flatMap(node -> runFiles.findHostProcess(node).stream())
            .distinct()
            .toList());
  }

  public void pause(NodeName node) {
    sendSignal(node, "STOP");
  }

  public void resume(NodeName node) {
    sendSignal(node, "CONT");
  }

  /** Returns the process that runs {@code node}; never another program that reuses its pid. */
  public Optional<ProcessHandle> findProcess(NodeName node) {
    return runFiles.findHostProcess(node).filter(_ -> runFiles.findStopReason(node).isEmpty());
  }

  /** Returns whether a process holds the ports of {@code node}, which it may have stopped. */
  public boolean isHosted(NodeName node) {
    return runFiles.findHostProcess(node).isPresent();
  }

  /** Returns whether any process runs, even a packed one that has stopped all its servers. */
  public boolean hasProcesses() {
    return !findProcesses(directory.config().nodes()).isEmpty();
  }

  /** Returns the nodes that run in the process of {@code node}, which is always among them. */
  public List<NodeName> findNodesOfProcess(NodeName node) {
    Optional<ProcessHandle> process = runFiles.findHostProcess(node);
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
        throw createExitException(node);
      }
    }
  }

  private List<ProcessHandle> findProcesses(List<NodeConfig> nodes) {
    return nodes.stream()
        .flatMap(node -> runFiles.findHostProcess(node.name()).stream())
        .distinct()
        .toList();
  }

  private LaunchException createExitException(NodeName node) {
    String reason =
        runFiles
            .findStopReason(node)
            .map(text -> " stopped: " + text + "; see " + getLogFile(node))
            .orElseGet(() -> " exited" + describeFailure(node));
    return new LaunchException(node + " has" + reason);
  }

  private String describeFailure(NodeName node) {
    NodeLog log = launchLogs.get(node);
    return log == null ? "; see " + getLogFile(node) : log.describeFailure();
  }

  private boolean isPacked(NodeName node) {
    return node.isServer() && directory.config().settings().isPacked();
  }

  private Map<NodeName, ProcessHandle> findPackedProcesses(List<NodeName> nodes) {
    Map<NodeName, ProcessHandle> processes = new TreeMap<>();
    nodes.stream()
        .filter(this::isPacked)
        .forEach(
            node -> runFiles.findHostProcess(node).ifPresent(host -> processes.put(node, host)));
    return processes;
  }

  /** Servers first, in shard order, so that shards serve early. */
  private List<List<NodeName>> groupIntoProcesses(List<NodeName> nodes) {
    directory.reloadConfig();
    groups.recordGroups(nodes);
    Map<NodeName, List<NodeName>> layout = groups.getNodesByNode();
    Map<NodeName, List<NodeName>> processes = new TreeMap<>();
    for (NodeName node : nodes) {
      processes
          .computeIfAbsent(requireNonNull(layout.get(node)).getFirst(), _ -> new ArrayList<>())
          .add(node);
    }
    return processes.values().stream()
        .sorted(Comparator.comparing(group -> !group.getFirst().isServer()))
        .toList();
  }

  /** A cache does not fit the collector of a packed process, which would gain little from it. */
  private List<String> getAotOptions(NodeName node) {
    return directory.config().settings().get(Settings.AOT_CACHE) == Settings.AotMode.NEVER
            || isPacked(node)
        ? List.of()
        : aotCache.getUseOptions(node);
  }

  /** A packed process also hosts the other servers of its layout, so that they can join later. */
  private Process launch(List<NodeName> started) {
    List<NodeName> hosted =
        groups.getNodesOfProcess(started.getFirst()).stream()
            .filter(node -> started.contains(node) || runFiles.findHostProcess(node).isEmpty())
            .toList();
    return launch(hosted, started, getAotOptions(started.getFirst()));
  }

  private Process launch(List<NodeName> nodes, List<NodeName> started, List<String> aotOptions) {
    nodes.forEach(this::requirePortsFree);
    updateClientOptions(nodes.getFirst());
    try {
      for (NodeName node : nodes) {
        runFiles.setStopped(node, !started.contains(node));
      }
      Path log = getLogFile(nodes.getFirst());
      PrivateFiles.createDirectories(requireNonNull(log.getParent()));
      Path data = directory.path().resolve("data");
      if (Files.notExists(data, LinkOption.NOFOLLOW_LINKS)) {
        // A node could otherwise use it before the one that creates it has set its owner.
        PrivateFiles.createDirectories(data);
      }
      NodeLog launchLog = new NodeLog(log, Files.size(FileOwners.createFileIfAbsent(log)));
      nodes.forEach(node -> launchLogs.put(node, launchLog));
      ProcessBuilder builder =
          NodeCommand.createBuilder(
                  directory,
                  nodes,
                  classPath,
                  Stream.concat(aotOptions.stream(), jvmOptions.stream()).toList())
              .redirectInput(new File("/dev/null"))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(log.toFile()));
      if (Files.isExecutable(SETSID)) {
        // Detaches the node from the terminal, whose signals would otherwise stop it.
        builder.command().addFirst(SETSID.toString());
      }
      Process process = builder.start();
      for (NodeName node : nodes) {
        runFiles.writePidFile(node, process);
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
    return process.info().command().orElse("").endsWith("/java")
        && runFiles.findHostProcess(node).isPresent();
  }

  private void updateClientOptions(NodeName startedNode) {
    if (!startedNode.isServer()) {
      ClientOptionsFile.updatePassword(directory.path());
    }
  }

  private void requirePortsFree(NodeName node) {
    NodePorts.requireFree(directory.reloadConfig().getNode(node));
  }

  private void waitUntilListening(NodeName node, Process process) {
    if (!NodePorts.waitUntilListening(directory.config().getNode(node), process.toHandle())) {
      throw new LaunchException(
          node
              + " exited with status "
              + process.onExit().join().exitValue()
              + describeFailure(node));
    }
    if (runFiles.findStopReason(node).isPresent()) {
      throw createExitException(node);
    }
  }

  private void sendSignal(NodeName node, String signal) {
    ProcessHandle process =
        runFiles
            .findHostProcess(node)
            .orElseThrow(() -> new LaunchException(node + " is not running"));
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
