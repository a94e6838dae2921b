package io.schemalog.server.warmup;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link ScratchShard}'s stream from its start. Only one server of a shard has readers, so
 * the others would first run this code when they take them over; see journal/failover-stalls.md.
 */
final class ScratchReader implements ConnectionHandler<StreamMessage> {
  private static final long CREDIT_LIMIT = 1 << 30;

  private long index;

  /** Returns the index of the last entry received. */
  long getIndex() {
    return index;
  }

  @Override
  public void onOpen(Connection<StreamMessage> connection) {
    connection.send(
        new Subscribe(
            "warm-up",
            Origin.POSITION,
            new LogMark(LogPosition.startOf(0), LogMark.NO_CHECKSUM),
            TableFilter.ALL,
            CREDIT_LIMIT,
            /* acceptsFallback= */ true,
            /* listsPassedChanges= */ false));
  }

  @Override
  public void onMessage(Connection<StreamMessage> connection, StreamMessage message) {
    if (message instanceof StreamMessage.Batch batch) {
      index = batch.mark().position().index();
    } else if (message instanceof StreamMessage.CompressedBatch batch) {
      index = batch.mark().position().index();
    }
    connection.send(new Credit(CREDIT_LIMIT, Credit.NONE_UNPOLLED, index));
  }

  @Override
  public void onClose(Connection<StreamMessage> connection, @Nullable Throwable cause) {}
}
