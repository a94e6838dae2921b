package io.schemalog.binlog.follow;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.mysqlquery.topology.ReplicationGraph;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the leader's role if this member reaches MySQL's primary and one of its replicas, and
 * the leader does not. Owned by the event loop; connects to MySQL on other threads.
 */
public final class LeaderTakeover {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTakeover.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** Gives the leader the time to connect to a server that has just started. */
  private static final int REQUIRED_CHECK_COUNT = 3;

  /** This member's access to MySQL, compared with the leader's. */
  private enum Access {
    WORSE,
    EQUAL,
    BETTER
  }

  private record Reached(ServerState state, boolean isListed) {}

  private final AgentContext context;
  private final MysqlShard shard;
  private final NodeName name;
  private final RpcClient<ControlRequest, ControlResponse> peers;
  private int betterCheckCount;

  /** Whether this member has led, and has not since reached all servers that the leader does. */
  private boolean mayBeCutOff;

  public LeaderTakeover(AgentContext context, MysqlShard shard, NodeName name) {
    this.context = context;
    this.shard = shard;
    this.name = name;
    this.peers = new RpcClient<>(context.loop(), ControlRequest.PROTOCOL);
  }

  public void start() {
    context.loop().execute(this::checkLeader);
  }

  public void recordLeadership() {
    mayBeCutOff = true;
  }

  public boolean mayLead() {
    return !mayBeCutOff;
  }

  private void checkLeader() {
    ReplicatedLog log = context.log();
    if (log.role() != Role.REPLICA || log.leader() == ReplicatedLog.NO_MEMBER) {
      betterCheckCount = 0;
      context.loop().schedule(CHECK_INTERVAL, this::checkLeader);
      return;
    }
    NodeName leader = NodeName.server(name.shard(), log.leader());
    boolean checksOwnAccess = mayBeCutOff;
    var _ =
        peers
            .call(leader, new ControlRequest.GetSourceStatus(), CALL_TIMEOUT)
            .thenApplyAsync(
                response ->
                    compareAccess(((ControlResponse.Source) response).status(), checksOwnAccess),
                task -> Thread.ofVirtual().name("mysql-access-check").start(task))
            .whenCompleteAsync(
                (access, failure) -> {
                  mayBeCutOff &= failure != null || access == Access.WORSE;
                  betterCheckCount = access == Access.BETTER ? betterCheckCount + 1 : 0;
                  if (betterCheckCount == REQUIRED_CHECK_COUNT) {
                    betterCheckCount = 0;
                    LOG.warn("{} asks for the role of {}, which cannot reach MySQL", name, leader);
                    var _ =
                        peers.call(
                            leader,
                            new ControlRequest.TransferLeadership(name.member()),
                            CALL_TIMEOUT);
                  }
                  context.loop().schedule(CHECK_INTERVAL, this::checkLeader);
                },
                context.loop());
  }

  private Access compareAccess(SourceStatus leader, boolean checksOwnAccess) {
    List<Address> reachedByLeader = new ArrayList<>();
    Set<Address> others = new LinkedHashSet<>(shard.getListedServers());
    for (SourceStatus.Server server : leader.servers()) {
      Address address = Address.parse(server.address());
      if (!server.role().equals("down")) {
        reachedByLeader.add(address);
        others.remove(address);
      } else if (!server.isListed()) {
        others.add(address);
      }
    }
    List<Reached> additional = queryStates(others);
    if (additional.isEmpty() && !checksOwnAccess) {
      return Access.EQUAL;
    }
    List<Reached> common = queryStates(reachedByLeader);
    if (common.size() < reachedByLeader.size()) {
      return Access.WORSE;
    }
    return !canSave(common) && canSave(Stream.concat(common.stream(), additional.stream()).toList())
        ? Access.BETTER
        : Access.EQUAL;
  }

  private boolean canSave(List<Reached> servers) {
    ReplicationGraph graph =
        new ReplicationGraph(
            servers.stream().map(server -> server.state.toNode(server.isListed)).toList());
    return graph.nodes().stream()
        .filter(ReplicationGraph.Node::isWritable)
        .map(primary -> graph.findReplicas(primary.uuid()))
        .anyMatch(uuids ->
            servers.stream()
                    .map(Reached::state)
                    .filter(replica ->
                        uuids.contains(replica.uuid())
                            && replica.isApplying()
                            && replica.isUsableReplica())
                    .count()
                >= shard.getConfirmationCount());
  }

  /** Returns those of {@code servers} that answer. */
  private List<Reached> queryStates(Collection<Address> servers) {
    List<Reached> reached = new ArrayList<>();
    for (Address server : servers) {
      try (MysqlSession session = new MysqlSession(shard.getConnector(server, CALL_TIMEOUT))) {
        reached.add(
            new Reached(ServerState.query(session), shard.getListedServers().contains(server)));
      } catch (SQLException _) {
        // The server's absence from the result reports this.
      }
    }
    return reached;
  }
}
