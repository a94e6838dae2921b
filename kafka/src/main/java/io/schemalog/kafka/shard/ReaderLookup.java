package io.schemalog.kafka.shard;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.DescribeReader;
import io.schemalog.protocol.stream.StreamMessage.ReaderDescription;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a {@link DescribeReader} to a shard's servers in turn. Owned by the event loop. */
final class ReaderLookup implements ConnectionHandler<StreamMessage> {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final EventLoop loop;
  private final int shard;
  private final DescribeReader request;
  private final CompletableFuture<Optional<ReaderDescription>> result = new CompletableFuture<>();
  private int member;
  private int consecutiveRejectionCount;

  private ReaderLookup(EventLoop loop, int shard, DescribeReader request) {
    this.loop = loop;
    this.shard = shard;
    this.request = request;
  }

  /** Retries until the primary answers. The result is empty if a server is older than 0.4.1. */
  static CompletableFuture<Optional<ReaderDescription>> start(
      EventLoop loop, int shard, DescribeReader request) {
    ReaderLookup lookup = new ReaderLookup(loop, shard, request);
    loop.execute(lookup::connectToNextServer);
    return lookup.result;
  }

  private void connectToNextServer() {
    if (!result.isDone()) {
      Connection<StreamMessage> connection =
          loop.connect(NodeName.server(shard, member), StreamMessage.PROTOCOL, this);
      member = (member + 1) % NodeName.MEMBER_COUNT;
      loop.schedule(ATTEMPT_TIMEOUT, connection::close);
    }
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
    if (message instanceof ReaderDescription description) {
      result.complete(Optional.of(description));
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
