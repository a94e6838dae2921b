package io.schemalog.router.routing.shard;

import io.schemalog.mysqlquery.VersionResolver;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.SavedSet;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks any server of a shard about its history, for an executor that has none, or about MySQL. */
public final class HistoryCall<T> extends ShardCall {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Resolves by calls on the shard that {@code shard} supplies for each. */
  public record Resolver(Supplier<ShardClient> shard) implements VersionResolver {
    @Override
    public void resolveVersion(
        String table, String uuid, String gtids, Consumer<@Nullable ResolvedVersion> listener) {
      new HistoryCall<ResolvedVersion>(
              shard.get(),
              id -> new QueryRequest.ResolveVersion(id, table, uuid, gtids),
              response -> response instanceof QueryResponse.Version found ? found.version() : null,
              listener)
          .start();
    }

    @Override
    public void readSavedSet(Consumer<@Nullable SavedSet> listener) {
      new HistoryCall<SavedSet>(
              shard.get(),
              QueryRequest.GetSavedSet::new,
              response -> response instanceof QueryResponse.Saved saved ? saved.set() : null,
              listener)
          .start();
    }
  }

  private final LongFunction<QueryRequest> request;
  private final Function<QueryResponse, @Nullable T> decoder;
  private final Consumer<@Nullable T> listener;
  private int triedMembers;

  /** See {@link QueryRequest.CheckConnections}. Without an answer, {@code listener} gets false. */
  static void checkConnections(
      ShardClient shard, MysqlConnections connections, Consumer<Boolean> listener) {
    new HistoryCall<Boolean>(
            shard,
            id -> new QueryRequest.CheckConnections(id, connections),
            response ->
                (response instanceof QueryResponse.ConnectionsChecked checked
                        && checked.haveEnded())
                    ? true
                    : null,
            haveEnded -> listener.accept(haveEnded != null))
        .start();
  }

  private HistoryCall(
      ShardClient shard,
      LongFunction<QueryRequest> request,
      Function<QueryResponse, @Nullable T> decoder,
      Consumer<@Nullable T> listener) {
    super(
        shard,
        shard.getContext().loop().nanoTime() + TIMEOUT.toNanos(),
        _ -> listener.accept(null));
    this.request = request;
    this.decoder = decoder;
    this.listener = listener;
  }

  @Override
  protected void attempt() {
    ServerLink link = shard.chooseServer(triedMembers);
    if (link != null) {
      link.send(request.apply(beginAttempt(link)));
    }
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    T answer = decoder.apply(response);
    triedMembers |= source.getMemberBit();
    if (answer == null
        && shard.getContext().loop().nanoTime() - getDeadlineNanos() < 0
        && shard.chooseServer(triedMembers) != null) {
      // A server that has just started may know less than the others.
      attempt();
    } else {
      cancel();
      listener.accept(answer);
    }
  }

  @Override
  protected boolean isSuperseded(ServerLink current) {
    return !current.isResponsive() && shard.chooseServer(triedMembers) != null;
  }

  @Override
  protected boolean needsLeader() {
    return false;
  }
}
