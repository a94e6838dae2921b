package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryRequest.Relay;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Servers of one member share a process. Shard 1 reveals its stall, and shard 0 is then read. */
final class StalledProcessTest {
  private static final String LOOKUP = "SELECT a FROM item WHERE id = 1";
  private static final Target OTHER_PRIMARY = new Target(1, false);
  private static final Target OTHER_REPLICA = new Target(1, true);

  /** Exceeds the initial hedge delay, and is within eight of them. */
  private static final Duration STALL = Duration.ofMillis(2);

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer firstReplica = fixture.getServer(0, 1);
  private final ScriptedQueryServer secondReplica = fixture.getServer(0, 2);

  @BeforeEach
  void enableDatagrams() {
    fixture.loop.usesDatagrams = true;
  }

  @Test
  void stalledReplicaNeitherReadsNorRelays() {
    stallFirstReplica();

    fixture.execute(REPLICA, LOOKUP);
    secondReplica.takeExecute();
    fixture.execute(PRIMARY, LOOKUP);
    secondReplica.takeRequest(Relay.class);
    assertThat(firstReplica.requests).isEmpty();
  }

  @Test
  void responseEndsTheStall() {
    stallFirstReplica();
    fixture.getServer(1, 1).respondWithNoRows(fixture.getServer(1, 1).takeExecute());

    fixture.execute(REPLICA, LOOKUP);
    assertThat(firstReplica.requests).hasSize(1);
  }

  @Test
  void stalledProcessIsTestedAgain() {
    stallFirstReplica();
    fixture.loop.runFor(STALL.multipliedBy(5));

    fixture.execute(REPLICA, LOOKUP);
    assertThat(firstReplica.requests).hasSize(1);
  }

  @Test
  void delayOfAllProcessesIsNoStall() {
    fixture.execute(OTHER_REPLICA, LOOKUP);
    fixture.loop.runFor(STALL);

    fixture.execute(REPLICA, LOOKUP);
    assertThat(firstReplica.requests).hasSize(1);
  }

  @Test
  void bothReplicasAnswerInsteadOfAStalledPrimary() {
    stallPrimary();

    var outcome = fixture.execute(PRIMARY, LOOKUP);
    firstReplica.respondWithNoRows(firstReplica.quorumReads.remove());
    assertThat(outcome).isNotDone();
    secondReplica.respondWithNoRows(secondReplica.quorumReads.remove());
    assertColumns(outcome, "a");
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(primary.requests).isEmpty();
    assertThat(firstReplica.requests).isEmpty();
  }

  @Test
  void declinedBypassGoesToThePrimaryAtOnce() {
    stallPrimary();

    var outcome = fixture.execute(PRIMARY, LOOKUP);
    long correlationId = firstReplica.quorumReads.remove().correlationId();
    firstReplica.respond(new QueryResponse.ServerBehind(correlationId, 1, null));
    primary.respondWithNoRows(firstReplica.takeRequest(Relay.class).read());
    assertColumns(outcome, "a");
  }

  @Test
  void differentRowsOfABypassAreNoResult() {
    stallPrimary();

    var outcome = fixture.execute(PRIMARY, LOOKUP);
    firstReplica.respondWithNoRows(firstReplica.quorumReads.remove());
    long correlationId = secondReplica.quorumReads.remove().correlationId();
    secondReplica.respond(new QueryResponse.Rows(correlationId, 1, 1, new byte[] {1}));
    assertThat(outcome).isNotDone();
    primary.respondWithNoRows(firstReplica.takeRequest(Relay.class).read());
    assertColumns(outcome, "a");
  }

  @Test
  void lostBypassGoesToThePrimary() {
    stallPrimary();

    var outcome = fixture.execute(PRIMARY, LOOKUP);
    assertThat(firstReplica.requests).isEmpty();
    fixture.loop.runFor(ShardClient.TICK);
    primary.respondWithNoRows(firstReplica.takeRequest(Relay.class).read());
    assertColumns(outcome, "a");
  }

  /** A lookup stays unanswered, and a later one that only the primary handles overtakes it. */
  private void stallFirstReplica() {
    fixture.execute(OTHER_REPLICA, LOOKUP);
    fixture.loop.runFor(STALL);
    fixture.loop.usesDatagrams = false;
    fixture.execute(PRIMARY, LOOKUP);
    primary.respondWithNoRows(primary.takeExecute());
    fixture.loop.usesDatagrams = true;
  }

  private void stallPrimary() {
    fixture.execute(OTHER_PRIMARY, LOOKUP);
    fixture.loop.runFor(STALL);
    fixture.execute(REPLICA, LOOKUP);
    firstReplica.respondWithNoRows(firstReplica.takeExecute());
  }
}
