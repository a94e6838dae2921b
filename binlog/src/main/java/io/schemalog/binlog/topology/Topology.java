package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.SourceStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest observation of each of a shard's servers. Immutable.
 *
 * @param servers by server number
 */
public record Topology(List<Observation> servers) {
  public static final int NO_SERVER = -1;

  private static final String SECOND_PRIMARY_PREFIX = "two primaries: ";

  /**
   * One server.
   *
   * @param state null if the server does not answer
   * @param polledMillis the wall-clock time before {@code state} was requested
   * @param connectionNumber changes whenever the server may have been replaced or restarted
   * @param tookWrites whether it has committed transactions of its own while another server was
   *     followed, for longer than a switchover takes
   * @param errantSet the transactions of its own that it had while it last replicated
   * @param record covers every transaction in {@code state}
   * @param problem why it does not answer, or what must be changed on it
   */
  public record Observation(
      Address address,
      @Nullable ServerState state,
      long polledMillis,
      long connectionNumber,
      boolean tookWrites,
      GtidSet errantSet,
      ServerRecord record,
      @Nullable String problem) {}

  /**
   * Returns the server whose binary log to follow, or {@link #NO_SERVER}. The replicas decide,
   * since only a server that they replicate from can save anything. A wrong choice saves nothing
   * wrong, because a transaction is saved only once two servers have it.
   *
   * @param saved what the shard's log holds
   * @param current the server that is followed now, which wins a tie
   */
  public int findPrimary(GtidSet saved, int current) {
    return IntStream.range(0, servers.size())
        .filter(server -> hasReplicas(server) || actsAsPrimary(server))
        .boxed()
        .max(
            Comparator.<Integer, Boolean>comparing(this::hasReplicas)
                .thenComparing(this::actsAsPrimary)
                .thenComparing(server -> requireState(server).isWritable())
                .thenComparing(server -> !requireState(server).isReceiving())
                // The observation of the current one may be older than what was read from it.
                .thenComparing(server ->
                    server == current || requireState(server).executed().containsAll(saved))
                .thenComparing(server -> server == current))
        .orElse(NO_SERVER);
  }

  /** Returns the durable set of a server other than {@code source} that satisfies {@code test}. */
  public @Nullable GtidSet findReplicaSet(int source, Predicate<GtidSet> test) {
    ServerState sourceState = findState(source);
    for (Observation server : servers) {
      ServerState state = server.state();
      if (sourceState != null && state != null && !state.uuid().equals(sourceState.uuid())) {
        GtidSet durable = state.getDurableSet().subtract(server.record().getUntrustedSet());
        if (state.isUsableReplica() && test.test(durable)) {
          return durable;
        }
      }
    }
    return null;
  }

  /** Returns whether a usable replica has executed {@code gtid}, compared or not. */
  public boolean isOnReplica(int source, Gtid gtid) {
    return IntStream.range(0, servers.size())
        .filter(server -> server != source)
        .mapToObj(this::findState)
        .anyMatch(
            state -> state != null && state.isUsableReplica() && state.executed().contains(gtid));
  }

  /**
   * Describes a second primary that has taken writes beside {@code primary}, or returns null.
   *
   * @param stopReason the shard's; it shows that an earlier leader has seen such writes
   */
  public @Nullable String findSecondPrimary(int primary, @Nullable String stopReason) {
    for (int server = 0; server < servers.size(); server++) {
      GtidSet diverged = findDivergedSet(server, primary);
      // An errant transaction alone does not make a writable replica a primary.
      if (!diverged.isEmpty()
          && (isSecondPrimaryStop(stopReason)
              || servers.get(server).tookWrites()
              || (actsAsPrimary(server) && !servers.get(server).errantSet().containsAll(diverged))
              || hasReplicas(server))) {
        return SECOND_PRIMARY_PREFIX
            + "%s has committed %s, which %s lacks; make one of them read-only"
                .formatted(servers.get(server).address(), diverged, servers.get(primary).address());
      }
    }
    return null;
  }

  /**
   * Returns the time up to which {@code saved} has all that MySQL has committed, or null if it
   * lacks an observed transaction. A read-only {@code source} may have a successor, so then every
   * server must answer.
   */
  public @Nullable Long findCoveredMillis(GtidSet saved, int source) {
    ServerState primary = findState(source);
    if (primary == null) {
      return null;
    }
    long coveredMillis = Long.MAX_VALUE;
    for (Observation server :
        primary.isWritable() && hasReplicas(source) ? List.of(servers.get(source)) : servers) {
      ServerState state = server.state();
      if (state == null ? !primary.isWritable() : !saved.containsAll(state.executed())) {
        return null;
      } else if (state != null) {
        coveredMillis = Math.min(coveredMillis, server.polledMillis());
      }
    }
    return coveredMillis;
  }

  /** Returns whether {@code stopReason} is a result of {@link #findSecondPrimary}. */
  public static boolean isSecondPrimaryStop(@Nullable String stopReason) {
    return stopReason != null && stopReason.startsWith(SECOND_PRIMARY_PREFIX);
  }

  public List<SourceStatus.Server> describeServers(int primary, GtidSet saved) {
    List<SourceStatus.Server> descriptions = new ArrayList<>();
    ServerState primaryState = findState(primary);
    for (int server = 0; server < servers.size(); server++) {
      Observation observation = servers.get(server);
      ServerState state = observation.state();
      String role = "down";
      String problem = observation.problem();
      long missingCount = 0;
      if (state != null) {
        role = server == primary ? "primary" : state.isReceiving() ? "replica" : "detached";
        GtidSet diverged = findDivergedSet(server, primary);
        if (!diverged.isEmpty()) {
          problem = "it is writable, and has " + diverged + ", which the primary lacks";
        } else if (problem == null && server != primary) {
          problem =
              state.replicationError() != null
                  ? state.replicationError()
                  : observation.record().findProblem();
        }
        if (primaryState != null) {
          missingCount = countTransactions(primaryState.executed().subtract(state.executed()));
        }
      }
      descriptions.add(
          new SourceStatus.Server(
              observation.address().toString(),
              role,
              missingCount,
              state == null ? -1 : state.lagSeconds(),
              problem));
    }
    return descriptions;
  }

  /** Returns null if {@code server} does not answer or is {@link #NO_SERVER}. */
  public @Nullable ServerState findState(int server) {
    return server == NO_SERVER ? null : servers.get(server).state();
  }

  private GtidSet findDivergedSet(int server, int primary) {
    ServerState primaryState = findState(primary);
    ServerState state = findState(server);
    return server == primary
            || primaryState == null
            || state == null
            || !state.isWritable()
            || state.uuid().equals(primaryState.sourceUuid())
        ? GtidSet.EMPTY
        : state.getOwnTransactions().subtract(primaryState.executed());
  }

  private ServerState requireState(int server) {
    return requireNonNull(findState(server));
  }

  private boolean actsAsPrimary(int server) {
    ServerState state = findState(server);
    return state != null && state.actsAsPrimary();
  }

  /** Returns whether the receiver of another server is connected to {@code server}. */
  public boolean hasReplicas(int server) {
    ServerState state = findState(server);
    return state != null
        && servers.stream()
            .map(Observation::state)
            .anyMatch(other -> other != null && state.uuid().equals(other.sourceUuid()));
  }

  private static long countTransactions(GtidSet set) {
    return set.intervals().values().stream()
        .flatMap(List::stream)
        .mapToLong(interval -> interval.last() - interval.first() + 1)
        .sum();
  }
}
