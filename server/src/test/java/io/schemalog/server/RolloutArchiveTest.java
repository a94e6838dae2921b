package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a server keeps of a rollout's changes once it has pruned them. */
class RolloutArchiveTest {
  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");

  @Test
  void pruningManyChangesTakesSeveralEntries() {
    for (int number = 0; number < 600; number++) {
      server.await(
          server.submitChange(
              server.resolveDdl("ALTER TABLE item COMMENT '" + number + "'", "r1"), 1));
    }
    LogPosition floor = server.state.getAppliedPosition();

    assertThat(server.call(new ControlRequest.Prune(floor)))
        .isInstanceOf(ControlResponse.Done.class);

    assertThat(server.log.lastIndex() - floor.index()).isEqualTo(3);
    assertThat(server.state.getPruneFloor()).isEqualTo(floor);
    assertThat(server.state.getHistory().oldestIndex()).isEqualTo(floor.index());
    assertThat(server.state.getRolloutArchive().getChanges()).hasSize(600);
  }

  @Test
  void prunedChangesSurviveCheckpointUntilTheirRolloutIsReleased() throws IOException {
    SchemaChange first = server.resolveDdl("ALTER TABLE item ADD a INT", "r1");
    server.await(server.submitChange(first, 1));
    server.applyDdl("ALTER TABLE item ADD b INT");
    server.await(server.submitChange(server.resolveDdl("ALTER TABLE item DROP b", "r2"), 1));
    server.call(new ControlRequest.Prune(server.state.getAppliedPosition()));
    server.applyDdl("ALTER TABLE item ADD c INT");

    List<SavedChange> changes =
        ((ControlResponse.RolloutChanges) server.call(new ControlRequest.GetRolloutChanges("r1")))
            .changes();
    assertThat(changes)
        .extracting(SavedChange::ddl)
        .containsExactly(first.ddl(), "ALTER TABLE item DROP b", "ALTER TABLE item ADD c INT");

    ServerFixture restored =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition());
    assertThat(
            restored.state.getRolloutArchive().listChangesSince(restored.state.getHistory(), "r1"))
        .isEqualTo(changes);

    server.runUntilIdle();
    long archivedBytes = server.context.rows().getBudget().getHistoryBytes();
    server.call(new ControlRequest.ReleaseRollouts(List.of("r1")));
    server.runUntilIdle();
    assertThat(server.context.rows().getBudget().getHistoryBytes()).isLessThan(archivedBytes - 900);
    assertThat(server.call(new ControlRequest.ListArchivedRollouts()))
        .isEqualTo(new ControlResponse.RolloutIds(List.of("r2")));
  }

  @Test
  void storedTextsAreDeletedWithTheirRollout() {
    for (String key : List.of("text/r1/r1.1", "text/r1/r1.2", "text/r10/r10.1")) {
      server.call(new ControlRequest.WriteRecord(key, SystemRecord.ABSENT, new byte[1]));
    }
    assertThat(server.call(new ControlRequest.ListArchivedRollouts()))
        .isEqualTo(new ControlResponse.RolloutIds(List.of("r1", "r10")));

    server.call(new ControlRequest.ReleaseRollouts(List.of("r1")));

    assertThat(server.state.getSystemRecords().findByPrefix(StatementTexts.KEY_PREFIX))
        .extracting(SystemRecord::key)
        .containsExactly("text/r10/r10.1");
  }
}
