package io.schemalog.agent;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.schemalog.protocol.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;

/**
 * Keeps ZGC's target size a fixed ratio above the live heap. A packed process's heap limit is the
 * sum of its servers' limits, which may exceed the machine's memory, and ZGC would fill all of it
 * with garbage. With a constant target it would collect incessantly once the rows outgrew that.
 */
final class SoftHeapLimit {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final String OLD_GENERATION = "ZGC Old Generation";

  private SoftHeapLimit() {}

  /** Does nothing under another collector. */
  static void start(EventLoop loop) {
    ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(OLD_GENERATION))
        .forEach(pool -> loop.execute(() -> updateLimit(loop, pool)));
  }

  private static void updateLimit(EventLoop loop, MemoryPoolMXBean oldGeneration) {
    MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
    long liveBytes = oldGeneration.getCollectionUsage().getUsed();
    long limitBytes =
        Math.clamp(liveBytes * 3 / 2 + heap.getInit() / 2, heap.getInit(), heap.getMax());
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    loop.schedule(CHECK_INTERVAL, () -> updateLimit(loop, oldGeneration));
  }
}
