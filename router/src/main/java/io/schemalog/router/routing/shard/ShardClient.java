package io.schemalog.router.routing.shard;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.TunnelSelector;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.tracker.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One loop's state for one shard: its servers, the primary it believes in, and its unfinished
 * calls. Every bound is per shard, so a failed shard takes nothing from the others.
 */
public final class ShardClient {
  /** How often deadlines, held calls and silent servers are checked while any call is open. */
  public static final Duration TICK = Duration.ofMillis(25);

  /** Calls beyond this many, held or in flight, are shed. */
  public static final int MAX_CALL_COUNT = 4096;

  private static final long AVAILABLE = Long.MIN_VALUE;

  /** An outage that heartbeats do not show is over once no call has noticed it for this long. */
  private static final long OUTAGE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The replicas check their primary once a call has waited for this many ticks. */
  private static final int CHECK_DELAY_TICKS = 4;

  private static final long AVOIDANCE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();

  private final RoutingContext context;
  private final int number;
  private final ExecutorPreference preference;
  private final List<ServerLink> links;
  private final ReceiverTable receivers;
  private final WriteSequence writes;
  private final ReplicaSelector replicas;
  private final HedgeScheduler hedges;
  private final long sessionId;
  private final CallList calls = new CallList();
  private final FoundVersions foundVersions;
  private final SavedSetCache savedSets;

  /** Never lowered: {@link RequestId} relies on it. */
  private long term;

  private @Nullable ServerLink primary;
  private @Nullable ServerLink localExecutor;
  private BooleanSupplier isLocalExecutorCutOff = () -> false;
  private long unavailableSinceNanos = AVAILABLE;
  private long lastUnavailableNanos;

  /** Since when heartbeats have announced no primary, and none has answered a call. */
  private long unannouncedSinceNanos = AVAILABLE;

  private long nextCheckNanos;
  private long avoidanceEndNanos;
  private long nextReportNanos;
  private long waitingBytes;
  private boolean hasLateCall;
  private boolean isClosed;

  /** A lease of earlier rules, while calls may still use it. */
  private @Nullable RuleLease formerLease;

  public ShardClient(
      RoutingContext context,
      int number,
      long sessionId,
      HedgeScheduler hedges,
      ReceiverTable receivers,
      AdaptiveTimeout pingDelay,
      FoundVersions foundVersions) {
    this.foundVersions = foundVersions;
    this.context = context;
    this.number = number;
    this.receivers = receivers;
    this.preference =
        new ExecutorPreference(number, context.settings().localMembers().applyAsInt(number));
    this.links =
        NodeName.serversOf(number).stream()
            .map(node ->
                new ServerLink(
                    node,
                    this,
                    receivers,
                    pingDelay,
                    handler -> context.connector().connect(node, QueryMessage.PROTOCOL, handler)))
            .toList();
    this.writes = new WriteSequence(sessionId);
    this.replicas = new ReplicaSelector(context, number, links);
    this.hedges = hedges;
    this.sessionId = sessionId;
    this.nextCheckNanos = context.loop().nanoTime();
    this.avoidanceEndNanos = nextCheckNanos;
    this.savedSets = new SavedSetCache(this, nextCheckNanos);
    this.nextReportNanos = nextCheckNanos;
  }

  public RoutingContext getContext() {
    return context;
  }

  public int getNumber() {
    return number;
  }

  public long getTerm() {
    return term;
  }

  WriteSequence getWrites() {
    return writes;
  }

  public ReplicaSelector getReplicas() {
    return replicas;
  }

  public HedgeScheduler getHedges() {
    return hedges;
  }

  public long getSessionId() {
    return sessionId;
  }

  public CallList getCalls() {
    return calls;
  }

  void addWaitingBytes(long byteCount) {
    waitingBytes += byteCount;
  }

  /** Returns whether this shard is late, and its calls hold memory that other shards need. */
  boolean exceedsMemoryShare() {
    int shardCount = context.settings().shardCount();
    return hasLateCall
        && shardCount > 1
        && context.resultBudget().exceedsShare(waitingBytes, shardCount);
  }

  /** Makes this shard the last choice for a while, among those that could run a statement. */
  public void avoid() {
    avoidanceEndNanos = context.loop().nanoTime() + AVOIDANCE_NANOS;
  }

  public boolean isAvoided() {
    return context.loop().nanoTime() - avoidanceEndNanos < 0;
  }

  /** Returns null if this loop's own executor runs the statements. */
  public @Nullable SavedSetCache findSavedSets() {
    return localExecutor == null ? savedSets : null;
  }

  public FoundVersions getFoundVersions() {
    return foundVersions;
  }

  public void setLocalExecutor(
      Function<ConnectionHandler<QueryMessage>, Connection<QueryMessage>> connector,
      BooleanSupplier isCutOff) {
    isLocalExecutorCutOff = isCutOff;
    localExecutor =
        new ServerLink(
            links.getFirst().getNode(), this, receivers, ServerLink.createPingDelay(), connector);
  }

  /**
   * Returns this loop's own executor if it has one that reaches MySQL, and otherwise a server's.
   */
  public @Nullable ServerLink chooseExecutor(int excludedMembers, boolean readsReplica) {
    if (localExecutor == null) {
      preference.adoptVerifiedMember(links);
      int preferredMember =
          readsReplica ? preference.chooseReplicaMember(links) : preference.getMember();
      ServerLink link = chooseServer(excludedMembers, preferredMember);
      return link == null || link.getMember() == preferredMember
          ? link
          : chooseVerifiedServer(excludedMembers);
    }
    ServerLink server =
        isLocalExecutorCutOff.getAsBoolean() ? chooseVerifiedServer(excludedMembers) : null;
    if (server != null) {
      return server;
    }
    localExecutor.connectIfIdle();
    return excludedMembers == 0 && localExecutor.getConnectionNumber() >= 0 ? localExecutor : null;
  }

  /** An idle link may be cut, and the outcome of a write on it would be unknown. */
  private @Nullable ServerLink chooseVerifiedServer(int excludedMembers) {
    ServerLink link = chooseServer(excludedMembers);
    return link == null || link.verifyLiveness()
        ? link
        : chooseVerifiedServer(excludedMembers | link.getMemberBit());
  }

  /**
   * Returns an answering server outside {@code excludedMembers}, whatever its role. All routers of
   * a zone prefer the same one, so that few pools of MySQL connections serve the shard.
   */
  @Nullable ServerLink chooseServer(int excludedMembers) {
    return chooseServer(excludedMembers, preference.getMember());
  }

  void onColocation(QueryResponse.Colocation colocation) {
    preference.update(colocation);
  }

  private @Nullable ServerLink chooseServer(int excludedMembers, int preferredMember) {
    ServerLink avoided = null;
    for (int distance = 0; distance < links.size(); distance++) {
      ServerLink link = links.get((preferredMember + distance) % links.size());
      link.connectIfIdle();
      if (link.isResponsive() && (excludedMembers & link.getMemberBit()) == 0) {
        if (!link.isAvoided()) {
          return link;
        }
        avoided = avoided == null ? link : avoided;
      }
    }
    return avoided;
  }

  /** Returns the link to the primary if it is open and answering. */
  public @Nullable ServerLink findPrimary() {
    if (primary == null) {
      return null;
    }
    primary.connectIfIdle();
    return primary.isResponsive() ? primary : null;
  }

  /** Returns whether heartbeats show that the primary still has its role, which pings cannot. */
  public boolean isPrimaryAnnounced() {
    ServerStatus announced = context.view().getShardStatus(number).primary();
    return announced != null && announced.term() == term;
  }

  /**
   * Records that {@code member} leads in {@code newTerm}, and returns whether the primary changed.
   */
  boolean observePrimary(long newTerm, int member) {
    if (newTerm <= term || member < 0 || member >= links.size()) {
      return false;
    }
    term = newTerm;
    primary = links.get(member);
    replicas.setPrimaryMember(member);
    markAvailable();
    return true;
  }

  /**
   * Records that a call found no working primary, and returns whether to hold it. Once an outage
   * has outlasted the query timeout, calls fail at once: holding each would tie up the connections
   * that clients need for other shards.
   */
  boolean markUnavailable() {
    long now = context.loop().nanoTime();
    if (unavailableSinceNanos == AVAILABLE || now - lastUnavailableNanos > OUTAGE_GAP_NANOS) {
      unavailableSinceNanos = now;
    }
    lastUnavailableNanos = now;
    updateUnannouncedTime();
    long outageNanos =
        Math.max(
            now - unavailableSinceNanos,
            unannouncedSinceNanos == AVAILABLE ? 0 : now - unannouncedSinceNanos);
    return outageNanos < context.settings().queryTimeout().toNanos();
  }

  private void updateUnannouncedTime() {
    if (context.view().getShardStatus(number).primary() != null) {
      unannouncedSinceNanos = AVAILABLE;
    } else if (unannouncedSinceNanos == AVAILABLE) {
      unannouncedSinceNanos = context.loop().nanoTime();
    }
  }

  public void markAvailable() {
    unannouncedSinceNanos = AVAILABLE;
    unavailableSinceNanos = AVAILABLE;
  }

  public void onLeaseSuperseded(RuleLease lease) {
    cancelRevokedCalls();
    formerLease = lease;
  }

  /** An executor's commit lease is shared by all calls, so this precedes each of its renewals. */
  void cancelRevokedCalls() {
    if (formerLease != null && formerLease.isRevoked(context.loop())) {
      formerLease = null;
      calls.copy().forEach(ShardCall::cancelIfRevoked);
    }
  }

  /** Ends the calls and connections of a retired shard. */
  public void close() {
    isClosed = true;
    for (ShardCall call : calls.copy()) {
      call.fail(
          call.needsCommitLease()
              ? RoutingErrors.createOutcomeUnknown(number)
              : RoutingErrors.createRetired(number));
    }
    links.forEach(ServerLink::close);
    if (localExecutor != null) {
      localExecutor.close();
    }
  }

  public void onTrackerUpdate() {
    ServerStatus announced = context.view().getShardStatus(number).primary();
    if (announced != null) {
      observePrimary(announced.term(), announced.node().member());
    }
    updateUnannouncedTime();
    connectToReachableServers();
    resumeCalls();
  }

  /** Opens connections before a query needs them. */
  void connectToReachableServers() {
    if (isClosed) {
      return;
    }
    for (ServerStatus server : context.view().getShardStatus(number).servers()) {
      if (server.reachable()) {
        links.get(server.node().member()).connectIfIdle();
      }
    }
  }

  void onLinkRecovered(ServerLink link) {
    if (link.equals(primary)) {
      markAvailable();
    }
    resumeCalls();
  }

  /** Lets held calls try again, and calls on a superseded server move. */
  void resumeCalls() {
    calls.copy().forEach(ShardCall::resume);
  }

  public void onTick(long nowNanos) {
    links.forEach(ServerLink::onTick);
    if (localExecutor != null) {
      localExecutor.onTick();
    }
    if (primary != null && !primary.isResponsive() && nowNanos - nextReportNanos >= 0) {
      nextReportNanos = nowNanos + TunnelSelector.REPORT_INTERVAL.toNanos();
      primary.reportSilence();
    }
    hasLateCall = false;
    for (ShardCall call : calls.copy()) {
      call.onTick(nowNanos);
      if (call.getTickCount() >= CHECK_DELAY_TICKS && !call.isFinished()) {
        hasLateCall = true;
        if (call.needsLeader()) {
          requestPrimaryCheck(nowNanos);
        }
      }
    }
  }

  /** Whatever delays the call, a primary that answers its replicas stays. */
  private void requestPrimaryCheck(long nowNanos) {
    if (nowNanos - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    for (ServerLink link : links) {
      if (!link.equals(primary) && link.isResponsive() && link.isWritable()) {
        link.send(new QueryRequest.CheckPrimary());
      }
    }
  }
}
