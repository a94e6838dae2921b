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
import org.jspecify.annotations.Nullable;

/** Adds batches to a router's statistics, and derives reports from them. Owned by one thread. */
final class StatementAggregator {
  private static final long PERIOD_NANOS = Period.LENGTH.toNanos();

  private final String router;
  private final long maxPeriodsBytes;
  private final LongSupplier nanoClock;
  private final Deque<Period> periods = new ArrayDeque<>();
  private final RecentSamples recent;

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

  /** The lookups have a pass of their own, so that the processor overlaps their cache misses. */
  void addBatch(SampleBatch batch) {
    Period period = advancePeriods();
    Period previous = periods.reversed().stream().skip(1).findFirst().orElse(period);
    Period.@Nullable Entry[] batchEntries = new Period.Entry[batch.size];
    for (int index = 0; index < batch.size; index++) {
      batchEntries[index] = period.findEntry(batch.getId(index));
    }
    for (int index = 0; index < batch.size; index++) {
      Period.Entry entry = batchEntries[index];
      if (entry == null) {
        // Successive periods share their digests, which are most of the objects.
        Period.Entry earlier = previous.findEntry(batch.getId(index));
        entry = period.findOrAddEntry(earlier == null ? batch.createDigest(index) : earlier.digest);
      }
      long sample = batch.getSample(index);
      recent.addSample(entry.digest, entry.tag, batch.getEndNanos(index), sample);
      if (!Sample.isPart(sample)) {
        entry.addSample(sample);
        period.total.addSample(sample);
      }
      if (batch.findClient(index) != null) {
        addExecution(period, entry, batch, index);
      }
    }
  }

  private void addExecution(Period period, Period.Entry entry, SampleBatch batch, int index) {
    long sample = batch.getSample(index);
    long micros = Sample.getMicros(sample);
    Execution slowest = period.slowest.get(entry);
    boolean isSlowest =
        micros >= StatementReport.MIN_SLOW_MICROS
            && (slowest == null || micros > slowest.durationMicros());
    if (!isSlowest && Sample.getErrorNumber(sample) == 0) {
      return;
    }
    StatementTrace.Client client = requireNonNull(batch.findClient(index));
    StatementDigest digest =
        entry.digest.id() == batch.getId(index) ? entry.digest : batch.createDigest(index);
    long ageMicros = (nanoClock.getAsLong() - batch.getEndNanos(index)) / 1000 + micros;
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
