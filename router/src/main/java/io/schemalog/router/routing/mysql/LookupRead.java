package io.schemalog.router.routing.mysql;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardClient;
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
  /** An entry's key and shard, and whether the transaction's snapshot has it in that version. */
  private static final Pattern ENTRY = Pattern.compile("\"([^ \"]*) ([^ \"]*) ([01])\"");

  /** {@code onLocked} gets the first row of the result, and is null if the query locks nothing. */
  private record Step(
      String table, String sql, @Nullable Consumer<List<@Nullable String>> onLocked) {}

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
                function.table(),
                "SELECT 1 FROM %s LIMIT 1".formatted(quoteIdentifier(function.table())),
                null));
      }
      String values =
          keys.stream()
              .filter(key -> key.function().equals(function))
              .map(key -> key.value().toString())
              .collect(joining(", "));
      if (!values.isEmpty()) {
        steps.add(
            new Step(
                function.table(),
                formatEntryQuery(function, values),
                row -> addEntries(function, row.getFirst())));
      }
    }
    runNextStep(
        () ->
            onRead.accept(key ->
                entries.getOrDefault(
                    key, keys.contains(key) ? ShardLookup.ABSENT : ShardFunction.NO_SHARD)),
        onFailure);
  }

  /**
   * Keeps moves of the keys of {@code functions} from starting before the transaction ends. Fails
   * with error 9001 if one is unfinished, or was so at any time since the transaction's snapshot.
   */
  void excludeMoves(
      List<ShardFunction.Lookup> functions, Runnable onExcluded, Consumer<ShortReply> onFailure) {
    functions.stream()
        .map(ShardFunction.Lookup::moveTable)
        .distinct()
        .forEach(table ->
            steps.add(new Step(table, formatMoveQuery(table), row -> checkMoves(table, row))));
    runNextStep(onExcluded, onFailure);
  }

  void interrupt() {
    if (call != null && !call.isFinished()) {
      call.interrupt();
    }
  }

  /** The locking clause does not apply to the subquery, which so reads the snapshot. */
  private static String formatEntryQuery(ShardFunction.Lookup function, String values) {
    return """
    SELECT JSON_ARRAYAGG(CONCAT(entry.%2$s, ' ', entry.%3$s, ' ', IFNULL(
      (SELECT MIN(seen.%3$s <=> entry.%3$s AND seen.%5$s <=> entry.%5$s)
        FROM %1$s AS seen WHERE seen.%2$s = entry.%2$s),
      IFNULL(entry.%5$s, 0) = 0)))
    FROM %1$s AS entry WHERE entry.%2$s IN (%4$s) LIMIT 1 FOR SHARE\
    """
        .formatted(
            quoteIdentifier(function.table()),
            quoteIdentifier(function.keyColumn()),
            quoteIdentifier(function.shardColumn()),
            values,
            quoteIdentifier(function.versionColumn()));
  }

  private static String formatMoveQuery(String table) {
    return """
    SELECT COUNT(*), MAX(started_count), MAX(finished_count),
      (SELECT MAX(seen.finished_count) FROM %1$s AS seen)
    FROM %1$s LIMIT 1 FOR SHARE\
    """
        .formatted(quoteIdentifier(table));
  }

  private static void checkMoves(String table, List<@Nullable String> row) {
    String startedCount = row.get(1);
    if (!"1".equals(row.getFirst()) || startedCount == null) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The move table '%s' has %s row(s); expected one, with integers in started_count and finished_count"
              .formatted(table, row.getFirst()));
    } else if (!startedCount.equals(row.get(2))) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The statement spans shards while a key is being moved: table '%s' has started_count %s and finished_count %s; retry when they are equal"
              .formatted(table, startedCount, row.get(2)));
    } else if (!startedCount.equals(row.get(3))) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The statement spans shards, and table '%s' shows that a key has moved after the transaction's snapshot; retry the transaction"
              .formatted(table));
    }
  }

  private void runNextStep(Runnable onRead, Consumer<ShortReply> onFailure) {
    Step step = steps.poll();
    if (step == null) {
      onRead.run();
      return;
    }
    ShardClient shard = router.getShardForCall(Math.max(0, placement.findHomeShard(step.table)));
    ForwardedQuery query = ForwardedQuery.ofInternalRead(step.sql, settings);
    CompletableFuture<ShortReply> result = new CompletableFuture<>();
    call =
        new ForwardedCall(
            shard,
            query,
            new TablePlanner(shard, placement, query, List.of(step.table), null),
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
              if (step.onLocked != null && reply.isSuccess()) {
                step.onLocked.accept(ResultPackets.readFirstRow(reply.content()));
                requireNonNull(transaction.findBranch(shard.getNumber())).locksEntries = true;
              }
              // A statement may precede the creation of a lookup table that it does not need.
              if (reply.isSuccess()
                  || (step.onLocked == null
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

  private void addEntries(ShardFunction.Lookup function, @Nullable String list) {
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
      if (entry.group(3).equals("0")) {
        throw new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "The key %s of the lookup table '%s' has moved to shard %s after the transaction's snapshot; retry the transaction"
                .formatted(key, function.table(), shard));
      }
    }
  }
}
