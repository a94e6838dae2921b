package io.schemalog.kafka.shard;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one request to a shard's servers in turn. Owned by the event loop. */
final class ShardLookup<T> implements ConnectionHandler<StreamMessage> {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final int shard;
  private final StreamMessage.Request request;
  private final Class<T> responseType;
  private final CompletableFuture<Optional<T>> result = new CompletableFuture<>();
  private EventLoop.@Nullable Timer attemptTimer;
  private int member;
  private int consecutiveRejectionCount;

  private ShardLookup(
      EventLoop loop, int shard, StreamMessage.Request request, Class<T> responseType) {
    this.loop = loop;
    this.shard = shard;
    this.request = request;
    this.responseType = responseType;
  }

  /**
   * Retries until a server answers or the caller completes the result, which is empty if a server
   * is older than 0.4.1 or the requested time is pruned.
   */
  static <T> CompletableFuture<Optional<T>> start(
      EventLoop loop, int shard, StreamMessage.Request request, Class<T> responseType) {
    ShardLookup<T> lookup = new ShardLookup<>(loop, shard, request, responseType);
    loop.execute(lookup::connectToNextServer);
    return lookup.result;
  }

  private void connectToNextServer() {
    if (!result.isDone()) {
      Connection<StreamMessage> connection =
          loop.connect(NodeName.server(shard, member), StreamMessage.PROTOCOL, this);
      member = (member + 1) % NodeName.MEMBER_COUNT;
      restartAttemptTimer(connection);
    }
  }

  private void restartAttemptTimer(Connection<StreamMessage> connection) {
    if (attemptTimer != null) {
      attemptTimer.cancel();
    }
    attemptTimer = loop.schedule(ATTEMPT_TIMEOUT, connection::close);
  }

  @Override
  public void onOpen(Connection<StreamMessage> connection) {
    if (connection.getPeerRevision() >= 2) {
      connection.send(request);
    } else {
      result.complete(Optional.empty());
      connection.close();
    }
  }

  @Override
  public void onMessage(Connection<StreamMessage> connection, StreamMessage message) {
    if (responseType.isInstance(message)) {
      result.complete(Optional.of(responseType.cast(message)));
      connection.close();
    } else if (message instanceof StreamMessage.Pruned) {
      result.complete(Optional.empty());
    } else if (message instanceof StreamMessage.Heartbeat
        && request instanceof StreamMessage.DescribeReader) {
      restartAttemptTimer(connection); // The server may be scanning its log.
    }
  }

  @Override
  public void onClose(Connection<StreamMessage> connection, @Nullable Throwable cause) {
    consecutiveRejectionCount =
        cause instanceof HandshakeException ? consecutiveRejectionCount + 1 : 0;
    if (cause != null && consecutiveRejectionCount == NodeName.MEMBER_COUNT) {
      result.completeExceptionally(cause);
    }
    loop.schedule(RETRY_DELAY, this::connectToNextServer);
  }
}
