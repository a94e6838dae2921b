package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.WriteLocator;
import io.schemalog.router.merge.StatementEncoder;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.merge.WritePlanner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds the only shard on which a write may match rows. Owned by the event loop.
 *
 * <p>The search runs outside the write's transaction, so it sees the latest rows and leaves no lock
 * on another shard. The transaction's own changes are on the shard that is not searched.
 */
final class ShardSearch {
  private final WriteLocator locator;
  private final ShardFanOut calls;
  private final Map<Integer, CompletableFuture<ShortReply>> replies = new TreeMap<>();

  ShardSearch(
      QueryRouter router, PlacementRouter placement, WriteLocator locator, long deadlineNanos) {
    this.locator = locator;
    this.calls =
        new ShardFanOut(
            router, placement, new QueryOptions(Target.DEFAULT, null, false, 0), deadlineNanos);
  }

  /**
   * Calls {@code onFound} with the shard, or {@code onFailure} with the reply that ends the write.
   *
   * @param lockedShard the shard on which the transaction has written or locked, or -1
   */
  void start(
      ForwardedQuery write,
      PlacementRouter.Route route,
      int lockedShard,
      IntConsumer onFound,
      Consumer<ShortReply> onFailure) {
    int assignedShard = locator.plan().assignedShard();
    int requiredShard = lockedShard >= 0 ? lockedShard : assignedShard;
    ForwardedQuery search =
        new ForwardedQuery(
            write.sql().withKind(PlanKind.SELECT),
            write.arguments(),
            write.settings(),
            new StatementEncoder(write.payload(), write.sql().getParameterCount())
                .encodeRead(locator.query()));
    for (int shard : locator.plan().shards()) {
      if (shard != requiredShard) {
        CompletableFuture<ShortReply> reply = new CompletableFuture<>();
        replies.put(shard, reply);
        calls.startCall(shard, search, route, ShortReply.createReceiver(reply));
      }
    }
    var _ =
        CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> reportShard(write, requiredShard, onFound, onFailure))
            .exceptionally(failure -> {
              onFailure.accept(ShortReply.of(RoutingErrors.toSqlException(failure)));
              return null;
            });
  }

  void interrupt() {
    calls.interrupt();
  }

  private void reportShard(
      ForwardedQuery write,
      int requiredShard,
      IntConsumer onFound,
      Consumer<ShortReply> onFailure) {
    for (CompletableFuture<ShortReply> reply : replies.values()) {
      if (!reply.join().isSuccess()) {
        onFailure.accept(reply.join());
        return;
      }
    }
    locator
        .planner()
        .checkVersions(
            locator.plan(), locator.versions(), calls.listVersions(write.sql().getTables()));
    List<Integer> matchingShards =
        replies.keySet().stream()
            .filter(
                shard -> ResultPackets.hasRow(requireNonNull(replies.get(shard)).join().content()))
            .toList();
    int assignedShard = locator.plan().assignedShard();
    if (matchingShards.size() > 1) {
      throw WritePlanner.createRefusal(
          "it could not be atomic on the shards %s, which all have matching rows; confine it to one shard, or use --transaction-mode multi"
              .formatted(matchingShards));
    } else if (matchingShards.isEmpty()) {
      // With an assigned shard, the write runs nowhere else: its transaction may refuse that.
      onFound.accept(
          assignedShard >= 0
              ? assignedShard
              : requiredShard >= 0 ? requiredShard : locator.plan().shards().getFirst());
    } else if (assignedShard >= 0 && matchingShards.getFirst() != assignedShard) {
      throw WritePlanner.createRefusal(
          "it would move rows from shard %d to shard %d; delete and insert them"
              .formatted(matchingShards.getFirst(), assignedShard));
    } else {
      // The transaction refuses any shard but its own.
      onFound.accept(matchingShards.getFirst());
    }
  }
}
