package io.schemalog.protocol.transport;

import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * An event loop that runs only when its owner steps it, on a clock that only the owner advances.
 * Subclasses add connections.
 */
public class SteppedLoop implements EventLoop {
  private record Task(long deadlineNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::deadlineNanos).thenComparingLong(Task::order));
  private long nowNanos;
  private long wallOffsetMillis;
  private final DeadlineClock deadlineClock =
      new DeadlineClock(() -> nowNanos, () -> nowNanos / 1_000_000 + wallOffsetMillis);
  private long taskCount;

  /**
   * Runs the tasks that are due, but not those that they add, and returns whether there was any. If
   * the next task is due within a millisecond, as paced maintenance is, the clock moves to it
   * first.
   */
  public boolean runIteration() {
    if (!tasks.isEmpty() && tasks.peek().deadlineNanos() - nowNanos <= 1_000_000) {
      nowNanos = Math.max(nowNanos, tasks.peek().deadlineNanos());
    }
    long lastOrder = taskCount;
    boolean ran = false;
    while (!tasks.isEmpty()
        && tasks.peek().deadlineNanos() <= nowNanos
        && tasks.peek().order() <= lastOrder) {
      tasks.remove().action().run();
      ran = true;
    }
    return ran;
  }

  /** Runs every task that is due within {@code duration}, each at its own time. */
  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().deadlineNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.deadlineNanos());
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Moves the clock without running anything. */
  public void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Moves only the wall clock, as a suspension of the machine does. */
  public void stepWallClock(Duration step) {
    wallOffsetMillis += step.toMillis();
  }

  @Override
  public long getDeadlineClockNanos() {
    return deadlineClock.readNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    Task task = new Task(nowNanos + delay.toNanos(), ++taskCount, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    throw new UnsupportedOperationException("this loop has no peers");
  }
}
