package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.routing.shard.Admission;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the statements of all backends share: their admission, their deadline and their metrics. */
public abstract class AdmittedStatement implements Admission.Statement {
  /** Error 9004 is sent no sooner after the statement arrived, so that retries cannot spin. */
  static final Duration MIN_REFUSAL_DELAY = Duration.ofMillis(50);

  protected final QueryRouter router;
  protected final RoutingContext context;
  private final long startNanos;
  private long waitStartNanos;

  protected AdmittedStatement(QueryRouter router) {
    this.router = router;
    this.context = router.getContext();
    this.startNanos = context.loop().nanoTime();
    this.waitStartNanos = startNanos;
  }

  /** Ends the statement with {@code error}, unless it has ended. */
  protected abstract void fail(SqlException error);

  @Override
  public void shed() {
    fail(RoutingErrors.createShed());
  }

  @Override
  public final long getStartNanos() {
    return startNanos;
  }

  protected final long getDeadlineNanos() {
    return waitStartNanos + context.settings().queryTimeout().toNanos();
  }

  /** Called after a step that may have waited for a lock, which {@code query_timeout} excludes. */
  protected final void restartDeadline() {
    waitStartNanos = context.loop().nanoTime();
  }

  @Override
  public final void runGuarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      fail(RoutingErrors.toSqlException(e));
    }
  }

  protected final void recordSuccess(PlanKind kind) {
    context.metrics().countQuery(kind, context.loop().nanoTime() - startNanos);
  }

  /**
   * Counts the statement, rolls back if {@code error} is retryable, and runs {@code sender} when it
   * is due.
   */
  protected final void reportFailure(
      PlanKind kind, SqlError error, @Nullable Transaction transaction, Runnable sender) {
    long elapsedNanos = context.loop().nanoTime() - startNanos;
    context.metrics().countQuery(kind, elapsedNanos);
    if (transaction != null && error.isRetryable()) {
      transaction.rollBack();
    }
    if (error == SqlError.OVERLOADED && elapsedNanos < MIN_REFUSAL_DELAY.toNanos()) {
      context.loop().schedule(MIN_REFUSAL_DELAY.minusNanos(elapsedNanos), sender);
    } else {
      sender.run();
    }
  }
}
