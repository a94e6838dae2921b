package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One statement's waits for locks, which share one timeout. Owned by the event loop. */
final class LockWait implements LockTable.Waiter {
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final WritePath path;
  private final RouterConnection connection;
  private final long correlationId;
  private final @Nullable OpenTransaction transaction;
  private final Runnable retry;
  private final Consumer<SqlException> rollBack;
  private final long deadlineNanos;
  private LockTable.@Nullable RowLock awaitedLock;
  private EventLoop.@Nullable Timer timer;

  /**
   * Each wait ends in {@code retry}, or in {@code rollBack} after a deadlock, a refusal or the
   * timeout.
   */
  LockWait(
      WritePath path,
      RouterConnection connection,
      long correlationId,
      @Nullable OpenTransaction transaction,
      Runnable retry,
      Consumer<SqlException> rollBack) {
    this.loop = path.getContext().loop();
    this.path = path;
    this.connection = connection;
    this.correlationId = correlationId;
    this.transaction = transaction;
    this.retry = retry;
    this.rollBack = rollBack;
    this.deadlineNanos = loop.nanoTime() + TIMEOUT.toNanos();
  }

  LockTable.@Nullable RowLock getAwaitedLock() {
    return awaitedLock;
  }

  void waitFor(LockTable.RowLock lock) {
    if (transaction != null && LockTable.wouldDeadlock(transaction, lock)) {
      fail(SqlError.CONFLICT, "Deadlock found when trying to get lock");
      return;
    } else if (!lock.tryAddWaiter(this)) {
      fail(SqlError.OVERLOADED, LockTable.MAX_WAITERS + " statements already wait for the lock");
      return;
    } else if (transaction != null) {
      transaction.setLockWait(this);
    }
    awaitedLock = lock;
    connection.getLockWaits().put(correlationId, this);
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(0, deadlineNanos - loop.nanoTime())),
            () -> {
              stop();
              fail(SqlError.CONFLICT, "Lock wait timeout exceeded");
            });
  }

  @Override
  public void onLockReleased() {
    stop();
    retry.run();
  }

  /** Ends the wait of a statement whose transaction has been aborted. */
  void cancel() {
    stop();
    loop.execute(retry);
  }

  /** Fails the statement, and leaves its transaction open. */
  void interrupt() {
    stop();
    path.respondWhenStable(
        connection, new QueryResponse.Failed(correlationId, Refusals.createInterrupted()));
  }

  private void stop() {
    connection.getLockWaits().remove(correlationId, this);
    requireNonNull(timer).cancel();
    requireNonNull(awaitedLock).removeWaiter(this);
    awaitedLock = null;
    if (transaction != null) {
      transaction.setLockWait(null);
    }
  }

  private void fail(SqlError error, String reason) {
    rollBack.accept(new SqlException(error, reason + "; try restarting transaction"));
  }
}
