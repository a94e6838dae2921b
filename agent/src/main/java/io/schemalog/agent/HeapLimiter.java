package io.schemalog.agent;

import io.schemalog.protocol.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Requests a full collection when the old generation has grown by more than the stored rows have.
 * JDK 25's serial collector enlarges the old generation up to the heap limit before it collects it,
 * so the process would otherwise grow with everything that is promoted. See
 * journal/server-memory.md.
 */
final class HeapLimiter {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private static final long MIN_GARBAGE_BYTES = 10 << 20;

  /**
   * Collections pause at most 1/500 of the time, below the 99th percentile. A server that promotes
   * faster therefore uses more heap instead.
   */
  private static final int INTERVAL_PER_PAUSE = 500;

  /** Young pools have no usage threshold. */
  private final MemoryPoolMXBean oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .findFirst()
          .orElseThrow();

  private final long initialYoungBytes = getYoungBytes();
  private final EventLoop loop;
  private final LongSupplier storedBytes;

  /**
   * The live heap other than stored rows, as of the last full collection. Initially that of a shard
   * with 5,000 tables under load.
   */
  private long baselineBytes = 15 << 20;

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
    // Scans' snapshots make writes copy nodes. While they have an enlarged young generation, the
    // old one may hold as much more garbage, so that full collections stay as rare as otherwise.
    long allowanceBytes = Math.max(0, getYoungBytes() - initialYoungBytes);
    if (oldGeneration.getUsage().getUsed() - expectedBytes
        > Math.max(MIN_GARBAGE_BYTES, expectedBytes / 3) + allowanceBytes) {
      long startNanos = loop.nanoTime();
      System.gc();
      baselineBytes = oldGeneration.getUsage().getUsed() - storedBytes.getAsLong();
      delay = Duration.ofNanos(loop.nanoTime() - startNanos).multipliedBy(INTERVAL_PER_PAUSE);
    }
    loop.schedule(delay, this::checkHeap);
  }

  private long getYoungBytes() {
    return Runtime.getRuntime().totalMemory() - oldGeneration.getUsage().getCommitted();
  }

  static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
