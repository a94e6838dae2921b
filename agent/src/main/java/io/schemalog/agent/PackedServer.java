package io.schemalog.agent;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.schemalog.agent.backend.ShardBackend;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.codec.file.FileOwners;
import io.schemalog.protocol.admin.ProcessRequest;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.HostedNode;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.storage.SharedLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server of a packed process, which starts, stops and fails without the others. Each start
 * builds it anew from its data directory. Thread-safe: starts and stops run in order, off the loop.
 */
final class PackedServer {
  private static final Logger LOG = LoggerFactory.getLogger(PackedServer.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  final NodeName name;
  private final NettyEventLoop processLoop;
  private final ServerExecutors.Limits limits;
  private final SharedLogs sharedLogs;
  private final ShardBackend.Factory backends;
  private final Consumer<Throwable> failureListener;
  private final HostedNode node;
  private final Path stopMarker;
  private volatile @Nullable Channel listener;

  /**
   * One platform thread, which ends when idle. Virtual threads deadlocked at a start, once all
   * their carriers were pinned while waiting for one class to be initialized.
   */
  private final Executor lifecycle =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("lifecycle").daemon().factory());

  /** Set until the threads of a stopped server have finished with its files. */
  private @Nullable Run run;

  /** {@code failureListener} is called before the server is stopped for a failure. */
  PackedServer(
      NodeName name,
      NettyEventLoop processLoop,
      ServerExecutors.Limits limits,
      SharedLogs sharedLogs,
      ShardBackend.Factory backends,
      Consumer<Throwable> failureListener) {
    this.backends = backends;
    this.failureListener = failureListener;
    this.name = name;
    this.processLoop = processLoop;
    this.limits = limits;
    this.sharedLogs = sharedLogs;
    this.node = new HostedNode(processLoop.getDirectory().config().getNode(name));
    this.stopMarker = processLoop.getDirectory().getStopMarker(name);
  }

  /** Binds the server's address, for as long as the process runs. */
  CompletableFuture<?> listen() {
    ServiceRegistry services = new ServiceRegistry();
    ProcessRequest.PROTOCOL.register(services, this::handleRequest);
    return CompletableFuture.runAsync(
        () -> listener = processLoop.listen(node, services), lifecycle);
  }

  /** The launcher marks the servers that a new process is not to start. */
  CompletableFuture<?> startUnlessMarked() {
    return Files.exists(stopMarker) ? CompletableFuture.completedFuture(null) : submit(this::start);
  }

  /** Also gives up the name, which a later shard may get in another process. */
  CompletableFuture<?> retire() {
    return submit(() -> {
      stop(false, "its shard is retired");
      requireNonNull(listener).close().await();
      Files.deleteIfExists(stopMarker.resolveSibling(name + ".pid"));
    });
  }

  /** Stops because the process exits, and so leaves no marker. */
  CompletableFuture<?> stopForExit() {
    return submit(() -> {
      if (run != null) {
        run.stop(true);
      }
    });
  }

  private void handleRequest(ProcessRequest request, Consumer<Optional<String>> responder) {
    if (request.processId() != ProcessHandle.current().pid()) {
      responder.accept(Optional.of("its address belongs to another process"));
      return;
    }
    Step step =
        switch (request.action()) {
          case START -> this::start;
          case STOP -> () -> stop(true, "");
          case ABORT -> () -> stop(false, "");
        };
    var _ = submit(step).thenAcceptAsync(responder, processLoop);
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** Returns the reason for which {@code step} failed, if it did. */
  private CompletableFuture<Optional<String>> submit(Step step) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            step.run();
            return Optional.empty();
          } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.error("{} cannot start or stop", name, e);
            return Optional.of(describeFailure(e));
          }
        },
        lifecycle);
  }

  private void start() throws IOException, InterruptedException {
    if (run != null && !run.ending) {
      return;
    }
    if (run != null) {
      stop(false, "");
    }
    Run started = new Run();
    run = started;
    try {
      started.start();
      Files.deleteIfExists(stopMarker);
    } catch (RuntimeException | IOException e) {
      failureListener.accept(e);
      stop(false, describeFailure(e));
      throw e;
    }
  }

  private void stop(boolean handsOver, String reason) throws IOException, InterruptedException {
    if (run != null) {
      run.stop(handsOver);
      run = null;
      LOG.info("{} has stopped", name);
      DurableDirectories.createDirectories(requireNonNull(stopMarker.getParent()));
      Files.writeString(FileOwners.createFileIfAbsent(stopMarker), reason);
    }
  }

  private static String describeFailure(Throwable failure) {
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }

  /** The server from one start until it stops. */
  private final class Run {
    private final NettyEventLoop loop = processLoop.createNodeLoop(name);
    private final ServerExecutors executors = new ServerExecutors(name, limits, this::onFailure);
    private @Nullable ShardMember server;
    private volatile boolean ending;

    void start() {
      // 'cluster replace' gives a stopped server its next generation.
      loop.getDirectory().reloadConfig();
      loop.getDirectory().reloadCredentials();
      // A concurrent collector does not pause queries, so maintenance need not limit allocation.
      server =
          new ShardMember(name, loop, executors, sharedLogs, backends, () -> 0, this::onFailure);
      node.offerServices(loop, server.start());
    }

    void stop(boolean handsOver) throws IOException, InterruptedException {
      ShardMember stopping = server;
      if (stopping != null && handsOver && !ending) {
        var _ = Futures.awaitCompletion(stopping.handOver(), STOP_TIMEOUT);
      }
      ending = true;
      Futures.await(
          CompletableFuture.runAsync(stopping == null ? loop::stop : stopping::close, processLoop));
      if (stopping != null) {
        stopping.closeHttpListener();
      }
      node.withdrawServices();
      if (!executors.shutDown(STOP_TIMEOUT)) {
        throw new IOException("its threads still use its files; repeat the command");
      }
    }

    /** After an unexpected failure the state in memory cannot be trusted, whereas the log can. */
    private void onFailure(Throwable failure) {
      ending = true;
      failureListener.accept(failure);
      if (loop.getThread().getNettyLoop().inEventLoop()) {
        loop.stop();
      } else {
        processLoop.execute(loop::stop);
      }
      LOG.error("stopping {} after a failure", name, failure);
      var _ =
          submit(() -> {
            if (equals(run)) {
              PackedServer.this.stop(false, describeFailure(failure));
            }
          });
    }
  }
}
