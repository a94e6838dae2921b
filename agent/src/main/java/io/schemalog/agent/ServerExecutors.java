package io.schemalog.agent;

import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One server's three threads beside its event loop. Each runs its tasks in order, and exists only
 * while it has had some recently. Servers share none, so one's slow disk or scan delays no other.
 */
final class ServerExecutors {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /** How many of a process's servers may run background tasks, and statements, at a time. */
  record Limits(Semaphore backgroundPermits, Semaphore workerPermits) {
    Limits(int permitCount) {
      this(new Semaphore(permitCount, true), new Semaphore(permitCount, true));
    }
  }

  private final Limits limits;
  private final Consumer<Throwable> failureHandler;
  private final ThreadPoolExecutor sync;
  private final ThreadPoolExecutor background;
  private final ThreadPoolExecutor worker;

  /** {@code failureHandler} gets what a task throws, on that task's thread. */
  ServerExecutors(NodeName server, Limits limits, Consumer<Throwable> failureHandler) {
    this.limits = limits;
    this.failureHandler = failureHandler;
    sync = createExecutor("log-sync-" + server);
    background = createExecutor("background-" + server);
    worker = createExecutor("statement-worker-" + server);
  }

  Executor getSyncExecutor() {
    return sync;
  }

  Executor getBackgroundExecutor() {
    return limitConcurrency(background, limits.backgroundPermits());
  }

  Executor getWorkerExecutor() {
    return limitConcurrency(worker, limits.workerPermits());
  }

  /** Drops further tasks, and returns whether the queued ones finished within {@code timeout}. */
  boolean shutDown(Duration timeout) throws InterruptedException {
    List<ThreadPoolExecutor> executors = List.of(sync, background, worker);
    executors.forEach(ThreadPoolExecutor::shutdown);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (ThreadPoolExecutor executor : executors) {
      if (!executor.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    }
    return true;
  }

  private static Executor limitConcurrency(Executor executor, Semaphore permits) {
    return task ->
        executor.execute(() -> {
          permits.acquireUninterruptibly();
          try {
            task.run();
          } finally {
            permits.release();
          }
        });
  }

  private ThreadPoolExecutor createExecutor(String threadName) {
    return new ThreadPoolExecutor(
        0,
        1,
        IDLE_TIMEOUT.toSeconds(),
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform()
            .name(threadName)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> failureHandler.accept(failure))
            .factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
