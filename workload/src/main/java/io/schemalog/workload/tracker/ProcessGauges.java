package io.schemalog.workload.tracker;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Measurements that compare across the processes of one machine. */
final class ProcessGauges {
  private ProcessGauges() {}

  static long getEpochMicros() {
    return toEpochMicros(Instant.now());
  }

  static long toEpochMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  static long getCpuMicros() {
    return TimeUnit.MICROSECONDS.convert(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow());
  }

  /** Returns the heap in use after a full collection. */
  static long measureLiveHeapBytes() {
    // The serial collector compacts fully only in every fourth collection.
    long usedBytes = Long.MAX_VALUE;
    for (int count = 0; count < 5; count++) {
      System.gc();
      usedBytes =
          Math.min(usedBytes, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }
    return usedBytes;
  }
}
