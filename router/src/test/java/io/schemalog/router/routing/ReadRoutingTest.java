package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.router.routing.shard.HedgeScheduler;
import io.schemalog.router.routing.shard.ReplicaSelector;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRoutingTest {
  private static final String SELECT = "SELECT a FROM item";
  private static final String POINT_SELECT = SELECT + " WHERE id = 1";

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer firstReplica = fixture.getServer(0, 1);
  private final ScriptedQueryServer secondReplica = fixture.getServer(0, 2);

  @Test
  void aReadLeavesADeposedPrimary() {
    var outcome = fixture.execute(PRIMARY, SELECT);

    Execute confirmed = primary.takeExecute();
    assertThat(confirmed.readMode()).isEqualTo(ReadMode.READ_INDEX);
    primary.respond(new QueryResponse.NotPrimary(confirmed.correlationId(), 2, 1, false));
    firstReplica.respondWithNoRows(firstReplica.takeExecute());
    assertColumns(outcome, "a");
  }

  @Test
  void anExpensiveReadFollowsAFailover() {
    String expensiveSql = "SELECT " + "MAX(a), ".repeat(99) + "MAX(a) FROM item";
    var expensive = fixture.execute(PRIMARY, expensiveSql);
    var ordinary = fixture.execute(PRIMARY, SELECT);
    primary.closeQueryConnection();
    firstReplica.promote(2);

    fixture.loop.runFor(AdmittedStatement.MIN_REFUSAL_DELAY);
    assertThat(expensive).isNotDone();
    firstReplica.takeExecute();
    assertThat(ordinary).isNotDone();
    firstReplica.takeExecute();
    assertThat(firstReplica.requests).isEmpty();
  }

  @Test
  void aLatePointLookupIsHedgedAndItsReplicaIsAvoidedTemporarily() {
    var outcome = fixture.execute(REPLICA, POINT_SELECT);
    Execute late = firstReplica.takeExecute();
    fixture.loop.runFor(ShardClient.TICK);
    secondReplica.respondWithNoRows(secondReplica.takeExecute());
    assertColumns(outcome, "a");
    firstReplica.respondWithNoRows(late);

    fixture.execute(REPLICA, POINT_SELECT);
    secondReplica.respondWithNoRows(secondReplica.takeExecute());
    assertThat(firstReplica.requests).isEmpty();
    fixture.loop.runFor(ReplicaSelector.SLOW_DURATION);
    fixture.execute(REPLICA, POINT_SELECT);
    assertThat(firstReplica.requests).hasSize(1);
  }

  @Test
  void aRefusedHedgeDoesNotAffectTheAttempt() {
    var outcome = fixture.execute(REPLICA, POINT_SELECT);
    fixture.loop.runFor(ShardClient.TICK);
    secondReplica.respond(
        new QueryResponse.Overloaded(secondReplica.takeExecute().correlationId()));
    firstReplica.respondWithNoRows(firstReplica.takeExecute());
    assertColumns(outcome, "a");
  }

  @Test
  void aHedgeIsIgnoredOnceItsAttemptWasReplanned() {
    var outcome = fixture.execute(REPLICA, "SELECT * FROM item WHERE id = 1");
    fixture.loop.runFor(ShardClient.TICK);
    Execute hedge = secondReplica.takeExecute();
    long schemaIndex = fixture.applySilently(0, "ALTER TABLE item ADD b INT");
    firstReplica.respond(
        new QueryResponse.RouterBehind(firstReplica.takeExecute().correlationId(), schemaIndex));
    Execute replanned = firstReplica.takeExecute();
    secondReplica.respondWithNoRows(hedge);
    assertThat(outcome).isNotDone();
    firstReplica.respondWithNoRows(replanned);
    assertColumns(outcome, "id", "a", "b");
  }

  @Test
  void aLoopThatLagsSendsNoHedge() {
    for (int count = 0; count < 200; count++) {
      fixture.submit(REPLICA, null, POINT_SELECT);
    }
    fixture.loop.runFor(ShardClient.TICK);

    assertThat(firstReplica.requests).hasSize(200);
    assertThat(secondReplica.requests).isEmpty();
  }

  @Test
  void aLookupIsHedgedOnlyOnceALaterOneOnAnotherShardIsAnswered() {
    fixture.execute(REPLICA, POINT_SELECT);
    fixture.loop.runFor(Duration.ofNanos(900_000));
    for (int count = 0; count < HedgeScheduler.MIN_COMPARED_LOOKUP_COUNT; count++) {
      fixture.execute(new Target(1, true), POINT_SELECT);
    }
    fixture.loop.runFor(ShardClient.TICK);
    assertThat(secondReplica.requests).isEmpty();

    ScriptedQueryServer otherReplica = fixture.getServer(1, 1);
    otherReplica.respondWithNoRows(otherReplica.takeExecute());
    fixture.loop.runFor(ShardClient.TICK);
    assertThat(secondReplica.requests).hasSize(1);
  }

  @Test
  void hedgesAreLimitedByTheBudget() {
    for (int count = 0; count < 3 * HedgeScheduler.MAX_TOKEN_COUNT; count++) {
      fixture.execute(REPLICA, POINT_SELECT);
    }
    fixture.loop.runFor(ShardClient.TICK);
    assertThat(secondReplica.requests).hasSize(HedgeScheduler.MAX_TOKEN_COUNT);
  }

  @Test
  void aLaggingReplicaGetsNoHedge() {
    setLags(0, 5_000);
    fixture.execute(REPLICA, POINT_SELECT);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(secondReplica.requests).isEmpty();
  }

  @Test
  void hedgesAndPingsAdaptToASlowNetwork() {
    Duration roundTrip = Duration.ofMillis(70);
    firstReplica.termResponseDelay = roundTrip;
    runPointLookups(500, roundTrip);
    assertThat(secondReplica.requests).isNotEmpty();
    assertThat(firstReplica.termRequestCount).isPositive();
    secondReplica.requests.clear();
    firstReplica.termRequestCount = 0;

    runPointLookups(2_000, roundTrip);
    assertThat(secondReplica.requests).hasSizeLessThan(120);
    assertThat(firstReplica.termRequestCount).isLessThan(5);
  }

  @Test
  void replicasAreTriedByLagAndThenThePrimary() {
    setLags(90_000, 0);
    var outcome = fixture.execute(REPLICA, SELECT);
    for (ScriptedQueryServer replica : List.of(secondReplica, firstReplica)) {
      replica.respond(
          new QueryResponse.ServerBehind(replica.takeExecute().correlationId(), 0, null));
    }
    primary.respondWithNoRows(primary.takeExecute());
    assertColumns(outcome, "a");
  }

  @Test
  void aReplicaPastTheMaximumLagGetsNoReads() {
    setLags(301_000, 301_000);
    fixture.execute(REPLICA, SELECT);
    assertThat(primary.takeExecute().readMode()).isEqualTo(ReadMode.REPLICA);
  }

  @Test
  void aReadLeavesASilentReplicaButNotASlowOne() {
    setLags(0, 5_000);
    var outcome = fixture.execute(REPLICA, SELECT);
    fixture.loop.runFor(Duration.ofSeconds(2));
    assertThat(secondReplica.requests).isEmpty();
    firstReplica.silent = true;
    fixture.loop.runFor(Duration.ofMillis(150));
    secondReplica.respondWithNoRows(secondReplica.takeExecute());
    assertColumns(outcome, "a");
  }

  @Test
  void anOlderVersionServesOnlyColumnsThatAreUnchanged() {
    Fingerprint older = primary.history.findCurrent("item").fingerprint();
    fixture.apply(0, "ALTER TABLE item MODIFY a BIGINT");
    setLags(90_000, 301_000);

    fixture.execute(REPLICA, "SELECT id FROM item");
    firstReplica.respond(
        new QueryResponse.ServerBehind(firstReplica.takeExecute().correlationId(), 1, older));
    assertThat(firstReplica.takeExecute().fingerprint()).isEqualTo(older);

    fixture.execute(REPLICA, SELECT);
    firstReplica.respond(
        new QueryResponse.ServerBehind(firstReplica.takeExecute().correlationId(), 1, older));
    assertThat(firstReplica.requests).isEmpty();
    assertThat(primary.takeExecute().fingerprint()).isNotEqualTo(older);
  }

  private void runPointLookups(int lookupCount, Duration roundTrip) {
    for (int index = 0; index < lookupCount; index++) {
      var outcome = fixture.execute(REPLICA, POINT_SELECT);
      fixture.loop.runFor(roundTrip);
      firstReplica.respondWithNoRows(firstReplica.takeExecute());
      assertColumns(outcome, "a");
    }
  }

  private void setLags(long firstMillis, long secondMillis) {
    firstReplica.lagMillis = firstMillis;
    secondReplica.lagMillis = secondMillis;
    fixture.loop.runFor(Duration.ofSeconds(2));
  }
}
