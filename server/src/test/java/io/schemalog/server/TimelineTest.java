package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.state.Timeline;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.VersionLookup;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.replication.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** History by time, on one server. */
final class TimelineTest {
  @Test
  void evictsOldestChangesWithinBudgetAndRefusesTheirPeriod() throws IOException {
    ServerFixture server = ServerFixture.startPrimary();
    applyAt(server, 1_000, server.resolveDdl("CREATE TABLE item (id INT PRIMARY KEY)"));
    int changeCount = 3_000;
    for (int number = 1; number <= changeCount; number++) {
      applyAt(
          server,
          1_000 + 10L * number,
          server.resolveDdl("ALTER TABLE item COMMENT '" + number + " " + "x".repeat(500) + "'"));
      if (number % 100 == 0) {
        server.state.apply(
            1,
            server.state.getAppliedIndex() + 1,
            1_000 + 10L * number,
            new LogRecord.PruneFloor(server.state.getAppliedPosition()));
        server.runWithoutCommitting();
      }
    }
    assertThat(server.context.rows().getBudget().getHistoryBytes())
        .isBetween(ServerFixture.MAX_STORED_BYTES / 9, ServerFixture.MAX_STORED_BYTES / 7);

    ShardState restored =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition())
            .state;
    assertThat(restored.getHistoryBytes())
        .isEqualTo(server.context.rows().getBudget().getHistoryBytes());
    int refusalCount = 0;
    for (int number = 1; number <= changeCount; number++) {
      VersionLookup lookup =
          restored
              .getTimeline()
              .findVersion(
                  restored.getHistory(), "item", 1_005 + 10L * number, _ -> Timeline.UNKNOWN_TIME);
      if (lookup instanceof VersionLookup.Found(TableVersion version)) {
        assertThat(version.definition().comment()).startsWith(number + " ");
      } else {
        assertThat(lookup).isInstanceOf(VersionLookup.Pruned.class);
        assertThat(++refusalCount).isEqualTo(number);
      }
    }
    assertThat(refusalCount).isBetween(1, changeCount - 500);
  }

  @Test
  void ageDoesNotPrunePastLastEvent() {
    ServerFixture server = ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");
    LogPosition lastEvent = server.state.getAppliedPosition();
    for (String name : List.of("first", "second")) {
      server.call(
          new ControlRequest.WriteRecord(
              ReaderRecord.getKey(name),
              SystemRecord.ABSENT,
              new ReaderRecord(name, TableFilter.ALL, lastEvent.index(), 1, 0, false).toBytes()));
    }
    for (int check = 0; check < 3; check++) {
      server.loop.runFor(Duration.ofSeconds(11));
      server.runUntilIdle();
    }
    assertThat(server.state.getPruneFloor()).isEqualTo(lastEvent);
  }

  private static void applyAt(ServerFixture server, long timeMillis, SchemaChange change) {
    byte[] payload = LogRecord.CODEC.toBytes(new LogRecord.SchemaChanged(change));
    assertThat(
            server.machine.apply(
                new LogEntry(1, server.state.getAppliedIndex() + 1, timeMillis, payload)))
        .isTrue();
  }
}
