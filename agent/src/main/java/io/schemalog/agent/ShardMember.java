package io.schemalog.agent;

import io.netty.channel.Channel;
import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.AgentOptions;
import io.schemalog.agent.replica.LeaderBalancer;
import io.schemalog.agent.replica.LeaderRanking;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.monitoring.MonitoringServer;
import io.schemalog.monitoring.PollScheduler;
import io.schemalog.monitoring.ProcessMetrics;
import io.schemalog.protocol.backup.BackupRequest;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.SharedLogs;
import io.schemalog.tracker.SchemaTimestamps;
import io.schemalog.tracker.TrackerMessage;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One member of one shard: its log, its state, its backend and its services. */
final class ShardMember {
  /** Time for routers to learn of the new leader before this server's connections close. */
  private static final Duration REDIRECT_DELAY = Duration.ofMillis(200);

  private static final Duration PEER_CALL_TIMEOUT = Duration.ofSeconds(5);

  private final NodeName name;
  private final NettyEventLoop loop;
  private final ReplicaHost replica;
  private final AgentContext context;
  private final DatagramEndpoint datagrams;
  private final ShardBackend backend;
  private final ShardStateMachine machine;
  private @Nullable Channel httpListener;
  private boolean closed;

  /**
   * Opens the data directory.
   *
   * @param usedHeapBytes by whose growth maintenance limits its allocation
   * @param failureHandler called if the server cannot continue
   */
  ShardMember(
      NodeName name,
      NettyEventLoop loop,
      ServerExecutors executors,
      SharedLogs sharedLogs,
      ShardBackend.Factory backends,
      LongSupplier usedHeapBytes,
      Consumer<Throwable> failureHandler) {
    Executor background = executors.getBackgroundExecutor();
    ClusterDirectory directory = loop.getDirectory();
    if (Files.exists(directory.getUnfinishedRestoreMarker(name))) {
      throw new IllegalStateException(
          "the restore of " + directory.getDataDirectory(name) + " was interrupted; repeat it");
    }
    this.name = name;
    this.loop = loop;
    Disk disk = new LocalDisk(directory.getDataDirectory(name));
    ShardCountMarker marker = new ShardCountMarker(directory, disk);
    marker.checkShardCount();
    RestoreIdMarker.checkId(disk, directory.config().restoreIds().current());
    this.replica =
        new ReplicaHost(
            loop,
            directory.config(),
            name,
            disk,
            sharedLogs,
            executors.getSyncExecutor(),
            background);
    replica.setAgreementListener(() -> background.execute(marker::recordShardCount));
    this.context =
        AgentContext.create(
            name.shard(),
            loop,
            background,
            replica.log(),
            AgentOptions.of(directory.config().settings()));
    try {
      this.datagrams = DatagramEndpoint.open(loop, name);
      this.backend =
          backends.createBackend(
              context,
              new ShardBackend.Environment(
                  name, directory, datagrams, executors.getWorkerExecutor(), usedHeapBytes));
      this.machine = new ShardStateMachine(context, name.member(), backend, failureHandler::accept);
    } catch (RuntimeException e) {
      // A packed process outlives this failure, and must be able to lock the directory again.
      replica.close();
      throw e;
    }
    machine.setRecordListener(new StoredConfigReader(name, loop, context)::onRecordsChanged);
    loop.setFailureHandler(failureHandler);
  }

  /** Begins to recover, listens for HTTP, and returns the services of the node protocol. */
  ServiceRegistry start() {
    if (loop.getDirectory().config().settings().isPacked()) {
      PollScheduler.addLoop(loop);
    }
    loop.execute(() -> {
      replica.start(machine, datagrams);
      machine.getPublisher().start();
      startBalancer();
    });
    ServiceRegistry services =
        new ServiceRegistry()
            .add(TrackerMessage.PROTOCOL, machine.getPublisher()::newConnectionHandler)
            .add(StreamMessage.PROTOCOL, machine.getStreams()::newHandler);
    datagrams.register(services, ReplicaHost.PROTOCOL, replica::newConnectionHandler);
    ControlRequest.PROTOCOL.register(services, machine.getControl());
    BackupRequest.PROTOCOL.register(services, replica.createBackupService());

    MetricRegistry metrics = new MetricRegistry();
    AgentMetrics.register(metrics, context, machine);
    backend.registerServices(services, datagrams, metrics);
    ProcessMetrics.register(metrics, loop.getDirectory(), List.of(loop.getTraffic()));
    httpListener =
        new MonitoringServer(metrics, this::findHealthProblem)
            .addTextRoute(SchemaTimestamps.HTTP_PATH, machine.getTimestamps()::formatLines)
            .addTextRoute(
                SchemaTimestamps.ACKNOWLEDGED_HTTP_PATH, machine.getAcknowledgements()::formatLines)
            .listen(loop, name);
    return services;
  }

  /** Returns the heap that rows and indexes occupy. Called on the event loop. */
  long getStoredBytes() {
    return backend.getStoredBytes();
  }

  /** Called on the event loop before the process pauses. */
  void announcePause() {
    replica.log().announcePause();
  }

  /** Hands the leader over if this server is it, and stops serving. Any thread may call this. */
  CompletableFuture<Void> handOver() {
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    Runnable close =
        () -> {
          machine.getStreams().close();
          machine.getPublisher().close();
          close();
          stopped.complete(null);
        };
    Runnable leaveLog = () -> replica.stopCleanly(close);
    Runnable resign =
        () -> {
          if (context.log().role() == Role.PRIMARY) {
            machine.handOver(ReplicatedLog.NO_MEMBER, _ -> loop.schedule(REDIRECT_DELAY, leaveLog));
          } else {
            leaveLog.run();
          }
        };
    loop.execute(() -> backend.drainStatements(resign));
    return stopped;
  }

  /** Stops at once, and writes nothing more. Called on the event loop's thread. */
  void close() {
    if (!closed) {
      closed = true;
      loop.stop();
      backend.close();
      replica.close();
    }
  }

  /** Blocks; not for the loop. */
  void closeHttpListener() {
    if (httpListener != null) {
      httpListener.close().awaitUninterruptibly();
    }
  }

  private void startBalancer() {
    ClusterConfig config = loop.getDirectory().config();
    RpcClient<ControlRequest, ControlResponse> peers =
        new RpcClient<>(loop, ControlRequest.PROTOCOL);
    new LeaderBalancer(
            loop,
            context.log(),
            name,
            LeaderRanking.rankMembers(config, name.shard()),
            config.settings().get(Settings.REBALANCE_DELAY),
            () -> machine.mayRequestLeaderRole() && !replica.isCutOffFromReplica(),
            (peer, request) -> peers.call(peer, request, PEER_CALL_TIMEOUT))
        .start();
  }

  private Optional<String> findHealthProblem() {
    if (closed) {
      return Optional.of("the server is stopped");
    }
    if (context.log().role() == Role.RECOVERING) {
      return Optional.of("the server is recovering");
    }
    return context.log().leader() == ReplicatedLog.NO_MEMBER
        ? Optional.of("the server knows of no primary")
        : replica.findStall();
  }
}
