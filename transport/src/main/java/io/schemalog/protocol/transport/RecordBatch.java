package io.schemalog.protocol.transport;

import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The TLS records that one loop has encrypted in this iteration. They are written back to back, so
 * that the kernel's code stays in the CPU's caches and a receiver wakes once. Owned by that loop.
 */
final class RecordBatch {
  /** The JDK demands room for the largest record, whatever the content. */
  private static final int MAX_RECORD_BYTES = 18 << 10;

  private static final int CAPACITY_BYTES = 96 << 10;

  /** Bounds how long a record waits for the end of a long iteration. */
  private static final int MAX_WRITE_COUNT = 64;

  private static final FastThreadLocal<RecordBatch> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected RecordBatch initialValue() {
          return new RecordBatch();
        }
      };

  private final ByteBuffer plaintext = ByteBuffer.allocateDirect(MAX_RECORD_BYTES);
  private final ByteBuffer records = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  private final TlsHandler[] handlers = new TlsHandler[MAX_WRITE_COUNT];
  private final int[] offsets = new int[MAX_WRITE_COUNT + 1];
  private final Queue<TlsHandler> stalledHandlers = new ArrayDeque<>();
  private final Runnable flushTask = this::flush;
  private int writeCount;
  private boolean scheduled;

  static RecordBatch getCurrent() {
    return CURRENT.get();
  }

  /** Returns empty scratch space for one record's plaintext. */
  ByteBuffer getPlaintextBuffer() {
    return plaintext.clear();
  }

  /** Returns the buffer to which {@code handler} may append one record. */
  ByteBuffer getRecordBuffer(TlsHandler handler, EventExecutor loop) {
    if (records.remaining() < MAX_RECORD_BYTES || writeCount == MAX_WRITE_COUNT) {
      writeToSockets();
    }
    if (writeCount == 0 || !handler.equals(handlers[writeCount - 1])) {
      offsets[writeCount] = records.position();
      handlers[writeCount++] = handler;
    }
    if (!scheduled && !loop.isShutdown()) {
      scheduled = true;
      ((SingleThreadEventLoop) loop).executeAfterEventLoopIteration(flushTask);
    }
    return records;
  }

  /** Empties the batch. Fires no event. */
  @SuppressWarnings("NullAway") // Clears the used elements.
  void writeToSockets() {
    offsets[writeCount] = records.position();
    for (int index = 0; index < writeCount; index++) {
      handlers[index].writeRecords(records.limit(offsets[index + 1]).position(offsets[index]));
      handlers[index] = null;
    }
    writeCount = 0;
    records.clear();
  }

  /** Has {@code handler} queue its unsent records by the end of the iteration. */
  void addStalledHandler(TlsHandler handler) {
    stalledHandlers.add(handler);
  }

  private void flush() {
    scheduled = false;
    writeToSockets();
    while (!stalledHandlers.isEmpty()) {
      stalledHandlers.remove().queueUnsentRecords();
    }
  }
}
