package io.schemalog.agent.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.state.ShardState;
import io.schemalog.protocol.transport.SteppedLoop;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockMonitorTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;

  private ShardState state = createState();
  private ClockMonitor monitor;
  private long elapsedMillis;
  private long errorMillis;
  private long pauseInNextReadingMillis;
  private long term;

  @BeforeEach
  void startFirstTerm() {
    startTerm();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1000, 0, 1000})
  void idlePeriodsPausesAndFailoversWithSmallErrorsRefuseNothing(long stepMillis) {
    advanceAndCheck(24 * HOUR_MILLIS);
    applyEntry(new LogRecord.RolloutFence("r1", 1));
    errorMillis += stepMillis;
    advanceAndCheck(0);
    startTerm();
    pauseInNextReadingMillis = HOUR_MILLIS;
    advanceAndCheck(200);
    advanceAndCheck(200);
    elapsedMillis += HOUR_MILLIS;
    startTerm();

    assertThat(getLoggedIntervals()).isEmpty();
  }

  @Test
  void forwardStepRefusesTheSkippedTimes() {
    advanceAndCheck(5000);
    errorMillis = HOUR_MILLIS;
    advanceAndCheck(200);

    assertThat(getLoggedIntervals()).containsExactly(createInterval(5000, HOUR_MILLIS + 5200));
  }

  @Test
  void backwardStepOfAnIdleShardRefusesTheRepeatedTimes() {
    advanceAndCheck(2 * HOUR_MILLIS);
    errorMillis = -HOUR_MILLIS;
    advanceAndCheck(200);

    assertThat(getLoggedIntervals())
        .containsExactly(createInterval(HOUR_MILLIS, 2 * HOUR_MILLIS + 200));
  }

  @Test
  void clockBehindTheLogIsLoggedOnceAndSurvivesACheckpoint() throws IOException {
    advanceAndCheck(2 * HOUR_MILLIS);
    applyEntry(new LogRecord.RolloutFence("r1", 1));
    errorMillis = -HOUR_MILLIS;
    startTerm();
    restoreCheckpoint();
    long index = state.getAppliedIndex();
    startTerm();
    advanceAndCheck(200);

    assertThat(getLoggedIntervals()).containsExactly(createInterval(HOUR_MILLIS, 2 * HOUR_MILLIS));
    assertThat(state.getAppliedIndex()).isEqualTo(index + 1);
  }

  @Test
  void correctionAlsoRefusesTheTimesSinceAStepWithoutALeader() throws IOException {
    advanceAndCheck(5000);
    applyEntry(new LogRecord.RolloutFence("r1", 1));
    errorMillis = HOUR_MILLIS;
    startTerm();
    advanceAndCheck(60_000);
    restoreCheckpoint();
    errorMillis = 0;
    startTerm();

    assertThat(getLoggedIntervals()).containsExactly(createInterval(5000, HOUR_MILLIS + 5000));
  }

  @Test
  void noStepIsForgottenWhenThereAreTooMany() {
    for (int step = 0; step < 1500; step++) {
      advanceAndCheck(60_000);
      errorMillis += 2000;
      advanceAndCheck(0);
    }

    assertThat(getLoggedIntervals()).hasSizeLessThan(1500);
    for (int step = 1; step <= 1500; step++) {
      long endMillis = step * 62_000L;
      assertThat(state.getClockIntervals().contains(createInterval(endMillis - 2000, endMillis)))
          .isTrue();
    }
  }

  private void startTerm() {
    term++;
    applyEntry(new LogRecord.NoOp());
    monitor =
        new ClockMonitor(
            state,
            this::readClockMillis,
            () -> elapsedMillis,
            interval -> applyEntry(new LogRecord.ClockStepped(interval)));
    advanceAndCheck(0);
  }

  private long readClockMillis() {
    elapsedMillis += pauseInNextReadingMillis;
    pauseInNextReadingMillis = 0;
    return START_MILLIS + elapsedMillis + errorMillis;
  }

  private void advanceAndCheck(long millis) {
    elapsedMillis += millis;
    assertThat(monitor.checkClock()).isEqualTo(state.getClockIntervals());
  }

  private void applyEntry(LogRecord record) {
    long timestampMillis = Math.max(state.getLatestTimeMillis(), readClockMillis());
    state.apply(term, state.getAppliedIndex() + 1, timestampMillis, record);
  }

  private void restoreCheckpoint() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CheckpointWriter.capture(state, _ -> {}).writeTo(output);
    CheckpointReader reader = new CheckpointReader(new ByteArrayInputStream(output.toByteArray()));
    reader.readMetadata(_ -> {});
    long index = state.getAppliedIndex();
    state = createState();
    state.prepareRestore(index, term, reader).run();
  }

  private List<ClockInterval> getLoggedIntervals() {
    return state.getClockIntervals().intervals();
  }

  private static ClockInterval createInterval(long firstOffsetMillis, long lastOffsetMillis) {
    return new ClockInterval(START_MILLIS + firstOffsetMillis, START_MILLIS + lastOffsetMillis);
  }

  private static ShardState createState() {
    return new ShardState(
        0,
        new SteppedLoop(),
        Runnable::run,
        new MemoryLimits(16 << 20, 16 << 20, 16 << 20, 1 << 20));
  }
}
