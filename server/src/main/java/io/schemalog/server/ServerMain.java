package io.schemalog.server;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one or more servers in this process, on three shared threads, until it is terminated. */
public final class ServerMain {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);
  private static final long STOP_TIMEOUT_SECONDS = 10;

  private ServerMain() {}

  /** Takes the cluster directory and the servers' names. */
  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 2) {
      System.err.println("usage: ServerMain CLUSTER_DIRECTORY SERVER...");
      System.exit(2);
    }
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
    ClusterDirectory directory = ClusterDirectory.open(Path.of(arguments[0]));
    IoThread thread = new IoThread("event-loop");
    Executor syncExecutor = createExecutor("log-sync");
    Executor background = createExecutor("background");
    Executor worker = createExecutor("statement-worker");
    List<DatabaseServer> servers = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      NettyEventLoop loop =
          new NettyEventLoop(thread, directory, Credential.NODE, arguments[index]);
      DatabaseServer server =
          new DatabaseServer(
              NodeName.parse(arguments[index]),
              loop,
              syncExecutor,
              background,
              worker,
              ServerMain::halt);
      server.start();
      servers.add(server);
    }
    new HeapLimiter(
            servers.getFirst().getLoop(),
            () -> servers.stream().mapToLong(DatabaseServer::getStoredBytes).sum())
        .start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServers(servers), "shutdown"));
    // The other threads are daemons.
    new CountDownLatch(1).await();
  }

  private static Executor createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }

  private static void stopServers(List<DatabaseServer> servers) {
    CompletableFuture.allOf(
            servers.stream().map(DatabaseServer::stop).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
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
