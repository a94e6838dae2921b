package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Promises 1, 3 and 4 under load and faults in MySQL and in the cluster. The properties {@code
 * schemalog.faultCount} and {@code schemalog.seed} give a longer run.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlFaultTest {
  private static final int SHARD_COUNT = 2;

  private enum Fault {
    FAILOVER,
    FAILOVER_THAT_LOSES_CHANGES,
    FAILOVER_WITH_LEADER_KILL,
    SWITCHOVER,
    RESTART_PRIMARY,
    RESTART_REPLICA,
    PAUSE_PRIMARY,
    DELAY_BOTH_REPLICAS,
    KILL_CONNECTIONS,
    KILL_LEADER,
    PAUSE_LEADER,
    WIPE_LEADER,
    KILL_ALL_MEMBERS,
    KILL_ROUTER
  }

  private final Map<Fault, Integer> faultCounts = new ConcurrentSkipListMap<>();
  private final AtomicInteger lossCount = new AtomicInteger();
  private MysqlRun run;

  @Test
  void promisesHoldUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    int faultCount = Integer.getInteger("schemalog.faultCount", Fault.values().length);
    long seed = Long.getLong("schemalog.seed", 1);
    SplittableRandom random = new SplittableRandom(seed);
    List<Fault> plan = new ArrayList<>();
    for (int index = 0; index < faultCount; index++) {
      plan.add(Fault.values()[index % Fault.values().length]);
    }
    Collections.shuffle(plan, random);

    try (MysqlRun started = new MysqlRun(directory)) {
      run = started;
      run.start(SHARD_COUNT, random);
      List<SplittableRandom> randoms = Stream.generate(random::split).limit(SHARD_COUNT).toList();
      Futures.mapConcurrently(
          IntStream.range(0, SHARD_COUNT).boxed().toList(),
          SHARD_COUNT,
          shard ->
              injectFaults(
                  shard,
                  plan.subList(
                      shard * faultCount / SHARD_COUNT, (shard + 1) * faultCount / SHARD_COUNT),
                  randoms.get(shard)));
      MysqlRun.Result result = run.finish();
      System.out.printf(
          "seed %d: %s, %s failovers lost transactions, %s%n",
          seed, faultCounts, lossCount, result.counts());
      assertThat(result.violations()).isEmpty();
      assertThat(result.counts().get("schema changes checked")).isGreaterThanOrEqualTo(faultCount);
      assertThat(lossCount).hasPositiveValue();
    }
  }

  private int injectFaults(int shard, List<Fault> faults, SplittableRandom random) {
    try {
      for (int index = 0; index < faults.size(); index++) {
        if (index % 6 == 1) {
          Deadline exit = Deadline.after(Duration.ofSeconds(3));
          run.startConsumer(shard, /* isFromSnapshot= */ index % 12 == 1, exit::hasPassed);
        }
        run.changeSchema(shard, random);
        CompletableFuture<?> change = startRacingChange(shard, random.split());
        Thread.sleep(random.nextInt(60));
        injectFault(shard, faults.get(index), random);
        change.join();
        faultCounts.merge(faults.get(index), 1, Integer::sum);
        run.waitUntilSaved(shard);
        run.getShard(shard).waitForReplicas();
      }
      return faults.size();
    } catch (Exception e) {
      throw new IllegalStateException("shard " + shard + " failed after " + faultCounts, e);
    }
  }

  private CompletableFuture<?> startRacingChange(int shard, SplittableRandom random) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            run.changeSchema(shard, random);
          } catch (SQLException _) {
            // The fault has struck the change, whose outcome the binary log will show.
          }
        },
        Thread.ofPlatform()::start);
  }

  private void injectFault(int shard, Fault fault, SplittableRandom random) throws Exception {
    ReplicaSet mysql = run.getShard(shard);
    LocalCluster nodes = run.getNodes();
    NodeName leader = run.getControl().findLeader(shard);
    Duration duration = Duration.ofMillis(random.nextInt(500, 6_000));
    switch (fault) {
      case FAILOVER -> rejoin(mysql, mysql.failOver());
      case FAILOVER_THAT_LOSES_CHANGES -> {
        for (LocalMysql replica : mysql.getReplicas()) {
          replica.execute("STOP REPLICA IO_THREAD");
          Thread.sleep(random.nextInt(300));
        }
        run.changeSchema(shard, random);
        rejoin(mysql, mysql.failOver());
      }
      case FAILOVER_WITH_LEADER_KILL -> {
        nodes.kill(leader);
        rejoin(mysql, mysql.failOver());
      }
      case SWITCHOVER -> {
        LocalMysql former = mysql.getPrimary();
        former.execute("SET GLOBAL super_read_only = ON");
        mysql.waitForReplicas();
        mysql.promote(mysql.getReplicas().get(random.nextInt(2)));
        for (LocalMysql replica : mysql.getReplicas()) {
          replica.replicateFrom(mysql.getPrimary());
        }
      }
      case RESTART_PRIMARY -> mysql.getPrimary().restart();
      case RESTART_REPLICA -> mysql.getReplicas().get(random.nextInt(2)).restart();
      case PAUSE_PRIMARY -> {
        sendSignal("STOP", mysql.getPrimary());
        Thread.sleep(duration);
        sendSignal("CONT", mysql.getPrimary());
      }
      case DELAY_BOTH_REPLICAS -> {
        for (LocalMysql replica : mysql.getReplicas()) {
          ReplicaSet.setDelay(replica, 60);
        }
        Thread.sleep(duration);
        for (LocalMysql replica : mysql.getReplicas()) {
          ReplicaSet.setDelay(replica, 0);
        }
      }
      case KILL_CONNECTIONS -> killConnections(mysql.getPrimary());
      case KILL_LEADER -> {
        nodes.kill(leader);
        Thread.sleep(duration);
      }
      case PAUSE_LEADER -> {
        nodes.pause(leader);
        Thread.sleep(duration);
        nodes.resume(leader);
      }
      case WIPE_LEADER -> {
        nodes.kill(leader);
        FileTrees.delete(nodes.getDirectory().getDataDirectory(leader));
      }
      case KILL_ALL_MEMBERS -> NodeName.serversOf(shard).forEach(nodes::kill);
      case KILL_ROUTER -> {
        nodes.kill(NodeName.router(shard));
        nodes.start(NodeName.router(shard));
      }
    }
    NodeName.serversOf(shard).forEach(nodes::start);
    TestCluster.waitUntil(
        "all members of shard " + shard + " serve",
        () ->
            run.getControl().getStatuses(NodeName.serversOf(shard)).values().stream()
                    .filter(status -> status.role() != ServerRole.RECOVERING)
                    .count()
                == NodeName.MEMBER_COUNT);
  }

  private void rejoin(ReplicaSet mysql, LocalMysql former) throws Exception {
    if (!mysql.rejoin(former).isEmpty()) {
      lossCount.incrementAndGet();
    }
  }

  private static void killConnections(LocalMysql server) throws SQLException {
    try (MysqlSession session = new MysqlSession(server)) {
      session.execute("FLUSH BINARY LOGS");
      for (List<String> process : session.queryRows("SHOW PROCESSLIST")) {
        if (process.get(1).equals(ReplicaSet.USER)) {
          try {
            session.execute("KILL " + process.getFirst());
          } catch (SQLException e) {
            assertThat(e.getMessage())
                .as("a connection that has just ended")
                .contains("Unknown thread id");
          }
        }
      }
    }
  }

  static void sendSignal(String signal, LocalMysql server) {
    CommandResult.run(List.of("sh", "-c", "kill -" + signal + " " + server.getPid()))
        .requireSuccess();
  }
}
