package io.schemalog.binlog.change;

import io.schemalog.binlog.copy.CopyControl;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says when an online copy must wait for the replicas. One with {@code SOURCE_DELAY}, or one that
 * does not replicate, is not waited for. Confined to one thread.
 */
final class ReplicaGate {
  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final Duration maxLag;
  private final Map<String, Boolean> isDelayedByUuid = new HashMap<>();

  ReplicaGate(MysqlShard shard, TopologyMonitor monitor, Duration maxLag) {
    this.shard = shard;
    this.monitor = monitor;
    this.maxLag = maxLag;
  }

  /** Describes a replica that lags by more than the limit, or null. */
  @Nullable String findLag() {
    Topology topology = monitor.getTopology();
    for (int server : listReplicas(topology)) {
      ServerState state = topology.findState(server);
      if (state != null && Duration.ofSeconds(state.lagSeconds()).compareTo(maxLag) > 0) {
        return "%s lags by %ds".formatted(shard.getAddress(server), state.lagSeconds());
      }
    }
    return null;
  }

  /** Returns the primary, and the replicas that are waited for once they have {@code executed}. */
  List<Integer> waitForReplicas(GtidSet executed, CopyControl control)
      throws SQLException, InterruptedException {
    while (true) {
      Topology topology = monitor.getTopology();
      List<Integer> replicas = listReplicas(topology);
      if (replicas.stream()
          .map(topology::findState)
          .allMatch(state -> state == null || state.executed().containsAll(executed))) {
        return IntStream.concat(
                IntStream.of(monitor.getSource()), replicas.stream().mapToInt(server -> server))
            .boxed()
            .toList();
      }
      control.waitToContinue("verified; waiting for the replicas");
      monitor.requestStates();
      Thread.sleep(OnlineCopy.POLL_INTERVAL);
    }
  }

  private List<Integer> listReplicas(Topology topology) {
    return IntStream.range(0, topology.servers().size())
        .filter(server -> {
          ServerState state = topology.findState(server);
          return server != monitor.getSource()
              && state != null
              && state.lagSeconds() >= 0
              && (state.lagSeconds() == 0
                  || !isDelayedByUuid.computeIfAbsent(state.uuid(), _ -> isDelayed(server)));
        })
        .boxed()
        .toList();
  }

  private boolean isDelayed(int server) {
    try (MysqlSession session =
            new MysqlSession(shard.getConnector(server, PrimarySession.SERVER_TIMEOUT));
        Statement statement = session.getConnection().createStatement()) {
      ResultSet channel = statement.executeQuery("SHOW REPLICA STATUS");
      return channel.next() && channel.getLong("SQL_Delay") > 0;
    } catch (SQLException _) {
      return false;
    }
  }
}
