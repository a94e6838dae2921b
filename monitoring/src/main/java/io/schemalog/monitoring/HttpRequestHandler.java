package io.schemalog.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.rpc.Futures;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates one request, answers it and closes the connection. A body is discarded. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  static final String HEALTH_PATH = "/health";

  private static final Logger LOG = LoggerFactory.getLogger(HttpRequestHandler.class);

  private final Map<String, MonitoringServer.Route> routes;
  private final @Nullable String password;
  private @Nullable HttpRequest firstRequest;
  private boolean answered;

  /** Creates a handler; {@code password} is null for a cluster that is entirely on loopback. */
  HttpRequestHandler(Map<String, MonitoringServer.Route> routes, @Nullable String password) {
    this.routes = routes;
    this.password = password;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (firstRequest == null) {
      firstRequest = (HttpRequest) message;
    }
    if (!answered && (message instanceof LastHttpContent || message.decoderResult().isFailure())) {
      answered = true;
      context.channel().config().setAutoRead(false);
      answerRequest(context, firstRequest, message.decoderResult().isFailure());
    }
  }

  private void answerRequest(
      ChannelHandlerContext context, HttpRequest request, boolean isMalformed) {
    CompletableFuture<HttpContent> content;
    try {
      content = isMalformed ? refuseRequest(400, "malformed HTTP request") : routeRequest(request);
    } catch (RuntimeException e) {
      content = CompletableFuture.failedFuture(e);
    }
    content
        .exceptionally(HttpRequestHandler::describeFailure)
        .thenAccept(answer -> sendResponse(context, answer));
  }

  private CompletableFuture<HttpContent> routeRequest(HttpRequest request) {
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    if (!uri.path().equals(HEALTH_PATH)) {
      if (password != null && !hasPassword(request, password)) {
        return refuseRequest(
            401, "user 'monitor' and the password in secrets/monitor.secret are required");
      }
      // Without a password, this keeps a web page from reading the port by rebinding its DNS name.
      String host =
          request
              .headers()
              .get(HttpHeaderNames.HOST, "localhost")
              .replaceAll(":\\d+$|[\\[\\]]", "");
      if (password == null && !new Address(host, 1).isLoopback()) {
        return refuseRequest(403, "the Host header must name a loopback address");
      }
    }
    if (!request.method().equals(HttpMethod.GET)) {
      return refuseRequest(405, "only GET is supported");
    }
    MonitoringServer.Route route = routes.get(uri.path());
    if (route == null) {
      return refuseRequest(404, "not found");
    }
    Map<String, String> parameters = new HashMap<>();
    uri.parameters().forEach((name, values) -> parameters.put(name, values.getFirst()));
    return route.handleRequest(parameters);
  }

  private static boolean hasPassword(HttpRequest request, String password) {
    String expected =
        "Basic " + Base64.getEncoder().encodeToString(("monitor:" + password).getBytes(UTF_8));
    return MessageDigest.isEqual(
        expected.getBytes(UTF_8),
        request.headers().get(HttpHeaderNames.AUTHORIZATION, "").getBytes(UTF_8));
  }

  private static CompletableFuture<HttpContent> refuseRequest(int status, String reason) {
    return CompletableFuture.completedFuture(HttpContent.ofText(status, reason));
  }

  private static HttpContent describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    return HttpContent.ofText(
        cause instanceof IllegalArgumentException ? 400 : 503, String.valueOf(cause.getMessage()));
  }

  private static void sendResponse(ChannelHandlerContext context, HttpContent content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(content.status()),
            Unpooled.wrappedBuffer(content.body()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, content.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.body().length)
        .set(HttpHeaderNames.CONNECTION, "close")
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .set("x-content-type-options", "nosniff");
    if (content.status() == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"schemalog\"");
    }
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing an HTTP connection", cause);
    context.close();
  }
}
