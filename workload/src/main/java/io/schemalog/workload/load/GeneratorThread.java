package io.schemalog.workload.load;

import static java.util.Objects.requireNonNull;

import io.schemalog.monitoring.PollScheduler;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.TimeSlice;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Submits requests at their arrival times, whatever has been answered. Its loop owns all state.
 *
 * <p>A request runs the same code during the warm-up and after it. A branch on that would
 * deoptimize the loop just as the measurement starts.
 */
final class GeneratorThread implements AutoCloseable {
  private static final long TIMEOUT_CHECK_MILLIS = 100;

  /** Bounds the time without I/O when the thread is behind its schedule. */
  private static final int MAX_ARRIVALS_PER_TASK = 64;

  private static final double MAX_CPU_SHARE = 0.85;
  private static final long MAX_P99_SEND_DELAY_MICROS = 1_000;

  private final IoThread loop = new IoThread("mysql-client");
  private final Measurements measurements = new Measurements();
  private final Histogram sendDelays = measurements.getHistogram(Metric.SEND_DELAY);
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final Runnable submitTask = this::submitDueOperations;
  private final LoadContext context;
  private final OperationSource source;
  private final RequestTracker tracker;
  private final WriteLedger ledger;
  private final Consumer<CompletedOperation> listener;
  private @Nullable LatencyLog latencies;
  private long startNanos;
  private long measurementStartNanos;
  private long nextArrivalNanos;
  private long endNanos;
  private long surgeNanos;
  private double surgeFactor;
  private long startCpuNanos;
  private long cpuNanos;
  private long answerCount;
  private boolean stopped;

  GeneratorThread(
      LoadContext context, SplittableRandom random, Consumer<CompletedOperation> listener) {
    this.context = context;
    this.listener = listener;
    this.source = new OperationSource(context.dataset(), context.settings(), random);
    this.tracker = new RequestTracker(loop, context, source, measurements, this::record);
    this.ledger = new WriteLedger(context.dataset().getTables().size());
  }

  void openConnections() {
    TimeSlice.shorten(loop.getNettyLoop());
    // A late send or read counts as latency, so the interval hides nothing.
    PollScheduler.addThread(loop);
    tracker.openConnections().join();
  }

  void start(long startNanos, long measurementStartNanos, long endNanos, double surgeFactor) {
    loop.getNettyLoop()
        .execute(() -> {
          this.startNanos = startNanos;
          this.measurementStartNanos = measurementStartNanos;
          this.endNanos = endNanos;
          this.surgeFactor = surgeFactor;
          surgeNanos = (endNanos - measurementStartNanos) / 3;
          latencies =
              new LatencyLog(
                  startNanos, measurementStartNanos, context.settings().changingTableCount());
          nextArrivalNanos = startNanos;
          // The first call loads classes.
          resetMeasurement();
          loop.getNettyLoop()
              .schedule(
                  this::resetMeasurement,
                  measurementStartNanos - System.nanoTime(),
                  TimeUnit.NANOSECONDS);
          submitDueOperations();
          loop.getNettyLoop()
              .scheduleWithFixedDelay(
                  this::checkProgress, 0, TIMEOUT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        });
  }

  /** Moves the end of the arrivals to now, unless it has passed. */
  void stopArrivals() {
    loop.getNettyLoop().execute(() -> endNanos = Math.min(endNanos, System.nanoTime()));
  }

  /** Waits until every request has an outcome, and returns the measured duration in nanoseconds. */
  long awaitCompletion() {
    drained.join();
    return Math.max(1, endNanos - measurementStartNanos);
  }

  /** Valid after {@link #awaitCompletion}. */
  void addMeasurements(
      ShardTimeline timeline, long measurementStartEpochMillis, Measurements target) {
    requireNonNull(latencies).addHistograms(timeline, measurementStartEpochMillis, target);
    ledger.addBalances(context.dataset().getTables(), target);
    target.addAll(measurements);
    target.addToCounter(Metric.ANSWERS, answerCount);
    target.addToCounter(Metric.FAILURES, 0);
    target.addToCounter(Metric.GENERATOR_CPU_MICROS, cpuNanos / 1000);
    double cpuShare = (double) cpuNanos / awaitCompletion();
    long sendDelayMicros = sendDelays.getValueAtPercentile(99);
    if (cpuShare > MAX_CPU_SHARE || sendDelayMicros > MAX_P99_SEND_DELAY_MICROS) {
      target.addWarning(
          "generator %d is a bottleneck: a thread used %.0f%% of a core and its p99 send delay was %d us"
              .formatted(context.settings().generatorIndex(), cpuShare * 100, sendDelayMicros));
    }
  }

  private void resetMeasurement() {
    sendDelays.reset();
    measurements.getHistogram(Metric.ATTEMPTS).reset();
    startCpuNanos = readCpuNanos();
  }

  private void submitDueOperations() {
    long nowNanos = System.nanoTime();
    for (int count = 0;
        count < MAX_ARRIVALS_PER_TASK && nextArrivalNanos <= Math.min(nowNanos, endNanos);
        count++) {
      sendDelays.recordValue((nowNanos - nextArrivalNanos) / 1000);
      Operation operation = source.drawOperation(nextArrivalNanos - startNanos);
      operation.intendedNanos = nextArrivalNanos;
      tracker.submit(operation);
      boolean surging = (nextArrivalNanos - measurementStartNanos) / Math.max(1, surgeNanos) == 1;
      nextArrivalNanos +=
          (long)
              (source.drawIntervalNanos(nextArrivalNanos - startNanos)
                  / (surging ? surgeFactor : 1));
      nowNanos = System.nanoTime();
    }
    if (nextArrivalNanos > endNanos) {
      stopped = true;
      cpuNanos = readCpuNanos() - startCpuNanos;
    } else {
      // A delay of 1 ns, unlike 0, lets the loop poll its sockets first.
      loop.getNettyLoop()
          .schedule(submitTask, Math.max(1, nextArrivalNanos - nowNanos), TimeUnit.NANOSECONDS);
    }
  }

  private void checkProgress() {
    tracker.enforceTimeouts();
    if (stopped && tracker.getUnfinishedCount() == 0) {
      tracker.closeConnections();
      drained.complete(null);
    }
  }

  private void record(CompletedOperation operation) {
    ledger.record(operation);
    requireNonNull(latencies).record(operation);
    switch (operation.outcome()) {
      case SUCCEEDED -> answerCount++;
      case FAILED -> measurements.addToCounter(Metric.FAILURES, 1);
      case POOL_TIMEOUT -> measurements.addToCounter(Metric.POOL_TIMEOUTS, 1);
      case UNKNOWN -> {
        measurements.addToCounter(Metric.FAILURES, 1);
        measurements.addToCounter(Metric.UNKNOWN_WRITES, 1);
      }
    }
    listener.accept(operation);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public void close() {
    loop.close();
  }
}
