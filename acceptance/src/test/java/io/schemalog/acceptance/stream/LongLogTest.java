package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeEvent.RowChanged;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.Row;
import io.schemalog.stream.StartPoint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads a six-hour log with 5,000 tables, 5,000 changes and five failovers. It has 100,000 entries
 * a shard unless the system property {@code schemalog.longLogEntries} says otherwise.
 */
class LongLogTest {
  private static final int SHARD_COUNT = 2;
  private static final GeneratedLog LOG =
      new GeneratedLog(Long.getLong("schemalog.longLogEntries", 100_000), 5000, 5000);
  private static final long LAST = LOG.entryCount;
  private static Instant logStart;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path path) {
    ClusterDirectory directory =
        ClusterInitializer.create(
            path.resolve("cluster"), FreePorts.createLayout(SHARD_COUNT, 1, Settings.DEFAULTS));
    logStart = Instant.now().minus(GeneratedLog.SPAN);
    GeneratedLogWriter.write(LOG, directory, logStart, _ -> true);
    cluster = TestCluster.start(directory, System.getProperty("java.class.path"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void resumesAtStartMiddleAndEnd() throws Exception {
    for (long index : new long[] {0, LAST / 2, LAST / 2 + 1, LAST - 1000, LAST - 1, LAST}) {
      checkRest(index, readRest(new StartPoint.After(LOG.getPosition(0, index))));
    }
    checkRest(LAST * 3 / 4, readRest(new StartPoint.Time(LOG.getTime(logStart, LAST * 3 / 4 + 1))));
  }

  @Test
  void handlesShardsInParallelAndResumesAfterAFailedHandler() throws Exception {
    GeneratedLogChecker checker = new GeneratedLogChecker(LOG, SHARD_COUNT);
    ReaderOptions options = new ReaderOptions("test").from(StartPoint.EARLIEST).untilNow(true);
    AtomicInteger batchCount = new AtomicInteger();
    List<ChangeEvent> signals = new ArrayList<>();
    try (ChangeStreamReader reader = StreamReads.open(cluster, options)) {
      assertThatThrownBy(
              () -> {
                while (!reader.isFinished()) {
                  reader.pollInParallel(
                      Duration.ofSeconds(1),
                      4,
                      batch -> {
                        if (batchCount.incrementAndGet() == 20) {
                          throw new ArithmeticException();
                        }
                        batch.events().forEach(checker::checkEvent);
                      });
                }
              })
          .hasCauseInstanceOf(ArithmeticException.class);
      assertThat(reader.getProgress().remainingEntryCount()).isGreaterThan(LAST / 2);
      options.resume(reader.getCheckpoint());
    }
    // The checker allows neither a gap nor a repeat.
    try (ChangeStreamReader reader = StreamReads.open(cluster, options)) {
      while (!reader.isFinished()) {
        signals.addAll(
            reader.pollInParallel(
                Duration.ofSeconds(1), 4, batch -> batch.events().forEach(checker::checkEvent)));
      }
      assertThat(reader.getProgress().remainingEntryCount()).isZero();
      assertThat(reader.getCheckpoint().pendingChanges()).isEmpty();
    }
    checker.checkComplete();
    assertThat(signals).hasSizeGreaterThan(5000).doesNotHaveDuplicates();
  }

  @Test
  void checkerDetectsLostRepeatedAndMislabelledEvents() throws Exception {
    long index = LAST - 10_000;
    List<ChangeEvent> events = readRest(new StartPoint.After(LOG.getPosition(0, index)));
    int offset = events.get(500) instanceof RowChanged ? 500 : 501;
    RowChanged row = (RowChanged) events.get(offset);
    GeneratedLog.Version version = LOG.getVersion(0, row.position().index());
    TableDefinition previous = LOG.getPreviousVersion(version).definition();
    Row mislabelled =
        new Row(
            previous, LOG.encodeRow(version, row.after().getLong("id"), row.position().index()));
    List<Consumer<List<ChangeEvent>>> faults =
        List.of(
            List::removeFirst,
            List::removeLast,
            list -> list.remove(offset),
            list -> list.add(offset, row),
            list -> list.set(offset, withAfterImage(row, mislabelled)),
            list -> list.set(offset, withAfterImage(row, row.before())));
    for (Consumer<List<ChangeEvent>> fault : faults) {
      List<ChangeEvent> faulty = new ArrayList<>(events);
      fault.accept(faulty);
      assertThatThrownBy(() -> checkRest(index, faulty)).isInstanceOf(AssertionError.class);
    }

    String lines =
        cluster
            .runCommand("stream", "--until=now", "--from=" + LOG.getPosition(0, index))
            .requireSuccess();
    checkLines(lines);
    for (String faulty :
        List.of(
            lines.replaceFirst("\"added_16\":", "\"added_17\":"),
            lines.replaceFirst("\"note-", "\"note-1"),
            lines.replaceFirst("(\"before\":\\{.*?\"after\":.*?\"note)-", "$1-1"),
            lines.replaceFirst("\"name\":\"added_16\"", "\"name\":\"other\""),
            lines.replaceFirst("\"last\":true},(.*?)\"ledger", "\"last\":true},$1\"ledger9"))) {
      assertThatThrownBy(() -> checkLines(faulty)).isInstanceOf(AssertionError.class);
    }
  }

  private static List<ChangeEvent> readRest(StartPoint start) throws Exception {
    List<ChangeEvent> events =
        StreamReads.readAll(cluster, new ReaderOptions("test").from(start).shards(List.of(0)));
    events.removeIf(ChangeEvent.ChangePassed.class::isInstance);
    return events;
  }

  /** Checks that {@code events} are exactly those of shard 0 after {@code afterIndex}. */
  private static void checkRest(long afterIndex, List<ChangeEvent> events) {
    GeneratedLogChecker checker = new GeneratedLogChecker(LOG, SHARD_COUNT);
    checker.setCheckedIndex(0, afterIndex);
    checker.setCheckedIndex(1, LAST);
    events.forEach(checker::checkEvent);
    checker.checkComplete();
    assertThat(events).allMatch(event -> event.position().index() > afterIndex);
  }

  private static void checkLines(String lines) {
    byte[] bytes = lines.getBytes(StandardCharsets.UTF_8);
    assertThat(
            new JsonLineChecker(new GeneratedLogChecker(LOG, SHARD_COUNT))
                .checkLines(bytes, bytes.length))
        .isNotEmpty();
  }

  private static RowChanged withAfterImage(RowChanged row, Row after) {
    return new RowChanged(
        row.position(),
        0,
        true,
        row.timestampMillis(),
        row.table(),
        row.operation(),
        row.before(),
        after);
  }
}
