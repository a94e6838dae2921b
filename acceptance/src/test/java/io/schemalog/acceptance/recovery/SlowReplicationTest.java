package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.LocalDisk;
import io.schemalog.replication.storage.SharedLogs;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three members with their connections, on slow links and hung disks, in simulated time. */
final class SlowReplicationTest {
  private final List<ReplicaHost> hosts = new ArrayList<>();
  private final SlowLinkLoop loop =
      new SlowLinkLoop(node -> hosts.get(node.member()).newConnectionHandler());
  private final List<Runnable> hungSyncs = new ArrayList<>();
  private boolean replicaDisksHang;
  private Duration directorySyncDelay = Duration.ZERO;
  private ReplicatedLog primary;

  @BeforeEach
  void startShard(@TempDir Path temporary) {
    ClusterDirectory directory =
        ClusterInitializer.create(
            temporary.resolve("cluster"), FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    for (NodeName name : NodeName.serversOf(0)) {
      hosts.add(
          new ReplicaHost(
              loop,
              directory.config(),
              name,
              addDirectorySyncDelay(new LocalDisk(directory.getDataDirectory(name))),
              SharedLogs.NONE,
              sync -> runSync(name, sync),
              loop));
    }
    hosts.forEach(host -> host.start(new EmptyStateMachine()));
    loop.runFor(Duration.ofSeconds(10));
    primary = hosts.get(hosts.getFirst().log().leader()).log();
  }

  @AfterEach
  void stopShard() {
    hosts.forEach(ReplicaHost::close);
    loop.runFor(Duration.ofSeconds(1));
  }

  @Test
  void entryThatTakesTenSecondsIsCommittedInItsTermAndCountsAsLag() {
    long term = primary.term();
    long index = primary.propose(new byte[10_000_000]);

    loop.runFor(Duration.ofSeconds(8));
    assertThat(hosts).filteredOn(host -> host.log().lagMillis() >= 7000).hasSize(2);

    loop.runFor(Duration.ofSeconds(4));
    assertThat(hosts).extracting(host -> host.log().appliedIndex()).containsOnly(index);
    assertThat(hosts).extracting(host -> host.log().term()).containsOnly(term);
  }

  @Test
  void slowSavesOfATermCloseNoConnection() {
    int dialCount = loop.getDialCount();
    long term = primary.term();
    directorySyncDelay = Duration.ofSeconds(4);

    primary.transferLeadership((primary.leader() + 1) % hosts.size(), _ -> {});
    loop.runFor(Duration.ofMinutes(1));

    assertThat(loop.getDialCount()).isEqualTo(dialCount);
    assertThat(hosts).anyMatch(host -> host.log().canPropose() && host.log().term() == term + 1);
  }

  @Test
  void backlogOfLargeEntriesCostsThePrimaryItsRole() {
    for (int count = 0; count < 8; count++) {
      primary.propose(new byte[5_000_000]);
    }
    loop.runFor(Duration.ofSeconds(20));
    assertThat(hosts).anyMatch(host -> host.log().canPropose() && !host.log().equals(primary));
  }

  @Test
  void largeEntriesWithIdleTimeBetweenThemCauseNoElection() {
    long term = primary.term();
    for (int count = 0; count < 10; count++) {
      primary.propose(new byte[3_000_000]);
      loop.runFor(Duration.ofSeconds(4));
      assertThat(primary.term()).isEqualTo(term);
    }
  }

  @Test
  void longTransferCostsThePrimaryItsRoleAndItsRetryGetsMoreTime() {
    byte[] payload = new byte[20_000_000];
    primary.propose(payload);
    loop.runFor(Duration.ofSeconds(16));
    List<ReplicatedLog> successors =
        hosts.stream()
            .map(ReplicaHost::log)
            .filter(log -> log.canPropose() && !log.equals(primary))
            .toList();
    assertThat(successors).hasSize(1);

    ReplicatedLog successor = successors.getFirst();
    long term = successor.term();
    long index = successor.propose(payload);
    loop.runFor(Duration.ofSeconds(23));
    assertThat(successor.appliedIndex()).isEqualTo(index);
    assertThat(successor.term()).isEqualTo(term);
  }

  @Test
  void everyServerReportsAStallWhileBothReplicasDisksHang() {
    replicaDisksHang = true;
    primary.propose(new byte[1]);
    loop.runFor(Duration.ofSeconds(4));
    assertThat(hosts).allMatch(host -> host.findStall().isEmpty());

    loop.runFor(Duration.ofSeconds(2));
    assertThat(hosts).allMatch(host -> host.findStall().isPresent());

    replicaDisksHang = false;
    hungSyncs.forEach(loop::execute);
    loop.runFor(Duration.ofSeconds(1));
    assertThat(hosts).allMatch(host -> host.findStall().isEmpty());
  }

  private void runSync(NodeName name, Runnable sync) {
    if (replicaDisksHang && name.member() != primary.leader()) {
      hungSyncs.add(sync);
    } else {
      loop.execute(sync);
    }
  }

  private static final class EmptyStateMachine implements StateMachine {
    @Override
    public boolean apply(LogEntry entry) {
      return true;
    }

    @Override
    public void onRoleChanged(Role role, long term, int leader) {}

    @Override
    public Snapshot takeSnapshot() {
      return _ -> {};
    }

    @Override
    public Runnable readCheckpoint(long index, long term, InputStream input) {
      return () -> {};
    }

    @Override
    public void onFailure(Exception cause) {
      throw new AssertionError(cause);
    }
  }

  private Disk addDirectorySyncDelay(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("syncDirectory")) {
                loop.advanceClock(directorySyncDelay);
              }
              return method.invoke(disk, arguments);
            });
  }
}
