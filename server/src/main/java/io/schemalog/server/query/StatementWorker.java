package io.schemalog.server.query;

import io.schemalog.server.execution.PlanExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Where statements run that are too slow for the event loop. They take turns, a step at a time. A
 * step starts only when the loop has handled the one before, so only one statement at a time has
 * values that are not charged to the budget. Owned by the event loop.
 */
final class StatementWorker {
  private final Executor thread;
  private final PlanExecutor executor;

  /** The first is running. */
  private final Queue<Runnable> steps = new ArrayDeque<>();

  /** {@code executor} is confined to {@code thread}. */
  StatementWorker(Executor thread, PlanExecutor executor) {
    this.thread = thread;
    this.executor = executor;
  }

  /** Runs {@code step} on the thread, and then the task that it returns on {@code loop}. */
  void submitStep(Function<PlanExecutor, Runnable> step, Executor loop) {
    steps.add(() -> {
      Runnable continuation = step.apply(executor);
      loop.execute(() -> {
        continuation.run();
        steps.remove();
        if (!steps.isEmpty()) {
          thread.execute(steps.element());
        }
      });
    });
    if (steps.size() == 1) {
      thread.execute(steps.element());
    }
  }
}
