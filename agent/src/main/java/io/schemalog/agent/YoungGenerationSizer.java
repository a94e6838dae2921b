package io.schemalog.agent;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.schemalog.monitoring.JvmFlags;
import io.schemalog.protocol.transport.EventLoop;
import java.lang.foreign.MemorySegment;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Enlarges the serial collector's young generation while a server makes much short-lived garbage. A
 * scan fills the usual 8 MB over 100 times a second, and those pauses would set other queries' p99.
 * The collector resizes that generation to {@code NewSize} after a collection that leaves no object
 * in it. See journal/overload-measurements.md. Owned by the event loop.
 */
final class YoungGenerationSizer {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** At this rate the small generation's pauses take about 1% of the time. */
  private static final long MIN_ALLOCATED_BYTES_PER_INTERVAL = 100 << 20;

  /** Where more survives, as in a bulk load, a larger generation only makes each pause longer. */
  private static final int MIN_ALLOCATED_PER_PROMOTED_BYTE = 100;

  static final int MAX_IDLE_INTERVAL_COUNT = 30;

  private final GarbageCollectorMXBean collector;
  private final MemoryPoolMXBean eden = findPool("Eden Space");
  private final MemoryPoolMXBean oldGeneration = findPool("Tenured Gen");
  private final long smallEdenBytes = eden.getUsage().getCommitted();
  private final JvmFlags flags = new JvmFlags();
  private final MemorySegment size = flags.findValue("NewSize");
  private final MemorySegment tenuringThreshold = flags.findValue("MaxTenuringThreshold");
  private final long smallBytes = size.get(JAVA_LONG, 0);
  private final long largeBytes = flags.findValue("MaxNewSize").get(JAVA_LONG, 0);
  private final int usualTenuringThreshold = tenuringThreshold.get(JAVA_INT, 0);
  private long collectionCount;
  private long oldBytes;
  private int idleIntervalCount = MAX_IDLE_INTERVAL_COUNT;

  YoungGenerationSizer(GarbageCollectorMXBean collector) {
    this.collector = collector;
  }

  /** Does nothing in another JVM or under another collector. */
  static void start(EventLoop loop) {
    ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals("Copy"))
        .forEach(collector ->
            JvmFlags.runIfSupported(
                () -> new YoungGenerationSizer(collector).scheduleAdjustment(loop)));
  }

  private void scheduleAdjustment(EventLoop loop) {
    loop.schedule(
        CHECK_INTERVAL,
        () -> {
          adjustSize();
          scheduleAdjustment(loop);
        });
  }

  void adjustSize() {
    long edenBytes = eden.getUsage().getCommitted();
    // What the first collection found may have been allocated long before.
    long allocatedBytes =
        Math.max(0, collector.getCollectionCount() - collectionCount - 1) * edenBytes;
    long promotedBytes = oldGeneration.getUsage().getUsed() - oldBytes;
    collectionCount = collector.getCollectionCount();
    oldBytes += promotedBytes;
    // A collection after a pause in the scans promotes the writes of several seconds.
    long slackBytes = 4 * edenBytes;
    if (promotedBytes * MIN_ALLOCATED_PER_PROMOTED_BYTE > allocatedBytes + slackBytes) {
      idleIntervalCount = MAX_IDLE_INTERVAL_COUNT;
    } else if (allocatedBytes >= MIN_ALLOCATED_BYTES_PER_INTERVAL && promotedBytes >= 0) {
      // A negative amount means a full collection, which hides how much was promoted.
      idleIntervalCount = 0;
    } else {
      idleIntervalCount = Math.min(idleIntervalCount + 1, MAX_IDLE_INTERVAL_COUNT);
    }
    boolean needsLargeSize = idleIntervalCount < MAX_IDLE_INTERVAL_COUNT;
    size.set(JAVA_LONG, 0, needsLargeSize ? largeBytes : smallBytes);
    boolean isResizing = largeBytes > smallBytes && (needsLargeSize || edenBytes > smallEdenBytes);
    tenuringThreshold.set(JAVA_INT, 0, isResizing ? 0 : usualTenuringThreshold);
  }

  private static MemoryPoolMXBean findPool(String name) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
