package io.schemalog.kafka.registry;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests to one shard's leader in turn, and repeats each until a server answers. Any thread
 * may send; the event loop owns the state.
 */
public final class LeaderClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderClient.class);

  /** A server sends a heartbeat every second. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int FAILURES_PER_WARNING = 30;

  private record Call(ConnectorRequest request, CompletableFuture<ConnectorResponse> result) {}

  private final EventLoop loop;
  private final int shard;
  private final Queue<Call> calls = new ArrayDeque<>();
  private @Nullable Connection<StreamMessage> connection;
  private EventLoop.@Nullable Timer timer;
  private int member;
  private int failureCount;
  private int consecutiveRejectionCount;

  public LeaderClient(EventLoop loop, int shard) {
    this.loop = loop;
    this.shard = shard;
  }

  /** Returns the value of {@code future}, or null until it is done, or throws its failure. */
  public static <T> @Nullable T pollResult(CompletableFuture<T> future) {
    if (future.isCompletedExceptionally()) {
      throw new IllegalStateException(future.exceptionNow().getMessage(), future.exceptionNow());
    }
    return future.isDone() ? future.resultNow() : null;
  }

  /** The result fails if the shard refuses {@code request}, or the client's credentials. */
  public <T> CompletableFuture<T> sendRequest(ConnectorRequest request, Class<T> responseType) {
    Call call = new Call(request, new CompletableFuture<>());
    loop.execute(() -> {
      calls.add(call);
      if (calls.size() == 1) {
        sendFirstCall();
      }
    });
    return call.result().thenApply(responseType::cast);
  }

  @Override
  public void close() {
    loop.execute(() -> {
      calls.clear();
      disconnect();
    });
  }

  private void sendFirstCall() {
    Call call = calls.peek();
    if (call == null) {
      return;
    }
    if (connection == null) {
      connection =
          loop.connect(NodeName.server(shard, member), StreamMessage.PROTOCOL, new Handler());
    } else {
      connection.send(new StreamMessage.ConnectorCall(call.request()));
    }
    startTimeout();
  }

  private void startTimeout() {
    startTimer(SILENCE_TIMEOUT, () -> retryCall("the server is silent"));
  }

  private void startTimer(Duration delay, Runnable task) {
    cancelTimer();
    timer = loop.schedule(delay, task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void disconnect() {
    Connection<StreamMessage> previous = connection;
    connection = null;
    cancelTimer();
    if (previous != null) {
      previous.close();
    }
  }

  private void retryCall(String reason) {
    disconnect();
    if (!calls.isEmpty()) {
      if (++failureCount % FAILURES_PER_WARNING == 0) {
        LOGGER.warn("Waiting for the leader of shard {}: {}", shard, reason);
      }
      member = (member + 1) % NodeName.MEMBER_COUNT;
      startTimer(
          failureCount < NodeName.MEMBER_COUNT ? Duration.ZERO : RETRY_DELAY, this::sendFirstCall);
    }
  }

  private void finishCall(ConnectorResponse response) {
    CompletableFuture<ConnectorResponse> result = calls.remove().result();
    failureCount = 0;
    consecutiveRejectionCount = 0;
    cancelTimer();
    sendFirstCall();
    if (response instanceof ConnectorResponse.Refused(String reason)) {
      result.completeExceptionally(
          new IllegalStateException("Shard " + shard + " refuses the connector: " + reason));
    } else {
      result.complete(response);
    }
  }

  /** Ignores a connection that has been replaced. */
  private final class Handler implements ConnectionHandler<StreamMessage> {
    @Override
    public void onOpen(Connection<StreamMessage> source) {
      if (source.equals(connection)) {
        sendFirstCall();
      }
    }

    @Override
    public void onMessage(Connection<StreamMessage> source, StreamMessage message) {
      if (!source.equals(connection)) {
        return;
      }
      if (message instanceof StreamMessage.Unavailable unavailable) {
        retryCall(unavailable.reason());
      } else if (message instanceof StreamMessage.ConnectorReply(ConnectorResponse response)) {
        finishCall(response);
      } else if (!calls.isEmpty()) {
        startTimeout();
      }
    }

    @Override
    public void onClose(Connection<StreamMessage> source, @Nullable Throwable cause) {
      if (!source.equals(connection)) {
        return;
      }
      consecutiveRejectionCount =
          cause instanceof HandshakeException ? consecutiveRejectionCount + 1 : 0;
      if (cause != null && consecutiveRejectionCount >= NodeName.MEMBER_COUNT) {
        calls.forEach(call -> call.result().completeExceptionally(cause));
        calls.clear();
      }
      retryCall(String.valueOf(cause));
    }
  }
}
