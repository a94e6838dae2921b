package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class RestartConditionTest {
  @Test
  void everyServerMustFollowTheCurrentPrimary() {
    assertThat(findProblem(createStatus(ServerRole.REPLICA, 2, 0))).isEmpty();
    assertThat(findProblem(createStatus(ServerRole.REPLICA, 2, -1)))
        .contains("shard0-c does not reach its primary");
    assertThat(findProblem(createStatus(ServerRole.PRIMARY, 1, 2)))
        .contains("shard0-c does not reach its primary");
  }

  private static Optional<String> findProblem(ControlResponse.Status third) {
    return RollingRestart.findShardProblem(
        0,
        Map.of(
            NodeName.server(0, 0), createStatus(ServerRole.PRIMARY, 2, 0),
            NodeName.server(0, 1), createStatus(ServerRole.REPLICA, 2, 0),
            NodeName.server(0, 2), third));
  }

  private static ControlResponse.Status createStatus(ServerRole role, long term, int primary) {
    LogPosition position = new LogPosition(0, 1, 1);
    return new ControlResponse.Status(
        role,
        term,
        primary,
        1,
        position,
        position,
        new Fingerprint(0, 0),
        position,
        0,
        0,
        0,
        0,
        List.of());
  }
}
