package io.schemalog.replication.member;

import io.schemalog.replication.storage.FileOperations;
import io.schemalog.replication.storage.SegmentLog;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a member's work and makes it fail-stop. Inputs only change state and request a step;
 * one step then writes, sends and applies for all of them. After a failed write or sync nothing is
 * known about the file, so the first exception stops the member. Owned by the event loop.
 */
final class MemberRuntime implements FileOperations, SegmentLog.SyncListener {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int NEAR_TIMER_MILLIS = 100;
  private static final int MAX_DEFERRED_INPUT_COUNT = 4096;

  final MemberEnvironment environment;

  private final LongSupplier step;
  private final Consumer<Exception> failureListener;
  private final ArrayDeque<Runnable> deferredInputs = new ArrayDeque<>();
  private int pendingOperationCount;
  private boolean stepRequested;
  private long timerDeadlineMillis = NO_DEADLINE;
  private volatile boolean stopped;

  /**
   * Creates a running instance.
   *
   * @param step does all pending work and returns the time at which it must run again
   */
  MemberRuntime(
      MemberEnvironment environment, LongSupplier step, Consumer<Exception> failureListener) {
    this.environment = environment;
    this.step = step;
    this.failureListener = failureListener;
  }

  long nowMillis() {
    return environment.monotonicMillis();
  }

  void stop() {
    stopped = true;
  }

  void requestStep() {
    if (!stepRequested) {
      stepRequested = true;
      environment.execute(() -> runGuarded(this::runStep));
    }
  }

  /**
   * Runs {@code input} after the pending file operations, unless the member has stopped, and then
   * requests a step.
   */
  void handleInput(Runnable input) {
    if (pendingOperationCount > 0) {
      deferredInputs.add(input);
    } else {
      runGuarded(input);
      requestStep();
    }
  }

  /** Returns whether a hung disk has deferred so many inputs that messages should be dropped. */
  boolean isInputQueueFull() {
    return deferredInputs.size() >= MAX_DEFERRED_INPUT_COUNT;
  }

  @Override
  public void submit(Runnable operation, Runnable continuation) {
    pendingOperationCount++;
    submit(
        environment.fileExecutor(),
        () -> {
          operation.run();
          post(() -> finishOperation(continuation));
          return null;
        });
  }

  private void finishOperation(Runnable continuation) {
    pendingOperationCount--;
    continuation.run();
    while (pendingOperationCount == 0 && !deferredInputs.isEmpty()) {
      runGuarded(deferredInputs.removeFirst());
    }
    requestStep();
  }

  /** Runs {@code task} on the event loop. Thread-safe. */
  void post(Runnable task) {
    environment.execute(() -> runGuarded(task));
  }

  /** Runs {@code task} on {@code executor}, and the action that it returns, if any, as an input. */
  void submit(Executor executor, Callable<@Nullable Runnable> task) {
    executor.execute(() -> {
      if (stopped) {
        return;
      }
      try {
        Runnable action = task.call();
        if (action != null) {
          environment.execute(() -> handleInput(action));
        }
      } catch (Exception e) {
        environment.execute(() -> fail(e));
      } catch (OutOfMemoryError e) {
        environment.execute(() -> fail(new IllegalStateException("out of memory", e)));
      }
    });
  }

  @Override
  public void submitSync(SegmentLog.Sync sync) {
    submit(environment.syncExecutor(), () -> sync.perform() ? () -> {} : null);
  }

  @Override
  public void wakeUp() {
    environment.execute(this::requestStep);
  }

  void submitToBackground(Callable<@Nullable Runnable> task) {
    submit(environment.backgroundExecutor(), task);
  }

  private void runGuarded(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  private void fail(Exception cause) {
    if (!stopped) {
      stopped = true;
      failureListener.accept(cause);
    }
  }

  /** A distant timer is kept when its deadline moves later, so a follower rarely sets one. */
  private void runStep() {
    stepRequested = false;
    if (pendingOperationCount > 0) {
      return;
    }
    long deadlineMillis = step.getAsLong();
    if (deadlineMillis < timerDeadlineMillis
        || (deadlineMillis > timerDeadlineMillis
            && deadlineMillis != NO_DEADLINE
            && timerDeadlineMillis - nowMillis() < NEAR_TIMER_MILLIS)) {
      timerDeadlineMillis = deadlineMillis;
      environment.setTimer(Math.max(0, deadlineMillis - nowMillis()), this::onTimer);
    }
  }

  private void onTimer() {
    timerDeadlineMillis = NO_DEADLINE;
    requestStep();
  }
}
