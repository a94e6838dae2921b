package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.Settings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The router shares a zone with the second replica of each shard. */
final class LocalReplicaTest {
  private static final Target REPLICA = new Target(1, true);

  private final RoutingFixture fixture = new RoutingFixture(Settings.DEFAULTS, _ -> {}, 2);
  private final ScriptedQueryServer local = fixture.getServer(1, 2);

  @ParameterizedTest
  @ValueSource(strings = {"SELECT a FROM item WHERE id = 1", "SELECT a FROM item"})
  void replicaReadsStayInTheZoneUnlessThatReplicaLags(String sql) {
    for (int count = 0; count < 20; count++) {
      fixture.execute(REPLICA, sql);
      local.respondWithNoRows(local.takeExecute());
    }
    assertThat(fixture.getServer(1, 1).requests).isEmpty();

    local.lagMillis = 5000;
    fixture.loop.runFor(Duration.ofSeconds(3));
    fixture.execute(REPLICA, sql);

    assertThat(local.requests).isEmpty();
    assertThat(fixture.getServer(1, 1).requests).hasSize(1);
  }
}
