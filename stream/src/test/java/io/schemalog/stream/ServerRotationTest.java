package io.schemalog.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ServerRotationTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readerOfAFailedStreamReplicaMovesToTheOtherReplicaFirst(int primaryMember) {
    ServerRotation rotation = new ServerRotation(0, /* needsLeader= */ false);
    NodeName failed = NodeName.server(0, NodeName.getStreamMember(primaryMember));
    rotation.restartAfterFailure(new ServerRotation.Attempt(failed, false, Duration.ZERO));

    ServerRotation.Attempt next = rotation.nextAttempt();
    assertThat(next.server().member()).isNotIn(primaryMember, failed.member());
    assertThat(next.acceptsFallback()).isTrue();
    assertThat(next.delay()).isLessThan(ServerRotation.MAX_MOVE_DELAY);
  }
}
