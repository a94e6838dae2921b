package io.schemalog.router.session.local;

import io.schemalog.catalog.SqlError;
import io.schemalog.router.routing.shard.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the outcomes of one session's queries. Owned by the connection's event loop. */
public final class QueryTracker {
  private final Executor loop;
  private final String user;
  private @Nullable Runnable interruption;
  private boolean isRunning;

  /** Set while an interruption awaits the end of the running query. */
  private @Nullable CompletableFuture<Boolean> hadEffect;

  public QueryTracker(Executor loop, String user) {
    this.loop = loop;
    this.user = user;
  }

  String getUser() {
    return user;
  }

  public void onQueryStarting() {
    interruption = null;
    hadEffect = null;
    isRunning = true;
  }

  public void setInterruption(Runnable action) {
    interruption = isRunning ? action : null;
  }

  public void onQueryFinished(Outcome outcome) {
    SqlError error = outcome instanceof Outcome.Failed failed ? failed.error().error() : null;

    onQueryFinished(
        outcome instanceof Outcome.Written
            || (error != null && error.isRetryable())
            || error == SqlError.OUTCOME_UNKNOWN
            || error == SqlError.PARTIAL_FAILURE);
  }

  public void onQueryFinished(boolean mayHaveEffect) {
    interruption = null;
    isRunning = false;
    if (hadEffect != null) {
      hadEffect.complete(mayHaveEffect);
    }
  }

  /**
   * Completes with whether the latest statement may have had an effect, as a rollback is.
   * Thread-safe.
   */
  CompletableFuture<Boolean> interruptQuery() {
    return CompletableFuture.supplyAsync(
            () -> {
              if (interruption == null) {
                // The statement may have ended, or may still be in transit.
                return CompletableFuture.completedFuture(true);
              }
              CompletableFuture<Boolean> result =
                  hadEffect == null ? new CompletableFuture<>() : hadEffect;
              hadEffect = result;
              interruption.run();
              return result;
            },
            loop)
        .thenCompose(Function.identity());
  }
}
