package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.protocol.stream.StreamMessage.CompressedBatch;
import io.schemalog.protocol.stream.StreamMessage.Heartbeat;
import io.schemalog.protocol.stream.StreamMessage.Response;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import io.schemalog.protocol.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a reader's connection. Batches need both the reader's credit and a short send
 * queue, so a stalled reader holds one batch of this server's memory. Owned by the event loop.
 */
final class ReaderChannel {
  private static final int HEARTBEAT_TICKS = 2;

  private final Connection<StreamMessage> connection;
  private final SendBuffers buffers;
  private int reservedBytes;
  private long creditLimit;
  private long sentCost;
  private int idleTicks;
  private int queuedReplyCount;
  private boolean closed;

  ReaderChannel(Connection<StreamMessage> connection, SendBuffers buffers) {
    this.connection = connection;
    this.buffers = buffers;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether an unsent batch holds some of the server's working memory. */
  boolean holdsWorkingMemory() {
    return reservedBytes > 0;
  }

  boolean canSendBatch() {
    return !closed && getCredit() > 0 && connection.isWritable();
  }

  long getCredit() {
    return creditLimit - sentCost;
  }

  void raiseCreditLimit(long limit) {
    creditLimit = Math.max(creditLimit, limit);
  }

  /**
   * Sends {@code batch}, with {@code compressed} in place of its records unless that is null.
   * Returns false, and sends nothing, if the batch is large and the server lacks the memory.
   */
  boolean trySendBatch(Batch batch, byte @Nullable [] compressed) {
    releaseBuffer();
    int byteCount = batch.records().length;
    if (byteCount > SendBuffers.MAX_UNRESERVED_BYTES) {
      if (!buffers.tryReserve(byteCount)) {
        return false;
      }
      reservedBytes = byteCount;
    }
    sentCost += batch.cost();
    send(
        compressed == null
            ? batch
            : new CompressedBatch(
                batch.previousIndex(), batch.mark(), batch.records().length, compressed));
    releaseIfDrained();
    return true;
  }

  void send(Response response) {
    idleTicks = 0;
    connection.send(response);
  }

  /**
   * Sends a response that needs no credit. A reader awaits one at a time, and its credits must be
   * read meanwhile. After a second one, no more requests are taken until the queue has drained.
   */
  void reply(Response response) {
    send(response);
    if (!connection.isWritable() && ++queuedReplyCount > 1) {
      connection.setReading(false);
    }
  }

  void onWritable() {
    queuedReplyCount = 0;
    connection.setReading(true);
    releaseIfDrained();
  }

  void onTick() {
    if (++idleTicks >= HEARTBEAT_TICKS && connection.isWritable()) {
      send(new Heartbeat());
    }
  }

  /** Sends the reader to another server. */
  void decline(String reason) {
    finish(new Unavailable(reason, false));
  }

  /** Makes the reader give up its snapshot. */
  void refuseSnapshot(String reason) {
    finish(new StreamMessage.SnapshotRefused(reason));
  }

  /** Sends {@code last} and closes. If it is lost, the reader asks again. */
  void finish(Response last) {
    if (!closed) {
      connection.send(last);
      close();
    }
  }

  void close() {
    closed = true;
    connection.close();
    releaseBuffer();
  }

  /** An unwritable connection calls {@link #onWritable} later. */
  private void releaseIfDrained() {
    if (reservedBytes > 0 && connection.isWritable()) {
      releaseBuffer();
    }
  }

  private void releaseBuffer() {
    if (reservedBytes > 0) {
      buffers.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
