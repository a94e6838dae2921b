package io.schemalog.monitoring;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.ConnectionLimiter;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A node's read-only HTTP port: {@code /health}, {@code /metrics} and any added routes. Where the
 * cluster uses TLS, so does this port, and all but {@code /health} need the monitor credential.
 */
public final class MonitoringServer {
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  /** The HTTP connections on all ports of this process. */
  private static final ConnectionLimiter CONNECTIONS = new ConnectionLimiter(4 << 20);

  /** Answers a GET request, given the first value of each query parameter. Runs on the loop. */
  public interface Route {
    CompletableFuture<HttpContent> handleRequest(Map<String, String> parameters);
  }

  private final Map<String, Route> routes = new HashMap<>();

  /**
   * Creates a server with the two standard routes.
   *
   * @param healthProblem returns why the node cannot serve, or empty if it can
   */
  public MonitoringServer(MetricRegistry metrics, Supplier<Optional<String>> healthProblem) {
    addRoute(
        "/metrics",
        _ ->
            CompletableFuture.completedFuture(
                new HttpContent(200, MetricRegistry.CONTENT_TYPE, metrics.scrape())));
    addRoute(
        HttpRequestHandler.HEALTH_PATH,
        _ ->
            CompletableFuture.completedFuture(
                healthProblem
                    .get()
                    .map(problem -> HttpContent.ofText(503, problem))
                    .orElse(HttpContent.ofText(200, "ok"))));
  }

  public void addRoute(String path, Route route) {
    routes.put(path, route);
  }

  /** Adds a route that answers with {@code text}, which is called on the loop. */
  public MonitoringServer addTextRoute(String path, Supplier<String> text) {
    addRoute(path, _ -> CompletableFuture.completedFuture(HttpContent.ofText(200, text.get())));
    return this;
  }

  /** Serves at the HTTP address of {@code node}, on {@code loop}. Blocks; not for the loop. */
  public Channel listen(NettyEventLoop loop, NodeName node) {
    ClusterDirectory directory = loop.getDirectory();
    String password = directory.usesTls() ? directory.getSecret(Credential.MONITOR) : null;
    Map<String, Route> fixedRoutes = Map.copyOf(routes);
    return loop.getThread()
        .listen(
            directory.config().getNode(node).httpAddress(),
            channel -> {
              CONNECTIONS.addChannel(channel);
              if (directory.usesTls()) {
                channel
                    .pipeline()
                    .addLast(directory.getServerSslContext().newHandler(channel.alloc()));
              }
              channel
                  .pipeline()
                  .addLast(
                      new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                      new HttpServerCodec(),
                      new HttpRequestHandler(fixedRoutes, password));
            });
  }
}
