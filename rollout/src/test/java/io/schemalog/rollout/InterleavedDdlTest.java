package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The breaking check tells a rollout's own changes from DDL between its statements. */
class InterleavedDdlTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @ParameterizedTest
  @ValueSource(strings = {"", "ALTER TABLE blue ADD d INT;"})
  void defaultThatOtherDdlHasSetIsNotReset(String laterStatement) {
    cluster.run(() -> {
      SimulatedShard last = cluster.shards.getLast();
      RolloutCommands commands = cluster.startRouter().commands();
      String script =
          "ALTER TABLE blue ADD c INT; ALTER TABLE green ADD h INT; %s ALTER TABLE blue MODIFY b BIGINT"
              .formatted(laterStatement);
      commands.start(new RouterRequest.StartRollout(script, Duration.ZERO, 1, false, false, false));
      cluster.waitUntilStopped("r1");
      last.execute("ALTER TABLE green ADD h INT");
      commands.resume(new RouterRequest.ResumeRollout("r1", null, null));
      cluster.waitUntilStopped("r1");
      last.execute("ALTER TABLE green DROP h");
      last.execute("ALTER TABLE blue ALTER b SET DEFAULT 19");

      commands.resume(new RouterRequest.ResumeRollout("r1", null, null));

      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r1").error()).hasMessageContaining("changes the default");
    });
  }
}
