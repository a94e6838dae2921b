package io.schemalog.router.statistics;

import io.schemalog.protocol.statistics.Execution;

/**
 * The outcome of one execution as a {@code long}: from the lowest bit, 32 bits of microseconds, 16
 * of the error number, 15 of the shard, and whether it is one shard's part of a read.
 */
final class Sample {
  private static final long MAX_MICROS = (1L << 32) - 1;

  private Sample() {}

  static long pack(long nanos, int shard, int errorNumber, boolean isPart) {
    return Math.clamp(nanos / 1000, 0, MAX_MICROS)
        | (long) (errorNumber & 0xFFFF) << 32
        | (long) ((shard - Execution.NO_SHARD) & 0x7FFF) << 48
        | (isPart ? Long.MIN_VALUE : 0);
  }

  static long getMicros(long sample) {
    return sample & MAX_MICROS;
  }

  static int getErrorNumber(long sample) {
    return (int) (sample >>> 32) & 0xFFFF;
  }

  static int getShard(long sample) {
    return ((int) (sample >>> 48) & 0x7FFF) + Execution.NO_SHARD;
  }

  static boolean isPart(long sample) {
    return sample < 0;
  }
}
