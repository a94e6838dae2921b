package io.schemalog.agent.replica;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the leader's role if this replica is the best running server of its {@link
 * LeaderRanking} and has long been current, and so is warm. Owned by the event loop.
 */
public final class LeaderBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final long MAX_LAG_MILLIS = 500;

  /** The leader of so short a log is no warmer than this server. */
  private static final long NEW_LOG_ENTRY_COUNT = 8;

  /** Repeated requests double the delay, so that a failing machine rarely disturbs its shards. */
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** Shards wait between one and two delays, so that a machine gains its leaders gradually. */
  private static final double GOLDEN_RATIO_FRACTION = 0.618;

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final NodeName name;
  private final List<Integer> ranking;
  private final long requiredCheckCount;
  private final BooleanSupplier mayLead;
  private final BiFunction<NodeName, ControlRequest, CompletableFuture<ControlResponse>> peers;
  private long term;
  private long currentCheckCount;
  private int requestCount;

  /**
   * Creates a balancer.
   *
   * @param delay how long this replica must have been current; zero disables the balancer
   * @param mayLead false while an operator's choice or a cut link keeps this server a replica
   * @param peers calls a peer, and fails if that does not answer
   */
  public LeaderBalancer(
      EventLoop loop,
      ReplicatedLog log,
      NodeName name,
      List<Integer> ranking,
      Duration delay,
      BooleanSupplier mayLead,
      BiFunction<NodeName, ControlRequest, CompletableFuture<ControlResponse>> peers) {
    this.loop = loop;
    this.log = log;
    this.name = name;
    this.ranking = ranking;
    this.mayLead = mayLead;
    this.peers = peers;
    double factor = 1 + (name.shard() * GOLDEN_RATIO_FRACTION) % 1;
    requiredCheckCount = (long) Math.ceil(factor * delay.toMillis() / CHECK_INTERVAL.toMillis());
  }

  public void start() {
    if (requiredCheckCount > 0 && !ranking.isEmpty() && ranking.getLast() != name.member()) {
      loop.schedule(CHECK_INTERVAL, this::checkRole);
    }
  }

  private void checkRole() {
    loop.schedule(CHECK_INTERVAL, this::checkRole);
    currentCheckCount = isCandidate() && log.term() == term ? currentCheckCount + 1 : 0;
    term = log.term();
    boolean isFirstChoice = ranking.getFirst() == name.member();
    boolean isNewShard =
        isFirstChoice && requestCount == 0 && log.lastIndex() <= NEW_LOG_ENTRY_COUNT;
    int exponent = Math.clamp(requestCount - 1, 0, MAX_BACKOFF_EXPONENT);
    if (currentCheckCount < (isNewShard ? 1 : requiredCheckCount << exponent)) {
      return;
    }
    currentCheckCount = 0;
    if (isFirstChoice) {
      requestRole();
      return;
    }
    // A first choice that runs will ask itself, unless an operator has chosen this leader.
    var _ =
        peers
            .apply(
                NodeName.server(name.shard(), ranking.getFirst()), new ControlRequest.GetStatus())
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null && isCandidate()) {
                    requestRole();
                  }
                },
                loop);
  }

  private boolean isCandidate() {
    return log.role() == Role.REPLICA
        && ranking.indexOf(log.leader()) > ranking.indexOf(name.member())
        && log.lagMillis() <= MAX_LAG_MILLIS
        && log.estimateSyncMillis() <= ReplicatedLog.SLOW_SYNC_MILLIS
        && mayLead.getAsBoolean();
  }

  private void requestRole() {
    requestCount++;
    NodeName primary = NodeName.server(name.shard(), log.leader());
    LOG.info("{} asks {} for the primary's role, to balance the machines' load", name, primary);
    var _ = peers.apply(primary, new ControlRequest.TransferLeadership(name.member()));
  }
}
