package io.schemalog.router.routing;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ResolvedVersion;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks any server of a shard for a table's version, for an executor that has no history. */
final class VersionCall extends ShardCall {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final String table;
  private final String serverUuid;
  private final String executedGtids;
  private final Consumer<@Nullable ResolvedVersion> listener;
  private int triedMembers;

  VersionCall(
      ShardClient shard,
      String table,
      String serverUuid,
      String executedGtids,
      Consumer<@Nullable ResolvedVersion> listener) {
    super(
        shard,
        shard.getContext().loop().nanoTime() + TIMEOUT.toNanos(),
        _ -> listener.accept(null));
    this.table = table;
    this.serverUuid = serverUuid;
    this.executedGtids = executedGtids;
    this.listener = listener;
  }

  @Override
  void attempt() {
    ServerLink link = shard.chooseServer(triedMembers);
    if (link != null) {
      link.send(
          new QueryRequest.ResolveVersion(beginAttempt(link), table, serverUuid, executedGtids));
    }
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {
    ResolvedVersion version =
        response instanceof QueryResponse.Version found ? found.version() : null;
    triedMembers |= source.getMemberBit();
    if (version == null
        && shard.getContext().loop().nanoTime() - getDeadlineNanos() < 0
        && shard.chooseServer(triedMembers) != null) {
      // A server that has just started may know less than the others.
      attempt();
    } else {
      cancel();
      listener.accept(version);
    }
  }

  @Override
  boolean isSuperseded(ServerLink current) {
    return !current.isResponsive() && shard.chooseServer(triedMembers) != null;
  }

  @Override
  boolean needsLeader() {
    return false;
  }
}
