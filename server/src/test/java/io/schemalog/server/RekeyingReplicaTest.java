package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RekeyingReplicaTest {
  @Test
  void nextChangeOfARekeyedTableWaitsForTheReplicas() {
    ServerFixture primary =
        ServerFixture.startPrimary(
            "CREATE TABLE invoice (id INT PRIMARY KEY, line INT)",
            "CREATE TABLE other LIKE invoice");
    new RouterFixture(primary).insertRows("invoice", 1000, "%1$d, 1");
    primary.applyDdl("ALTER TABLE invoice DROP PRIMARY KEY, ADD PRIMARY KEY (id, line)");
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(primary);
    primary.log.hasRebuildingFollower = replica.log.rebuild.isRunning();

    var outcome = primary.submitDdl("ALTER TABLE invoice ADD note TEXT");
    assertThat(primary.applyDdl("ALTER TABLE other ADD note TEXT"))
        .isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(outcome).isNotDone();

    replica.runUntilIdle();
    primary.log.hasRebuildingFollower = replica.log.rebuild.isRunning();
    primary.loop.runFor(Duration.ofSeconds(1));
    assertThat(primary.await(outcome)).isInstanceOf(ChangeOutcome.Saved.class);
  }
}
