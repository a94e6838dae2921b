package io.schemalog.replication.storage;

import static io.schemalog.replication.ReplicatedLog.NO_TERM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.Generations;
import io.schemalog.replication.simulation.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentLogTest {
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(1000, 0, 400, 100, 200, 300, 1000, 1000, 1000);
  private static final int ENTRY_COUNT = 60;

  private final List<Long> reportedDamage = new ArrayList<>();

  @Test
  void reopensFromTheFileSystem(@TempDir Path directory) {
    try (LocalDisk disk = new LocalDisk(directory)) {
      fillLog(disk).close();
    }
    try (LocalDisk disk = new LocalDisk(directory)) {
      SegmentLog log = openLog(disk);
      assertHoldsEntries(log, 1, ENTRY_COUNT);
      assertThat(log.reader().findTerm(ENTRY_COUNT + 1)).isEqualTo(NO_TERM);
      log.close();
    }
  }

  /** The sync thread has consumed the error, and the event loop has not heard of it yet. */
  @Test
  void neitherSealsNorTruncatesAfterAFailedSync() {
    SimulatedDisk disk = new SimulatedDisk();
    SegmentLog log = openLog(disk);
    appendEntries(log, 3);
    log.append(createEntry(4));
    log.append(createEntry(5));
    log.write();
    disk.failNextSync();
    assertThatThrownBy(log.beginSync()::perform).hasMessage(SimulatedDisk.INJECTED_FAILURE);

    log.append(new LogEntry(2, 6, 100, new byte[1]));
    assertThatThrownBy(log::write).hasMessage(SimulatedDisk.INJECTED_FAILURE);
    assertThatThrownBy(() -> log.truncateAfter(4)).hasMessage(SimulatedDisk.INJECTED_FAILURE);

    assertThat(openLog(disk).durableIndex()).isEqualTo(5);
    assertHoldsEntries(openLog(disk.losePower(new SplittableRandom(1))), 1, 5);
  }

  @Test
  void repairsAnUnreadablePageThatSeveralEntriesShare() {
    SimulatedDisk disk = new SimulatedDisk();
    ReplicationSettings settings =
        ReplicationSettings.withTimeouts(Duration.ofSeconds(1), Duration.ZERO);
    SegmentLog log = new SegmentLog(disk, settings, reportedDamage::add);
    List<LogEntry> entries =
        LongStream.rangeClosed(1, 5)
            .mapToObj(index -> new LogEntry(1, index, 1, new byte[3000]))
            .toList();
    entries.forEach(log::append);
    syncLog(log);
    String name = SegmentList.listSegments(disk).getFirst().fileName;
    IntStream.range(4096, 8192).forEach(position -> disk.makeUnreadable(name, position));
    assertThat(log.isDamaged(2)).isTrue();

    log.repair(List.of(entries.get(1)));
    assertThat(log.isDamaged(3)).isTrue();
    log.repair(List.of(entries.get(2)));

    assertThat(entries).noneMatch(entry -> log.isDamaged(entry.index()));
  }

  @Test
  void findsEveryTimestamp() {
    LogReader reader = fillLog(new SimulatedDisk()).reader();
    for (long time = 0; time <= createEntry(ENTRY_COUNT).timestampMillis() + 1; time++) {
      long limit = time;
      long expected =
          LongStream.rangeClosed(1, ENTRY_COUNT)
              .filter(index -> createEntry(index).timestampMillis() < limit)
              .count();
      assertThat(reader.findLastIndexBefore(time)).as("time %d", time).isEqualTo(expected);
    }
  }

  @Test
  void cursorStopsAtTheCommitIndex() {
    SegmentLog log = fillLog(new SimulatedDisk());
    log.publishCommitIndex(3);
    LogCursor cursor = log.reader().openCursor(2);
    assertThat(cursor.read(Long.MAX_VALUE, 10_000))
        .extracting(LogEntry::index)
        .containsExactly(2L, 3L);
    assertThat(cursor.read(Long.MAX_VALUE, 10_000)).isEmpty();
  }

  @Test
  void pruningKeepsEverythingAfterTheIndexAndItsTerm() {
    for (int index = 0; index <= ENTRY_COUNT; index++) {
      SimulatedDisk disk = new SimulatedDisk();
      fillLog(disk).detachThrough(index).run();
      SegmentLog log = openLog(disk);
      assertThat(log.baseIndex()).isBetween(index - 15L, (long) index);
      assertThat(log.reader().findTerm(index))
          .isEqualTo(index == 0 ? 0 : createEntry(index).term());
      assertHoldsEntries(log, log.baseIndex() + 1, ENTRY_COUNT);
    }
  }

  @Test
  void cursorBehindThePrunedPrefixIsRefused() {
    SegmentLog log = fillLog(new SimulatedDisk());
    LogCursor cursor = log.reader().openCursor(1);
    log.detachThrough(log.reader().findPruneIndexForSize(1000)).run();
    assertThat(log.reader().sizeBytes()).isBetween(500L, 1000L);
    assertThatThrownBy(() -> cursor.read(ENTRY_COUNT, 100))
        .isInstanceOfSatisfying(
            LogReadException.class,
            failure -> assertThat(failure.reason()).isEqualTo(LogReadException.Reason.PRUNED));
    assertThat(reportedDamage).isEmpty();
  }

  @Test
  void resetLeavesNoGapBehindAnUnfinishedPruning() {
    SimulatedDisk disk = new SimulatedDisk();
    SegmentLog log = fillLog(disk);
    var _ = log.detachThrough(20);
    log.reset(100, 1, 0);
    assertThat(openLog(disk).baseIndex()).isEqualTo(100);
  }

  @Test
  void truncatesAtEveryIndex() {
    for (int index = 0; index < ENTRY_COUNT; index++) {
      SimulatedDisk disk = new SimulatedDisk();
      SegmentLog log = fillLog(disk);
      assertThat(log.truncateAfter(index)).isTrue();
      log.append(new LogEntry(99, index + 1, 1000, new byte[] {1}));
      syncLog(log);
      SegmentLog reopened = openLog(disk.losePower(new SplittableRandom(index)));
      assertThat(reopened.lastIndex()).isEqualTo(index + 1);
      assertThat(reopened.lastTerm()).isEqualTo(99);
      assertHoldsEntries(reopened, 1, index);
    }
  }

  @Test
  void failureAtAnyOperationKeepsTheSyncedPrefix() {
    for (int changeCount = 0; changeCount < 150; changeCount++) {
      SimulatedDisk disk = new SimulatedDisk();
      SegmentLog log = openLog(disk);
      disk.failAfter(changeCount);
      assertThatThrownBy(() -> appendEntries(log, 1000)).isInstanceOf(UncheckedIOException.class);
      for (int seed = 0; seed < 10; seed++) {
        SegmentLog reopened = openLog(disk.losePower(new SplittableRandom(seed)));
        assertThat(reopened.lastIndex()).isBetween(log.durableIndex(), log.lastIndex());
        assertHoldsEntries(reopened, 1, reopened.lastIndex());
      }
    }
  }

  @Test
  void entriesOfAFailedSyncAreDurableAfterARestart() {
    SimulatedDisk disk = new SimulatedDisk();
    SegmentLog log = openLog(disk);
    appendEntries(log, 5);
    log.write();
    disk.markPagesClean();

    assertThat(openLog(disk).durableIndex()).isEqualTo(5);
    SegmentLog recovered = openLog(disk.losePower(new SplittableRandom(1)));
    assertThat(recovered.lastIndex()).isEqualTo(5);
    assertHoldsEntries(recovered, 1, 5);
  }

  @Test
  void damageToAnyByteIsRepairedOrDiscardedAndNeverReturned() {
    SimulatedDisk original = new SimulatedDisk();
    fillLog(original);
    int repairCount = 0;
    for (String name : original.listFiles()) {
      for (int position = 0; position < original.getSize(name); position++) {
        original.writeBack();
        SimulatedDisk disk = original.losePower(new SplittableRandom(0));
        disk.flipBit(name, position, position % Byte.SIZE);
        SegmentLog log = openLog(disk);
        reportedDamage.clear();
        try {
          assertHoldsEntries(log, 1, log.lastIndex());
          assertThat(
                  log.lastIndex() < ENTRY_COUNT
                      || name.endsWith(Segment.INDEX_SUFFIX)
                      || position >= getRecordBytes(log, name))
              .as("byte %d of %s is outside the records", position, name)
              .isTrue();
        } catch (LogReadException e) {
          assertThat(reportedDamage).containsExactly(e.index());
          log.repair(List.of(createEntry(e.index())));
          assertHoldsEntries(log, 1, ENTRY_COUNT);
          repairCount++;
        }
      }
    }
    assertThat(repairCount).isGreaterThan(1000);
  }

  @Test
  void damageIsDetectedAgainAfterARepairWhoseSyncFailed() {
    SimulatedDisk disk = new SimulatedDisk();
    fillLog(disk);
    disk.flipBit(SegmentList.listSegments(disk).getFirst().fileName, 0, 0);
    SegmentLog log = openLog(disk);
    disk.failNextSync();
    assertThatThrownBy(() -> log.repair(List.of(createEntry(1))))
        .hasMessage(SimulatedDisk.INJECTED_FAILURE);

    SegmentLog restarted = openLog(disk);
    assertThatThrownBy(() -> assertHoldsEntries(restarted, 1, 1))
        .isInstanceOf(LogReadException.class);
    assertThat(reportedDamage).containsExactly(1L);
  }

  @Test
  void openingReadsOnlyTheLastSegment() {
    SimulatedDisk disk = new SimulatedDisk();
    fillLog(disk);
    List<String> names = disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    names.subList(0, names.size() - 1).forEach(name -> disk.flipBit(name, 0, 0));
    assertThat(openLog(disk).lastIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(reportedDamage).isEmpty();
  }

  @Test
  void unknownFormatVersionIsRefused() {
    SimulatedDisk disk = new SimulatedDisk();
    disk.createFile("000000000000000001-1-0-5.v2.log").close();
    assertThatThrownBy(() -> openLog(disk)).hasMessageContaining("format version 2");
  }

  @Property(tries = 300)
  void arbitraryBytesYieldNoEntry(@ForAll byte[] content) {
    SimulatedDisk disk = new SimulatedDisk();
    Segment segment = new Segment(1, 1, 0, 0);
    for (String name :
        List.of(
            segment.fileName,
            segment.indexFileName(),
            MemberFile.FILE_NAME,
            CheckpointStore.FILE_NAME)) {
      disk.createFile(name).write(0, content, 0, content.length);
    }
    assertThat(segment.loadIndex(disk).findPoint(Long.MAX_VALUE, Long.MAX_VALUE)).isEqualTo(-1);
    assertThat(openLog(disk).lastIndex()).isZero();
    assertThat(new MemberFile(disk, 1, 0, new Generations(0, 0, 0)).term()).isZero();
    assertThat(new CheckpointStore(disk, 64).verify()).isFalse();
  }

  /** Returns the size of the records in the named file, if it is the last segment. */
  private static long getRecordBytes(SegmentLog log, String name) {
    Segment last = ((SegmentReader) log.reader()).segments.segments().getLast();
    return last.fileName.equals(name) ? last.sizeBytes : Long.MAX_VALUE;
  }

  private SegmentLog openLog(Disk disk) {
    SegmentLog log = new SegmentLog(disk, SETTINGS, reportedDamage::add);
    log.publishCommitIndex(Long.MAX_VALUE);
    return log;
  }

  private SegmentLog fillLog(Disk disk) {
    SegmentLog log = openLog(disk);
    appendEntries(log, ENTRY_COUNT);
    log.publishCommitIndex(ENTRY_COUNT);
    return log;
  }

  private static void appendEntries(SegmentLog log, int count) {
    for (int index = 1; index <= count; index++) {
      log.append(createEntry(index));
      if (index % 3 == 0) {
        syncLog(log);
      }
    }
  }

  private static void syncLog(SegmentLog log) {
    log.write();
    log.beginSync().perform();
    log.collectSync();
  }

  private static LogEntry createEntry(long index) {
    byte[] payload = new byte[(int) (index * 7 % 23)];
    Arrays.fill(payload, (byte) index);
    return new LogEntry(1 + index / 25, index, 10 + index / 4 * 3, payload);
  }

  private static void assertHoldsEntries(SegmentLog log, long firstIndex, long lastIndex) {
    LogCursor cursor = log.reader().openCursor(firstIndex);
    for (long index = firstIndex; index <= lastIndex; index++) {
      LogEntry expected = createEntry(index);
      LogEntry actual = cursor.read(lastIndex, 1).getFirst();
      assertThat(new long[] {actual.term(), actual.index(), actual.timestampMillis()})
          .containsExactly(expected.term(), index, expected.timestampMillis());
      assertThat(actual.payload()).isEqualTo(expected.payload());
    }
  }
}
