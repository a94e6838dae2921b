package io.schemalog.agent;

import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.TimeSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The servers of a packed process, spread over a few event loops. */
final class PackedProcess {
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<PackedServer> servers = new ArrayList<>();
  private final SharedLogDirectories sharedLogs;

  /**
   * Creates the loops, and starts nothing.
   *
   * @param failureHandler called after a failure that is not one server's
   */
  PackedProcess(
      ClusterDirectory directory,
      List<NodeName> names,
      ShardBackend.Factory backends,
      Consumer<Throwable> failureHandler) {
    int halfOfCores = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    int loopCount =
        directory
            .config()
            .settings()
            .get(Settings.SERVER_THREADS)
            .orElse(
                Math.min(
                    AgentProcess.getMaxLoopCount(directory.config(), names.size()),
                    Math.max(
                        1,
                        halfOfCores / countProcessesOfHost(directory.config(), names.getFirst()))));
    ServerExecutors.Limits limits = new ServerExecutors.Limits(Math.max(2, halfOfCores));
    sharedLogs = new SharedLogDirectories(directory, names.size());
    // A process without another server exits, so that its supervisor notices.
    Consumer<Throwable> serverFailureListener = names.size() == 1 ? failureHandler : _ -> {};
    for (int index = 0; index < names.size(); index++) {
      int loopIndex = chooseLoop(index, names.size(), loopCount);
      if (loopIndex == loops.size()) {
        NettyEventLoop loop =
            new NettyEventLoop(
                new IoThread("event-loop" + loopIndex),
                directory,
                Credential.NODE,
                names.get(index).toString());
        loop.setFailureHandler(failureHandler);
        TimeSlice.shorten(loop);
        loops.add(loop);
      }
      servers.add(
          new PackedServer(
              names.get(index),
              loops.get(loopIndex),
              limits,
              sharedLogs.getLogs(names.get(index)),
              backends,
              serverFailureListener));
    }
  }

  /** Every third server is a leader, so a loop takes three in a row if all loops can. */
  static int chooseLoop(int serverIndex, int serverCount, int loopCount) {
    if (serverCount >= NodeName.MEMBER_COUNT * loopCount) {
      return serverIndex / NodeName.MEMBER_COUNT % loopCount;
    }
    // Without a shift in each round, the same loops would get all leaders.
    int shift = loopCount % NodeName.MEMBER_COUNT == 0 ? serverIndex / loopCount : 0;
    return (serverIndex + shift) % loopCount;
  }

  /** The servers' loops get half of a machine's cores, which its processes divide. */
  private static int countProcessesOfHost(ClusterConfig config, NodeName server) {
    String host = config.getNode(server).address().host();
    return (int)
        config.servers().stream()
            .filter(node -> node.address().host().equals(host))
            .map(node -> config.getProcesses().getFirstNode(node.name()))
            .distinct()
            .count();
  }

  /** Listens only once every server has started or failed, which the launcher relies on. */
  void start() {
    applyToAll(PackedServer::startUnlessMarked).join();
    sharedLogs.finishStart();
    // Each bind waits for a loop that replays logs, so one after another they take seconds.
    applyToAll(PackedServer::listen).join();
    SoftHeapLimit.start(loops.getFirst());
  }

  /** Stops the server {@code name} for good, and frees its ports. */
  void retire(NodeName name) {
    applyToAll(server ->
            server.name.equals(name) ? server.retire() : CompletableFuture.completedFuture(null))
        .join();
  }

  CompletableFuture<Void> stop() {
    return applyToAll(PackedServer::stopForExit).thenRun(sharedLogs::close);
  }

  private CompletableFuture<Void> applyToAll(Function<PackedServer, CompletableFuture<?>> action) {
    return CompletableFuture.allOf(
        servers.stream().map(action).toArray(CompletableFuture<?>[]::new));
  }
}
