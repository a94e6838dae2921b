package io.schemalog.server.query;

import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the total work of the steps that statements run on arrival, outside a slice. One read from
 * a socket can deliver hundreds of statements, and the loop answers no peer until it has started
 * them all. Work is in the units of {@link WorkMeter}. Owned by the event loop.
 */
final class FirstStepBudget {
  /** A lookup or a short range read stays below this, and is not counted. */
  private static final long MIN_COUNTED_WORK = 1 << 15;

  /** From this work in one iteration of the loop, the tables that have caused it must yield. */
  private static final long SOFT_WORK_LIMIT = 1 << 18;

  /** From this work, all tables must yield. */
  private static final long HARD_WORK_LIMIT = 1 << 21;

  private final EventLoop loop;
  private final Set<String> countedTables = new HashSet<>();
  private long spentWork;

  FirstStepBudget(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a further statement on {@code table} must leave its first step to a slice. */
  boolean isExhausted(String table) {
    return exceedsHardLimit() || (spentWork >= SOFT_WORK_LIMIT && countedTables.contains(table));
  }

  boolean exceedsHardLimit() {
    return spentWork >= HARD_WORK_LIMIT;
  }

  void recordStep(String table, long work) {
    if (work < MIN_COUNTED_WORK) {
      return;
    } else if (spentWork == 0) {
      // The loop polls its sockets before it runs a timer.
      loop.schedule(Duration.ZERO, this::resetWork);
    }
    // A preempted step has also reported the work that it then left to the worker.
    spentWork += Math.min(work, WorkMeter.MAX_PREEMPTIBLE_ROW_WORK);
    countedTables.add(table);
  }

  private void resetWork() {
    spentWork = 0;
    countedTables.clear();
  }
}
