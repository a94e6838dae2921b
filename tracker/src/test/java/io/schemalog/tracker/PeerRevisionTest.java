package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.3.0 has revision 0, and closes the connection at a message that it does not know. */
class PeerRevisionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void limitsHeartbeatsFromRevision1(int revision) {
    TrackerFixture cluster = new TrackerFixture(256, 1);
    cluster.setPeerRevision(revision);
    var _ = cluster.startLoadedRouter();
    assertThat(cluster.getSent(TrackerMessage.LimitHeartbeats.class).isEmpty())
        .isEqualTo(revision == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void compactsDeltasFromRevision1(int revision) {
    TrackerFixture cluster = new TrackerFixture(1, 50);
    cluster.setPeerRevision(revision);
    SchemaSubscriber router = cluster.startLoadedRouter();
    for (int number = 0; number < 49; number++) {
      cluster.alter(0, "table" + number, number + 1);
    }
    cluster.runUntilCurrent(router);
    assertThat(cluster.getSent(CompactDelta.class).isEmpty()).isEqualTo(revision == 0);
  }
}
