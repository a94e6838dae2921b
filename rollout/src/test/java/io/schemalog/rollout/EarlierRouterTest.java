package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SystemRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router that reads a spec as release 0.4.0 does runs no statement that needs a later check. */
class EarlierRouterTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @ParameterizedTest
  @CsvSource({
    "MODIFY b BIGINT, false, FAILED",
    "MODIFY b BIGINT, true, DONE",
    "ADD c INT, false, DONE"
  })
  void statementThatNeedsTheShardCheckFails(
      String clause, boolean allowBreaking, RolloutStatus expected) {
    cluster.run(() -> {
      RolloutCommands commands = cluster.startRouter().commands();
      commands.start(
          new RouterRequest.StartRollout(
              "ALTER TABLE blue " + clause, Duration.ZERO, 1, allowBreaking, false, false));
      cluster.waitUntilStopped("r1");
      SystemRecord original = readSpec("r1");
      writeSpec("r1", removeTrailer(original));
      commands.resume(new RouterRequest.ResumeRollout("r1", null, null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(expected);

      if (expected == RolloutStatus.FAILED) {
        assertThat(cluster.getRollout("r1").error()).hasMessageContaining("needs a 0.4.1 router");
        assertThat(cluster.shards.getLast().listSavedIds("r1")).isEmpty();
        writeSpec("r1", original.value());
        commands.resume(new RouterRequest.ResumeRollout("r1", null, null));
        assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
      }
    });
  }

  @Test
  void revertFailsAndCanBeResumed() {
    cluster.run(() -> {
      RolloutCommands commands = cluster.startRouter().commands();
      commands.start(
          new RouterRequest.StartRollout(
              "ALTER TABLE blue ADD c INT", Duration.ZERO, 0, false, false, false));
      cluster.waitUntilStopped("r1");
      commands.revert("r1", Duration.ofSeconds(20), true, 0);
      commands.pause("r2");
      cluster.waitUntilStopped("r2");
      SystemRecord original = readSpec("r2");
      writeSpec("r2", removeTrailer(original));
      commands.resume(new RouterRequest.ResumeRollout("r2", null, null));

      assertThat(cluster.waitUntilStopped("r2")).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r2").error()).hasMessageContaining("needs a 0.4.1 router");
      writeSpec("r2", original.value());
      commands.resume(new RouterRequest.ResumeRollout("r2", null, null));
      assertThat(cluster.waitUntilStopped("r2")).isEqualTo(RolloutStatus.DONE);
    });
  }

  private static byte[] removeTrailer(SystemRecord spec) {
    return RolloutRecords.encode(writer -> {
      RolloutRecords.decodeVersioned(spec, RolloutSpec::decode).encode(writer);
      writer.writeString("suffix");
    });
  }

  private SystemRecord readSpec(String id) {
    ControlRequest request = new ControlRequest.ReadRecords(RecordKind.SPEC.getKey(id));
    return ((ControlResponse.Records) cluster.shards.getFirst().handleRequest(request))
        .records()
        .getFirst();
  }

  private void writeSpec(String id, byte[] value) {
    SystemRecord spec = readSpec(id);
    cluster
        .shards
        .getFirst()
        .handleRequest(
            new ControlRequest.WriteRecords(
                new ControlRequest.WriteRecord(spec.key(), spec.version(), value), List.of()));
  }
}
