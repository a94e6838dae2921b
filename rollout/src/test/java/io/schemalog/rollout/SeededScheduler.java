package io.schemalog.rollout;

import io.schemalog.rollout.context.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Runs threads one at a time in simulated time. Whenever one blocks, the seed selects the next, so
 * a run can be repeated.
 */
public final class SeededScheduler {
  private static final long TIME_LIMIT_NANOS = Duration.ofHours(1).toNanos();

  /** The threads of one process, which can be suspended together. */
  public final class SimulatedProcess implements Scheduler {
    private long resumeNanos;

    void suspend(Duration duration) {
      resumeNanos = Math.max(resumeNanos, nowNanos + duration.toNanos());
    }

    void kill() {
      resumeNanos = Long.MAX_VALUE;
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public Instant now() {
      return Instant.EPOCH.plusNanos(nowNanos);
    }

    @Override
    public void startThread(String name, Runnable action) {
      Task task = new Task(this);
      tasks.add(task);
      Thread.ofVirtual().name(name).start(() -> runTask(task, action));
    }

    @Override
    public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
      requireRunning();
      Task task = runningTask;
      task.awaited = future;
      task.wakeNanos = nowNanos + Math.max(0, timeout.toNanos());
      schedulerTurn.release();
      task.turn.acquireUninterruptibly();
      requireRunning();
      return future.isDone();
    }
  }

  private static final class Task {
    final SimulatedProcess process;
    final Semaphore turn = new Semaphore(0);
    CompletableFuture<?> awaited = CompletableFuture.completedFuture(null);
    long wakeNanos;

    Task(SimulatedProcess process) {
      this.process = process;
    }

    long getRunnableNanos() {
      return Math.max(process.resumeNanos, awaited.isDone() ? 0 : wakeNanos);
    }
  }

  private final Random random;
  private final List<Task> tasks = new ArrayList<>();
  private final Semaphore schedulerTurn = new Semaphore(0);
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Task runningTask = new Task(new SimulatedProcess());
  private long nowNanos;
  private boolean stopped;

  SeededScheduler(Random random) {
    this.random = random;
  }

  /** Runs until {@code main} returns or any thread fails, and then ends all threads. */
  void run(SimulatedProcess process, Runnable main) {
    process.startThread(
        "main",
        () -> {
          main.run();
          result.complete(null);
        });
    while (!result.isDone()) {
      nowNanos =
          Math.max(nowNanos, tasks.stream().mapToLong(Task::getRunnableNanos).min().orElseThrow());
      if (nowNanos > TIME_LIMIT_NANOS) {
        result.completeExceptionally(new AssertionError("no result within the time limit"));
        break;
      }
      List<Task> runnable =
          tasks.stream().filter(task -> task.getRunnableNanos() <= nowNanos).toList();
      resumeTask(runnable.get(random.nextInt(runnable.size())));
    }
    stopped = true;
    while (!tasks.isEmpty()) {
      resumeTask(tasks.getFirst());
    }
    if (result.isCompletedExceptionally()) {
      throw new AssertionError(result.exceptionNow().toString(), result.exceptionNow());
    }
  }

  private void resumeTask(Task task) {
    runningTask = task;
    task.turn.release();
    schedulerTurn.acquireUninterruptibly();
  }

  private void runTask(Task task, Runnable action) {
    task.turn.acquireUninterruptibly();
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    } finally {
      tasks.remove(task);
      schedulerTurn.release();
    }
  }

  private void requireRunning() {
    if (stopped) {
      throw new CancellationException("the simulation has ended");
    }
  }
}
