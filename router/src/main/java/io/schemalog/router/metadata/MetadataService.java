package io.schemalog.router.metadata;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does a router's work on metadata away from its query loops. Threads and {@link EngineProcess}es
 * start on demand and end when idle. Thread-safe.
 */
public final class MetadataService {
  /** Two, so that one runaway query delays no other. */
  private static final int ENGINE_COUNT = 2;

  private static final int MAX_QUEUED_QUERIES = 4096;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /**
   * The bounds on one query.
   *
   * @param timeout of the wait in the queue, and again of the execution. Were it shared, an
   *     overload would leave each query a moment, and end an engine for each.
   * @param heapBytes of each engine
   */
  public record Limits(Duration timeout, long maxResultBytes, long heapBytes) {
    private static final long MIN_HEAP_BYTES = 64 << 20;

    public static Limits forHeap(Duration timeout, long routerHeapBytes) {
      long heapBytes = Math.max(routerHeapBytes / ENGINE_COUNT, MIN_HEAP_BYTES);
      return new Limits(timeout, routerHeapBytes / 16, heapBytes);
    }
  }

  private final Limits limits;
  private final Executor queryExecutor;
  private final Executor showExecutor;

  /** The most recently used first, so that the second engine runs only for concurrent queries. */
  private final Deque<EngineProcess> idleEngines = new ConcurrentLinkedDeque<>();

  public MetadataService(String threadName, Limits limits) {
    this.limits = limits;
    this.queryExecutor = createExecutor(threadName, ENGINE_COUNT);
    this.showExecutor = createExecutor(threadName + "-show", 1);
  }

  private static Executor createExecutor(String threadName, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_QUERIES),
            Thread.ofPlatform().name(threadName).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** Starts {@code query}. The future fails with an {@link SqlException} if it is refused. */
  public CompletableFuture<MetadataResult> submit(
      MetadataQuery query,
      @Nullable Object[] values,
      Collation connectionCollation,
      SchemaSnapshot snapshot) {
    return enqueue(
        queryExecutor,
        () -> {
          List<Argument> arguments = Arrays.stream(values).map(Argument::of).toList();
          EngineProcess engine = acquireEngine();
          try {
            return engine.execute(query.getSql(), arguments, connectionCollation, snapshot);
          } finally {
            idleEngines.addFirst(engine);
          }
        });
  }

  /** Starts {@code show}, which needs no engine, and whose cost the size of the schema bounds. */
  public CompletableFuture<MetadataResult> submit(Supplier<MetadataResult> show) {
    return enqueue(showExecutor, show);
  }

  private CompletableFuture<MetadataResult> enqueue(
      Executor executor, Supplier<MetadataResult> task) {
    long submittedNanos = System.nanoTime();
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            if (System.nanoTime() - submittedNanos > limits.timeout().toNanos()) {
              throw createOverloadError();
            }
            return task.get();
          },
          executor);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(createOverloadError());
    }
  }

  private EngineProcess acquireEngine() {
    for (EngineProcess engine; (engine = idleEngines.pollFirst()) != null; ) {
      if (engine.tryAcquire()) {
        return engine;
      }
    }
    return new EngineProcess(limits);
  }

  private static SqlException createOverloadError() {
    return new SqlException(
        SqlError.OVERLOADED, "Too many metadata queries are waiting on this router");
  }
}
