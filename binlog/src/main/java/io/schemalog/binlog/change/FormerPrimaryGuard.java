package io.schemalog.binlog.change;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Kills the statements of rollouts on one MySQL server after another has become the primary, as
 * soon as the server answers. They would commit a transaction that the other servers lack. They are
 * found by a named lock, since the log forgets an attempt without waiting for its former primary.
 * Runs until its thread is interrupted.
 */
record FormerPrimaryGuard(MysqlShard shard, TopologyMonitor monitor, int server)
    implements Runnable {
  /** The connection of an attempt holds the lock that has its id after this prefix. */
  static final String LOCK_PREFIX = "schemalog.attempt.";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Override
  public void run() {
    // An earlier leader may have left a statement on any server.
    boolean mayHaveAttempt = true;
    try {
      while (true) {
        int source = monitor.getSource();
        Topology topology = monitor.getTopology();
        if (source == server) {
          mayHaveAttempt = true;
        } else if (mayHaveAttempt
            && topology.findState(server) != null
            && topology.hasReplicas(source)) {
          mayHaveAttempt = !killAttempts();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  /** Kills the connection {@code id}, as its own account, which needs no privilege for that. */
  void killConnection(MysqlSession session, String id) throws SQLException {
    String user =
        session
            .queryRows("SELECT MAX(user) FROM information_schema.processlist WHERE id = ?", id)
            .getFirst()
            .getFirst();
    if (user.equals(shard.getSources().user()) || !shard.getSources().accounts().contains(user)) {
      session.execute("KILL CONNECTION " + id);
      return;
    }
    try (MysqlSession owner =
        new MysqlSession(shard.getConnector(server, user, PrimarySession.SERVER_TIMEOUT))) {
      // A restart, which reuses ids, would have closed this session.
      session.execute("DO 0");
      owner.execute("KILL CONNECTION " + id);
    }
  }

  /** Returns false unless the server has answered, and had no attempt left. */
  private boolean killAttempts() {
    try (MysqlSession session =
        new MysqlSession(shard.getConnector(server, PrimarySession.SERVER_TIMEOUT))) {
      List<List<String>> rows =
          session.queryRows(
              "SELECT id FROM information_schema.processlist WHERE db = ? AND IS_USED_LOCK(CONCAT(?, id)) = id",
              shard.getDatabase(),
              LOCK_PREFIX);
      for (List<String> row : rows) {
        killConnection(session, row.getFirst());
      }
      return rows.isEmpty();
    } catch (SQLException _) {
      return false;
    }
  }
}
