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

  /**
   * Collecting a larger generation can take long enough for the replicas to elect another leader. A
   * smaller one is not announced, since an announcement delays a real failover for some seconds.
   */
  private static final long MIN_ANNOUNCED_BYTES = 48 << 20;

  /** Lets the announcement leave before the pause. */
  private static final Duration ANNOUNCEMENT_DELAY = Duration.ofMillis(10);

  /** Young pools have no usage threshold. */
  private final MemoryPoolMXBean oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .findFirst()
          .orElseThrow();

  private final long initialYoungBytes = getYoungBytes();
  private final EventLoop loop;
  private final LongSupplier storedBytes;
  private final Runnable pauseAnnouncer;

  /**
   * The live heap other than stored rows, as of the last full collection. Initially that of a shard
   * with 5,000 tables under load.
   */
  private long baselineBytes = 15 << 20;

  /** {@code storedBytes} gives the size of all rows in this process, and is called on the loop. */
  HeapLimiter(EventLoop loop, LongSupplier storedBytes, Runnable pauseAnnouncer) {
    this.loop = loop;
    this.storedBytes = storedBytes;
    this.pauseAnnouncer = pauseAnnouncer;
  }

  void start() {
    loop.schedule(CHECK_INTERVAL, this::checkHeap);
  }

  private void checkHeap() {
    long expectedBytes = baselineBytes + storedBytes.getAsLong();
    // Scans' snapshots make writes copy nodes. While they have an enlarged young generation, the
    // old one may hold as much more garbage, so that full collections stay as rare as otherwise.
    long allowanceBytes = Math.max(0, getYoungBytes() - initialYoungBytes);
    long usedBytes = oldGeneration.getUsage().getUsed();
    if (usedBytes - expectedBytes
        <= Math.max(MIN_GARBAGE_BYTES, expectedBytes / 3) + allowanceBytes) {
      loop.schedule(CHECK_INTERVAL, this::checkHeap);
      return;
    }
    if (usedBytes >= MIN_ANNOUNCED_BYTES) {
      pauseAnnouncer.run();
    }
    loop.schedule(ANNOUNCEMENT_DELAY, this::collectHeap);
  }

  private void collectHeap() {
    long startNanos = loop.nanoTime();
    System.gc();
    baselineBytes = oldGeneration.getUsage().getUsed() - storedBytes.getAsLong();
    Duration pause = Duration.ofNanos(loop.nanoTime() - startNanos);
    loop.schedule(pause.multipliedBy(INTERVAL_PER_PAUSE), this::checkHeap);
  }

  private long getYoungBytes() {
    return Runtime.getRuntime().totalMemory() - oldGeneration.getUsage().getCommitted();
  }

  static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
