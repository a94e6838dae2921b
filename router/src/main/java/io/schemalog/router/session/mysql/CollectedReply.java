package io.schemalog.router.session.mysql;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a short reply for the router's own use. An error becomes the client's reply instead. */
final class CollectedReply implements ForwardedQuery.Receiver {
  private static final int MAX_LENGTH = 16 << 20;

  private final ClientConnection connection;
  private final Consumer<byte[]> continuation;
  private byte @Nullable [] reply = ResultPackets.NO_BYTES;

  /** A {@link SqlException} of {@code continuation} becomes the client's reply too. */
  CollectedReply(ClientConnection connection, Consumer<byte[]> continuation) {
    this.connection = connection;
    this.continuation = continuation;
  }

  @Override
  public void onChunk(byte[] content, Runnable onConsumed) {
    reply =
        reply == null || reply.length > MAX_LENGTH
            ? null
            : ResultPackets.concatenate(reply, content);
    onConsumed.run();
  }

  @Override
  public void onLastChunk(byte[] content) {
    if (reply == null) {
      onFailure(
          new SqlException(
              SqlError.LIMIT_EXCEEDED, "MySQL's reply exceeds " + MAX_LENGTH + " bytes"));
      return;
    }
    byte[] whole = ResultPackets.concatenate(reply, content);
    connection.runGuarded(() -> {
      if (ResultPackets.isError(whole)) {
        connection.beginForwarding().sendLastChunk(ResultPackets.copyLastPacket(whole));
        return;
      }
      try {
        continuation.accept(whole);
      } catch (SqlException e) {
        connection.sendError(e);
      }
    });
  }

  @Override
  public void onFailure(SqlException error) {
    connection.runGuarded(() -> connection.sendError(error));
  }
}
