package io.schemalog.rollout.driver;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.rollout.context.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs a router's identical DDL statements one at a time, as when every instance of an application
 * sends CREATE TABLE IF NOT EXISTS. In the stored queue, each would poll shard 0. Thread-safe.
 */
final class DuplicateStatementGate {
  private static final Duration DISCONNECTION_POLL_INTERVAL = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final Map<String, CompletableFuture<Void>> completionsBySql = new ConcurrentHashMap<>();

  DuplicateStatementGate(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  <T> T callInTurn(String sql, BooleanSupplier isDisconnected, Supplier<T> statement) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    CompletableFuture<Void> running;
    while ((running = completionsBySql.putIfAbsent(sql, completion)) != null) {
      if (scheduler.awaitCompletion(running, DISCONNECTION_POLL_INTERVAL)) {
        scheduler.await(running);
      }
      if (isDisconnected.getAsBoolean()) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED, "the client disconnected while an identical statement ran");
      }
    }
    try {
      return statement.get();
    } catch (SqlException e) {
      if (e.error() == SqlError.NO_PRIMARY) {
        // Otherwise each waiting statement would add its own timeout to those before it.
        completion.completeExceptionally(e);
      }
      throw e;
    } finally {
      var _ = completionsBySql.remove(sql);
      completion.complete(null);
    }
  }
}
