package io.schemalog.server.storage.tree;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Runs long tasks on the event loop in short slices, round-robin, so that a query waits for at most
 * one slice. While the server has queries, maintenance gets up to half of the time, less if no core
 * is spare, and the collections that it causes may pause queries for 1/200 of the time; see
 * journal/ddl-and-unchanged-tables.md. Owned by the event loop.
 */
public final class SliceScheduler {
  /** The number of rows that a task should process in one step. */
  public static final int ROWS_PER_STEP = 16;

  /** Keeps the queries that such a collection delays beyond the 99th percentile. */
  private static final int PAUSE_PER_COLLECTION_TIME = 200;

  /** A slice that is this long was preempted: other threads need the core. */
  private static final long PREEMPTED_SLICE_NANOS = 500_000;

  private static final int PAUSE_PER_PREEMPTED_TIME = 10;

  /** Bounds the pause after a full collection, or after a stall of the whole process. */
  private static final long MAX_PAUSE_NANOS = 2_000_000_000;

  /** A query waits for one slice before it is read, and for one before its response is sent. */
  private static final long SLICE_NANOS = 25_000;

  private static final long MAINTENANCE_SLICE_NANOS = 50_000;
  private static final long BUSY_NANOS = 100_000_000;

  /** Ends a slice under a simulated clock, which does not advance while a task runs. */
  private static final int MAX_STEPS_PER_SLICE = 64;

  /** Work that is divided into steps of some tens of microseconds. */
  public interface Task {
    /** Runs one step and returns whether the task is finished. */
    boolean runStep();
  }

  private final EventLoop loop;
  private final LongSupplier usedHeapBytes;
  private final int speed;
  private final TaskQueue awaitedTasks = new TaskQueue(false);
  private final TaskQueue maintenanceTasks = new TaskQueue(true);
  private boolean queried;
  private long busyUntilNanos;

  /**
   * Creates a scheduler that takes a decrease of {@code usedHeapBytes} during a slice for a
   * collection, and divides the pauses of maintenance by {@code speed}.
   */
  public SliceScheduler(EventLoop loop, LongSupplier usedHeapBytes, int speed) {
    this.loop = loop;
    this.usedHeapBytes = usedHeapBytes;
    this.speed = speed;
    this.busyUntilNanos = loop.nanoTime();
  }

  /** Adds a task that a statement waits for. */
  public void add(Task task) {
    awaitedTasks.add(task);
  }

  /** Runs the first step now, which finishes a task on a small table, and the others in slices. */
  public void startMaintenance(Task task) {
    if (!task.runStep()) {
      addMaintenance(task);
    }
  }

  /** Adds a task that yields to queries. */
  public void addMaintenance(Task task) {
    maintenanceTasks.add(task);
  }

  public void recordQuery() {
    queried = true;
  }

  /** Returns whether the server has had a query recently. */
  public boolean isBusy() {
    long nowNanos = loop.nanoTime();
    if (queried) {
      queried = false;
      busyUntilNanos = nowNanos + BUSY_NANOS;
    }
    return nowNanos - busyUntilNanos < 0;
  }

  public int taskCount() {
    return awaitedTasks.tasks.size() + maintenanceTasks.tasks.size();
  }

  private final class TaskQueue {
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final boolean paced;
    private boolean scheduled;

    TaskQueue(boolean paced) {
      this.paced = paced;
    }

    void add(Task task) {
      tasks.add(task);
      scheduleSlice(0);
    }

    private void scheduleSlice(long pauseNanos) {
      if (!scheduled && !tasks.isEmpty()) {
        scheduled = true;
        // The loop polls its sockets before it runs a timer, but not between tasks from execute().
        loop.schedule(Duration.ofNanos(paced && isBusy() ? pauseNanos / speed : 0), this::runSlice);
      }
    }

    private void runSlice() {
      long startBytes = paced ? usedHeapBytes.getAsLong() : 0;
      long startNanos = loop.nanoTime();
      long deadline = startNanos + (paced ? MAINTENANCE_SLICE_NANOS : SLICE_NANOS);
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
      scheduleSlice(paced ? computePauseNanos(loop.nanoTime() - startNanos, startBytes) : 0);
    }

    private long computePauseNanos(long sliceNanos, long startBytes) {
      if (sliceNanos < PREEMPTED_SLICE_NANOS) {
        return Math.max(sliceNanos, MAINTENANCE_SLICE_NANOS);
      }
      boolean collected = usedHeapBytes.getAsLong() < startBytes;
      return Math.min(
          MAX_PAUSE_NANOS,
          sliceNanos * (collected ? PAUSE_PER_COLLECTION_TIME : PAUSE_PER_PREEMPTED_TIME));
    }
  }
}
