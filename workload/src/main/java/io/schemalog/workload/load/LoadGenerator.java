package io.schemalog.workload.load;

import io.schemalog.client.StatementException;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import io.schemalog.workload.route.LoadTarget;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of a load. The constructor connects, {@link #start} begins the arrivals, and
 * {@link #awaitMeasurements} returns the result. Used by one thread, except where a method says
 * otherwise.
 */
public final class LoadGenerator implements AutoCloseable {
  /** The longest run whose latencies can be recorded. */
  public static final Duration MAX_DURATION = LatencyLog.MAX_DURATION;

  private final IoThread controlLoop = new IoThread("mysql-client");
  private final Measurements measurements = new Measurements();
  private final LongAdder completedCount = new LongAdder();
  private final LoadSettings settings;
  private final Dataset dataset;
  private final LoadTarget target;
  private final List<GeneratorThread> threads = new ArrayList<>();
  private final List<ViewPoller> pollers = new ArrayList<>();
  private final ShardTimeline timeline;
  private final SellerNames sellerNames;
  private final AtomicInteger slowShard = new AtomicInteger(-1);
  private @Nullable TableAudit audit;
  private Instant measurementStart = Instant.EPOCH;
  private double surgeFactor = 1;
  private Instant end = Instant.EPOCH;

  /** {@code listener} is called on the generator's threads and must not block. */
  public LoadGenerator(
      LoadTarget target,
      Dataset dataset,
      LoadSettings settings,
      Consumer<CompletedOperation> listener) {
    this.settings = settings;
    this.target = target;
    this.dataset = dataset;
    this.timeline =
        new ShardTimeline(
            target.routers().endpoints(), dataset.getShardCount(), measurements.getViolations());
    this.sellerNames = new SellerNames(settings.changingTableCount());
    LoadContext context =
        new LoadContext(
            target,
            dataset,
            settings,
            new AtomicIntegerArray(dataset.getTotalRowCount()),
            measurements.getViolations(),
            sellerNames,
            slowShard);
    SplittableRandom random =
        new SplittableRandom(settings.seed() * 1_000_003 + settings.generatorIndex());
    for (int index = 0; index < settings.threadCount(); index++) {
      threads.add(
          new GeneratorThread(
              context, random.split(), listener.andThen(_ -> completedCount.increment())));
    }
    threads.forEach(GeneratorThread::openConnections);
  }

  /** Reads the totals of this generator's share of the tables. No generator may have started. */
  public void beginAudit() {
    List<Table> auditedTables =
        dataset.getTables().stream()
            .skip(settings.tables().first())
            .limit(
                settings
                    .tables()
                    .countTables(dataset.getTables().size() - settings.readOnlyTableCount()))
            .filter(table -> table.index() % settings.generatorCount() == settings.generatorIndex())
            .toList();
    audit = new TableAudit(controlLoop, target.auditRoutes(), auditedTables);
  }

  /** Polls each router's view until the run ends. {@code listener} is called on several threads. */
  public void pollViews(Duration interval, Consumer<ShardViewSample> listener) {
    for (int index = 0; index < target.routers().endpoints().size(); index++) {
      pollers.add(
          new ViewPoller(
              controlLoop,
              target.routers().endpoints().get(index),
              index,
              interval,
              listener.andThen(timeline::addSample)));
    }
  }

  /**
   * Schedules arrivals from {@code start}, and measures them for {@code duration} after {@code
   * warmUp}.
   */
  public void start(Instant start, Duration warmUp, Duration duration) {
    if (warmUp.plus(duration).compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "warm-up " + warmUp + " plus duration " + duration + " is longer than " + MAX_DURATION);
    }
    long nowNanos = System.nanoTime();
    long startNanos = nowNanos + Duration.between(Instant.now(), start).toNanos();
    if (audit != null && startNanos < nowNanos && settings.generatorCount() > 1) {
      audit = null;
      measurements.addWarning(
          "generator %d was ready %d ms after the start time, so its tables were not audited"
              .formatted(settings.generatorIndex(), (nowNanos - startNanos) / 1_000_000));
    }
    measurementStart = start.plus(warmUp);
    end = measurementStart.plus(duration);
    long measurementStartNanos = startNanos + warmUp.toNanos();
    threads.forEach(thread ->
        thread.start(
            Math.max(startNanos, nowNanos),
            measurementStartNanos,
            measurementStartNanos + duration.toNanos(),
            surgeFactor));
  }

  /** Multiplies the rate during the middle third of the measured time. Precedes {@link #start}. */
  public void setSurgeFactor(double factor) {
    if (!(factor > 0)) {
      throw new IllegalArgumentException("expected a positive surge factor; got " + factor);
    }
    surgeFactor = factor;
  }

  public SellerNames getSellerNames() {
    return sellerNames;
  }

  /**
   * Sends the newest of the requests that wait for a connection to {@code shard} first; -1 means no
   * shard. The oldest has only 2 s left before it is abandoned, so no write that takes longer would
   * ever succeed. Thread-safe.
   */
  public void setSlowShard(int shard) {
    slowShard.set(shard);
  }

  /** Ends the arrivals early. Thread-safe. */
  public void stopArrivals() {
    threads.forEach(GeneratorThread::stopArrivals);
  }

  /** Thread-safe. */
  public long getCompletedCount() {
    return completedCount.sum();
  }

  /** Returns the violations found so far. Thread-safe. */
  public Violations getViolations() {
    return measurements.getViolations();
  }

  /** Waits until every request has an outcome, audits the tables and returns the result. */
  public Measurements awaitMeasurements() throws InterruptedException {
    long measuredNanos =
        threads.stream().mapToLong(GeneratorThread::awaitCompletion).max().orElseThrow();
    pollers.forEach(ViewPoller::close);
    if (settings.generatorCount() > 1) {
      // By then every other generator's writes are acknowledged or counted as unknown.
      Thread.sleep(
          Duration.between(Instant.now(), end.plus(RequestTracker.ANSWER_TIMEOUT).plusSeconds(1)));
    }
    if (audit != null) {
      try {
        audit.addBalances(measurements);
      } catch (StatementException exception) {
        getViolations()
            .add(
                ViolationKind.NO_PROGRESS,
                "the audit after the run failed: " + exception.getMessage());
      }
    }
    threads.forEach(
        thread -> thread.addMeasurements(timeline, measurementStart.toEpochMilli(), measurements));
    timeline.addObservations(measurements);
    measurements.addToCounter(Metric.GENERATORS, 1);
    measurements.addToCounter(Metric.DECLARED_GENERATORS, settings.generatorCount());
    measurements.addToCounter(Metric.GENERATOR_SECONDS, Math.round(measuredNanos / 1e9));
    return measurements;
  }

  @Override
  public void close() {
    pollers.forEach(ViewPoller::close);
    threads.forEach(GeneratorThread::close);
    controlLoop.close();
  }
}
