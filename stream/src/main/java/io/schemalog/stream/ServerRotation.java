package io.schemalog.stream;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Backoff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a reader tries one shard's servers. A round looks for the stream replica, then
 * falls back to the other replica, and last to the leader. The delay between rounds grows.
 */
final class ServerRotation {
  private static final Duration MIN_ROUND_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_ROUND_DELAY = Duration.ofMillis(500);

  /** Spreads the handshakes of a lost server's readers, which would otherwise delay queries. */
  static final Duration MAX_MOVE_DELAY = Duration.ofMillis(300);

  /** One connection to make, after {@code delay}. */
  record Attempt(NodeName server, boolean acceptsFallback, Duration delay) {}

  private final int shard;
  private final Deque<Attempt> round = new ArrayDeque<>();
  private final List<NodeName> fallbacks = new ArrayList<>();
  private final Backoff backoff = new Backoff(MIN_ROUND_DELAY, MAX_ROUND_DELAY);

  /**
   * The first round assumes that the first member leads, as it mostly does, since each wrong guess
   * costs a handshake.
   */
  ServerRotation(int shard, boolean needsLeader) {
    this.shard = shard;
    for (int leader = 0; leader < NodeName.MEMBER_COUNT; leader++) {
      int member = needsLeader ? leader : NodeName.getStreamMember(leader);
      round.add(new Attempt(NodeName.server(shard, member), false, Duration.ZERO));
    }
  }

  /** Starts afresh, leaving {@code excluded} out of the first round. */
  void restart(NodeName excluded) {
    backoff.reset();
    startRound(excluded);
  }

  /**
   * Starts afresh after the server of {@code failed} has served the reader. If that was the stream
   * replica, the other replica comes first, which saves two handshakes.
   */
  void restartAfterFailure(Attempt failed) {
    restart(failed.server());
    if (!failed.acceptsFallback()) {
      int member = (failed.server().member() + 2) % NodeName.MEMBER_COUNT;
      long delayMillis = ThreadLocalRandom.current().nextLong(MAX_MOVE_DELAY.toMillis());
      round.addFirst(
          new Attempt(NodeName.server(shard, member), true, Duration.ofMillis(delayMillis)));
    }
  }

  /** Starts afresh with the stream replica of {@code leader}. */
  void restartWithLeader(NodeName primary) {
    restart(primary);
    if (round.element().server().member() != NodeName.getStreamMember(primary.member())) {
      round.add(round.remove());
    }
    addFallback(primary);
  }

  /** Tries {@code server} again at the end of this round, if no other accepts. */
  void addFallback(NodeName server) {
    // Of the two fallbacks, the replica is the member that follows the leader.
    if (!fallbacks.isEmpty()
        && server.member() == (fallbacks.getFirst().member() + 1) % NodeName.MEMBER_COUNT) {
      fallbacks.addFirst(server);
    } else {
      fallbacks.addLast(server);
    }
  }

  Attempt nextAttempt() {
    if (!round.isEmpty()) {
      return round.remove();
    }
    if (!fallbacks.isEmpty()) {
      return new Attempt(fallbacks.removeFirst(), true, Duration.ZERO);
    }
    long backoffMillis = backoff.nextDelay().toMillis();
    startRound(null);
    long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
    return new Attempt(round.remove().server(), false, Duration.ofMillis(delayMillis));
  }

  private void startRound(@Nullable NodeName excluded) {
    List<NodeName> servers = new ArrayList<>(NodeName.serversOf(shard));
    Collections.shuffle(servers, ThreadLocalRandom.current());
    round.clear();
    fallbacks.clear();
    for (NodeName server : servers) {
      if (!server.equals(excluded)) {
        round.add(new Attempt(server, false, Duration.ZERO));
      }
    }
  }
}
