package io.schemalog.router.web;

import io.schemalog.monitoring.HttpContent;
import io.schemalog.monitoring.MonitoringServer;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutService;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.Selection;
import io.schemalog.router.web.monitor.ShardMonitor;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The page's files and the JSON that it polls. Requests run on a few threads of their own, so that
 * no number of browsers can occupy the loops, or the virtual threads that drive rollouts.
 */
public final class StatusPage {
  private static final int THREAD_COUNT = 4;

  private final Executor threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("page-", 0).daemon().factory());
  private final NodeName router;
  private final NettyEventLoop loop;
  private final RolloutService rollouts;
  private final ShardMonitor shardMonitor;
  private final DriftMonitor driftMonitor;
  private @Nullable StatusReporter reporter;

  public StatusPage(
      NodeName router,
      NettyEventLoop controlLoop,
      ShardMonitor shardMonitor,
      DriftMonitor driftMonitor,
      RolloutService rollouts) {
    this.router = router;
    this.loop = controlLoop;
    this.rollouts = rollouts;
    this.shardMonitor = shardMonitor;
    this.driftMonitor = driftMonitor;
  }

  public void register(MonitoringServer server) {
    addRoute(server, "/", _ -> PageFiles.readFile("index.html"));
    PageFiles.NAMES.forEach(name -> addRoute(server, "/" + name, _ -> PageFiles.readFile(name)));
    addRoute(
        server,
        "/api/status",
        parameters -> {
          Selection selection =
              Selection.parse(parameters, loop.getDirectory().config().shardCount());
          return new HttpContent(
              200,
              "application/json",
              ReportJson.encodeReport(getReporter().createReport(selection)));
        });
  }

  /** Created on first use, so that a router whose page nobody opens sends nothing for it. */
  private synchronized StatusReporter getReporter() {
    if (reporter == null) {
      reporter =
          new StatusReporter(
              router, loop, shardMonitor, driftMonitor, rollouts, InstantSource.system());
    }
    return reporter;
  }

  private void addRoute(
      MonitoringServer server, String path, Function<Map<String, String>, HttpContent> handler) {
    server.addRoute(
        path,
        parameters -> CompletableFuture.supplyAsync(() -> handler.apply(parameters), threads));
  }
}
