package io.schemalog.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.backup.ConsistentCut.Observation;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ConsistentCutTest {
  private static final int SHARD_COUNT = 4;

  @Test
  void everyShardHasExactlyTheChangesThatShardZeroRecords() {
    int inconsistentSingleReadCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      ChangingCluster cluster = new ChangingCluster(new Random(seed));
      List<LogPosition> positions =
          ConsistentCut.choosePositions(SHARD_COUNT, cluster::observeShard, Duration.ofMinutes(1));
      assertThat(positions)
          .as("seed " + seed)
          .allMatch(p -> p.index() == positions.getFirst().index());
      if (cluster.observeShard(0).position().index()
          != cluster.observeShard(1).position().index()) {
        inconsistentSingleReadCount++;
      }
    }
    assertThat(inconsistentSingleReadCount).isPositive();
  }

  @Test
  void continuousChangesEndInAnErrorNotInAnInconsistentCut() {
    AtomicLong index = new AtomicLong();
    assertThatThrownBy(() ->
            ConsistentCut.choosePositions(
                SHARD_COUNT,
                shard ->
                    new Observation(
                        new LogPosition(shard, 1, index.incrementAndGet()), index.get()),
                Duration.ZERO))
        .hasMessageContaining("pause the rollouts");
  }

  /** Between any two reads, a rollout may change every shard and be recorded on shard 0. */
  private static final class ChangingCluster {
    private final Random random;
    private long changeCount = 1;

    ChangingCluster(Random random) {
      this.random = random;
    }

    synchronized Observation observeShard(int shard) {
      changeCount += random.nextInt(4) == 0 ? 1 : 0;
      return new Observation(new LogPosition(shard, 1, changeCount), changeCount);
    }
  }
}
