package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.ReadMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The primary of shard 0 has lost its role and still answers; no other server of it serves. */
class DeposedPrimaryTest {
  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer deposed = fixture.getServer(0, 0);

  @ParameterizedTest
  @CsvSource({"PT4M, REPLICA", "PT6M, READ_INDEX"})
  void requiresConfirmedLeadershipForAReplicaReadBeyondMaxLag(Duration lag, ReadMode expected) {
    deposePrimary(lag);
    fixture.execute(REPLICA, "SELECT a FROM item WHERE id = 1");
    fixture.execute(REPLICA, "SELECT a FROM item");

    assertThat(deposed.takeExecute().readMode()).isEqualTo(expected);
    assertThat(deposed.takeExecute().readMode()).isEqualTo(expected);
  }

  @Test
  void generatesKeysOnAnotherShard() {
    for (int shard = 0; shard < 2; shard++) {
      fixture.apply(shard, "CREATE TABLE event (id INT AUTO_INCREMENT PRIMARY KEY, a INT)");
    }
    deposePrimary(Duration.ofSeconds(5));
    for (int count = 0; count < 4; count++) {
      fixture.execute(Target.DEFAULT, "INSERT INTO event (a) VALUES (1)");
    }

    assertThat(fixture.getServer(1, 0).requests).hasSize(4);
  }

  private void deposePrimary(Duration lag) {
    deposed.role = ServerRole.REPLICA;
    deposed.lagMillis = lag.toMillis();
    fixture.getServer(0, 1).role = ServerRole.RECOVERING;
    fixture.getServer(0, 2).role = ServerRole.RECOVERING;
    fixture.loop.runFor(Duration.ofSeconds(5));
  }
}
