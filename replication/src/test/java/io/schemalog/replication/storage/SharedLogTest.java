package io.schemalog.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.simulation.SimulatedDisk;
import io.schemalog.replication.simulation.SimulatedSharedLogs;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Several members on one write-ahead log. The simulator has one member a log. */
final class SharedLogTest {
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(1000, 0, 3000, 100, 200, 300, 1000, 1000, 1000);
  private static final long LOG_ID = -7;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyDurableEntrySurvivesAPowerLossAtAnyStep() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom steps = new SplittableRandom(seed);
      Host host = new Host(4, 600);
      for (int step = steps.nextInt(1500); step > 0; step--) {
        Server server = host.servers.get(steps.nextInt(host.servers.size()));
        switch (steps.nextInt(400)) {
          case 0 -> server.disk.failNextSync();
          case 1 -> server.close();
          case 2 -> host.logDisk.failAfter(steps.nextInt(100));
          default -> {
            runOneTask(
                List.of(host.commitTasks, host.backgroundTasks, server.syncTasks)
                    .get(steps.nextInt(3)));
            server.appendEntries(steps.nextInt(2));
          }
        }
      }
      host.logs.losePower(steps);
      for (Server server : host.servers) {
        SegmentLog recovered = host.reopen(server.disk.losePower(steps));
        assertThat(recovered.lastIndex())
            .as("seed %d", seed)
            .isBetween(server.log.durableIndex(), server.log.lastIndex());
        for (long index = 1; index <= recovered.lastIndex(); index++) {
          assertThat(recovered.readEntries(index, 1).getFirst().payload())
              .isEqualTo(server.createPayload(index));
        }
      }
    }
  }

  @Test
  void oneSyncCommitsTheEntriesOfAllMembers() {
    Host host = new Host(10, 5000);
    host.servers.forEach(server -> server.appendEntries(3));
    assertThat(host.commitTasks).hasSize(1);
    runOneTask(host.commitTasks);

    for (Server server : host.servers) {
      server.log.collectSync();
      assertThat(server.log.durableIndex()).isEqualTo(3);
      assertThat(server.submittedSyncCount).isZero();
    }
  }

  @Test
  void directoryWithoutTheMarkerReceivesNoEntry() {
    Host host = new Host(1, 5000);
    Server server = host.servers.getFirst();
    server.commitEntries(2);
    server.disk.writeBack();
    SimulatedDisk volumeSnapshot = server.disk.losePower(random);
    SimulatedDisk restored = server.disk.losePower(random);
    SharedLogMarker.findMarkers(restored.listFiles())
        .forEach(marker -> restored.delete(marker.getFileName()));
    server.commitEntries(3);

    assertThat(host.reopen(new SimulatedDisk()).lastIndex()).isZero();
    assertThat(host.reopen(restored).lastIndex()).isEqualTo(2);
    assertThat(host.reopen(volumeSnapshot).lastIndex()).isEqualTo(5);
  }

  @Test
  void closedDirectoryIsCompleteWithoutTheSharedLog() {
    Host host = new Host(1, 5000);
    Server server = host.servers.getFirst();
    server.commitEntries(2);
    server.commitEntries(3);
    server.close();
    runAllTasks(server.syncTasks);

    assertThat(SharedLogMarker.findMarkers(server.disk.listFiles())).isEmpty();
    for (int attempt = 0; attempt < 20; attempt++) {
      assertThat(new SegmentLog(server.disk.losePower(random), SETTINGS, _ -> {}).lastIndex())
          .isEqualTo(5);
    }
  }

  @Test
  void failedMemberDoesNotKeepTheOthersFromTheSharedLog() {
    Host host = new Host(2, 600);
    Server failed = host.servers.getFirst();
    Server healthy = host.servers.getLast();
    failed.commitEntries(1);
    failed.disk.failNextSync();
    for (int count = 0; count < 60; count++) {
      healthy.commitEntries(1);
      runAllTasks(failed.syncTasks);
    }

    assertThat(healthy.log.durableIndex()).isEqualTo(60);
    assertThat(healthy.submittedSyncCount).isZero();
    failed.commitEntries(1);
    assertThat(failed.hasStopped).isTrue();
    host.logs.losePower(random);
    assertThat(host.reopen(failed.disk.losePower(random)).lastIndex()).isPositive();
  }

  @Test
  void unknownFormatVersionIsRefused() {
    assertThatThrownBy(() -> new SharedLogContent().addFile("0.v2.wal", new byte[8]))
        .hasMessageContaining("format version 2");
  }

  private static void runOneTask(ArrayDeque<Runnable> tasks) {
    if (!tasks.isEmpty()) {
      tasks.removeFirst().run();
    }
  }

  private static void runAllTasks(ArrayDeque<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      runOneTask(tasks);
    }
  }

  /** A process whose threads are queues, which the test runs. */
  private final class Host implements SharedLogs {
    final ArrayDeque<Runnable> commitTasks = new ArrayDeque<>();
    final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();
    final SimulatedSharedLogs logs = new SimulatedSharedLogs();
    final SimulatedDisk logDisk = logs.createDisk(LOG_ID);
    final SharedLog sharedLog;
    final List<Server> servers = new ArrayList<>();

    Host(int serverCount, int fileBytes) {
      sharedLog = new SharedLog(LOG_ID, logDisk, fileBytes, commitTasks::add, backgroundTasks::add);
      runAllTasks(backgroundTasks);
      IntStream.range(0, serverCount).forEach(number -> servers.add(new Server(this, number)));
    }

    SegmentLog reopen(Disk disk) {
      return new SegmentLog(
          disk, SETTINGS, Runnable::run, FileOperations.INLINE, this, random, _ -> {});
    }

    @Override
    public SharedLog getActiveLog() {
      return sharedLog;
    }

    @Override
    public @Nullable SharedLogContent readLog(long logId) {
      return logs.readLog(logId);
    }
  }

  private final class Server implements SegmentLog.SyncListener {
    final Host host;
    final int number;
    final SimulatedDisk disk = new SimulatedDisk();
    final ArrayDeque<Runnable> syncTasks = new ArrayDeque<>();
    final SegmentLog log;
    int submittedSyncCount;
    boolean hasStopped;

    Server(Host host, int number) {
      this.host = host;
      this.number = number;
      log =
          new SegmentLog(
              disk, SETTINGS, syncTasks::add, FileOperations.INLINE, host, random, _ -> {});
    }

    byte[] createPayload(long index) {
      byte[] payload = new byte[(int) (index % 23)];
      Arrays.fill(payload, (byte) number);
      return payload;
    }

    void appendEntries(int count) {
      runUnlessStopped(() -> {
        log.collectSync();
        for (int added = 0; added < count; added++) {
          long index = log.lastIndex() + 1;
          log.append(new LogEntry(1 + index / 70, index, index, createPayload(index)));
        }
        log.write();
        log.startSync(this);
      });
    }

    void commitEntries(int count) {
      appendEntries(count);
      List.of(host.commitTasks, syncTasks, host.backgroundTasks)
          .forEach(SharedLogTest::runAllTasks);
      log.collectSync();
    }

    void close() {
      if (!hasStopped) {
        hasStopped = true;
        log.close();
      }
    }

    @Override
    public void submitSync(SegmentLog.Sync sync) {
      submittedSyncCount++;
      syncTasks.add(() -> runUnlessStopped(sync::perform));
    }

    @Override
    public void wakeUp() {}

    private void runUnlessStopped(Runnable action) {
      try {
        if (!hasStopped) {
          action.run();
        }
      } catch (UncheckedIOException _) {
        close();
      }
    }
  }
}
