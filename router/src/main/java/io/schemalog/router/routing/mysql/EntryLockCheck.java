package io.schemalog.router.routing.mysql;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Transaction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a read has kept its locks on the entries of lookup tables. Without them a key can
 * move, and no commit follows that would notice their loss. Owned by the event loop.
 */
final class EntryLockCheck {
  private static final Duration KEEP_ALIVE_INTERVAL =
      QueryRequest.TRANSACTION_IDLE_TIMEOUT.dividedBy(3);

  private final QueryRouter router;
  private final Transaction transaction;

  /** A branch runs one call at a time. */
  private CompletableFuture<@Nullable SqlException> latestProbe =
      CompletableFuture.completedFuture(null);

  private EventLoop.@Nullable Timer keepAliveTimer;

  EntryLockCheck(QueryRouter router, Transaction transaction) {
    this.router = router;
    this.transaction = transaction;
  }

  /** Keeps the transaction, in which the read itself does not run, from ending as idle. */
  void startKeepAlives() {
    keepAliveTimer =
        router
            .getContext()
            .loop()
            .schedule(
                KEEP_ALIVE_INTERVAL,
                () -> {
                  addProbe();
                  startKeepAlives();
                });
  }

  void stopKeepAlives() {
    if (keepAliveTimer != null) {
      keepAliveTimer.cancel();
    }
  }

  /**
   * Called after the read. {@code listener} gets null if the locks still exist, and else error
   * 9002.
   */
  void confirmLocks(Consumer<@Nullable SqlException> listener) {
    stopKeepAlives();
    addProbe();
    var _ = latestProbe.thenAccept(listener);
  }

  private void addProbe() {
    latestProbe =
        latestProbe.thenCompose(failure ->
            failure != null || !transaction.locksEntries()
                ? CompletableFuture.completedFuture(failure)
                : BranchProbe.probeEntryLocks(router, transaction));
  }
}
