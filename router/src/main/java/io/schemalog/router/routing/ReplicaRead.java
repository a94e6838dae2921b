package io.schemalog.router.routing;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read that may be stale in its rows but not in its structure. It tries the replicas, then the
 * primary. A replica that has yet to apply a change of the table serves the read only if the plan's
 * columns are the same in its version; the result keeps the current labels. A point lookup that is
 * late is also sent to the other replica.
 */
final class ReplicaRead extends ReadCall {
  private int triedMembers;
  private boolean triedOlderVersion;
  private boolean shed;

  ReplicaRead(
      ShardClient shard, QueryPart part, long deadlineNanos, Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
  }

  @Override
  void attempt() {
    if (!updatePlan()) {
      return;
    }
    ServerLink server = chooseServer();
    if (server == null) {
      // The next tick starts over with all of them.
      triedMembers = 0;
      if (shed) {
        failAsOverloaded("its servers shed the statement");
      } else {
        holdForPrimary();
      }
    } else if (server.isWritable()) {
      triedMembers |= server.getMemberBit();
      triedOlderVersion = false;
      if (isLookup()) {
        sendReplicaLookup(server);
      } else {
        sendRead(server, ReadMode.REPLICA, getPlan().definition().fingerprint());
      }
    }
  }

  @Override
  @Nullable ServerLink chooseHedgeCarrier(ServerLink carrier, ServerLink executor) {
    return shard.getReplicas().chooseHedgeReader(triedMembers);
  }

  @Override
  void handleResponse(ServerLink source, QueryResponse response) {
    switch (response) {
      case QueryResponse.ServerBehind behind -> tryOlderVersion(source, behind.fingerprint());
      case QueryResponse.Overloaded _ -> {
        shed = true;
        attempt();
      }
      case QueryResponse.RouterBehind _ -> {
        triedMembers &= ~source.getMemberBit();
        super.handleResponse(source, response);
      }
      default -> super.handleResponse(source, response);
    }
  }

  @Override
  boolean isSuperseded(ServerLink current) {
    return !current.isResponsive() && chooseServer() != null;
  }

  private void tryOlderVersion(ServerLink source, @Nullable Fingerprint fingerprint) {
    if (fingerprint == null || triedOlderVersion) {
      retry(RoutingMetrics.Retry.SERVER_BEHIND);
      return;
    }
    TableDefinition older = shard.getContext().view().findDefinition(fingerprint);
    if (older == null) {
      // For later reads; this one does not wait for it.
      shard.getContext().tracker().fetchDefinition(source.getNode(), fingerprint);
    }
    if (older != null && getPlan().canRunOn(older)) {
      triedOlderVersion = true;
      sendRead(source, ReadMode.REPLICA, fingerprint);
    } else {
      retry(RoutingMetrics.Retry.SERVER_BEHIND);
    }
  }

  private @Nullable ServerLink chooseServer() {
    ServerLink replica = shard.getReplicas().chooseReader(triedMembers, getPlan().isPointLookup());
    if (replica != null) {
      return replica;
    }
    ServerLink primary = shard.findPrimary();
    return primary == null || (triedMembers & primary.getMemberBit()) != 0 ? null : primary;
  }
}
