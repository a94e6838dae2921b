package io.schemalog.router.routing;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.sql.routing.ShardLookup;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of lookup tables for one statement, and locks them in a transaction, so that
 * none can change before that ends. Nothing is cached. See journal/lookup-placement.md.
 */
final class LookupRead {
  /** An entry's key and shard, and its shard in the transaction's snapshot if it is there. */
  private static final Pattern ENTRY = Pattern.compile("\"([^ \"]*) ([^ \"]*) ([^\"]*)\"");

  private record Step(ShardFunction.Lookup function, String sql, boolean readsEntries) {}

  private final QueryRouter router;
  private final PlacementRouter placement;
  private final Transaction transaction;
  private final @Nullable SessionLink session;
  private final byte[] settings;
  private final long deadlineNanos;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final Map<ShardLookup.Key, Integer> entries = new HashMap<>();
  private @Nullable ForwardedCall call;

  /** {@code session} is null unless its statement runs in {@code transaction}. */
  LookupRead(
      QueryRouter router,
      PlacementRouter placement,
      Transaction transaction,
      @Nullable SessionLink session,
      byte[] settings,
      long deadlineNanos) {
    this.router = router;
    this.placement = placement;
    this.transaction = transaction;
    this.session = session;
    this.settings = settings;
    this.deadlineNanos = deadlineNanos;
  }

  /**
   * Reads the entries of {@code keys}.
   *
   * @param takesSnapshots whether to take the snapshots of all lookup tables first, which then
   *     precede the transaction's others
   * @param onFailure gets the reply that ends the statement
   */
  void start(
      Set<ShardLookup.Key> keys,
      boolean takesSnapshots,
      Consumer<ShardLookup> onRead,
      Consumer<ShortReply> onFailure) {
    for (ShardFunction.Lookup function : placement.listLookups()) {
      if (takesSnapshots) {
        steps.add(
            new Step(
                function,
                "SELECT 1 FROM %s LIMIT 1".formatted(quoteIdentifier(function.table())),
                false));
      }
      String values =
          keys.stream()
              .filter(key -> key.function().equals(function))
              .map(key -> key.value().toString())
              .collect(joining(", "));
      if (!values.isEmpty()) {
        steps.add(new Step(function, formatQuery(function, values), true));
      }
    }
    runNextStep(
        () ->
            onRead.accept(key ->
                entries.getOrDefault(
                    key, keys.contains(key) ? ShardLookup.ABSENT : ShardFunction.NO_SHARD)),
        onFailure);
  }

  void interrupt() {
    if (call != null && !call.isFinished()) {
      call.interrupt();
    }
  }

  /** The locking clause does not apply to the subquery, which so reads the snapshot. */
  private static String formatQuery(ShardFunction.Lookup function, String values) {
    return """
    SELECT JSON_ARRAYAGG(CONCAT(entry.%2$s, ' ', entry.%3$s, ' ',
      IFNULL((SELECT MAX(seen.%3$s) FROM %1$s AS seen WHERE seen.%2$s = entry.%2$s), '')))
    FROM %1$s AS entry WHERE entry.%2$s IN (%4$s) LIMIT 1 FOR SHARE\
    """
        .formatted(
            quoteIdentifier(function.table()),
            quoteIdentifier(function.keyColumn()),
            quoteIdentifier(function.shardColumn()),
            values);
  }

  private void runNextStep(Runnable onRead, Consumer<ShortReply> onFailure) {
    Step step = steps.poll();
    if (step == null) {
      onRead.run();
      return;
    }
    ShardClient shard =
        router.getShardForCall(Math.max(0, placement.findHomeShard(step.function.table())));
    ForwardedQuery query = ForwardedQuery.ofInternalRead(step.sql, settings);
    CompletableFuture<ShortReply> result = new CompletableFuture<>();
    call =
        new ForwardedCall(
            shard,
            query,
            new TablePlanner(shard, placement, query, List.of(step.function.table()), null),
            // The transaction must begin on the session's own connection, if it has one there.
            new QueryOptions(
                Target.DEFAULT,
                transaction,
                false,
                0,
                session != null && session.getReservedShards().contains(shard.getNumber())
                    ? session
                    : null),
            deadlineNanos,
            ShortReply.createReceiver(result));
    var _ =
        result
            .thenAccept(reply -> {
              if (step.readsEntries && reply.isSuccess()) {
                addEntries(step.function, reply);
                requireNonNull(transaction.findBranch(shard.getNumber())).locksEntries = true;
              }
              // A statement may precede the creation of a lookup table that it does not need.
              if (reply.isSuccess()
                  || (!step.readsEntries
                      && reply.getErrorNumber() == SqlError.NO_SUCH_TABLE.number())) {
                runNextStep(onRead, onFailure);
              } else {
                onFailure.accept(reply);
              }
            })
            .exceptionally(failure -> {
              onFailure.accept(ShortReply.of(RoutingErrors.toSqlException(failure)));
              return null;
            });
    call.start();
  }

  private void addEntries(ShardFunction.Lookup function, ShortReply reply) {
    String list = ResultPackets.readFirstRow(reply.content()).getFirst();
    for (MatchResult entry : ENTRY.matcher(list == null ? "" : list).results().toList()) {
      String key = entry.group(1);
      String shard = entry.group(2);
      if (!key.matches("-?\\d+")
          || !shard.matches("\\d{1,9}")
          || Integer.parseInt(shard) >= router.getContext().settings().shardCount()
          || entries.put(
                  new ShardLookup.Key(function, Values.fromInteger(new BigInteger(key))),
                  Integer.parseInt(shard))
              != null) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED,
            "The lookup table '%s' gives the shard %s for the key %s; expected one row with an integer key and an existing shard"
                .formatted(function.table(), shard, key));
      }
      if (!entry.group(3).isEmpty() && !entry.group(3).equals(shard)) {
        throw new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "The key %s of the lookup table '%s' has moved to shard %s after the transaction's snapshot; retry the transaction"
                .formatted(key, function.table(), shard));
      }
    }
  }
}
