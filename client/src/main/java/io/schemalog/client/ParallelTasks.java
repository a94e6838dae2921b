package io.schemalog.client;

import io.schemalog.protocol.rpc.Futures;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs blocking tasks, such as those of several {@link BlockingSession}s, side by side. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Runs {@code task} for each index below {@code taskCount}, waits for all and rethrows a failure.
   */
  public static void runInParallel(int taskCount, IntConsumer task) {
    Futures.forEachConcurrently(
        IntStream.range(0, taskCount).boxed().toList(), Math.max(1, taskCount), task::accept);
  }
}
