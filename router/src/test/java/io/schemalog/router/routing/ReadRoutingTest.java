package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadRoutingTest {
  private static final String SELECT = "SELECT a FROM item";

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer firstReplica = fixture.getServer(0, 1);
  private final ScriptedQueryServer secondReplica = fixture.getServer(0, 2);

  @Test
  void rowsOfADeposedPrimaryAreDiscarded() {
    firstReplica.term = 2;
    var outcome = fixture.execute(PRIMARY, SELECT);
    Execute witnessed = primary.takeExecute();
    assertThat(witnessed.readMode()).isEqualTo(ReadMode.TERM_WITNESS);
    primary.respondWithNoRows(witnessed);
    assertThat(outcome).isNotDone();

    Execute confirmed = primary.takeExecute();
    assertThat(confirmed.readMode()).isEqualTo(ReadMode.READ_INDEX);
    primary.respond(new QueryResponse.NotPrimary(confirmed.correlationId(), 2, 1, false));
    firstReplica.respondWithNoRows(firstReplica.takeExecute());
    assertColumns(outcome, "a");
  }

  @Test
  void aWitnessAnswerIsNeverReusedForALaterRead() {
    var first = fixture.execute(PRIMARY, SELECT);
    firstReplica.silent = true;
    var second = fixture.execute(PRIMARY, SELECT);
    primary.respondWithNoRows(primary.takeExecute());
    primary.respondWithNoRows(primary.takeExecute());
    assertColumns(first, "a");
    assertThat(second).isNotDone();
  }

  @Test
  void aSilentWitnessIsReplaced() {
    firstReplica.silent = true;
    var outcome = fixture.execute(PRIMARY, SELECT);
    primary.respondWithNoRows(primary.takeExecute());
    fixture.loop.runFor(Duration.ofMillis(150));
    primary.respondWithNoRows(primary.takeExecute());
    assertColumns(outcome, "a");

    var next = fixture.execute(PRIMARY, SELECT);
    Execute request = primary.takeExecute();
    assertThat(request.readMode()).isEqualTo(ReadMode.TERM_WITNESS);
    primary.respondWithNoRows(request);
    assertColumns(next, "a");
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

  private void setLags(long firstMillis, long secondMillis) {
    firstReplica.lagMillis = firstMillis;
    secondReplica.lagMillis = secondMillis;
    fixture.loop.runFor(Duration.ofSeconds(2));
  }
}
