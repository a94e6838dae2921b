package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryRequest.Relay;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.router.routing.shard.DatagramWindow;
import io.schemalog.router.routing.shard.ReplicaSelector;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads by key, which travel best-effort. */
final class LookupRoutingTest {
  private static final String LOOKUP = "SELECT a FROM item WHERE id = 1";
  private static final Duration LOSS_TIMEOUT = Duration.ofMillis(50);

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer firstReplica = fixture.getServer(0, 1);
  private final ScriptedQueryServer secondReplica = fixture.getServer(0, 2);

  @BeforeEach
  void enableDatagrams() {
    fixture.loop.usesDatagrams = true;
  }

  @Test
  void primaryAnswersALookupThatAReplicaRelays() {
    var outcome = fixture.execute(PRIMARY, LOOKUP);
    Relay relay = firstReplica.takeRequest(Relay.class);
    assertThat(relay.leaderMember()).isZero();
    assertThat(firstReplica.datagramCount).isOne();
    primary.respondWithNoRows(relay.read());
    assertColumns(outcome, "a");

    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(primary.requests).isEmpty();
    assertThat(secondReplica.requests).isEmpty();
  }

  @Test
  void reconnectedReplicaGetsAGrowingShareOfLookups() {
    firstReplica.closeQueryConnection();
    fixture.loop.runFor(Duration.ofMillis(100));
    assertThat(countLookupsOfFirstReplica()).isLessThan(10);
    fixture.loop.runFor(ReplicaSelector.WARM_UP_DURATION.dividedBy(2));
    assertThat(countLookupsOfFirstReplica()).isBetween(50, 150);
    fixture.loop.runFor(ReplicaSelector.WARM_UP_DURATION.dividedBy(2));
    assertThat(countLookupsOfFirstReplica()).isEqualTo(200);
  }

  private int countLookupsOfFirstReplica() {
    int firstCount = 0;
    for (int count = 0; count < 200; count++) {
      fixture.execute(REPLICA, LOOKUP);
      firstCount += firstReplica.requests.size();
      ScriptedQueryServer chosen = firstReplica.requests.isEmpty() ? secondReplica : firstReplica;
      chosen.respondWithNoRows(chosen.takeExecute());
    }
    return firstCount;
  }

  @Test
  void scansAndWritesUseTheConnection() {
    fixture.execute(PRIMARY, "SELECT a FROM item");
    assertThat(primary.takeExecute().readMode()).isEqualTo(ReadMode.READ_INDEX);
    fixture.execute(PRIMARY, "DELETE FROM item WHERE id = 1");
    assertThat(primary.takeExecute().requestId()).isNotNull();
    assertThat(primary.datagramCount + firstReplica.datagramCount).isZero();
  }

  @Test
  void lateRelayIsHedgedThroughTheOtherReplica() {
    var outcome = fixture.execute(PRIMARY, LOOKUP);
    fixture.loop.runFor(ShardClient.TICK);
    primary.respondWithNoRows(secondReplica.takeRequest(Relay.class).read());
    assertColumns(outcome, "a");

    fixture.execute(PRIMARY, LOOKUP);
    assertThat(secondReplica.requests).hasSize(1);
  }

  @Test
  void lostLookupIsRepeatedOnceOnTheConnectionAndItsLinkBacksOff() {
    var outcome = fixture.execute(PRIMARY, LOOKUP);
    Execute lost = firstReplica.takeRequest(Relay.class).read();
    fixture.loop.runFor(LOSS_TIMEOUT.multipliedBy(10));
    Execute repeated = primary.takeExecute();
    assertThat(repeated.correlationId()).isEqualTo(lost.correlationId());
    assertThat(repeated.readMode()).isEqualTo(ReadMode.READ_INDEX);
    assertThat(primary.requests).isEmpty();
    primary.respondWithNoRows(repeated);
    assertColumns(outcome, "a");

    fixture.execute(PRIMARY, LOOKUP);
    primary.respondWithNoRows(primary.takeExecute());
    fixture.loop.runFor(DatagramWindow.BACKOFF);
    fixture.execute(PRIMARY, LOOKUP);
    assertThat(firstReplica.requests).singleElement().isInstanceOf(Relay.class);
  }

  @Test
  void lostReplicaLookupIsRepeatedOnTheConnection() {
    var outcome = fixture.execute(REPLICA, LOOKUP);
    firstReplica.takeExecute();
    fixture.loop.runFor(LOSS_TIMEOUT);
    firstReplica.respondWithNoRows(firstReplica.takeExecute());
    assertThat(firstReplica.datagramCount).isOne();
    assertColumns(outcome, "a");
  }

  @Test
  void lateResponseNeverAnswersALaterAttempt() {
    var outcome = fixture.execute(PRIMARY, "SELECT * FROM item WHERE id = 1");
    Execute first = firstReplica.takeRequest(Relay.class).read();
    long schemaIndex = fixture.applySilently(0, "ALTER TABLE item ADD b INT");
    primary.respond(new QueryResponse.RouterBehind(first.correlationId(), schemaIndex));
    Execute replanned = firstReplica.takeRequest(Relay.class).read();

    primary.respondWithNoRows(first);
    assertThat(outcome).isNotDone();
    primary.respondWithNoRows(replanned);
    assertColumns(outcome, "id", "a", "b");
  }

  @Test
  void lookupsBeyondTheWindowUseTheConnection() {
    for (int index = 0; index <= DatagramWindow.MAX_IN_FLIGHT_COUNT; index++) {
      fixture.execute(PRIMARY, LOOKUP);
    }
    assertThat(firstReplica.requests).hasSize(DatagramWindow.MAX_IN_FLIGHT_COUNT);
    assertThat(primary.requests).hasSize(1);
  }

  @Test
  void pathIsProbedOnceHedgesWinRepeatedly() {
    for (int index = 0; index < 3; index++) {
      fixture.loop.runFor(ReplicaSelector.SLOW_DURATION);
      fixture.loop.probeCount = 0;
      fixture.execute(REPLICA, LOOKUP);
      fixture.loop.runFor(ShardClient.TICK);
      secondReplica.respondWithNoRows(secondReplica.takeExecute());
      if (index > 0) {
        assertThat(fixture.loop.probeCount).isEqualTo(index - 1);
      }
    }
  }
}
