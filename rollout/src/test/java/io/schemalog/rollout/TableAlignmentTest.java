package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.rollout.store.RecordKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lineages of two tables that a rollout swaps, on shards that got them differently. */
final class TableAlignmentTest {
  private static final String SWAP = "RENAME TABLE blue TO x, green TO blue, x TO green";

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private final SimulatedShard first = cluster.shards.getFirst();
  private final SimulatedShard last = cluster.shards.getLast();

  @Test
  void swapConflictsUntilItIsDoneAlthoughTheOriginsDiffered() {
    cluster.run(() -> {
      cluster.shards.forEach(shard -> shard.execute(SWAP));
      for (String table : List.of("blue", "green")) {
        last.execute("CREATE TABLE %s_new LIKE %1$s".formatted(table));
        last.execute("RENAME TABLE %s TO %1$s_old, %1$s_new TO %1$s".formatted(table));
      }
      TableIdentity cached = last.lineages.getIdentity("blue");
      SimulatedCluster.Router router = cluster.startRouter();

      cluster.waitUntilStopped(router.startRollout(SWAP, Duration.ZERO, 1));
      assertThat(hasConflict("blue")).isTrue();
      assertThat(hasConflict("green")).isTrue();
      assertThat(first.lineages.getIdentity("blue").conflictsWith(cached)).isTrue();

      router.commands().resume(new RouterRequest.ResumeRollout("r1", null, null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
      assertThat(hasConflict("blue")).isFalse();
      assertThat(hasConflict("green")).isFalse();
    });
  }

  @Test
  void conflictOutlastsASwapOfAllShardsUntilTheNameIsConfirmed() {
    cluster.run(() -> {
      first.execute(SWAP);
      SimulatedCluster.Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(SWAP, Duration.ZERO, 0));
      assertThat(hasConflict("blue")).isTrue();

      cluster.waitUntilStopped(
          router.startRollout("ALTER TABLE blue RENAME TO blue", Duration.ZERO, 0));
      assertThat(hasConflict("blue")).isFalse();
      assertThat(hasConflict("green")).isTrue();
    });
  }

  @Test
  void swapThatSpansAnUpgradeLeavesNoConflict() {
    cluster.run(() -> {
      SimulatedCluster.Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(SWAP, Duration.ZERO, 1));
      cluster.shards.forEach(SimulatedShard::replayLineages);
      first.handleRequest(
          new ControlRequest.WriteRecords(
              new ControlRequest.WriteRecord("guard", SystemRecord.ABSENT, new byte[0]),
              List.of(RecordKind.AGREEMENT.createUpdate("r1", null))));
      assertThat(hasConflict("blue")).isTrue();

      router.commands().resume(new RouterRequest.ResumeRollout("r1", null, null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
      assertThat(hasConflict("blue")).isFalse();
      assertThat(hasConflict("green")).isFalse();
    });
  }

  private boolean hasConflict(String table) {
    return first.lineages.getIdentity(table).conflictsWith(last.lineages.getIdentity(table));
  }
}
