package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.QuorumSet;
import io.schemalog.mysqlquery.topology.ReplicationGraph;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.SourceStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest observation of each of a shard's servers. Immutable.
 *
 * @param servers by server number
 * @param confirmationCount how many replicas must have a transaction before it is saved
 * @param followedUuid the server from which the last transactions were saved
 */
public record Topology(List<Observation> servers, int confirmationCount, String followedUuid) {
  public static final int NO_SERVER = -1;

  private static final String SECOND_PRIMARY_PREFIX = "two primaries: ";

  /**
   * One server.
   *
   * @param isListed whether it counts for quorums
   * @param discoveredUuid null if it is listed, or if its number is no longer in use
   * @param state null if the server does not answer
   * @param polledMillis the wall-clock time before {@code state} was requested
   * @param connectionNumber changes whenever the server may have been replaced or restarted
   * @param tookWrites whether it has committed transactions of its own while another server was
   *     followed, for longer than a switchover takes
   * @param errantSet the transactions of its own that it had while it last replicated
   * @param record as it was after {@code state} was read
   * @param replicas those that it has named as connected to it
   * @param problem why it does not answer, or what must be changed on it
   */
  public record Observation(
      Address address,
      boolean isListed,
      @Nullable String discoveredUuid,
      @Nullable ServerState state,
      long polledMillis,
      long connectionNumber,
      boolean tookWrites,
      GtidSet errantSet,
      ServerRecord record,
      List<ServerState.Peer> replicas,
      @Nullable String problem) {
    static Observation ofSilent(
        Address address,
        boolean isListed,
        @Nullable String discoveredUuid,
        long connectionNumber,
        @Nullable String problem) {
      return new Observation(
          address,
          isListed,
          discoveredUuid,
          null,
          0,
          connectionNumber,
          false,
          GtidSet.EMPTY,
          ServerRecord.EMPTY,
          List.of(),
          problem);
    }

    boolean isInUse() {
      return isListed || discoveredUuid != null;
    }
  }

  ReplicationGraph createGraph() {
    List<ReplicationGraph.Node> nodes = new ArrayList<>();
    for (Observation server : servers) {
      if (server.state() != null) {
        nodes.add(server.state().toNode(server.isListed()));
      }
    }
    return new ReplicationGraph(nodes);
  }

  /**
   * Returns whether {@code server} is listed or was followed last, and so has saved transactions.
   */
  public boolean isMember(int server) {
    return servers.get(server).isListed()
        || followedUuid.equals(servers.get(server).discoveredUuid());
  }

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
        .filter(server ->
            hasReplicas(server)
                ? !createGraph().isUpstream(requireState(server).uuid())
                : actsAsPrimary(server) && isMember(server))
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

  /**
   * Returns what enough replicas of {@code source} have as it has. A transaction that can no longer
   * be compared counts, since nothing else could end its wait.
   */
  public GtidSet getConfirmedSet(int source) {
    ServerState primary = findState(source);
    GtidSet purged = primary == null ? GtidSet.EMPTY : primary.purged();
    return collectReplicaSets(
        source,
        (state, record) ->
            state
                .getDurableSet()
                .intersect(record.compared().addAll(state.purged()).addAll(purged))
                .subtract(record.missing()));
  }

  /** Returns {@link #getConfirmedSet} with what still awaits its comparison. */
  public GtidSet getReplicatedSet(int source) {
    return collectReplicaSets(
        source, (state, record) -> state.getDurableSet().subtract(record.missing()));
  }

  /** Returns what enough replicas of {@code source} have executed, with any content. */
  public GtidSet getDurableSet(int source) {
    return collectReplicaSets(source, (state, _) -> state.getDurableSet());
  }

  private GtidSet collectReplicaSets(
      int source, BiFunction<ServerState, ServerRecord, GtidSet> mapper) {
    ServerState primary = findState(source);
    QuorumSet quorum = new QuorumSet(confirmationCount);
    Set<String> uuids = new HashSet<>();
    for (Observation server : servers) {
      ServerState state = server.state();
      if (primary != null
          && state != null
          && server.isListed()
          && !state.uuid().equals(primary.uuid())
          && state.isUsableReplica()
          && uuids.add(state.uuid())) {
        quorum.addSet(mapper.apply(state, server.record()));
      }
    }
    return quorum.getSet();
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
          && (isMember(server) || hasReplicas(server))
          && (isSecondPrimaryStop(stopReason)
              || servers.get(server).tookWrites()
              || hasWrittenDetached(server, primary)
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
   * lacks an observed transaction or {@code source} may have a successor.
   */
  public @Nullable Long findCoveredMillis(GtidSet saved, int source) {
    List<Observation> witnesses = findWitnesses(source);
    if (witnesses == null || findPossibleSuccessor(source) != null) {
      return null;
    }
    // Without a quorum's evidence, another server may have been promoted and have taken writes.
    List<Observation> writers =
        hasQuorum(source)
            ? List.of(servers.get(source))
            : witnesses.stream()
                .filter(server -> server.isListed() || server.equals(servers.get(source)))
                .toList();
    return writers.stream()
            .allMatch(server -> saved.containsAll(requireNonNull(server.state()).executed()))
        ? witnesses.stream().mapToLong(Observation::polledMillis).min().orElseThrow()
        : null;
  }

  /**
   * Describes a discovered replica that has stopped to replicate and has taken writes, while no
   * listed server follows it, or returns null. It was either promoted or split off.
   */
  public @Nullable String findDetachedWriter(int source) {
    for (int server = 0; server < servers.size(); server++) {
      if (!isMember(server) && hasWrittenDetached(server, source)) {
        return "the former replica %s has committed %s, which %s lacks; if it was promoted, point the listed servers at it, and otherwise make it read-only or add it to ignored_servers"
            .formatted(
                servers.get(server).address(),
                findDivergedSet(server, source),
                servers.get(source).address());
      }
    }
    return null;
  }

  private boolean hasWrittenDetached(int server, int source) {
    return actsAsPrimary(server)
        && !servers.get(server).errantSet().containsAll(findDivergedSet(server, source));
  }

  /**
   * Returns why an unlisted server may have replaced {@code source} without a sign on any listed
   * one, or null. A connected receiver would show that server, or the transactions that it relays.
   */
  public @Nullable String findPossibleSuccessor(int source) {
    String writer = findDetachedWriter(source);
    if (writer != null) {
      return writer;
    }
    long connectedCount =
        IntStream.range(0, servers.size())
            .filter(server -> server != source && servers.get(server).isListed())
            .mapToObj(this::findState)
            .filter(state -> state != null && !state.sources().isEmpty())
            .count();
    return connectedCount >= confirmationCount
        ? null
        : "%d listed replica(s) are connected to a source, and %d must be to show that %s is still the primary; point them at the primary, or list its new replicas in the file of --mysql"
            .formatted(connectedCount, confirmationCount, servers.get(source).address());
  }

  /** Returns whether the observations show that no other listed server is the primary. */
  public boolean isConfirmedPrimary(int source) {
    return findWitnesses(source) != null;
  }

  /**
   * Returns the observations which show that {@code source} was still the primary at the oldest of
   * them, or null. A failover stops so many receivers that no quorum remains connected.
   */
  private @Nullable List<Observation> findWitnesses(int source) {
    if (hasQuorum(source)) {
      // A relay, or a discovered server, may have been promoted.
      return Stream.concat(
              IntStream.range(0, servers.size())
                  .filter(server ->
                      server == source
                          || hasReplicas(server)
                          || (findState(server) != null && !servers.get(server).isListed()))
                  .mapToObj(servers::get),
              listReplicas(source).stream()
                  .sorted(Comparator.comparingLong(Observation::polledMillis).reversed())
                  .limit(confirmationCount))
          .toList();
    }
    return (hasAllStates()
            && (hasReplicas(source) || actsAsPrimary(source))
            && findOtherPrimary(source, _ -> null) == null
            && IntStream.range(0, servers.size()).noneMatch(server -> maySucceed(server, source)))
        ? servers.stream().filter(server -> server.state() != null).toList()
        : null;
  }

  private boolean maySucceed(int server, int source) {
    return server != source
        && ((isMember(server) && !findDivergedSet(server, source).isEmpty())
            || (hasReplicas(server) && !requireState(server).isReceiving()));
  }

  private boolean hasQuorum(int source) {
    ServerState primary = findState(source);
    return primary != null
        && primary.isWritable()
        && listReplicas(source).size() >= confirmationCount;
  }

  /** Returns whether all listed servers answer. */
  public boolean hasAllStates() {
    return servers.stream().allMatch(server -> server.state() != null || !server.isListed());
  }

  /**
   * Describes a replica whose primary is not {@code source} and cannot be read, or returns null. A
   * replica may also receive the transactions of {@code source} through an unlisted server.
   *
   * @param source can be {@link #NO_SERVER}
   * @param refusals gives by {@code server_uuid} why a server is not discovered
   */
  @Nullable String findOtherPrimary(int source, Function<String, @Nullable String> refusals) {
    ServerState primary = findState(source);
    if (hasQuorum(source) || (primary == null && !hasAllStates())) {
      return null;
    }
    boolean isDemoted = primary == null || (!primary.isWritable() && !hasReplicas(source));
    for (int server = 0; server < servers.size(); server++) {
      if (hasUnknownSource(server) && (isDemoted || !findForeignSet(server, source).isEmpty())) {
        String uuid = requireState(server).listSourceUuids().getLast();
        String refusal = refusals.apply(uuid);
        return "%s replicates from the server %s, which %s%s"
            .formatted(
                servers.get(server).address(),
                uuid,
                hasAllStates() ? "is not listed" : "is not listed or does not answer",
                refusal == null ? "" : ", and cannot be followed as " + refusal);
      }
    }
    return null;
  }

  private boolean hasUnknownSource(int server) {
    ServerState state = findState(server);
    return state != null
        && (servers.get(server).isListed() || hasReplicas(server))
        && createGraph().hasUnknownSource(state.toNode(servers.get(server).isListed()));
  }

  /** Returns what {@code server} has received from an unknown source, and {@code source} lacks. */
  private GtidSet findForeignSet(int server, int source) {
    ServerState primary = findState(source);
    if (primary == null || server == source || !hasUnknownSource(server)) {
      return GtidSet.EMPTY;
    }
    ServerState state = requireState(server);
    String origin = state.listSourceUuids().getLast();
    return primary.receivesFrom(origin)
        ? GtidSet.EMPTY
        : state.executed().selectOrigin(origin).subtract(primary.executed());
  }

  /** Returns whether {@code stopReason} is a result of {@link #findSecondPrimary}. */
  public static boolean isSecondPrimaryStop(@Nullable String stopReason) {
    return stopReason != null && stopReason.startsWith(SECOND_PRIMARY_PREFIX);
  }

  /**
   * {@code comparisonProblems} gives, by server, why its binary log cannot be compared, and {@code
   * hasErrantRows} whether a transaction that only it has may change values.
   */
  public List<SourceStatus.Server> describeServers(
      int primary, IntFunction<@Nullable String> comparisonProblems, IntPredicate hasErrantRows) {
    List<SourceStatus.Server> descriptions = new ArrayList<>();
    ServerState primaryState = findState(primary);
    for (int server = 0; server < servers.size(); server++) {
      Observation observation = servers.get(server);
      ServerState state = observation.state();
      if (!observation.isInUse()) {
        continue;
      }
      String role = "down";
      String problem = state != null || isMember(server) ? observation.problem() : null;
      long missingCount = 0;
      GtidSet verified = GtidSet.EMPTY;
      boolean hasOtherValues =
          hasErrantRows.test(server) || !observation.record().getDifferentSet().isEmpty();
      if (state != null) {
        role = server == primary ? "primary" : state.isReceiving() ? "replica" : "detached";
        GtidSet diverged = findDivergedSet(server, primary);
        if (!diverged.isEmpty() && (isMember(server) || hasWrittenDetached(server, primary))) {
          problem = "it is writable, and has " + diverged + ", which the primary lacks";
        } else if (!findForeignSet(server, primary).isEmpty()) {
          problem =
              "it has received " + findForeignSet(server, primary) + ", which the primary lacks";
        } else if (problem == null && server == primary && state.isWritable()) {
          problem = findWritableSource(state);
        } else if (problem == null && server != primary) {
          problem =
              state.replicationError() != null
                  ? state.replicationError()
                  : observation.record().findProblem(state);
          problem = problem != null ? problem : comparisonProblems.apply(server);
        }
        verified = observation.record().getVerifiedSet().selectOrigin(state.uuid());
        if (primaryState != null) {
          // What it has purged before a comparison can no longer be verified.
          hasOtherValues |=
              observation.record().logMark() != null
                  && !verified
                      .addAll(primaryState.executed())
                      .containsAll(state.purged().selectOrigin(state.uuid()));
          missingCount = primaryState.executed().subtract(state.executed()).countTransactions();
        }
      }
      descriptions.add(
          new SourceStatus.Server(
              observation.address().toString(),
              role,
              state == null ? "" : state.executed().toString(),
              missingCount,
              state == null ? -1 : state.lagSeconds(),
              problem,
              observation.discoveredUuid(),
              verified.toString(),
              hasOtherValues));
    }
    return descriptions;
  }

  /** Describes a listed, writable server from which {@code primary} receives, or returns null. */
  public @Nullable String findWritableSource(ServerState primary) {
    for (Observation server : servers) {
      ServerState state = server.state();
      if (server.isListed()
          && state != null
          && state.isWritable()
          && primary.receivesFrom(state.uuid())) {
        return "it replicates from %s, and both are writable; make one of them read-only"
            .formatted(server.address());
      }
    }
    return null;
  }

  /** Returns null if {@code server} does not answer or is {@link #NO_SERVER}. */
  public @Nullable ServerState findState(int server) {
    return server == NO_SERVER ? null : servers.get(server).state();
  }

  /**
   * Returns a server that answers with {@code uuid}, preferably a listed one, or {@link
   * #NO_SERVER}.
   */
  public int findServer(String uuid) {
    return IntStream.range(0, servers.size())
        .filter(server -> findState(server) != null && requireState(server).uuid().equals(uuid))
        .boxed()
        .max(Comparator.comparing(server -> servers.get(server).isListed()))
        .orElse(NO_SERVER);
  }

  private GtidSet findDivergedSet(int server, int primary) {
    ServerState primaryState = findState(primary);
    ServerState state = findState(server);
    return server == primary
            || primaryState == null
            || state == null
            || !state.isWritable()
            || primaryState.receivesFrom(state.uuid())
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

  /** Returns whether a listed server receives from {@code server}, directly or through relays. */
  public boolean hasReplicas(int server) {
    return !listReplicas(server).isEmpty();
  }

  private List<Observation> listReplicas(int server) {
    ServerState state = findState(server);
    Set<String> uuids = state == null ? Set.of() : createGraph().findReplicas(state.uuid());
    return servers.stream()
        .filter(other ->
            other.isListed() && other.state() != null && uuids.contains(other.state().uuid()))
        .toList();
  }
}
