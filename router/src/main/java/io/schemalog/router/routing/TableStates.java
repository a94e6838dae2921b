package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.tracker.ShardView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a router's views do not say about a table, and it asks primaries for. Owned by one loop. */
public final class TableStates {
  private static final int MAX_CACHED_COUNT = 16_384;

  private record Key(int shard, String table, long replacedIndex) {}

  /** {@code deadlineNanos} is that of the statement that has loaded it. */
  private record LoadedIdentity(
      @Nullable TableIdentity identity, long shardReplacedIndex, long deadlineNanos) {}

  private final QueryRouter router;
  private final LinkedHashMap<Key, LoadedIdentity> identities = new LinkedHashMap<>();

  TableStates(QueryRouter router) {
    this.router = router;
  }

  /** A rename of another table can complete a swap, but makes a statement ask only once. */
  public boolean hasLoadedIdentity(int shard, String table, long deadlineNanos) {
    LoadedIdentity loaded = identities.get(createKey(shard, table));
    return loaded != null
        && (loaded.deadlineNanos - deadlineNanos >= 0
            || loaded.shardReplacedIndex == getShardReplacedIndex(shard));
  }

  @Nullable TableIdentity findIdentity(int shard, String table) {
    LoadedIdentity loaded = identities.get(createKey(shard, table));
    return loaded == null ? null : loaded.identity;
  }

  /**
   * Makes the next statement ask again, since an alignment can end a conflict and change no view.
   */
  void expireIdentity(int shard, String table) {
    identities.computeIfPresent(
        createKey(shard, table),
        (_, loaded) -> new LoadedIdentity(loaded.identity, Long.MIN_VALUE, loaded.deadlineNanos));
  }

  /** Completes on the loop, with the error of a shard that did not answer. */
  public CompletableFuture<Optional<SqlException>> loadIdentities(
      List<Integer> shards, String table, long deadlineNanos) {
    // An answer is at least as new as these views. If it is newer, the guard refuses their plans.
    Map<Key, Long> indexesByKey = new HashMap<>();
    shards.forEach(
        shard -> indexesByKey.put(createKey(shard, table), getShardReplacedIndex(shard)));
    return TableStateCall.fetchStates(router, shards, table, deadlineNanos)
        .thenApply(responses -> {
          for (Key key : indexesByKey.keySet()) {
            if (responses.get(key.shard) instanceof QueryResponse.TableState state) {
              identities.put(
                  key,
                  new LoadedIdentity(
                      state.identity(), requireNonNull(indexesByKey.get(key)), deadlineNanos));
            }
            if (identities.size() > MAX_CACHED_COUNT) {
              identities.pollFirstEntry();
            }
          }
          return Optional.ofNullable(TableStateCall.findFailure(responses));
        });
  }

  /**
   * Completes on the loop, with an error unless no shard can generate its value of {@code keys}.
   */
  public CompletableFuture<Optional<SqlException>> checkReservedKeys(
      ShardKeyLimits keys, String table, long deadlineNanos) {
    return TableStateCall.fetchStates(router, keys.valuesByShard().keySet(), table, deadlineNanos)
        .thenApply(responses -> {
          for (Map.Entry<Integer, Long> key : keys.valuesByShard().entrySet()) {
            if (responses.get(key.getKey()) instanceof QueryResponse.TableState state
                && Long.compareUnsigned(key.getValue(), state.reservedKey()) > 0) {
              return Optional.of(createKeyRefusal(key.getKey(), key.getValue(), table));
            }
          }
          return Optional.ofNullable(TableStateCall.findFailure(responses));
        });
  }

  /** Completes with the highest unsigned value; fails if no shard that has the table answers. */
  CompletableFuture<Long> fetchReservedKey(String table) {
    RoutingContext context = router.getContext();
    List<Integer> shards =
        IntStream.range(0, context.settings().shardCount())
            .filter(shard -> context.findTable(shard, table) != null)
            .boxed()
            .toList();
    long deadlineNanos = context.loop().nanoTime() + context.settings().queryTimeout().toNanos();
    return TableStateCall.fetchStates(router, shards, table, deadlineNanos)
        .thenApply(responses -> {
          Optional<Long> key =
              responses.values().stream()
                  .filter(QueryResponse.TableState.class::isInstance)
                  .map(state -> ((QueryResponse.TableState) state).reservedKey())
                  .reduce(Values::maxUnsigned);
          SqlException failure = TableStateCall.findFailure(responses);
          if (key.isEmpty() && failure != null) {
            throw failure;
          }
          return key.orElse(0L);
        });
  }

  private SqlException createKeyRefusal(int shard, long value, String table) {
    return router.getContext().findTable(shard, table) == null
        ? new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "Shard %d is yet to receive table '%s' and its AUTO_INCREMENT option"
                .formatted(shard, table))
        : new SqlException(
            SqlError.NOT_SUPPORTED,
            "Shard %d could generate the explicit value %s again, because table '%s' has a lower AUTO_INCREMENT option there; first set it on all shards"
                .formatted(shard, Long.toUnsignedString(value), table));
  }

  private long getShardReplacedIndex(int shard) {
    ShardView view = router.getContext().view().getShardView(shard);
    return view == null ? -1 : view.getLastReplacedIndex();
  }

  private Key createKey(int shard, String table) {
    ShardView view = router.getContext().view().getShardView(shard);
    return new Key(shard, table, view == null ? -1 : view.getLastReplacedIndex(table));
  }
}
