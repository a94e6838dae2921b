package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A rollout with intervals of 5 s, whose driver loses shard 1 after the admission. */
final class UnreachableShardTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private boolean isCut;

  @Test
  void outageIsShownAndLaterShardsKeepTheirInterval() {
    cluster.run(() -> {
      String id = startRolloutAndCutLink();
      cluster.startRouter(this::isReachable);
      cluster.client.sleep(Duration.ofSeconds(90));
      Rollout held = cluster.getRollout(id);
      assertThat(held.shards().get(1).reason()).startsWith("router0 cannot reach it");
      assertThat(held.epoch()).as("no router can do better").isOne();

      isCut = false;
      long firstNanos = waitUntilSaved(id, 1);
      assertThat(Duration.ofNanos(waitUntilSaved(id, 2) - firstNanos))
          .isBetween(Duration.ofMillis(4500), Duration.ofSeconds(6));
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void routerThatReachesTheShardTakesOver() {
    cluster.run(() -> {
      String id = startRolloutAndCutLink();
      cluster.startRouter();
      cluster.client.sleep(Duration.ofSeconds(90));

      Rollout rollout = cluster.getRollout(id);
      assertThat(rollout.status()).isEqualTo(RolloutStatus.DONE);
      assertThat(rollout.driver()).isEqualTo("router1");
      assertThat(rollout.shards()).noneMatch(ShardProgress::isHeld);
    });
  }

  private boolean isReachable(int shard) {
    return shard != 1 || !isCut;
  }

  private String startRolloutAndCutLink() {
    String id =
        cluster
            .startRouter(this::isReachable)
            .startRollout("ALTER TABLE blue ADD c INT", Duration.ofSeconds(15), 0);
    isCut = true;
    return id;
  }

  private long waitUntilSaved(String id, int shard) {
    while (cluster.shards.get(shard).listSavedIds(id).isEmpty()) {
      cluster.client.sleep(Duration.ofMillis(50));
    }
    return cluster.client.nanoTime();
  }
}
