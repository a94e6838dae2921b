package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.RolloutStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScriptBudgetTest {
  private static final String LARGE_SCRIPT =
      ("ALTER TABLE blue COMMENT '" + "x".repeat(2000) + "';").repeat(200);

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @Test
  void queuedScriptsShareOneLimitAcrossRouters() {
    cluster.run(() -> {
      SimulatedCluster.Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout("ALTER TABLE blue ADD c INT", Duration.ZERO, 1));
      String queuedId = router.startRollout(LARGE_SCRIPT, Duration.ZERO, 0);
      cluster.startRouter().startRollout(LARGE_SCRIPT, Duration.ZERO, 0);

      assertThatThrownBy(() -> router.startRollout(LARGE_SCRIPT, Duration.ZERO, 0))
          .hasMessageContaining("unfinished rollouts exceed the limit");
      assertThat(cluster.listRollouts()).hasSize(3);
      assertThat(
              cluster.waitUntilStopped(
                  router.startRollout("ALTER TABLE green ADD h INT", Duration.ZERO, 0)))
          .isEqualTo(RolloutStatus.DONE);

      router.commands().cancel(queuedId);
      assertThat(router.startRollout(LARGE_SCRIPT, Duration.ZERO, 0)).isEqualTo("r5");
    });
  }
}
