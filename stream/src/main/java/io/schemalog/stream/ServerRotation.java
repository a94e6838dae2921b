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
 * The order in which a reader tries one shard's servers: rounds in random order, which spread the
 * readers evenly, with the primary last and a growing delay between rounds.
 */
final class ServerRotation {
  private static final Duration MIN_ROUND_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_ROUND_DELAY = Duration.ofMillis(500);

  /** One connection to make, after {@code delay}. */
  record Attempt(NodeName server, boolean acceptsPrimary, Duration delay) {}

  private final int shard;
  private final Deque<Attempt> round = new ArrayDeque<>();
  private final Backoff backoff = new Backoff(MIN_ROUND_DELAY, MAX_ROUND_DELAY);

  ServerRotation(int shard) {
    this.shard = shard;
    startRound(null);
  }

  /** Starts afresh, leaving {@code excluded} out of the first round. */
  void restart(NodeName excluded) {
    backoff.reset();
    startRound(excluded);
  }

  /** Tries {@code primary} at the end of this round, if no replica accepts. */
  void addFallback(NodeName primary) {
    round.addLast(new Attempt(primary, true, Duration.ZERO));
  }

  Attempt nextAttempt() {
    if (!round.isEmpty()) {
      return round.remove();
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
    for (NodeName server : servers) {
      if (!server.equals(excluded)) {
        round.add(new Attempt(server, false, Duration.ZERO));
      }
    }
  }
}
