package io.schemalog.plan;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * Counts the work of one execution, so that its steps have a bounded duration whatever the sizes of
 * its rows and expressions. A unit is about a nanosecond, or one character compared. Callers report
 * work before they do it where they can. Used by one thread at a time.
 */
public final class WorkMeter {
  /** About half a millisecond: the most that one row may take on an event loop. */
  public static final long MAX_PREEMPTIBLE_ROW_WORK = 1 << 19;

  /** About a second: the most that one row may keep other statements from a worker thread. */
  private static final long MAX_ROW_WORK = 1 << 30;

  private static final int WORK_PER_LIKE_COMPARISON = 4;

  /**
   * A match that mostly backtracks is probably quadratic, so it leaves an event loop early: a
   * comparison can take a microsecond in unoptimized code.
   */
  private static final int WORK_PER_QUADRATIC_LIKE_COMPARISON = 32;

  /** Ends an execution that is too slow for an event loop. It can start again on another thread. */
  public static final class PreemptedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private PreemptedException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final boolean preemptible;
  private final int workPerQuadraticComparison;
  private long totalWork;
  private long workLimit;

  private WorkMeter(boolean preemptible, int workPerQuadraticComparison) {
    this.workPerQuadraticComparison = workPerQuadraticComparison;
    this.preemptible = preemptible;
    startRow();
  }

  /** Returns a meter that throws {@link PreemptedException} if a row would stall an event loop. */
  public static WorkMeter createPreemptible() {
    return new WorkMeter(true, WORK_PER_QUADRATIC_LIKE_COMPARISON);
  }

  /** Like {@link #createPreemptible}, but never gives up early, since no worker repeats a check. */
  public static WorkMeter createForLockCheck() {
    return new WorkMeter(true, WORK_PER_LIKE_COMPARISON);
  }

  /** Returns a meter that only enforces the limit on a row's work, with error 9008. */
  public static WorkMeter createNonPreemptible() {
    return new WorkMeter(false, WORK_PER_LIKE_COMPARISON);
  }

  /** Returns the work of processing {@code value} once. */
  public static int measureValue(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case byte[] bytes -> bytes.length;
      case null, default -> Long.BYTES;
    };
  }

  public long getTotalWork() {
    return totalWork;
  }

  /** Starts the count for the next row, or for the statement's preparation. */
  public void startRow() {
    workLimit = totalWork + (preemptible ? MAX_PREEMPTIBLE_ROW_WORK : MAX_ROW_WORK);
  }

  void addLikeComparisons(long comparisonCount, long backtrackedCount) {
    boolean isQuadratic = 4 * backtrackedCount > 3 * comparisonCount;
    addWork(
        comparisonCount * (isQuadratic ? workPerQuadraticComparison : WORK_PER_LIKE_COMPARISON));
  }

  public void addWork(long units) {
    totalWork += units;
    if (totalWork > workLimit) {
      throw preemptible
          ? new PreemptedException()
          : new SqlException(
              SqlError.LIMIT_EXCEEDED,
              "The statement's expressions would process over %d characters for one row"
                  .formatted(MAX_ROW_WORK));
    }
  }
}
