package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.rollout.SimulatedCluster.Router;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver's side of the automatic pause. Shards with the change give an error. */
final class AutomaticPauseTest {
  private static final String SCRIPT = "ALTER TABLE blue DROP b";
  private static final Duration DURATION = Duration.ofMillis(300);

  private static SimulatedCluster createCluster(long seed, IntSupplier errorNumber) {
    SimulatedCluster cluster = new SimulatedCluster(seed, SimulatedShard.Defect.NONE);
    cluster.trafficSource =
        () -> {
          ShardTraffic traffic = new ShardTraffic();
          ShardTraffic.Shape shape = new ShardTraffic.Shape(10, "SELECT b FROM blue", true);
          for (ShardProgress progress : cluster.getRollout("r1").shards()) {
            int number = progress.state() == ShardProgress.State.SAVED ? errorNumber.getAsInt() : 0;
            for (int count = 0; count < 20; count++) {
              traffic.getOutcomes(shape, progress.shard()).addExecution(500, number);
              traffic.getTotal().addExecution(500, number);
            }
          }
          return traffic;
        };
    return cluster;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void resumeThroughAnotherRouterAcceptsOnlyTheEvidenceThatWasShown(long seed) {
    int[] errorNumber = {1054};
    SimulatedCluster cluster = createCluster(seed, () -> errorNumber[0]);
    cluster.run(() -> {
      String id = cluster.startRouter().startRollout(SCRIPT, DURATION, 0);
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.PAUSED);
      Rollout paused = cluster.getRollout(id);
      assertThat(paused.countShards(ShardProgress.State.SAVED)).isOne();
      assertThat(paused.error())
          .hasMessageContainingAll("1054", "on shard 0", "SELECT b FROM blue");

      Router other = cluster.startRouter();
      int pointCount = other.store().getTrafficPlot(id).points().size();
      errorNumber[0] = 1364;
      other.commands().resume(new RouterRequest.ResumeRollout(id, Duration.ofSeconds(30), null));
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.PAUSED);
      assertThat(cluster.getRollout(id).error()).hasMessageContaining("1364");

      errorNumber[0] = 1054;
      other.commands().resume(new RouterRequest.ResumeRollout(id, null, null));
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.getRollout(id).error()).isNull();
      assertThat(other.store().getTrafficPlot(id).points()).hasSizeGreaterThan(pointCount);
    });
  }

  @Test
  void optOutHoldsAfterAResume() {
    SimulatedCluster cluster = createCluster(1, () -> 1054);
    cluster.run(() -> {
      Router router = cluster.startRouter();
      router
          .commands()
          .start(
              new RouterRequest.StartRollout(SCRIPT, Duration.ofSeconds(30), 1, true, false, false)
                  .withAutomaticPause(false));
      cluster.waitUntilStopped("r1");
      router.commands().resume(new RouterRequest.ResumeRollout("r1", Duration.ofMinutes(1), null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void idleTablesDelayNoStep() {
    SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
    cluster.run(() -> {
      String id = cluster.startRouter().startRollout(SCRIPT, DURATION, 0);
      cluster.client.sleep(Duration.ofSeconds(1));
      assertThat(cluster.getRollout(id).status()).isEqualTo(RolloutStatus.DONE);
    });
  }
}
