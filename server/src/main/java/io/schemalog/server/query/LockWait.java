package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One statement's waits for locks, which share one timeout. Owned by the event loop. */
final class LockWait implements LockTable.Waiter {
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final @Nullable OpenTransaction transaction;
  private final Runnable retry;
  private final Consumer<SqlException> rollBack;
  private final long deadlineNanos;
  private LockTable.@Nullable RowLock awaitedLock;
  private EventLoop.@Nullable Timer timer;

  /** Each wait ends in {@code retry}, or in {@code rollBack} after a deadlock or the timeout. */
  LockWait(
      EventLoop loop,
      @Nullable OpenTransaction transaction,
      Runnable retry,
      Consumer<SqlException> rollBack) {
    this.loop = loop;
    this.transaction = transaction;
    this.retry = retry;
    this.rollBack = rollBack;
    this.deadlineNanos = loop.nanoTime() + TIMEOUT.toNanos();
  }

  LockTable.@Nullable RowLock getAwaitedLock() {
    return awaitedLock;
  }

  void waitFor(LockTable.RowLock lock) {
    if (transaction != null) {
      if (LockTable.wouldDeadlock(transaction, lock)) {
        fail("Deadlock found when trying to get lock");
        return;
      }
      transaction.setLockWait(this);
    }
    awaitedLock = lock;
    lock.addWaiter(this);
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(0, deadlineNanos - loop.nanoTime())),
            () -> {
              stop();
              fail("Lock wait timeout exceeded");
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

  private void stop() {
    requireNonNull(timer).cancel();
    requireNonNull(awaitedLock).removeWaiter(this);
    awaitedLock = null;
    if (transaction != null) {
      transaction.setLockWait(null);
    }
  }

  private void fail(String reason) {
    rollBack.accept(new SqlException(SqlError.CONFLICT, reason + "; try restarting transaction"));
  }
}
