package io.schemalog.router.routing.standin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Refusals;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.HedgeScheduler;
import io.schemalog.router.routing.shard.ReplicaSelector;
import io.schemalog.router.routing.shard.RoutingMetrics.Retry;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.query.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read outside a transaction; see docs/reads.md. It has no effect, and every request for it
 * leaves after it arrived, so the first valid response to any of them is its result.
 *
 * <p>The main attempt handles every kind of response. A late lookup also sends one hedge, which
 * bypasses each server of the main attempt, and of which only rows count. A datagram that stays
 * unanswered is repeated on the connection.
 *
 * <p>A lookup avoids a stalled process from the start. If that is the primary's, a two-replica read
 * bypasses it, and the main attempt follows only if that read fails or is late.
 */
final class ReadCall extends PlannedCall implements HedgeScheduler.Lookup {
  /** {@link ReadMode#REPLICA} or {@link ReadMode#READ_INDEX}. */
  private final ReadMode mode;

  /**
   * The mode of the main attempt. A replica read that falls back to a primary that heartbeats do
   * not announce uses {@link ReadMode#READ_INDEX}, since nothing bounds the lag of a deposed
   * primary.
   */
  private ReadMode attemptMode = ReadMode.READ_INDEX;

  private List<Hedge> hedges = List.of();

  /** The server that received the main attempt, while that is a lookup in flight. */
  private @Nullable ServerLink firstHop;

  private long sentNanos;
  private boolean hedgeable;
  private boolean holdsDatagramWindow;
  private boolean bypassedSilentPrimary;
  private boolean isBypassing;

  // What a replica read has tried since it last started over.
  private int triedMembers;
  private boolean triedOlderVersion;
  private boolean shed;

  ReadCall(
      ShardClient shard,
      QueryPart part,
      boolean replica,
      long deadlineNanos,
      Consumer<CallOutcome> listener) {
    super(shard, part, deadlineNanos, listener);
    this.mode = replica ? ReadMode.REPLICA : ReadMode.READ_INDEX;
  }

  @Override
  protected void attempt() {
    if (isBypassing && !shard.getHedges().isLost(sentNanos)) {
      return;
    }
    isBypassing = false;
    hedgeable = false;
    ServerLink server =
        !updatePlan() ? null : mode == ReadMode.REPLICA ? takeReplica() : takePrimary();
    if (server == null) {
      return;
    }
    if (!getPlan().isPointLookup() || !isRepeatable()) {
      send(server, createRead(beginAttempt(server), attemptMode));
      return;
    }
    sentNanos = shard.getContext().loop().nanoTime();
    if (mode != ReadMode.REPLICA && server.isStalled(sentNanos) && tryBypassPrimary()) {
      return;
    }
    // A replica may be behind the cut that a tunnel avoids.
    ServerLink receiver =
        mode == ReadMode.REPLICA || server.isTunneled()
            ? server
            : chooseRelay(server.getMemberBit());
    if (receiver != null && !receiver.equals(server)) {
      receiver = shard.getReplicas().replaceIfStalled(receiver, server.getMemberBit(), sentNanos);
    }
    holdsDatagramWindow = receiver != null && receiver.tryAcquireWindow(sentNanos);
    long correlationId = beginAttempt(server);
    if (holdsDatagramWindow) {
      firstHop = requireNonNull(receiver);
      sendDatagram(firstHop, server, createRead(correlationId, attemptMode));
    } else {
      firstHop = server;
      server.send(createRead(correlationId, attemptMode));
    }
    firstHop.recordLookup(sentNanos);
    server.recordLookup(sentNanos);
    hedgeable = true;
    shard.getHedges().addLookup(this);
  }

  @Override
  protected void handleResponse(ServerLink source, QueryResponse response) {
    if (mode != ReadMode.REPLICA) {
      if (response instanceof QueryResponse.Rows) {
        shard.markAvailable();
      }
      super.handleResponse(source, response);
    } else if (response instanceof QueryResponse.ServerBehind behind) {
      tryOlderVersion(source, behind.fingerprint());
    } else if (response instanceof QueryResponse.Overloaded) {
      shed = true;
      attempt();
    } else {
      if (response instanceof QueryResponse.RouterBehind) {
        triedMembers &= ~source.getMemberBit();
      }
      super.handleResponse(source, response);
    }
  }

  @Override
  protected void resume() {
    super.resume();
    ServerLink server = findLinkInFlight();
    if (server == null) {
      return;
    }
    if (mode != ReadMode.REPLICA && !server.isResponsive()) {
      bypassSilentPrimary();
    }
    // Before the second tick, a lagging loop may not have polled for the response.
    if (holdsDatagramWindow
        && getTickCount() > 1
        && shard.getHedges().isLost(sentNanos)
        && server.isWritable()) {
      shard.getContext().metrics().countRetry(Retry.DATAGRAM_LOST);
      releaseWindow(/* answered= */ false);
      requireNonNull(firstHop).backOff(shard.getContext().loop().nanoTime());
      server.probeDatagrams();
      server.send(createRead(getCorrelationId(), attemptMode));
    }
  }

  @Override
  protected boolean isSuperseded(ServerLink current) {
    return mode == ReadMode.REPLICA
        ? !current.isResponsive() && (chooseReplica() != null || findUntriedPrimary() != null)
        : super.isSuperseded(current);
  }

  @Override
  protected void onAttemptEnded(boolean answered) {
    if (firstHop != null) {
      if (answered) {
        shard.getHedges().recordResponse(sentNanos);
        firstHop.recordLookupResponse(sentNanos);
        getLatestLink().recordLookupResponse(sentNanos);
      }
      releaseWindow(answered);
      firstHop = null;
      hedgeable = false;
    } else if (!answered && findLinkInFlight() != null) {
      // Shards admit scans independently. Only this makes them agree on which ones to finish.
      requireNonNull(findLinkInFlight()).cancelRead(getCorrelationId());
    }
  }

  @Override
  public void interrupt() {
    fail(Refusals.createInterrupted());
  }

  @Override
  protected void onFinished() {
    hedgeable = false;
    for (int index = 0; index < hedges.size(); index++) {
      hedges.get(index).cancel();
    }
  }

  @Override
  public boolean isHedgeable() {
    return hedgeable;
  }

  @Override
  public ShardClient getShard() {
    return shard;
  }

  @Override
  public long getSentNanos() {
    return sentNanos;
  }

  @Override
  public boolean onLate(boolean allowed) {
    hedgeable = false;
    if (isBypassing) {
      endBypass();
      return false;
    } else if (!allowed) {
      return false;
    }
    ServerLink server = requireNonNull(findLinkInFlight());
    ServerLink first = requireNonNull(firstHop);
    ServerLink other =
        mode == ReadMode.REPLICA
            ? shard.getReplicas().chooseHedgeReader(triedMembers)
            : first.equals(server)
                ? null
                : chooseRelay(first.getMemberBit() | server.getMemberBit());
    boolean bypassesFirstHop = other != null && other.isWritable();
    if (bypassesFirstHop) {
      shard.getContext().metrics().countRetry(Retry.REPLICA_SLOW);
      Hedge hedge = addHedge(mode == ReadMode.REPLICA ? requireNonNull(other) : server, first);
      sendDatagram(requireNonNull(other), hedge.link, createRead(hedge.correlationId, mode));
    }
    return (mode != ReadMode.REPLICA && startQuorumRead(Retry.PRIMARY_SLOW, /* bestEffort= */ true))
        || bypassesFirstHop;
  }

  /** A locking read waits for locks on the primary, so it is sent once, on the connection. */
  private boolean isRepeatable() {
    return !getPlan().isLocking() && fitsInDatagram();
  }

  private @Nullable ServerLink takePrimary() {
    if (shard.findPrimary() == null) {
      bypassSilentPrimary();
      if (hedges.stream().anyMatch(Hedge::isPending)) {
        return null;
      }
    }
    return findWritableLeader();
  }

  private @Nullable ServerLink takeReplica() {
    ServerLink replica = chooseReplica();
    ServerLink server = replica != null ? replica : findUntriedPrimary();
    attemptMode =
        replica != null || shard.isPrimaryAnnounced() ? ReadMode.REPLICA : ReadMode.READ_INDEX;
    if (server == null) {
      // The next tick starts over with all of them.
      triedMembers = 0;
      if (shed) {
        failAsOverloaded("its servers shed the statement");
      } else {
        holdForLeader();
      }
    } else if (server.isWritable()) {
      triedMembers |= server.getMemberBit();
      triedOlderVersion = false;
      return server;
    }
    return null;
  }

  private @Nullable ServerLink chooseReplica() {
    ReplicaSelector replicas = shard.getReplicas();
    ServerLink replica = replicas.chooseReader(triedMembers, getPlan().isPointLookup());
    return replica == null
        ? null
        : replicas.replaceIfStalled(replica, triedMembers, shard.getContext().loop().nanoTime());
  }

  private @Nullable ServerLink findUntriedPrimary() {
    ServerLink primary = shard.findPrimary();
    return primary == null || (triedMembers & primary.getMemberBit()) != 0 ? null : primary;
  }

  private @Nullable ServerLink chooseRelay(int excludedMembers) {
    ServerLink relay =
        shard.getContext().settings().usesDatagrams()
            ? shard.getReplicas().chooseWitness(excludedMembers)
            : null;
    return relay != null && relay.isWritable() ? relay : null;
  }

  /**
   * A replica that has yet to apply a change serves the read if the plan's columns are unchanged.
   */
  private void tryOlderVersion(ServerLink source, @Nullable Fingerprint fingerprint) {
    if (fingerprint != null && !triedOlderVersion && attemptMode == ReadMode.REPLICA) {
      TableDefinition older = shard.getContext().view().findDefinition(fingerprint);
      if (older == null) {
        // For later reads; this one does not wait for it.
        shard.getContext().tracker().fetchDefinition(source.getNode(), fingerprint);
      } else if (getPlan().canRunOn(older)) {
        triedOlderVersion = true;
        send(source, createRead(beginAttempt(source), attemptMode, fingerprint));
        return;
      }
    }
    retry(Retry.SERVER_BEHIND);
  }

  private boolean tryBypassPrimary() {
    isBypassing =
        hedges.isEmpty()
            && shard.getReplicas().areBothPrompt(sentNanos)
            && startQuorumRead(Retry.PRIMARY_STALLED, /* bestEffort= */ true);
    if (isBypassing) {
      hedges.forEach(half -> half.link.recordLookup(sentNanos));
      hedgeable = true;
      shard.getHedges().addLookup(this);
    }
    return isBypassing;
  }

  /** Starts the main attempt. The two-replica read can still answer first. */
  private void endBypass() {
    if (isBypassing && !isFinished()) {
      isBypassing = false;
      hedgeable = false;
      resume();
    }
  }

  private void bypassSilentPrimary() {
    if (!bypassedSilentPrimary && isRepeatable() && (getPlan().isPointLookup() || !isExpensive())) {
      bypassedSilentPrimary = startQuorumRead(Retry.PRIMARY_SLOW, /* bestEffort= */ false);
    }
  }

  /** Starts a {@link ReadMode#QUORUM} read, and returns whether both replicas could take it. */
  private boolean startQuorumRead(Retry reason, boolean bestEffort) {

    ServerLink first = shard.getReplicas().chooseWitness(0);
    ServerLink second =
        first == null ? null : shard.getReplicas().chooseWitness(first.getMemberBit());
    if (first == null || second == null || !first.isWritable() || !second.isWritable()) {
      return false;
    }
    shard.getContext().metrics().countRetry(reason);
    List<Hedge> halves = List.of(addHedge(first, null), addHedge(second, null));
    for (int index = 0; index < halves.size(); index++) {
      Hedge half = halves.get(index);
      half.otherHalf = halves.get(1 - index);
      QueryRequest.Execute read = createRead(half.correlationId, ReadMode.QUORUM);
      if (bestEffort) {
        half.link.sendDatagram(read);
      } else {
        half.link.send(read);
      }
    }
    return true;
  }

  /** Sends {@code read} to {@code receiver}, which relays it unless it is {@code server}. */
  private void sendDatagram(ServerLink receiver, ServerLink server, QueryRequest.Execute read) {
    server.prepareDatagrams();
    receiver.sendDatagram(
        receiver.equals(server)
            ? read
            : new QueryRequest.Relay(shard.getSessionId(), server.getMember(), read));
  }

  private QueryRequest.Execute createRead(long correlationId, ReadMode readMode) {
    return createRead(correlationId, readMode, getPlan().definition().fingerprint());
  }

  private void releaseWindow(boolean answered) {
    if (holdsDatagramWindow) {
      holdsDatagramWindow = false;
      requireNonNull(firstHop).releaseWindow(answered);
    }
  }

  private Hedge addHedge(ServerLink link, @Nullable ServerLink bypassed) {
    hedges = hedges.isEmpty() ? new ArrayList<>(3) : hedges;
    hedges.add(new Hedge(link, bypassed));
    return hedges.getLast();
  }

  /** One request beside the main attempt, which {@code link} answers. */
  private final class Hedge implements ServerLink.Receiver {
    final ServerLink link;
    final long correlationId;
    private final @Nullable ServerLink bypassed;
    private final QueryPlan plan = getPlan();
    private final long startNanos = shard.getContext().loop().nanoTime();
    private boolean failed;
    private QueryResponse.@Nullable Rows rows;

    /** Set in a two-replica read, whose halves must return equal rows and term fields. */
    @Nullable Hedge otherHalf;

    Hedge(ServerLink link, @Nullable ServerLink bypassed) {
      this.link = link;
      this.bypassed = bypassed;
      this.correlationId = link.addReceiver(this);
    }

    /** Returns whether this is half of a two-replica read that may still succeed. */
    boolean isPending() {
      return otherHalf != null
          && rows == null
          && !failed
          && !otherHalf.failed
          && link.isResponsive();
    }

    void cancel() {
      link.removeReceiver(correlationId);
    }

    @Override
    public @Nullable SqlException reserveResponse(int byteCount) {
      return ReadCall.this.reserveResponse(byteCount);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onResponse(ServerLink source, QueryResponse response) {
      link.recordLookupResponse(startNanos);
      if (!(response instanceof QueryResponse.Rows received) || plan != getPlan()) {
        failed = true;
        endBypass();
        return;
      }
      rows = received;
      if (otherHalf == null || isSameResult(received, otherHalf.rows)) {
        if (bypassed != null) {
          shard.getReplicas().markSlow(bypassed);
        }

        finishWithRows(received);
      } else if (otherHalf.rows != null) {
        endBypass();
      }
    }

    @Override
    public void onConnectionLost() {
      failed = true;
      endBypass();
    }

    private static boolean isSameResult(
        QueryResponse.Rows rows, QueryResponse.@Nullable Rows other) {
      return other != null
          && rows.term() == other.term()
          && rows.rowCount() == other.rowCount()
          && Arrays.equals(rows.rows(), other.rows());
    }
  }
}
