package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NamedMigrationTest {
  private static final String SCRIPT = "ALTER TABLE blue\nADD c INT;\n";

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @Test
  void concurrentAndLaterRepetitionsStartOneRollout() {
    cluster.run(() -> {
      List<SimulatedCluster.Router> routers =
          List.of(cluster.startRouter(), cluster.startRouter(), cluster.startRouter());
      cluster.client.forEachConcurrently(
          routers,
          routers.size(),
          router -> assertThat(startAndWait(router, SCRIPT)).isEqualTo("r1"));

      assertThat(startAndWait(routers.getFirst(), "-- edited\r\n" + SCRIPT.replace("\n", "\r\n")))
          .isEqualTo("r1");
      assertThat(cluster.listRollouts()).hasSize(1);
      assertThatThrownBy(() -> start(routers.getFirst(), "ALTER TABLE blue ADD d INT"))
          .hasMessageContaining("other statements");
    });
  }

  @Test
  void nameOutlivesItsRolloutOnlyIfTheChangeIsInEffect() {
    cluster.run(() -> {
      SimulatedCluster.Router router = cluster.startRouter();
      assertThatThrownBy(() -> start(router, "ALTER TABLE absent ADD c INT"))
          .hasMessageContaining("absent");
      String reverted = startAndWait(router, SCRIPT);
      cluster.waitUntilStopped(
          router
              .commands()
              .revert(new RouterRequest.RevertRollout(reverted, Duration.ZERO, true))
              .rollouts()
              .getFirst()
              .id());
      router.store().delete(reverted);

      String repeated = startAndWait(router, SCRIPT);
      assertThat(repeated).isNotEqualTo(reverted);
      router.store().delete(repeated);

      RouterResponse.Rollouts response = start(router, SCRIPT);
      assertThat(response.rollouts()).isEmpty();
      assertThat(response.notes()).singleElement().asString().contains(repeated, "done");
    });
  }

  private String startAndWait(SimulatedCluster.Router router, String script) {
    String id = start(router, script).rollouts().getFirst().id();
    assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
    return id;
  }

  private static RouterResponse.Rollouts start(SimulatedCluster.Router router, String script) {
    return router
        .commands()
        .start(
            new RouterRequest.StartRollout(script, Duration.ZERO, 0, false, false, false)
                .withName("042"));
  }
}
