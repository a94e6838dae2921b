package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.assertColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.HedgeScheduler;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.ShardClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Primary reads that the two replicas answer. */
final class QuorumReadRoutingTest {
  private static final String LOOKUP = "SELECT a FROM item WHERE id = 1";
  private static final String SCAN = "SELECT a FROM item";
  private static final Duration DELAY = Duration.ofMillis(100);

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer first = fixture.getServer(0, 1);
  private final ScriptedQueryServer second = fixture.getServer(0, 2);

  @Test
  void bothReplicasAnswerALookupThatWaitsForThePrimary() {
    var outcome = startSlowLookup();
    first.respondWithNoRows(first.quorumReads.remove());
    assertThat(outcome).isNotDone();
    second.respondWithNoRows(second.quorumReads.remove());
    assertColumns(outcome, "a");
  }

  @Test
  void differentTermsLeaveTheReadToThePrimary() {
    assertLeftToPrimary(id -> new QueryResponse.Rows(id, 2, 0, new byte[0]));
  }

  @Test
  void differentRowsLeaveTheReadToThePrimary() {
    assertLeftToPrimary(id -> new QueryResponse.Rows(id, 1, 1, new byte[] {1, 1}));
  }

  @Test
  void aRefusalLeavesTheReadToThePrimary() {
    assertLeftToPrimary(id -> new QueryResponse.ServerBehind(id, 1, null));
  }

  @Test
  void aScanIsRepeatedOnlyIfThePrimaryIgnoresPings() {
    fixture.execute(PRIMARY, SCAN);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(first.quorumReads).isEmpty();
    primary.silent = true;
    fixture.loop.runFor(DELAY.multipliedBy(2));
    assertThat(first.quorumReads).hasSize(1);
  }

  @Test
  void readsOfASilentPrimaryGoToTheReplicasAtOnceAndOutsideTheBudget() {
    primary.silent = true;
    startSlowLookup();
    fixture.loop.runFor(DELAY);
    first.quorumReads.clear();

    for (int count = 0; count < 2 * HedgeScheduler.MAX_TOKEN_COUNT; count++) {
      fixture.execute(PRIMARY, LOOKUP);
    }
    assertThat(first.quorumReads).hasSize(2 * HedgeScheduler.MAX_TOKEN_COUNT);
  }

  @Test
  void halvesOfTwoReadsDoNotCombine() {
    primary.silent = true;
    var outcome = startSlowLookup();
    fixture.loop.runFor(DELAY);

    first.respondWithNoRows(first.quorumReads.remove());
    first.respondWithNoRows(first.quorumReads.remove());
    assertThat(outcome).isNotDone();
    second.respondWithNoRows(second.quorumReads.removeLast());
    assertColumns(outcome, "a");
  }

  private CompletableFuture<Outcome> startSlowLookup() {
    var outcome = fixture.execute(PRIMARY, LOOKUP);
    fixture.loop.runFor(ShardClient.TICK);
    return outcome;
  }

  private void assertLeftToPrimary(LongFunction<QueryResponse> createSecondResponse) {
    var outcome = startSlowLookup();
    first.respondWithNoRows(first.quorumReads.remove());
    second.respond(createSecondResponse.apply(second.quorumReads.remove().correlationId()));
    fixture.loop.runFor(DELAY);
    assertThat(outcome).isNotDone();
    assertThat(first.quorumReads).isEmpty();
    primary.respondWithNoRows(primary.takeExecute());
    assertColumns(outcome, "a");
  }
}
