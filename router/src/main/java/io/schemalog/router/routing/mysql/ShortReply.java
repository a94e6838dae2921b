package io.schemalog.router.routing.mysql;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ResultPackets;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The whole outcome of a call whose reply is small.
 *
 * @param content MySQL's reply, which is empty if the call has ended with {@code failure}
 */
record ShortReply(byte[] content, @Nullable SqlException failure) {
  /** Returns a receiver that completes {@code result}, never exceptionally. */
  static ForwardedQuery.Receiver createReceiver(CompletableFuture<ShortReply> result) {
    return new ForwardedQuery.Receiver() {
      private byte[] prefix = ResultPackets.NO_BYTES;

      @Override
      public void onChunk(byte[] content, Runnable onConsumed) {
        prefix = ResultPackets.concatenate(prefix, content);
        onConsumed.run();
      }

      @Override
      public void onLastChunk(byte[] content) {
        result.complete(new ShortReply(ResultPackets.concatenate(prefix, content), null));
      }

      @Override
      public void onFailure(SqlException error) {
        result.complete(of(error));
      }
    };
  }

  static ShortReply of(SqlException failure) {
    return new ShortReply(ResultPackets.NO_BYTES, failure);
  }

  int getErrorNumber() {
    return failure != null ? failure.error().number() : ResultPackets.readErrorNumber(content);
  }

  boolean isSuccess() {
    return getErrorNumber() == 0;
  }

  /** Ends the statement of {@code receiver}, which expects no rows. */
  void sendTo(ForwardedQuery.Receiver receiver) {
    if (failure != null) {
      receiver.onFailure(failure);
    } else {
      receiver.onLastChunk(ResultPackets.copyLastPacket(content));
    }
  }
}
