package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.router.routing.shard.ShardClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks a shard's leader for the state of a table. */
final class TableStateCall extends ShardCall {

  private final String table;
  private final CompletableFuture<QueryResponse> result;

  private TableStateCall(
      ShardClient shard,
      String table,
      long deadlineNanos,
      CompletableFuture<QueryResponse> result) {
    super(
        shard,
        deadlineNanos,
        outcome -> {
          if (outcome instanceof Outcome.Failed(SqlException error)) {
            result.complete(new QueryResponse.Failed(0, error));
          }
        });
    this.table = table;
    this.result = result;
  }

  /** Completes on the loop, with a {@link QueryResponse.TableState} or a failure for each shard. */
  static CompletableFuture<Map<Integer, QueryResponse>> fetchStates(
      QueryRouter router, Collection<Integer> shards, String table, long deadlineNanos) {
    Map<Integer, QueryResponse> responses = new TreeMap<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int shard : shards) {
      CompletableFuture<QueryResponse> result = new CompletableFuture<>();
      results.add(result.thenAccept(response -> responses.put(shard, response)));
      new TableStateCall(router.getShardForCall(shard), table, deadlineNanos, result).start();
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> responses);
  }

  static @Nullable SqlException findFailure(Map<Integer, QueryResponse> responses) {
    for (QueryResponse response : responses.values()) {
      if (response instanceof QueryResponse.Failed failed) {
        return failed.error();
      }
    }
    return null;
  }

  @Override
  protected void attempt() {
    ServerLink leader = findWritableLeader();
    if (leader != null) {
      leader.send(new QueryRequest.GetTableState(beginAttempt(leader), table));
    }
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    if (response instanceof QueryResponse.TableState) {
      cancel();
      result.complete(response);
    } else {
      handleCommonResponse(response);
    }
  }
}
