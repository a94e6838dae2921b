package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.rollout.SimulatedCluster.Router;
import io.schemalog.rollout.context.LeaderCaller;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The state, the detail and the first next step of a rollout in each situation. */
class RolloutReportTest {
  private static final String ADD_COLUMN = "ALTER TABLE blue ADD note TEXT";

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @Test
  void describesQueuedCancelledAndRejectedRollouts() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 1));
      router.startRollout(ADD_COLUMN, Duration.ZERO, 0);
      assertThat(describe("r1")).isEqualTo("paused [saved, queued, queued]  > resume r1");
      assertThat(describe("r2"))
          .endsWith("waits for r1, which is paused and changes the same table > show r1");

      router.commands().cancel("r1");
      cluster.waitUntilStopped("r2");

      assertThat(describe("r1"))
          .startsWith("cancelled [saved, skipped, skipped]")
          .endsWith("> revert r1 --dry-run");
      assertThat(describe("r2"))
          .startsWith("rejected [skipped, skipped, skipped] shard 0: Duplicate column");
    });
  }

  @Test
  void followsRevertsAndTheirReverts() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 0));
      router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ofHours(1), false));
      assertThat(describe("r1")).startsWith("reverting").endsWith("> show r2");
      router.commands().cancel("r2");
      assertThat(describe("r1")).endsWith("its revert r2 was cancelled > revert r1");

      router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, false));
      cluster.waitUntilStopped("r3");
      assertThat(describe("r1"))
          .isEqualTo("reverted [reverted, reverted, reverted] reverted by r3");

      router.commands().revert(new RouterRequest.RevertRollout("r3", Duration.ZERO, false));
      cluster.waitUntilStopped("r4");
      assertThat(describe("r1")).startsWith("done").endsWith("r3 was itself reverted");
    });
  }

  @Test
  void renameNeedsAttentionUntilItIsCompleted() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String sql = "ALTER TABLE blue RENAME COLUMN b TO c";
      router
          .commands()
          .start(new RouterRequest.StartRollout(sql, Duration.ZERO, 0, false, false, true));
      cluster.waitUntilStopped("r1");
      assertThat(getReport("r1").needsAttention()).isTrue();
      assertThat(describe("r1")).endsWith("until it is completed > complete r1 --dry-run");

      router.commands().complete("r1", false, true);
      cluster.waitUntilStopped("r2");
      assertThat(getReport("r1").needsAttention()).isFalse();
    });
  }

  private String describe(String id) {
    RolloutReport report = getReport(id);
    return "%s %s %s%s"
        .formatted(
            report.state(),
            report.rollout().shards().stream().map(report::getShardState).toList(),
            report.detail(),
            report.nextSteps().stream()
                .findFirst()
                .map(step -> step.formatCommand().replace("schemalog rollout", " >"))
                .orElse(""));
  }

  private RolloutReport getReport(String id) {
    LeaderCaller control = (shard, request) -> cluster.shards.get(shard).handleRequest(request);
    return RolloutReporter.listReports(control).stream()
        .filter(report -> report.rollout().id().equals(id))
        .findFirst()
        .orElseThrow();
  }
}
