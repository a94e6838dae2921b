package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.RoutingContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the MySQL shards of a transaction whether they still have it, before any commits. A router
 * does not learn otherwise of a branch that a failover or a timeout has ended.
 */
final class BranchProbe {
  private BranchProbe() {}

  /** Returns whether one branch could commit although another that it depends on is lost. */
  static boolean isNeeded(Transaction transaction) {
    return transaction.isForwarded()
        && transaction.getShards().size() > 1
        && transaction.findLockedShard() >= 0
        && listBranches(transaction).size() > 1;
  }

  /** Calls {@code listener} with null if all branches are open, and else with error 9002. */
  static void probeBranches(
      QueryRouter router, Transaction transaction, Consumer<@Nullable SqlException> listener) {
    var _ = probe(router, transaction, listBranches(transaction)).thenAccept(listener);
  }

  /** Likewise, for the branches that lock entries of lookup tables. */
  static CompletableFuture<@Nullable SqlException> probeEntryLocks(
      QueryRouter router, Transaction transaction) {
    return probe(
        router,
        transaction,
        listBranches(transaction).stream().filter(branch -> branch.locksEntries).toList());
  }

  private static CompletableFuture<@Nullable SqlException> probe(
      QueryRouter router, Transaction transaction, List<Transaction.Branch> branches) {
    RoutingContext context = router.getContext();
    ShardFanOut calls =
        new ShardFanOut(
            router,
            requireNonNull(transaction.placement),
            new QueryOptions(Target.DEFAULT, transaction, false, 0),
            context.loop().nanoTime() + context.settings().queryTimeout().toNanos());
    CompletableFuture<@Nullable SqlException> result = CompletableFuture.completedFuture(null);
    for (Transaction.Branch branch : branches) {
      int shard = branch.shard.getNumber();
      CompletableFuture<ShortReply> reply = new CompletableFuture<>();
      calls.startCall(
          shard,
          ForwardedQuery.ofInternalRead("DO 0", branch.settings),
          null,
          ShortReply.createReceiver(reply));
      result =
          result.thenCombine(
              reply,
              (earlier, own) -> earlier != null || own.isSuccess() ? earlier : createLoss(shard));
    }
    return result;
  }

  private static List<Transaction.Branch> listBranches(Transaction transaction) {
    return transaction.getShards().stream()
        .map(shard -> requireNonNull(transaction.findBranch(shard)))
        .filter(branch -> branch.needsCommit || branch.locksEntries)
        .toList();
  }

  private static SqlException createLoss(int shard) {
    return new SqlException(
        SqlError.NO_PRIMARY,
        "The transaction was rolled back on all shards, since shard %d has lost its part; retry it"
            .formatted(shard));
  }
}
