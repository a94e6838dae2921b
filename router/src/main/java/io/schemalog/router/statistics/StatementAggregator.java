package io.schemalog.router.statistics;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.sql.parser.StatementDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** Adds batches to a router's statistics, and derives reports from them. Owned by one thread. */
final class StatementAggregator {
  private static final long PERIOD_NANOS = Period.LENGTH.toNanos();

  /** The entries of this many samples stay in the first-level cache. */
  private static final int CHUNK_SIZE = 64;

  private final String router;
  private final long maxPeriodsBytes;
  private final LongSupplier nanoClock;
  private final Deque<Period> periods = new ArrayDeque<>();
  private final RecentSamples recent;

  /** Keeps the compiler from removing the reads that only load the cache. */
  @SuppressWarnings("unused")
  private long prefetchChecksum;

  /** The statistics take about {@code maxBytes} at most. */
  StatementAggregator(String router, long maxBytes, LongSupplier nanoClock) {
    this.router = router;
    this.nanoClock = nanoClock;
    this.maxPeriodsBytes = maxBytes / 8 * 7;
    this.recent =
        new RecentSamples(
            Integer.highestOneBit(
                Math.clamp(maxBytes / 8 / RecentSamples.BYTES_PER_SAMPLE, 1024, 1 << 18)));
    periods.add(createPeriod(nanoClock.getAsLong()));
  }

  void addBatch(SampleBatch batch) {
    Period period = advancePeriods();
    Period previous = periods.reversed().stream().skip(1).findFirst().orElse(period);
    for (int start = 0; start < batch.size; start += CHUNK_SIZE) {
      addChunk(period, previous, batch, start, Math.min(CHUNK_SIZE, batch.size - start));
    }
  }

  /** Each short loop follows one pointer for every sample, so that its cache misses overlap. */
  private void addChunk(Period period, Period previous, SampleBatch batch, int start, int size) {
    Period.Entry[] entries = new Period.Entry[size];
    for (int offset = 0; offset < size; offset++) {
      Period.Entry entry = period.findEntry(batch.ids[start + offset]);
      entries[offset] = entry != null ? entry : addEntry(period, previous, batch, start + offset);
    }
    long checksum = 0;
    for (Period.Entry entry : entries) {
      checksum += entry.tag;
    }
    for (Period.Entry entry : entries) {
      checksum += entry.latency.getCount();
    }
    for (int offset = 0; offset < size; offset++) {
      checksum +=
          entries[offset].latency.countSimilar(Sample.getMicros(batch.samples[start + offset]));
    }
    prefetchChecksum += checksum;
    for (int offset = 0; offset < size; offset++) {
      Period.Entry entry = entries[offset];
      int index = start + offset;
      long sample = batch.samples[index];
      recent.addSample(entry.digest, entry.tag, batch.endNanos[index], sample);
      if (!Sample.isPart(sample)) {
        entry.addSample(sample);
        period.total.addSample(sample);
      }
      if (batch.clients[index] != null) {
        addExecution(period, entry, batch, index);
      }
    }
  }

  /** Successive periods share their digests, which are most of the objects. */
  private static Period.Entry addEntry(
      Period period, Period previous, SampleBatch batch, int index) {
    Period.Entry earlier = previous.findEntry(batch.ids[index]);
    return period.findOrAddEntry(earlier == null ? getDigest(batch, index) : earlier.digest);
  }

  private static StatementDigest getDigest(SampleBatch batch, int index) {
    String table = batch.templateTables[index];
    return table == null ? batch.digests[index] : batch.digests[index].forTable(table);
  }

  private void addExecution(Period period, Period.Entry entry, SampleBatch batch, int index) {
    long sample = batch.samples[index];
    long micros = Sample.getMicros(sample);
    Execution slowest = period.slowest.get(entry);
    boolean isSlowest =
        micros >= StatementReport.MIN_SLOW_MICROS
            && (slowest == null || micros > slowest.durationMicros());
    if (!isSlowest && Sample.getErrorNumber(sample) == 0) {
      return;
    }
    StatementTrace.Client client = requireNonNull(batch.clients[index]);
    StatementDigest digest =
        entry.digest.id() == batch.ids[index] ? entry.digest : getDigest(batch, index);
    long ageMicros = (nanoClock.getAsLong() - batch.endNanos[index]) / 1000 + micros;
    Execution execution =
        new Execution(
            digest.text(),
            router,
            client.connectionId(),
            client.description(),
            Sample.getShard(sample),
            System.currentTimeMillis() - ageMicros / 1000,
            micros,
            Sample.getErrorNumber(sample));
    if (isSlowest) {
      period.slowest.put(entry, execution);
    }
    if (execution.errorNumber() != 0) {
      period.addFailure(entry, digest.tables(), execution);
    }
  }

  /** Returns the current period. The earlier ones leave it its third of the memory. */
  private Period advancePeriods() {
    long nowNanos = nanoClock.getAsLong();
    long elapsedCount = (nowNanos - periods.getLast().startNanos) / PERIOD_NANOS;
    if (elapsedCount > 0) {
      long previousNanos = periods.getLast().startNanos;
      // Idle periods are added too, since a rate is a count over the time of the retained ones.
      long firstNumber = elapsedCount - StatementQuery.MAX_WINDOW.dividedBy(Period.LENGTH);
      for (long number = Math.max(1, firstNumber); number <= elapsedCount; number++) {
        periods.add(createPeriod(previousNanos + number * PERIOD_NANOS));
      }
      while (!overlapsWindow(periods.getFirst(), nowNanos, StatementQuery.MAX_WINDOW.toNanos())
          || countUsedBytes() > maxPeriodsBytes / 3 * 2) {
        periods.removeFirst();
      }
      recent.discardBefore(nowNanos - PERIOD_NANOS);
    }
    return periods.getLast();
  }

  private Period createPeriod(long startNanos) {
    return new Period(startNanos, maxPeriodsBytes / 3);
  }

  private static boolean overlapsWindow(Period period, long nowNanos, long windowNanos) {
    return nowNanos - period.startNanos < windowNanos + PERIOD_NANOS;
  }

  long countUsedBytes() {
    return periods.stream().mapToLong(Period::getUsedBytes).sum();
  }

  StatementReport createReport(StatementQuery query, List<Execution> running, long droppedCount) {
    var _ = advancePeriods();
    long nowNanos = nanoClock.getAsLong();
    List<Period> covered =
        periods.stream()
            .filter(period ->
                period == periods.getLast()
                    || overlapsWindow(period, nowNanos, query.window().toNanos()))
            .toList();
    long windowMillis = Math.max(1, (nowNanos - covered.getFirst().startNanos) / 1_000_000);
    return new PeriodRange(covered, windowMillis, query).createReport(running, droppedCount);
  }

  /** See {@link RecentSamples#collectTraffic}. */
  List<ShardTraffic> collectTraffic(Set<String> tables, long[] boundaryNanos) {
    return recent.collectTraffic(tables, boundaryNanos);
  }
}
