package io.schemalog.router.metadata;

import com.sun.management.ThreadMXBean;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a router's {@link MetadataQuery}s, one at a time, on a thread of its own. The thread and the
 * engine start with the first query. Thread-safe.
 */
public final class MetadataService {
  private static final int MAX_QUEUED_QUERIES = 1024;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(5);

  /**
   * The bounds on one query. What it has allocated includes garbage, so that alone does not stop
   * it: the heap must be filling too.
   *
   * @param timeout from submission, so it includes the time in the queue
   * @param maxResultBytes also what a query may allocate however full the heap is
   * @param maxUsedHeapBytes the use of the process's heap at which a larger query is cancelled
   */
  public record Limits(Duration timeout, long maxResultBytes, long maxUsedHeapBytes) {
    public static Limits forHeap(Duration timeout, long heapBytes) {
      return new Limits(timeout, heapBytes / 16, heapBytes * 6 / 10);
    }
  }

  private final Limits limits;
  private final ThreadPoolExecutor worker;

  /** Owned by the worker. */
  private @Nullable MetadataEngine engine;

  public MetadataService(String threadName, Limits limits) {
    this.limits = limits;
    this.worker =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_QUERIES),
            Thread.ofPlatform().name(threadName).daemon().factory());
    worker.allowCoreThreadTimeOut(true);
  }

  /** Starts {@code query}. The future fails with an {@link SqlException} if it is refused. */
  public CompletableFuture<MetadataResult> submit(
      MetadataQuery query,
      @Nullable Object[] arguments,
      Collation connectionCollation,
      SchemaSnapshot snapshot) {
    long deadlineNanos = System.nanoTime() + limits.timeout().toNanos();
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            if (System.nanoTime() - deadlineNanos > 0) {
              throw createOverloadError();
            }
            String sql = query.translate(snapshot.databaseName(), arguments, connectionCollation);
            return execute(sql, snapshot, deadlineNanos);
          },
          worker);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(createOverloadError());
    }
  }

  private MetadataResult execute(String sql, SchemaSnapshot snapshot, long deadlineNanos) {
    MetadataEngine current = engine == null ? new MetadataEngine() : engine;
    engine = current;
    QueryContext context = new QueryContext(snapshot, limits.maxResultBytes());
    Watchdog watchdog = new Watchdog(current, context, deadlineNanos);
    Thread.startVirtualThread(watchdog);
    try {
      return current.execute(sql, context);
    } finally {
      // A cancellation that arrived too late for this query must not reach the next one.
      if (watchdog.stop()) {
        engine = null;
        current.close();
      }
    }
  }

  private static SqlException createOverloadError() {
    return new SqlException(
        SqlError.OVERLOADED, "Too many information_schema queries are waiting on this router");
  }

  /** Cancels the query of the thread that creates it, once that exceeds a limit. */
  private final class Watchdog implements Runnable {
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final long threadId = Thread.currentThread().threadId();
    private final long initialAllocatedBytes = threads.getCurrentThreadAllocatedBytes();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final MetadataEngine watchedEngine;
    private final QueryContext context;
    private final long deadlineNanos;
    private boolean hasCancelled;

    Watchdog(MetadataEngine watchedEngine, QueryContext context, long deadlineNanos) {
      this.watchedEngine = watchedEngine;
      this.context = context;
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public void run() {
      try {
        while (!stopped.await(WATCHDOG_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          checkLimits();
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Returns whether the query was cancelled. After this call it no longer can be. */
    synchronized boolean stop() {
      stopped.countDown();
      return hasCancelled;
    }

    private void checkLimits() {
      Runtime runtime = Runtime.getRuntime();
      if (System.nanoTime() - deadlineNanos > 0) {
        cancel("did not finish within " + limits.timeout().toMillis() + " ms");
      } else if (runtime.totalMemory() - runtime.freeMemory() > limits.maxUsedHeapBytes()
          && threads.getThreadAllocatedBytes(threadId) - initialAllocatedBytes
              > limits.maxResultBytes()) {
        cancel("needs more memory than the router has free");
      }
    }

    private synchronized void cancel(String reason) {
      if (stopped.getCount() > 0) {
        hasCancelled = true;
        context.cancel(
            new SqlException(
                SqlError.LIMIT_EXCEEDED,
                "The information_schema query " + reason + "; restrict it by TABLE_NAME"));
        watchedEngine.cancel();
      }
    }
  }
}
