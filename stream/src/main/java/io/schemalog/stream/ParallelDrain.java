package io.schemalog.stream;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Handles ready deliveries on the calling thread, which further threads join only while more shards
 * are ready. A reader that is current therefore hands nothing to another thread. Used once.
 */
final class ParallelDrain {
  /** No delivery is started after this time, so that the caller can store its checkpoint. */
  private static final Duration MAX_DURATION = Duration.ofMillis(100);

  private final Queue<DeliveryQueue> readyQueues;
  private final Executor executor;
  private final int workerCount;
  private final Semaphore idleWorkers;
  private final Predicate<DeliveryQueue> handler;
  private final long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
  private volatile boolean stopped;

  /** {@code handler} handles one delivery, returns whether to continue, and does not throw. */
  ParallelDrain(
      Queue<DeliveryQueue> readyQueues,
      Executor executor,
      int threadCount,
      Predicate<DeliveryQueue> handler) {
    this.readyQueues = readyQueues;
    this.executor = executor;
    this.workerCount = threadCount - 1;
    this.idleWorkers = new Semaphore(workerCount);
    this.handler = handler;
  }

  /** Starts with the claimed queue {@code first}, and returns when no handler is running. */
  void run(DeliveryQueue first) {
    drain(first);
    stopped = true;
    idleWorkers.acquireUninterruptibly(workerCount);
  }

  private void drain(@Nullable DeliveryQueue first) {
    for (DeliveryQueue queue = first; queue != null; queue = claimNext()) {
      if (!readyQueues.isEmpty() && idleWorkers.tryAcquire()) {
        executor.execute(() -> {
          drain(claimNext());
          idleWorkers.release();
        });
      }
      if (!handler.test(queue)) {
        stopped = true;
      }
    }
  }

  private @Nullable DeliveryQueue claimNext() {
    return stopped || System.nanoTime() - deadlineNanos > 0 ? null : readyQueues.poll();
  }
}
