package io.schemalog.workload.faults;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.Processes;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.workload.history.Fault;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.mysql.MysqlAction;
import io.schemalog.workload.mysql.MysqlFleet;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Injects one fault at a time into a shard's MySQL servers, repairs it as docs/mysql.md prescribes,
 * waits until the cluster follows the shard again and records it. One thread at a time may use a
 * shard.
 */
final class MysqlFaultInjector {
  private static final int UNKNOWN_THREAD_ERROR = 1094;

  private final MysqlFleet fleet;
  private final CheckedRun run;
  private final Consumer<String> progress;

  MysqlFaultInjector(MysqlFleet fleet, CheckedRun run, Consumer<String> progress) {
    this.fleet = fleet;
    this.run = run;
    this.progress = progress;
  }

  /**
   * Delays one replica of {@code shard}, until its next failover. The other keeps changes saved.
   */
  void delayReplica(int shard, Duration delay) {
    MysqlAction.run(() -> {
      List<LocalMysql> replicas = fleet.getShard(shard).getReplicas();
      ReplicaSet.setDelay(replicas.getFirst(), 0);
      ReplicaSet.setDelay(replicas.getLast(), (int) delay.toSeconds());
    });
  }

  /** Applies the fault for about {@code duration} and returns once it is repaired. */
  void inject(FaultKind kind, int shard, Duration duration, SplittableRandom random) {
    if (!kind.losesCommits()) {
      runFault(kind, shard, duration, random);
      return;
    }
    Lock lock = run.getPrimaries().getChangeLock(shard);
    lock.lock();
    try {
      runFault(kind, shard, duration, random);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Applies a zone's fault to {@code shard} for {@code duration}, and returns once it is repaired.
   * A cut link between two MySQL servers is a stopped receiver.
   *
   * @param zoneIndex the index of the zone's server in {@link ReplicaSet#getAddresses}
   * @param isCut whether the servers with two such indexes are cut off from each other
   */
  void injectZoneFault(
      FaultKind kind,
      int shard,
      int zoneIndex,
      BiPredicate<Integer, Integer> isCut,
      Duration duration) {
    ReplicaSet servers = fleet.getShard(shard);
    LocalMysql primary = servers.getPrimary();
    LocalMysql struck = servers.getServers().get(zoneIndex);
    int primaryIndex = servers.getServers().indexOf(primary);
    List<LocalMysql> cutReplicas =
        servers.getReplicas().stream()
            .filter(replica -> isCut.test(primaryIndex, servers.getServers().indexOf(replica)))
            .toList();
    boolean losesPrimary = kind != FaultKind.CUT_ZONE_LINK && struck.equals(primary);
    // The harness's own DDL would still reach an isolated primary.
    Lock lock =
        losesPrimary && kind == FaultKind.ISOLATE_ZONE
            ? run.getPrimaries().getChangeLock(shard)
            : new ReentrantLock();
    lock.lock();
    try {
      MysqlAction.run(() -> {
        if (kind == FaultKind.KILL_ZONE) {
          struck.kill();
        }
        if (losesPrimary) {
          servers.promoteMostAdvancedReplica();
        } else if (kind != FaultKind.KILL_ZONE) {
          executeOnEach(cutReplicas, "STOP REPLICA IO_THREAD");
        }
        Thread.sleep(duration);
        if (losesPrimary) {
          servers.rejoin(primary);
        } else if (kind == FaultKind.KILL_ZONE) {
          struck.restart();
        } else {
          executeOnEach(cutReplicas, "START REPLICA IO_THREAD");
        }
        servers.waitUntilReceiving();
      });
    } finally {
      lock.unlock();
    }
  }

  private static void executeOnEach(List<LocalMysql> servers, String sql) throws SQLException {
    for (LocalMysql server : servers) {
      server.execute(sql);
    }
  }

  private void runFault(FaultKind kind, int shard, Duration duration, SplittableRandom random) {
    long startNanos = System.nanoTime();
    AtomicLong repairNanos = new AtomicLong(startNanos);
    try {
      MysqlAction.run(() -> applyAndRepair(kind, shard, duration, random, repairNanos));
      run.getPrimaries().waitUntilSaved(shard);
    } finally {
      run.getHistory()
          .addFault(
              new Fault(
                  kind,
                  NodeName.server(shard, 0),
                  startNanos,
                  repairNanos.get(),
                  System.nanoTime()));
    }
  }

  private void applyAndRepair(
      FaultKind kind, int shard, Duration duration, SplittableRandom random, AtomicLong repairNanos)
      throws IOException, InterruptedException, SQLException {
    ReplicaSet servers = fleet.getShard(shard);
    LocalMysql primary = servers.getPrimary();
    LocalMysql replica = servers.getReplicas().get(random.nextInt(2));
    switch (kind) {
      case MYSQL_FAILOVER, MYSQL_LOSSY_FAILOVER, MYSQL_DEPOSE_PRIMARY, MYSQL_PAUSED_FAILOVER -> {
        if (kind.losesCommits()) {
          commitWithoutReplicas(servers, duration.dividedBy(4));
        }
        if (kind == FaultKind.MYSQL_PAUSED_FAILOVER) {
          sendSignal(primary, "STOP");
        } else if (kind != FaultKind.MYSQL_DEPOSE_PRIMARY) {
          primary.kill();
        }
        servers.promoteMostAdvancedReplica();
        repairNanos.set(System.nanoTime());
        if (kind == FaultKind.MYSQL_PAUSED_FAILOVER) {
          Thread.sleep(duration.dividedBy(2));
          sendSignal(primary, "CONT");
        }
        Thread.sleep(duration);
        GtidSet lost = servers.rejoin(primary);
        progress.accept(
            "the former primary of shard "
                + shard
                + " replicates; lost: "
                + (lost.isEmpty() ? "nothing" : lost));
      }
      case MYSQL_SWITCHOVER -> servers.switchOver();
      case MYSQL_RESTART_PRIMARY, MYSQL_KILL_REPLICA -> {
        LocalMysql server = kind == FaultKind.MYSQL_RESTART_PRIMARY ? primary : replica;
        server.kill();
        Thread.sleep(duration);
        server.restart();
        if (kind == FaultKind.MYSQL_RESTART_PRIMARY) {
          servers.promote(primary);
        }
      }
      case MYSQL_PAUSE_PRIMARY, MYSQL_PAUSE_REPLICA -> {
        LocalMysql server = kind == FaultKind.MYSQL_PAUSE_PRIMARY ? primary : replica;
        sendSignal(server, "STOP");
        Thread.sleep(duration);
        sendSignal(server, "CONT");
      }
      case MYSQL_KILL_CONNECTIONS -> killConnections(random.nextBoolean() ? primary : replica);
      default -> throw new IllegalArgumentException(kind + " does not strike MySQL");
    }
    servers.waitUntilReceiving();
  }

  /**
   * Without semi-synchronous replication, only the routers' confirmations protect their clients.
   */
  private static void commitWithoutReplicas(ReplicaSet servers, Duration duration)
      throws InterruptedException, SQLException {
    servers.getPrimary().execute("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
    for (LocalMysql replica : servers.getReplicas()) {
      Thread.sleep(duration.dividedBy(2));
      replica.execute("STOP REPLICA IO_THREAD");
    }
    servers
        .getPrimary()
        .execute("CREATE TABLE " + MysqlFleet.DATABASE + ".lost (id BIGINT PRIMARY KEY)");
    Thread.sleep(duration);
  }

  private static void killConnections(LocalMysql server) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      for (List<String> connection : session.queryRows("SHOW PROCESSLIST")) {
        if (Set.of(ReplicaSet.USER, MysqlFleet.ACCOUNT).contains(connection.get(1))) {
          try {
            session.execute("KILL " + connection.getFirst());
          } catch (SQLException exception) {
            if (exception.getErrorCode() != UNKNOWN_THREAD_ERROR) {
              throw exception;
            }
          }
        }
      }
    }
  }

  private static void sendSignal(LocalMysql server, String signal) throws IOException {
    if (!Processes.sendSignal(ProcessHandle.of(server.getPid()).stream().toList(), signal)) {
      throw new IOException("cannot send SIG" + signal + " to mysqld on port " + server.getPort());
    }
  }
}
