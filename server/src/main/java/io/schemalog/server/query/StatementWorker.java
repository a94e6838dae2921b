package io.schemalog.server.query;

import io.schemalog.server.execution.PlanExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Where statements run that are too slow for the event loop. They take turns, a step at a time. A
 * step starts only when the loop has handled the one before, so only one statement at a time has
 * values that are not charged to the budget. Owned by the event loop.
 */
final class StatementWorker {
  private final Executor thread;
  private final PlanExecutor executor;

  private final Queue<Step> steps = new ArrayDeque<>();
  private boolean running;

  /** {@code executor} is confined to {@code thread}. */
  StatementWorker(Executor thread, PlanExecutor executor) {
    this.thread = thread;
    this.executor = executor;
  }

  /**
   * Runs {@code action} on the thread, and then the task that it returns on {@code loop}. The step
   * is dropped if {@code tryDefer}, which the loop calls when the thread is free, returns true.
   */
  void submitStep(
      BooleanSupplier tryDefer, Function<PlanExecutor, Runnable> action, Executor loop) {
    steps.add(new Step(tryDefer, action));
    startNextStep(loop);
  }

  private void startNextStep(Executor loop) {
    while (!running && !steps.isEmpty()) {
      Step step = steps.remove();
      if (!step.tryDefer().getAsBoolean()) {
        running = true;
        thread.execute(() -> {
          Runnable continuation = step.action().apply(executor);
          loop.execute(() -> {
            continuation.run();
            running = false;
            startNextStep(loop);
          });
        });
      }
    }
  }

  private record Step(BooleanSupplier tryDefer, Function<PlanExecutor, Runnable> action) {}
}
