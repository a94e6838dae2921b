package io.schemalog.router.web.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.control.ReaderProgress;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.router.web.ReaderProblems;
import io.schemalog.router.web.monitor.ReaderMonitor.Reader;
import io.schemalog.router.web.monitor.ReaderMonitor.ReaderState;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class ReaderMonitorTest {
  private static final long START_MILLIS = 1_000_000;

  private final ReaderMonitor monitor = new ReaderMonitor(Duration.ofSeconds(5));

  @Test
  void readerThatTakesNothingIsStalledAlthoughAnIdleShardAdvances() {
    assertThat(classifyReader(0, createProgress(7, 6_000), createProgress(1, 0)).state())
        .isEqualTo(ReaderState.READING);
    Reader reader = classifyReader(5_000, createProgress(7, 11_000), createProgress(2, 0));
    assertThat(reader.state()).isEqualTo(ReaderState.STALLED);
    assertThat(reader.since()).isEqualTo(new Since(START_MILLIS - 6_000, true));
  }

  @Test
  void readerThatCatchesUpOnOneShardAtATimeOnlyLags() {
    classifyReader(0, createProgress(7, 90_000), createProgress(1, 90_000));
    assertThat(
            classifyReader(5_000, createProgress(7, 95_000), createProgress(500, 40_000)).state())
        .isEqualTo(ReaderState.LAGGING);
  }

  @Test
  void firstWaitingEventOfQuietShardIsNoProgress() {
    classifyReader(0, createProgress(7, 6_000), createProgress(1, 0));
    Reader stalled = classifyReader(5_000, createProgress(7, 11_000), createProgress(1, 0));
    for (long lagMillis : List.of(1_000L, 6_000L)) {
      Reader later =
          classifyReader(
              9_000 + lagMillis,
              createProgress(7, 15_000 + lagMillis),
              createProgress(2, lagMillis));
      assertThat(later.state()).isEqualTo(ReaderState.STALLED);
      assertThat(later.since()).isEqualTo(stalled.since());
    }
  }

  @Test
  void outageDoesNotRestartTheTimeOfLag() {
    classifyReader(0, createProgress(1, 29_000));
    Since since = classifyReader(5_000, createProgress(2, 31_000)).since();
    assertThat(since).isEqualTo(new Since(START_MILLIS + 5_000, true));
    for (long millis = 10_000; millis < 60_000; millis += 5_000) {
      monitor.classifyReaders(new ReaderSurvey(List.of(), List.of(0)), START_MILLIS + millis);
    }
    assertThat(classifyReader(60_000, createProgress(3, 80_000)).since()).isEqualTo(since);
  }

  @Test
  void stallAfterAGapInTheSurveysHasNoExactTime() {
    classifyReader(0, createProgress(7, 6_000));
    classifyReader(600_000, createProgress(90, 300_000));
    assertThat(classifyReader(605_000, createProgress(90, 305_000)).since())
        .isEqualTo(new Since(START_MILLIS + 600_000, false));
  }

  @Test
  void prunedReaderIsCritical() {
    Reader reader =
        classifyReader(
            0,
            new ReaderProgress(
                createProgress(7, 0).record().withConnected(false),
                9_000,
                ReaderProgress.Retention.PRUNED,
                null));
    assertThat(ReaderProblems.findReaderProblems(List.of(reader)))
        .singleElement()
        .satisfies(problem -> {
          assertThat(problem.severity()).isEqualTo(Problem.Severity.CRITICAL);
          assertThat(problem.details()).anyMatch(detail -> detail.contains("pruned on shard 0"));
        });
  }

  private Reader classifyReader(long elapsedMillis, ReaderProgress... progressByShard) {
    NavigableMap<Integer, ReaderProgress> shards = new TreeMap<>();
    for (ReaderProgress progress : progressByShard) {
      shards.put(shards.size(), progress);
    }
    ReaderSurvey survey =
        new ReaderSurvey(List.of(new ReaderSurvey.Reader("ledger", shards)), List.of());
    return monitor.classifyReaders(survey, START_MILLIS + elapsedMillis).readers().getFirst();
  }

  private static ReaderProgress createProgress(long index, long lagMillis) {
    return new ReaderProgress(
        new ReaderRecord("ledger", TableFilter.ALL, index, START_MILLIS, lagMillis, true),
        lagMillis,
        ReaderProgress.Retention.RETAINED,
        null);
  }
}
