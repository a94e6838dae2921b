package io.schemalog.server.storage;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Runs long tasks on the event loop in short slices, round-robin, so that a query waits for at most
 * one slice. Owned by the event loop.
 */
public final class SliceScheduler {
  /** The number of rows that a task should process in one step. */
  public static final int ROWS_PER_STEP = 16;

  private static final long SLICE_NANOS = 50_000;

  /** Ends a slice under a simulated clock, which does not advance while a task runs. */
  private static final int MAX_STEPS_PER_SLICE = 64;

  /** Work that is divided into steps of some tens of microseconds. */
  public interface Task {
    /** Runs one step and returns whether the task is finished. */
    boolean runStep();
  }

  private final EventLoop loop;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private boolean scheduled;

  public SliceScheduler(EventLoop loop) {
    this.loop = loop;
  }

  public void add(Task task) {
    tasks.add(task);
    scheduleSlice();
  }

  /** Runs the first step now, which finishes a task on a small table, and the others in slices. */
  public void start(Task task) {
    if (!task.runStep()) {
      add(task);
    }
  }

  public int taskCount() {
    return tasks.size();
  }

  private void scheduleSlice() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      // The loop polls its sockets before it runs a timer, but not between tasks from execute().
      loop.schedule(Duration.ZERO, this::runSlice);
    }
  }

  private void runSlice() {
    long deadline = loop.nanoTime() + SLICE_NANOS;
    for (int step = 0; step < MAX_STEPS_PER_SLICE && !tasks.isEmpty(); step++) {
      Task task = tasks.remove();
      if (!task.runStep()) {
        tasks.add(task);
      }
      if (loop.nanoTime() - deadline >= 0) {
        break;
      }
    }
    scheduled = false;
    scheduleSlice();
  }
}
