package io.schemalog.server;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Requests a full collection when the heap has grown by more than the stored rows have. JDK 25's
 * serial collector enlarges the old generation up to the heap limit before it collects it, so the
 * process would otherwise grow with every replaced row. See journal/server-memory.md.
 */
final class HeapLimiter {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Includes the young generation, whose use varies between checks. */
  private static final long MIN_GARBAGE_BYTES = 18 << 20;

  /**
   * Collections pause at most 1/2000 of the time, below the 99.9th percentile. A shard with a high
   * write rate therefore uses more heap instead.
   */
  private static final int INTERVAL_PER_PAUSE = 2_000;

  private final EventLoop loop;
  private final LongSupplier storedBytes;

  /** The live heap other than stored rows, as of the last full collection. */
  private long baselineBytes = 8 << 20;

  /** {@code storedBytes} gives the size of all rows in this process, and is called on the loop. */
  HeapLimiter(EventLoop loop, LongSupplier storedBytes) {
    this.loop = loop;
    this.storedBytes = storedBytes;
  }

  void start() {
    loop.schedule(CHECK_INTERVAL, this::checkHeap);
  }

  private void checkHeap() {
    long expectedBytes = baselineBytes + storedBytes.getAsLong();
    Duration delay = CHECK_INTERVAL;
    if (getUsedBytes() - expectedBytes > Math.max(MIN_GARBAGE_BYTES, expectedBytes / 2)) {
      long startNanos = loop.nanoTime();
      System.gc();
      baselineBytes = getUsedBytes() - storedBytes.getAsLong();
      delay = Duration.ofNanos(loop.nanoTime() - startNanos).multipliedBy(INTERVAL_PER_PAUSE);
    }
    loop.schedule(delay, this::checkHeap);
  }

  static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
