package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A revert follows a table through pruned truncations, and not to another table of its name. */
class PrunedTruncationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private final SimulatedShard shard = cluster.shards.getLast();

  @Test
  void truncationsAreArchivedAsOneChange() {
    cluster.run(() -> {
      RolloutCommands commands = addColumn();
      for (int count = 0; count < 3; count++) {
        shard.execute("TRUNCATE blue");
        shard.execute("ALTER TABLE blue ADD later" + count + " INT");
        shard.execute("TRUNCATE blue");
        shard.prune();
      }
      ControlResponse archived = shard.handleRequest(new ControlRequest.GetRolloutChanges("r1"));
      assertThat(((ControlResponse.RolloutChanges) archived).changes()).hasSize(2);

      commands.revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, true));
      assertThat(cluster.waitUntilStopped("r2")).isEqualTo(RolloutStatus.DONE);
      assertThat(shard.getTables().get("blue").definition().columns())
          .extracting(Column::name)
          .containsExactly("id", "b", "later0", "later1", "later2");
    });
  }

  @Test
  void recreatedTableIsStillAConflict() {
    cluster.run(() -> {
      RolloutCommands commands = addColumn();
      shard.execute("DROP TABLE blue");
      shard.execute("CREATE TABLE blue (id INT PRIMARY KEY, b INT, c INT)");
      shard.execute("TRUNCATE blue");
      shard.prune();
      assertThatThrownBy(
              () -> commands.revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, true)))
          .hasMessageContaining("renamed, dropped or replaced");
    });
  }

  private RolloutCommands addColumn() {
    SimulatedCluster.Router router = cluster.startRouter();
    cluster.waitUntilStopped(router.startRollout("ALTER TABLE blue ADD c INT", Duration.ZERO, 0));
    return router.commands();
  }
}
