package io.schemalog.router.routing.mysql;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.TableProvenance;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.TableUses;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.UsedVersions;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.query.ColumnReferences;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Proves, before a statement runs, that its names mean the same as on the shards where its
 * transaction has used its tables. A table that stays on one shard needs no version, so those are
 * read only now, once for each shard. Owned by the event loop.
 */
final class TransactionNameCheck {
  private final QueryRouter router;
  private final PlacementRouter placement;
  private final ForwardedQuery query;
  private final QueryOptions options;
  private final Transaction transaction;
  private final UsedVersions used;
  private final Collection<Integer> targetShards;
  private final List<String> comparedTables;
  private final List<ForwardedCall> calls = new ArrayList<>();
  private final List<ShortReply> errors = new ArrayList<>();

  /** {@code comparedTables} is the result of {@link #recordShards} for {@code targetShards}. */
  TransactionNameCheck(
      QueryRouter router,
      PlacementRouter placement,
      ForwardedQuery query,
      QueryOptions options,
      Collection<Integer> targetShards,
      List<String> comparedTables) {
    this.router = router;
    this.placement = placement;
    this.query = query;
    this.options = options;
    this.transaction = requireNonNull(options.transaction());
    this.used = transaction.getUsedVersions();
    this.targetShards = targetShards;
    this.comparedTables = comparedTables;
  }

  /** Records a use of {@code tables} on {@code shards}, and returns those that need the check. */
  static List<String> recordShards(
      Transaction transaction, List<String> tables, Collection<Integer> shards) {
    List<String> compared = new ArrayList<>(0);
    for (String table : tables) {
      BitSet recorded = transaction.getUsedVersions().getShards(table);
      boolean isFirstUse = recorded.isEmpty();
      shards.forEach(recorded::set);
      if (!isFirstUse && recorded.cardinality() > 1) {
        compared.add(table);
      }
    }
    return compared;
  }

  /** {@code onFailure} gets the reply that ends the statement. */
  void start(long deadlineNanos, Runnable onProven, Consumer<ShortReply> onFailure) {
    Map<Integer, List<String>> unreadTables = new TreeMap<>();
    for (String table : comparedTables) {
      streamShards(table)
          .filter(shard -> used.findVersion(table, shard) == null)
          .forEach(shard -> unreadTables.computeIfAbsent(shard, _ -> new ArrayList<>()).add(table));
    }
    var _ =
        CompletableFuture.allOf(
                unreadTables.entrySet().stream()
                    .map(entry -> readVersions(entry.getKey(), entry.getValue(), deadlineNanos))
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(() -> {
              if (errors.isEmpty()) {
                comparedTables.forEach(this::compareVersions);
              }
            })
            .whenComplete((_, failure) -> {
              if (failure != null) {
                onFailure.accept(ShortReply.of(RoutingErrors.toSqlException(failure)));
              } else if (errors.isEmpty()) {
                onProven.run();
              } else {
                // Only an error that says so may follow the end of the transaction.
                onFailure.accept(
                    errors.stream()
                        .filter(TransactionNameCheck::endsTransaction)
                        .findFirst()
                        .orElse(errors.getFirst()));
              }
            });
  }

  void interrupt() {
    List.copyOf(calls).stream()
        .filter(call -> !call.isFinished())
        .forEach(ForwardedCall::interrupt);
  }

  /** A shard whose only statement was refused has no branch. */
  private IntStream streamShards(String table) {
    return used.getShards(table).stream()
        .filter(shard -> targetShards.contains(shard) || transaction.findBranch(shard) != null);
  }

  private CompletableFuture<?> readVersions(int shard, List<String> tables, long deadlineNanos) {
    ForwardedQuery step = ForwardedQuery.ofInternalRead("DO 0", query.settings());
    if (targetShards.contains(shard) && query.sql().getKind() != PlanKind.SELECT) {
      // A later upgrade of the metadata lock would deadlock with waiting DDL.
      step =
          new ForwardedQuery(
              step.sql(),
              step.arguments(),
              step.settings(),
              new StatementPayload(StatementPayload.Kind.LOCKING_READ, step.payload().sql(), null));
    }
    ShardClient client = router.getShardForCall(shard);
    TablePlanner planner = new TablePlanner(client, placement, step, tables, null);
    planner.requireVersions();
    // A branch must begin on the session's own connection, if it has one there.
    QueryOptions stepOptions =
        new QueryOptions(
            Target.DEFAULT,
            transaction,
            false,
            0,
            transaction.findBranch(shard) == null ? options.session() : null);
    CompletableFuture<ShortReply> result = new CompletableFuture<>();
    calls.add(
        new ForwardedCall(
            client, step, planner, stepOptions, deadlineNanos, ShortReply.createReceiver(result)));
    calls.getLast().start();
    return result.thenAccept(reply -> {
      if (reply.isSuccess()) {
        tables.forEach(table -> recordVersion(table, shard, planner));
      } else if (reply.getErrorNumber() != SqlError.NO_SUCH_TABLE.number()) {
        // The statement itself reports an absent table, as its placement requires.
        errors.add(reply);
      }
    });
  }

  private void recordVersion(String table, int shard, TablePlanner planner) {
    TableProvenance provenance = requireNonNull(planner.findPlannedProvenance(table));
    used.putVersion(
        table,
        shard,
        new UsedVersions.Version(
            requireNonNull(planner.findPlannedDefinition(table)), provenance.identity()));
  }

  private void compareVersions(String table) {
    Set<UsedVersions.Version> versions =
        streamShards(table)
            .mapToObj(shard -> used.findVersion(table, shard))
            .filter(Objects::nonNull)
            .collect(toSet());
    TableUses.requireNoSwap(
        table, versions.stream().map(UsedVersions.Version::identity).collect(toSet()));
    ColumnReferences references =
        query.sql().listColumnUses().get(query.sql().getTables().indexOf(table));
    Set<TableDefinition> definitions =
        versions.stream().map(UsedVersions.Version::definition).collect(toSet());
    for (TableDefinition first : definitions) {
      for (TableDefinition second : definitions) {
        SqlException conflict =
            first.equals(second) ? null : TableUses.findConflict(table, references, first, second);
        if (conflict != null) {
          throw conflict;
        }
      }
    }
  }

  private static boolean endsTransaction(ShortReply reply) {
    return reply.failure() != null
        ? reply.failure().error().isRetryable()
        : reply.getErrorNumber() == SqlError.CONFLICT.number();
  }
}
