package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.ServerState.Peer;
import io.schemalog.binlog.topology.Topology.Observation;
import io.schemalog.mysqlquery.topology.ReplicationGraph;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the unlisted sources and replicas of a shard's servers to its records, and removes those
 * that are gone. See journal/discovered-servers.md. One thread calls {@link #updateServers}.
 */
final class ServerDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ServerDiscovery.class);
  private static final int MAX_SERVER_COUNT = 16;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_DOUBLING_COUNT = 6;
  private static final Duration MAX_SILENCE = Duration.ofMinutes(10);

  /** The checks of one peer. {@code refusal} is null during the first. */
  private record Attempt(int count, Deadline retryDue, @Nullable String refusal) {}

  private final MysqlShard shard;
  private final ServerRecords records;
  private final Supplier<GtidSet> saved;
  private final Map<Peer, Attempt> attempts = new ConcurrentHashMap<>();
  private final Map<String, Deadline> removalDeadlines = new HashMap<>();

  ServerDiscovery(MysqlShard shard, ServerRecords records, Supplier<GtidSet> saved) {
    this.shard = shard;
    this.records = records;
    this.saved = saved;
  }

  /**
   * Returns the replicas that are connected to {@code address}. One without {@code report_host} has
   * a known host only if all binary log connections come from one.
   */
  static List<Peer> queryReplicas(MysqlSession session, Address address) throws SQLException {
    List<List<String>> rows = session.queryRows("SHOW REPLICAS");
    List<List<String>> hosts =
        rows.stream().noneMatch(row -> row.get(1).isEmpty())
            ? List.of()
            : session.queryRows(
                "SELECT DISTINCT REGEXP_REPLACE(host, ':[0-9]+$', '') FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%' AND user <> SUBSTRING_INDEX(USER(), '@', 1)");
    String onlyHost = hosts.size() == 1 ? hosts.getFirst().getFirst() : "";
    String defaultHost = onlyHost.equals("localhost") ? address.host() : onlyHost;
    // With show-replica-auth-info, a user and a password precede the port.
    return rows.stream()
        .map(row ->
            new Peer(
                row.getLast(),
                row.get(1).isEmpty() ? defaultHost : row.get(1),
                Integer.parseInt(row.get(row.size() - 3))))
        .toList();
  }

  /** Returns why the server {@code uuid}, which a known one names, is not added, or null. */
  @Nullable String findRefusal(String uuid) {
    for (Map.Entry<Peer, Attempt> entry : attempts.entrySet()) {
      if (entry.getKey().uuid().equals(uuid) && entry.getValue().refusal != null) {
        return entry.getValue().refusal;
      }
    }
    return null;
  }

  /** Starts the checks of the servers that {@code topology} names, without waiting for them. */
  void updateServers(Topology topology, int source) {
    removeServers(topology);
    ReplicationGraph graph = topology.createGraph();
    ServerState primary = topology.findState(source);
    Set<String> receivers = primary == null ? Set.of() : graph.findReceivers(primary.uuid());
    Set<Peer> named = new HashSet<>();
    for (Observation server : topology.servers()) {
      ServerState state = server.state();
      if (state == null) {
        continue;
      }
      // The source of a primary only feeds the shard.
      if (graph.hasUnknownSource(state.toNode(server.isListed()))
          && (server.isListed()
              ? !state.isWritable() || graph.findReplicas(state.uuid()).isEmpty()
              : !state.isWritable() && !graph.findReplicas(state.uuid()).isEmpty())) {
        named.addAll(state.sources());
        state.sources().forEach(peer -> considerPeer(peer, server, topology));
      }
      if (receivers.contains(state.uuid()) || state.equals(primary)) {
        named.addAll(server.replicas());
        server.replicas().forEach(peer -> considerPeer(peer, server, topology));
      }
    }
    attempts.keySet().retainAll(named);
  }

  private void removeServers(Topology topology) {
    Map<String, Address> discovered = records.getDiscoveredServers();
    removalDeadlines.keySet().retainAll(discovered.keySet());
    discovered.forEach((uuid, address) -> {
      int server = topology.findServer(uuid);
      if (server != Topology.NO_SERVER || uuid.equals(records.getSourceUuid())) {
        removalDeadlines.remove(uuid);
      }
      if (!shard.getSources().mayDiscover(address)
          || (server != Topology.NO_SERVER && topology.servers().get(server).isListed())
          || removalDeadlines.computeIfAbsent(uuid, _ -> Deadline.after(MAX_SILENCE)).hasPassed()) {
        records.removeDiscoveredServer(uuid);
      }
    });
  }

  private void considerPeer(Peer peer, Observation reporter, Topology topology) {
    Attempt last = attempts.get(peer);
    if (topology.findServer(peer.uuid()) != Topology.NO_SERVER
        || shard.getListedServers().stream()
            .anyMatch(listed -> listed.port() == peer.port() && listed.host().equals(peer.host()))
        || (last != null && !last.retryDue.hasPassed())) {
      return;
    }
    int count = last == null ? 0 : last.count;
    String lastRefusal = last == null ? null : last.refusal;
    attempts.put(peer, new Attempt(count, Deadline.after(MAX_SILENCE), lastRefusal));
    Thread.ofVirtual()
        .name("mysql-discovery")
        .start(() -> {
          String refusal;
          try {
            refusal = tryAddServer(peer, reporter, topology);
          } catch (SQLException | IllegalArgumentException e) {
            refusal = TopologyMonitor.describeFailure(e);
          }
          refusal = refusal == null ? null : peer.host() + ":" + peer.port() + ": " + refusal;
          if (refusal != null && !refusal.equals(lastRefusal)) {
            LOG.info("shard {} does not add the MySQL server {}", shard.shard(), refusal);
          }
          Duration delay =
              FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(count, MAX_DOUBLING_COUNT));
          attempts.put(peer, new Attempt(count + 1, Deadline.after(delay), refusal));
        });
  }

  /** Returns null, or why {@code peer} is not added. */
  private @Nullable String tryAddServer(Peer peer, Observation reporter, Topology topology)
      throws SQLException {
    if (peer.host().isEmpty()) {
      return "it has no report_host";
    }
    Address address = new Address(peer.host(), peer.port());
    Map<String, Address> discovered = records.getDiscoveredServers();
    boolean isReplica = !requireNonNull(reporter.state()).sources().contains(peer);
    if (address.equals(discovered.get(peer.uuid()))) {
      return "it does not answer";
    } else if (!shard.getSources().mayDiscover(address)) {
      return "it is in ignored_servers, or is listed under another shard";
    } else if (address.isLoopback() && !reporter.address().isLoopback()) {
      return "that address is local to " + reporter.address();
    } else if (isReplica && discovered.size() >= MAX_SERVER_COUNT) {
      return "the shard has " + MAX_SERVER_COUNT + " discovered servers";
    } else if (isReplica
        && !address.isLoopback()
        && shard.readLogin().sslMode() == MysqlSslMode.REQUIRED) {
      return "a replica chooses its own report_host, which ssl_mode REQUIRED does not verify";
    }
    GtidSet required = getRequiredSet(topology);
    try (MysqlSession session =
        new MysqlSession(shard.getConnector(address, ServerPoller.SERVER_TIMEOUT))) {
      List<String> problems = ServerRequirements.findProblems(session, shard.getDatabase());
      if (!problems.isEmpty()) {
        return String.join("; ", problems);
      }
      ServerState state = ServerState.query(session);
      GtidSet lacked = required.subtract(session.queryExecutedAndOwnedSet());
      if (!state.uuid().equals(peer.uuid())) {
        return "it has the server_uuid " + state.uuid() + ", and not " + peer.uuid();
      } else if (!state.receivesFrom(reporter.state().uuid())
          && (!lacked.isEmpty() || required.isEmpty())) {
        return "it lacks the shard's transactions " + lacked;
      }
    }
    LOG.info("shard {} has discovered the MySQL server {}", shard.shard(), address);
    records.addDiscoveredServer(peer.uuid(), address);
    return null;
  }

  /** Before the first definitions, the shard's transactions are those of all listed servers. */
  private GtidSet getRequiredSet(Topology topology) {
    GtidSet current = saved.get();
    return !current.isEmpty()
        ? current
        : topology.servers().stream()
            .filter(server -> server.isListed() && server.state() != null)
            .map(server -> requireNonNull(server.state()).executed())
            .reduce(GtidSet::intersect)
            .orElse(GtidSet.EMPTY);
  }
}
