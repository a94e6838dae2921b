package io.schemalog.router.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.monitoring.HttpContent;
import io.schemalog.monitoring.MonitoringServer;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.router.rollout.RolloutService;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The page's files and the JSON that it polls. Requests run on virtual threads, off every loop. */
public final class StatusPage {
  private final NettyEventLoop loop;
  private final RolloutService rollouts;
  private @Nullable PageData data;

  public StatusPage(NettyEventLoop controlLoop, RolloutService rollouts) {
    this.loop = controlLoop;
    this.rollouts = rollouts;
  }

  public void register(MonitoringServer server) {
    addFile(server, "/", "index.html", "text/html");
    addFile(server, "/page.css", "page.css", "text/css");
    addFile(server, "/page.js", "page.js", "text/javascript");
    addJson(
        server,
        "/api/overview",
        parameters -> getData().describeCluster(parameters.getOrDefault("table", "")));
    addJson(server, "/api/rollouts", _ -> PageData.describeRollouts(rollouts.listRollouts()));
    addJson(
        server,
        "/api/history",
        parameters ->
            getData()
                .describeHistory(
                    Integer.parseInt(parameters.getOrDefault("shard", "0")),
                    parameters.getOrDefault("table", "")));
  }

  /** Created on first use, so that a router whose page nobody opens pays nothing for it. */
  private synchronized PageData getData() {
    if (data == null) {
      data = new PageData(new ControlClient(loop), loop.getDirectory().config());
    }
    return data;
  }

  private static void addJson(
      MonitoringServer server, String path, Function<Map<String, String>, Object> content) {
    server.addRoute(
        path,
        parameters ->
            CompletableFuture.supplyAsync(
                () ->
                    new HttpContent(
                        200,
                        "application/json",
                        content.apply(parameters).toString().getBytes(UTF_8)),
                Thread::startVirtualThread));
  }

  private static void addFile(
      MonitoringServer server, String path, String resource, String mediaType) {
    server.addRoute(
        path,
        _ -> {
          try (InputStream content =
              requireNonNull(StatusPage.class.getResourceAsStream(resource))) {
            return CompletableFuture.completedFuture(
                new HttpContent(200, mediaType + "; charset=utf-8", content.readAllBytes()));
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        });
  }
}
