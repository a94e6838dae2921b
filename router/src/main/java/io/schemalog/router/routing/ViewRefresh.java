package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.tracker.ConfirmedTable;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the views of several shards up to date with their leaders. It needs one of them, and waits
 * only briefly for the rest, so that a failed shard does not hold up every error and every SHOW
 * statement.
 */
final class ViewRefresh {
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(500);

  private final RoutingContext context;
  private final Consumer<@Nullable SqlException> listener;
  private EventLoop.@Nullable Timer stragglerTimer;
  private int remainingCount;
  private boolean finished;

  private ViewRefresh(
      RoutingContext context, int shardCount, Consumer<@Nullable SqlException> listener) {
    this.context = context;
    this.remainingCount = shardCount;
    this.listener = listener;
  }

  /**
   * Passes each shard's answer about {@code table} to {@code tableListener}, and then calls {@code
   * listener}, with an error if no shard answered. Both run on the loop.
   */
  static void start(
      RoutingContext context,
      List<Integer> shards,
      String table,
      Consumer<ConfirmedTable> tableListener,
      Consumer<@Nullable SqlException> listener) {
    ViewRefresh refresh = new ViewRefresh(context, shards.size(), listener);
    for (int shard : shards) {
      context
          .tracker()
          .confirmTable(shard, table)
          .whenCompleteAsync(
              (confirmed, failure) -> {
                if (failure == null && !refresh.finished) {
                  tableListener.accept(confirmed);
                }
                refresh.onShardAnswered(failure);
              },
              context.loop());
    }
  }

  private void onShardAnswered(@Nullable Throwable failure) {
    if (--remainingCount == 0) {
      finish(
          failure == null || stragglerTimer != null ? null : RoutingErrors.toSqlException(failure));
    } else if (failure == null && stragglerTimer == null) {
      stragglerTimer = context.loop().schedule(STRAGGLER_TIMEOUT, () -> finish(null));
    }
  }

  private void finish(@Nullable SqlException error) {
    if (stragglerTimer != null) {
      stragglerTimer.cancel();
    }
    if (!finished) {
      finished = true;
      listener.accept(error);
    }
  }
}
