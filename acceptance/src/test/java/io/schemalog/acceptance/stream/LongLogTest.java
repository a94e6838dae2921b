package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.nio.file.Path;
import java.time.Instant;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Resumes in a six-hour log with 5,000 tables, 5,000 changes and five failovers. It has 100,000
 * entries unless the system property {@code schemalog.longLogEntries} says otherwise.
 */
class LongLogTest {
  @Test
  void resumesAtStartMiddleAndEnd(@TempDir Path path) throws Exception {
    GeneratedLog log =
        new GeneratedLog(Long.getLong("schemalog.longLogEntries", 100_000), 5000, 5000);
    ClusterDirectory directory =
        ClusterInitializer.create(
            path.resolve("cluster"), FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    Instant start = Instant.now().minus(GeneratedLog.SPAN);
    log.write(directory, start);
    try (TestCluster cluster =
        TestCluster.start(directory, System.getProperty("java.class.path"))) {
      long last = log.entryCount();
      for (long index : new long[] {0, last / 2, last / 2 + 1, last - 1000, last - 1, last}) {
        checkRest(
            cluster,
            log,
            index,
            new StartPoint.After(new LogPosition(0, log.getTerm(index), index)));
      }
      checkRest(
          cluster, log, last * 3 / 4, new StartPoint.Time(log.getTime(start, last * 3 / 4 + 1)));
    }
  }

  /** Checks that every entry after {@code afterIndex} arrives once, in order, with right values. */
  private static void checkRest(
      TestCluster cluster, GeneratedLog log, long afterIndex, StartPoint start) throws Exception {
    PrimitiveIterator.OfLong expected =
        LongStream.rangeClosed(afterIndex + 1, log.entryCount())
            .filter(index -> !log.isNoOp(index))
            .iterator();
    try (ChangeStreamReader reader =
        StreamReads.open(cluster, new ReaderOptions("test").from(start).untilNow(true))) {
      StreamReads.pollUntil(
          reader,
          events -> {
            for (ChangeEvent event : events) {
              if (event instanceof ChangeEvent.RowChanged row) {
                GeneratedLog.checkRow(row);
              }
              if (!(event instanceof ChangeEvent.ChangePassed)) {
                long index = expected.nextLong();
                assertThat(event.position())
                    .isEqualTo(new LogPosition(0, log.getTerm(index), index));
              }
            }
            events.clear();
            return reader.isFinished();
          });
    }
    assertThat(expected.hasNext()).isFalse();
  }
}
