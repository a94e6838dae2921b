package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderProgress;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.TableFilter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a server reports about readers that have exited. */
final class RememberedReaderTest {
  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");

  @Test
  void exitedReaderLagsAndNearsPruningOnlyOnceItHasMissedAnEvent() {
    recordExit("late", "item", Duration.ofHours(19));
    recordExit("recent", "other", Duration.ofHours(1));
    writeRecords();
    assertThat(listStored())
        .extracting(ReaderProgress::retention)
        .containsOnly(ReaderProgress.Retention.RETAINED);
    assertThat(server.machine.getReaders().getExitedLagSeconds())
        .isEqualTo(Map.of("late", 0.0, "recent", 0.0));

    server.applyDdl("ALTER TABLE item ADD a INT");
    assertThat(listStored())
        .extracting(ReaderProgress::retention)
        .containsExactly(ReaderProgress.Retention.AT_RISK, ReaderProgress.Retention.RETAINED);
    assertThat(listStored())
        .extracting(ReaderProgress::unpassedChange)
        .containsExactly(server.state.getAppliedPosition().toString(), null);
    assertThat(server.machine.getReaders().getExitedLagSeconds().get("late"))
        .isGreaterThanOrEqualTo(19 * 3600);
  }

  @Test
  void logsManyExitsInOneEntryAndEvictsLeastRecentlySeen() {
    recordExit("oldest", "item", Duration.ofHours(2));
    writeRecords();
    long firstIndex = server.state.getAppliedIndex();
    IntStream.range(0, 1024)
        .forEach(number -> recordExit("reader" + number, "item", Duration.ofHours(1)));
    writeRecords();
    writeRecords();
    assertThat(server.state.getAppliedIndex()).isEqualTo(firstIndex + 1);
    assertThat(listStored())
        .extracting(progress -> progress.record().name())
        .hasSize(1024)
        .doesNotContain("oldest");
  }

  private void recordExit(String name, String table, Duration age) {
    server
        .machine
        .getReaders()
        .onObserved(
            new ReaderRecord(
                name,
                new TableFilter(List.of(table)),
                server.state.getAppliedIndex(),
                System.currentTimeMillis() - age.toMillis(),
                0,
                false));
  }

  private void writeRecords() {
    server.loop.runFor(Duration.ofSeconds(1));
    server.runUntilIdle();
  }

  private List<ReaderProgress> listStored() {
    return ((ControlResponse.Readers) server.call(new ControlRequest.ListReaders())).stored();
  }
}
