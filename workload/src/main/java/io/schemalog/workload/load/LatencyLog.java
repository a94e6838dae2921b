package io.schemalog.workload.load;

import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * One thread's latencies, in 8 bytes each. They are classified after the run, since a failover or a
 * schema change becomes known only after the requests that it affected.
 */
final class LatencyLog {
  static final Duration MAX_DURATION = Duration.ofMillis(1 << 24);

  private static final int CHUNK_LENGTH = 1 << 16;
  private static final int MAX_24_BITS = (1 << 24) - 1;
  private static final long TIMEOUT_MICROS = RequestTracker.REQUEST_TIMEOUT.toMillis() * 1000;
  private static final int WRITE = 1;
  private static final int CHANGING_TABLE = 2;
  private static final int REPLICA = 4;
  private static final int MULTI_SHARD = 8;

  private enum Category {
    ALL(""),
    CHANGING_TABLES(", changing tables, outside failovers"),
    FAILOVER(", shard in failover"),
    OUTSIDE_FAILOVERS(", outside failovers"),
    MULTI_SHARD(", multi-shard, outside failovers"),
    REPLICA(", on replicas, outside failovers"),
    SHARD_UNDER_DDL(", unchanged tables, shard under DDL"),
    SHARD_WITHOUT_DDL(", unchanged tables, shard not under DDL");

    final String suffix;

    Category(String suffix) {
      this.suffix = suffix;
    }
  }

  /**
   * An entry holds milliseconds since the warm-up began (24 bits), microseconds (24), shard (12),
   * flags (4).
   */
  private final List<long[]> chunks = new ArrayList<>();

  private final long originNanos;
  private final long warmUpMillis;
  private final int changingTableCount;
  private long entryCount;

  /** Requests intended before {@code originNanos} are recorded, but not reported. */
  LatencyLog(long warmUpStartNanos, long originNanos, int changingTableCount) {
    this.warmUpMillis = Math.ceilDiv(Math.max(0, originNanos - warmUpStartNanos), 1_000_000);
    this.originNanos = originNanos;
    this.changingTableCount = changingTableCount;
  }

  void record(CompletedOperation operation) {
    if (operation.outcome() == RequestOutcome.POOL_TIMEOUT) {
      return;
    }
    long nanos = operation.completedNanos() - operation.intendedNanos();
    if (operation.outcome() != RequestOutcome.SUCCEEDED) {
      nanos = Math.max(nanos, RequestTracker.REQUEST_TIMEOUT.toNanos());
    }
    int flags =
        (operation.kind().isWrite() ? WRITE : 0)
            | (operation.tableIndex() < changingTableCount ? CHANGING_TABLE : 0)
            | (operation.onReplica() ? REPLICA : 0)
            | (operation.kind().isMultiShard() ? MULTI_SHARD : 0);
    if (entryCount % CHUNK_LENGTH == 0) {
      chunks.add(new long[CHUNK_LENGTH]);
    }
    chunks.getLast()[(int) (entryCount++ % CHUNK_LENGTH)] =
        ((operation.intendedNanos() - originNanos + warmUpMillis * 1_000_000) / 1_000_000) << 40
            | Math.min(nanos / 1000, MAX_24_BITS) << 16
            | (operation.shard() & 0xFFF) << 4
            | flags;
  }

  void addHistograms(ShardTimeline timeline, long originEpochMillis, Measurements target) {
    Histogram[] readHistograms = getHistograms(Metric.READS, target);
    Histogram[] writeHistograms = getHistograms(Metric.WRITES, target);
    for (long index = 0; index < entryCount; index++) {
      long entry = chunks.get((int) (index / CHUNK_LENGTH))[(int) (index % CHUNK_LENGTH)];
      long millis = (entry >>> 40) - warmUpMillis;
      if (millis < 0) {
        continue;
      }
      long nanos = originNanos + millis * 1_000_000;
      long micros = entry >>> 16 & MAX_24_BITS;
      int shard = (int) (entry >>> 4 & 0xFFF);
      boolean write = (entry & WRITE) != 0;
      Histogram[] histograms = write ? writeHistograms : readHistograms;
      histograms[Category.ALL.ordinal()].recordValue(micros);
      long epochSecond = (originEpochMillis + millis) / 1000;
      target.getHistogram(write ? Metric.WRITES : Metric.READS, epochSecond).recordValue(micros);
      if (micros < TIMEOUT_MICROS) {
        target
            .getHistogram(Metric.SERVED, (originEpochMillis + millis + micros / 1000) / 1000)
            .recordValue(micros);
      }
      if ((entry & MULTI_SHARD) != 0
          ? timeline.isAnyShardFailingOver(nanos)
          : timeline.isFailingOver(shard, nanos)) {
        histograms[Category.FAILOVER.ordinal()].recordValue(micros);
        continue;
      }
      histograms[Category.OUTSIDE_FAILOVERS.ordinal()].recordValue(micros);
      if ((entry & REPLICA) != 0) {
        histograms[Category.REPLICA.ordinal()].recordValue(micros);
      }
      Category category =
          (entry & MULTI_SHARD) != 0
              ? Category.MULTI_SHARD
              : (entry & CHANGING_TABLE) != 0
                  ? Category.CHANGING_TABLES
                  : timeline.isUnderDdl(shard, nanos)
                      ? Category.SHARD_UNDER_DDL
                      : Category.SHARD_WITHOUT_DDL;
      histograms[category.ordinal()].recordValue(micros);
    }
  }

  private static Histogram[] getHistograms(String prefix, Measurements target) {
    return Arrays.stream(Category.values())
        .map(category -> target.getHistogram(prefix + category.suffix))
        .toArray(Histogram[]::new);
  }
}
