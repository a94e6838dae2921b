package io.schemalog.router.routing.shard;

import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Backpressure for one loop. Each iteration starts a bounded number of calls, and then the loop
 * reads their responses, so a statement waits here only while the loop itself lags. The time that
 * servers take has no influence. See journal/overload.md.
 */
public final class Admission {
  public interface Statement {
    long getStartNanos();

    /** Routes the statement. */
    void start();

    /** Ends a statement that has waited too long for admission. */
    void shed();

    /** Runs a {@code step} whose caller could not turn an exception into the statement's reply. */
    void runGuarded(Runnable step);
  }

  /** More would share more packets, and lengthen the time for which started calls hold locks. */
  public static final int MAX_CALLS_PER_ITERATION = 1024;

  /** An iteration that starts this many calls takes about as long as a round trip. */
  private static final int LONG_ITERATION_CALL_COUNT = 64;

  /** A refusal costs about as much as an answer, so only a statement this late is refused. */
  public static final Duration MAX_WAIT = Duration.ofMillis(750);

  private final EventLoop loop;
  private final Queue<Statement> waiting = new ArrayDeque<>();
  private final Runnable endIterationTask = this::endIteration;
  private final Runnable startWaitingTask = this::startWaitingStatements;
  private int callCount;
  private int previousCallCount;

  public Admission(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts {@code statement}, now or after those that arrived before it, or refuses it. */
  public void admit(Statement statement) {
    if (waiting.isEmpty() && callCount < MAX_CALLS_PER_ITERATION) {
      statement.start();
    } else {
      waiting.add(statement);
    }
  }

  public void recordCall() {
    if (callCount++ == 0) {
      loop.executeAfterIteration(endIterationTask);
    }
  }

  /** Returns whether the loop itself may be the reason why a call is late. */
  boolean isLagging() {
    return Math.max(callCount, previousCallCount) >= LONG_ITERATION_CALL_COUNT;
  }

  private boolean hasBacklog() {
    return !waiting.isEmpty();
  }

  private void endIteration() {
    previousCallCount = callCount;
    callCount = 0;
    if (hasBacklog()) {
      // Runs after the next poll of the sockets.
      loop.execute(startWaitingTask);
    }
  }

  private void startWaitingStatements() {
    long oldestNanos = loop.nanoTime() - MAX_WAIT.toNanos();
    try {
      while (hasBacklog() && callCount < MAX_CALLS_PER_ITERATION) {
        Statement statement = waiting.remove();
        if (statement.getStartNanos() - oldestNanos < 0) {
          statement.shed();
        } else {
          statement.runGuarded(statement::start);
        }
      }
    } finally {
      if (hasBacklog() && callCount == 0) {
        endIteration();
      }
    }
  }
}
