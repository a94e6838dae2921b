package io.schemalog.agent;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one server, or the servers of a packed process, until the process is terminated. */
public final class AgentProcess {
  /** Every further loop costs wake-ups; see journal/packed-servers.md. */
  private static final int SERVERS_PER_LOOP = 16;

  /**
   * A loop is full at about 4,000 statements on MySQL a second; see journal/latency-on-mysql.md.
   */
  private static final int MIN_EXECUTING_LOOP_COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(AgentProcess.class);
  private static final long STOP_TIMEOUT_SECONDS = 10;

  /** Lets the peers of a retired server learn of the retirement from its log. */
  private static final Duration RETIREMENT_DELAY = Duration.ofSeconds(2);

  private AgentProcess() {}

  /** {@code arguments} are the cluster directory and the servers' names. */
  public static void run(String[] arguments, ShardBackend.Factory backends)
      throws InterruptedException {
    if (arguments.length < 2) {
      System.err.println("expected the arguments CLUSTER_DIRECTORY SERVER...");
      System.exit(2);
    }
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
    ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[0]));
    directory.keepStoredConfigSaved();
    List<NodeName> names = Arrays.stream(arguments).skip(1).map(NodeName::parse).toList();
    directory.getRoutes().setProcessName(names.getFirst());
    Map<NodeName, Integer> addedVersions = new HashMap<>();
    names.forEach(name -> addedVersions.put(name, directory.config().getAddedVersion(name)));
    Supplier<CompletableFuture<Void>> stop;
    Consumer<NodeName> retire = _ -> {};
    if (names.size() > 1 || directory.config().settings().isPacked()) {
      PackedProcess process = new PackedProcess(directory, names, backends, AgentProcess::halt);
      process.start();
      stop = process::stop;
      retire = process::retire;
    } else {
      stop = startServer(directory, names.getFirst(), backends)::handOver;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> awaitStop(stop.get()), "shutdown"));
    // The other threads are daemons.
    awaitRetirement(directory, addedVersions, retire);
    directory.saveStoredConfig();
    System.exit(0);
  }

  /** Calls {@code retire} for each server whose shard is retired, and returns after the last. */
  private static void awaitRetirement(
      ClusterDirectory directory, Map<NodeName, Integer> addedVersions, Consumer<NodeName> retire)
      throws InterruptedException {
    Semaphore changes = new Semaphore(1);
    directory.addConfigListener(changes::release);
    while (!addedVersions.isEmpty()) {
      changes.acquire();
      List<NodeName> retired =
          addedVersions.keySet().stream()
              .filter(name ->
                  directory.config().isRetired(name, requireNonNull(addedVersions.get(name))))
              .toList();
      if (!retired.isEmpty()) {
        LOG.info("stopping {}, because the cluster has retired their shards", retired);
        Thread.sleep(RETIREMENT_DELAY);
        retired.forEach(retire.andThen(addedVersions::remove));
      }
    }
  }

  /**
   * Returns the most event loops that a process of {@code serverCount} servers has on any machine.
   */
  public static int getMaxLoopCount(ClusterConfig config, int serverCount) {
    int minCount = config.executesInServers() ? Math.min(serverCount, MIN_EXECUTING_LOOP_COUNT) : 1;
    return config
        .settings()
        .get(Settings.SERVER_THREADS)
        .orElse(Math.max(minCount, Math.ceilDiv(serverCount, SERVERS_PER_LOOP)));
  }

  private static ShardMember startServer(
      ClusterDirectory directory, NodeName name, ShardBackend.Factory backends) {
    NettyEventLoop loop =
        new NettyEventLoop(new IoThread("event-loop"), directory, Credential.NODE, name.toString());
    ServerExecutors executors =
        new ServerExecutors(name, new ServerExecutors.Limits(1), AgentProcess::halt);
    SharedLogDirectories sharedLogs = new SharedLogDirectories(directory, 1);
    ShardMember server =
        new ShardMember(
            name,
            loop,
            executors,
            sharedLogs.getLogs(name),
            backends,
            HeapLimiter::getUsedBytes,
            AgentProcess::halt);
    sharedLogs.finishStart();
    loop.listen(name, server.start());
    new HeapLimiter(loop, server::getStoredBytes, server::announcePause).start();
    YoungGenerationSizer.start(loop);
    return server;
  }

  private static void awaitStop(CompletableFuture<Void> stopped) {
    stopped.completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    LOG.info("stopped");
  }

  /** After an unexpected failure the state in memory cannot be trusted, whereas the log can. */
  private static void halt(Throwable failure) {
    try {
      LOG.error("stopping after a failure", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
