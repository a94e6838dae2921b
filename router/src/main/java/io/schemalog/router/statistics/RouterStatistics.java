package io.schemalog.router.statistics;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.transport.EventLoop;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** The recorders of a router's query loops, and the thread that aggregates them. Thread-safe. */
public final class RouterStatistics {
  /** The statistics may take this fraction of the heap. */
  private static final int HEAP_DIVISOR = 16;

  /** A loop never waits for the aggregating thread: beyond this backlog, it drops its batches. */
  private static final int MAX_QUEUED_BATCH_COUNT = 32;

  private final String router;
  private final Executor thread;
  private final StatementAggregator aggregator;
  private final ErrorMetrics errors = new ErrorMetrics();
  private final List<StatementRecorder> recorders = new CopyOnWriteArrayList<>();
  private final Queue<SampleBatch> freeBatches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBatchCount = new AtomicInteger();
  private final LongAdder droppedCount = new LongAdder();

  public RouterStatistics(String router, long heapBytes) {
    this.router = router;
    this.thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name(router + "-statistics").daemon().factory());
    this.aggregator = new StatementAggregator(router, heapBytes / HEAP_DIVISOR, System::nanoTime);
  }

  /** Returns a recorder that {@code loop} owns. */
  public StatementRecorder createRecorder(EventLoop loop) {
    StatementRecorder recorder = new StatementRecorder(loop, errors, this::exchangeBatch);
    recorders.add(recorder);
    return recorder;
  }

  public void register(MetricRegistry registry) {
    errors.register(registry);
  }

  /** The response includes every statement whose reply was sent before this call. */
  public CompletableFuture<RouterResponse> handleRequest(RouterRequest.StatisticsRequest request) {
    return switch (request) {
      case RouterRequest.GetStatements(StatementQuery query) ->
          flushRecorders(recorder -> recorder.listRunning(query, router))
              .thenApplyAsync(
                  running ->
                      new RouterResponse.Statements(
                          aggregator.createReport(
                              query,
                              running.stream().flatMap(List::stream).toList(),
                              droppedCount.sum())),
                  thread);
      case RouterRequest.GetShardTraffic(List<String> tables, List<Long> agesMillis) -> {
        long nowNanos = System.nanoTime();
        long[] boundaryNanos =
            agesMillis.stream().mapToLong(age -> nowNanos - age * 1_000_000).toArray();
        Set<String> names = Set.copyOf(tables);
        yield flushRecorders(recorder -> recorder.countLongRunning(names))
            .thenApplyAsync(
                counts -> {
                  List<ShardTraffic> intervals = aggregator.collectTraffic(names, boundaryNanos);
                  counts.forEach(intervals.getLast()::addLongRunning);
                  return new RouterResponse.Traffic(intervals);
                },
                thread);
      }
    };
  }

  /** Completes with the results of {@code reader}, once each loop has queued its batch. */
  private <T> CompletableFuture<List<T>> flushRecorders(Function<StatementRecorder, T> reader) {
    List<CompletableFuture<T>> results =
        recorders.stream()
            .map(recorder ->
                CompletableFuture.supplyAsync(
                    () -> {
                      recorder.flush();
                      return reader.apply(recorder);
                    },
                    recorder.getLoop()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  private SampleBatch exchangeBatch(SampleBatch filled) {
    if (queuedBatchCount.get() >= MAX_QUEUED_BATCH_COUNT) {
      droppedCount.add(filled.size);
      filled.clear();
      return filled;
    }
    queuedBatchCount.incrementAndGet();
    thread.execute(() -> {
      try {
        aggregator.addBatch(filled);
      } finally {
        filled.clear();
        if (freeBatches.size() < recorders.size()) {
          freeBatches.add(filled);
        }
        queuedBatchCount.decrementAndGet();
      }
    });
    SampleBatch free = freeBatches.poll();
    return free == null ? new SampleBatch() : free;
  }
}
