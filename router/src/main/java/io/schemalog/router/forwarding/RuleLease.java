package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;

/**
 * The time until which a router may use the placement rules of one epoch. A change of the rules
 * outlasts every lease of the previous epoch. Thread-safe; one thread extends it. See
 * journal/stored-configuration.md.
 */
public final class RuleLease {
  /** For rules that cannot change, and statements that use none. */
  public static final RuleLease UNLIMITED = new RuleLease(Long.MAX_VALUE);

  /** On the deadline clock, which also advances while the machine is suspended. */
  private volatile long endNanos;

  private volatile boolean isSuperseded;

  private RuleLease(long endNanos) {
    this.endNanos = endNanos;
  }

  public static RuleLease createExpired() {
    return new RuleLease(Long.MIN_VALUE);
  }

  public boolean isValid(EventLoop loop) {
    return loop.getDeadlineClockNanos() < endNanos;
  }

  /** Returns whether it has ended for good. One that is merely not valid may still be extended. */
  public boolean isRevoked(EventLoop loop) {
    return isSuperseded && !isValid(loop);
  }

  public long getEndNanos() {
    return endNanos;
  }

  public void extend(long newEndNanos) {
    if (!isSuperseded) {
      endNanos = Math.max(endNanos, newEndNanos);
    }
  }

  /** Ends the extensions, since a later epoch is known. */
  public void supersede() {
    isSuperseded = true;
  }

  /** Returns the retryable error of a statement or transaction that needs this invalid lease. */
  public SqlException createError() {
    return isSuperseded
        ? new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "The placement rules have changed since the statement or its transaction began; retry the transaction")
        : new SqlException(
            SqlError.NO_PRIMARY,
            "The router cannot confirm that its placement rules are current, since no shard's leader answers it");
  }
}
