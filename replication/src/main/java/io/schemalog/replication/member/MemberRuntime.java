package io.schemalog.replication.member;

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
final class MemberRuntime {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int NEAR_TIMER_MILLIS = 100;

  final MemberEnvironment environment;

  private final LongSupplier step;
  private final Consumer<Exception> failureListener;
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

  /** Runs {@code input} unless the member has stopped, and then requests a step. */
  void handleInput(Runnable input) {
    runGuarded(input);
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
    long deadlineMillis = step.getAsLong();
    if (deadlineMillis < timerDeadlineMillis
        || (deadlineMillis > timerDeadlineMillis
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
