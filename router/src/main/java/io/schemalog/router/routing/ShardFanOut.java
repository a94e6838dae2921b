package io.schemalog.router.routing;

import io.schemalog.router.forwarding.PlacementRouter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The concurrent calls of one statement on several MySQL shards. In a transaction each call joins
 * or begins its shard's branch, which runs one statement at a time, so the statement must not end
 * before all its calls have, unless the transaction is rolled back.
 */
final class ShardFanOut {
  private final QueryRouter router;
  private final PlacementRouter placement;
  private final QueryOptions options;
  private final long deadlineNanos;
  private final List<ForwardedCall> calls = new ArrayList<>();
  private boolean isCancelled;

  ShardFanOut(
      QueryRouter router, PlacementRouter placement, QueryOptions options, long deadlineNanos) {
    this.router = router;
    this.placement = placement;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Runs {@code query} on {@code shard} under the guard. {@code receiver} may be called before this
   * returns, and is never called after {@link #cancel}.
   *
   * @param route null if the shard was chosen without the tables' definitions
   */
  void startCall(
      int shard,
      ForwardedQuery query,
      PlacementRouter.@Nullable Route route,
      ForwardedQuery.Receiver receiver) {
    if (!isCancelled) {
      ShardClient client = router.getShardForCall(shard);
      TablePlanner planner =
          new TablePlanner(client, placement, query, query.sql().getTables(), route);
      calls.add(new ForwardedCall(client, query, planner, options, deadlineNanos, receiver));
      calls.getLast().start();
    }
  }

  /** Asks each unfinished call to end with error 1317. Its receiver still gets its outcome. */
  void interrupt() {
    for (ForwardedCall call : List.copyOf(calls)) {
      if (!call.isFinished()) {
        call.interrupt();
      }
    }
  }

  /** Abandons the unfinished calls. */
  void cancel() {
    isCancelled = true;
    calls.forEach(ForwardedCall::cancel);
  }
}
