package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.router.routing.shard.Admission;
import io.schemalog.router.routing.shard.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a router admits while its own loop lags, and while only a shard does. */
final class OverloadRoutingTest {
  private static final String UPDATE = "UPDATE item SET a = 1 WHERE id = 1";
  private static final Target OTHER_SHARD = new Target(1, false);
  private static final int BATCH_SIZE = Admission.MAX_CALLS_PER_ITERATION;

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer otherPrimary = fixture.getServer(1, 0);

  @Test
  void aBurstIsStartedInBatchesAndNothingIsRefused() {
    var outcomes = submitWrites(3 * BATCH_SIZE);

    fixture.loop.runIteration();
    assertThat(primary.requests).hasSize(BATCH_SIZE);
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(primary.requests).hasSize(3 * BATCH_SIZE);
    assertThat(outcomes).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void shortResultsThatWaitForAnotherShardAreCharged() {
    var outcomes =
        Stream.generate(() -> fixture.execute(Target.DEFAULT, "SELECT a FROM item"))
            .limit(30)
            .toList();
    while (!primary.requests.isEmpty()) {
      primary.respond(
          new QueryResponse.Rows(primary.takeExecute().correlationId(), 1, 1, new byte[60_000]));
    }
    fixture.loop.runFor(AdmittedStatement.MIN_REFUSAL_DELAY);

    assertThat(outcomes.getFirst()).isNotDone();
    assertFailed(outcomes.getLast(), SqlError.OVERLOADED);
  }

  @Test
  void limitsTheMemoryOfStatementsThatWaitForOneShard() {
    var budget = fixture.router.getContext().resultBudget();
    fixture.shortCommandBytes = 20_000;
    int refusedCount = 0;
    for (int count = 0; count < 100; count++) {
      assertThat(budget.tryReserve(fixture.shortCommandBytes, /* isShort= */ true)).isTrue();
      var outcome = fixture.execute(PRIMARY, UPDATE);
      fixture.loop.runFor(AdmittedStatement.MIN_REFUSAL_DELAY);
      if (outcome.isDone()) {
        assertFailed(outcome, SqlError.OVERLOADED);
        budget.release(fixture.shortCommandBytes);
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(50, 80);

    var other = fixture.execute(OTHER_SHARD, UPDATE);
    answerWrite(otherPrimary);
    assertThat(other).isCompletedWithValue(new Outcome.Written(1, 0));
  }

  @Test
  void aLaggingLoopRefusesOnlyStatementsThatItHasNotStarted() {
    Transaction transaction = fixture.router.beginTransaction(false);
    fixture.execute(OTHER_SHARD, transaction, UPDATE);
    answerWrite(otherPrimary);
    var outcomes = submitWrites(BATCH_SIZE + 1);
    var continuing = fixture.submit(OTHER_SHARD, transaction, UPDATE);
    var beginning = fixture.submit(OTHER_SHARD, fixture.router.beginTransaction(false), UPDATE);

    fixture.loop.advanceClock(Admission.MAX_WAIT.plusMillis(1));
    answerWrite(otherPrimary);

    assertThat(continuing).isCompletedWithValue(new Outcome.Written(1, 0));
    assertFailed(beginning, SqlError.OVERLOADED);
    assertFailed(outcomes.getLast(), SqlError.OVERLOADED);
    assertThat(outcomes.subList(0, BATCH_SIZE)).noneMatch(CompletableFuture::isDone);
    assertThat(primary.requests).hasSize(BATCH_SIZE);
    assertThat(fixture.execute(PRIMARY, UPDATE)).isNotDone();
  }

  @Test
  void repliesThatAStalledShardReleasesTogetherAreSpreadAndDelayNoOther() {
    var stalled = stallWrites(40, Duration.ofMillis(150));
    var prompt = fixture.execute(OTHER_SHARD, UPDATE);
    answerWrite(otherPrimary);

    assertThat(prompt).isDone();
    assertThat(stalled).filteredOn(CompletableFuture::isDone).hasSize(1);
    fixture.loop.runFor(ReplyPacer.MAX_INTERVAL.multipliedBy(20));
    assertThat(stalled).filteredOn(CompletableFuture::isDone).hasSize(21);
    fixture.loop.runFor(ReplyPacer.MAX_INTERVAL.multipliedBy(19));
    assertThat(stalled).allMatch(outcome -> new Outcome.Written(1, 0).equals(outcome.getNow(null)));
  }

  @Test
  void spreadingAddsAtMostHalfToAStatementsLatency() {
    var stalled = stallWrites(500, Duration.ofMillis(60));

    fixture.loop.runFor(Duration.ofMillis(30));
    assertThat(stalled).allMatch(CompletableFuture::isDone);
  }

  @Test
  void repliesAfterAShortStallAreNotSpread() {
    assertThat(stallWrites(40, ReplyPacer.MIN_LATENCY.minusMillis(1)))
        .allMatch(CompletableFuture::isDone);
  }

  @Test
  void aSteadyStreamOfLateRepliesIsNotDelayed() {
    var outcomes = Stream.generate(() -> fixture.execute(PRIMARY, UPDATE)).limit(200).toList();
    fixture.loop.runFor(Duration.ofMillis(100));

    for (int index = 0; index < outcomes.size(); index++) {
      answerWrite(primary);
      if (index >= 100) {
        assertThat(outcomes.get(index)).isDone();
      }
      fixture.loop.runFor(ReplyPacer.BURST_WINDOW.dividedBy(50));
    }
  }

  private List<CompletableFuture<Outcome>> stallWrites(int writeCount, Duration stall) {
    var outcomes =
        Stream.generate(() -> fixture.execute(PRIMARY, UPDATE)).limit(writeCount).toList();
    fixture.loop.runFor(stall);
    outcomes.forEach(_ -> answerWrite(primary));
    return outcomes;
  }

  @Test
  void readsOfAllShardsBesideASlowOneGetNoOtherStatementRefused() {
    for (int round = 0; round < 4_000; round++) {
      for (int count = 0; count < 2; count++) {
        assertThat(fixture.execute(Target.DEFAULT, "SELECT a FROM item")).isNotDone();
        otherPrimary.respondWithNoRows(otherPrimary.takeExecute());
      }
      var write = fixture.execute(OTHER_SHARD, UPDATE);
      assertThat(write).isNotDone();
      answerWrite(otherPrimary);
      assertThat(write).isCompletedWithValue(new Outcome.Written(1, 0));
      // Once a minute has passed, shard 0 answers after 1 s.
      while (primary.requests.size() > (round < 3_200 ? 0 : 100)) {
        primary.respondWithNoRows(primary.takeExecute());
      }
      fixture.loop.runFor(Duration.ofMillis(20));
    }
  }

  private List<CompletableFuture<Outcome>> submitWrites(int count) {
    return Stream.generate(() -> fixture.submit(PRIMARY, null, UPDATE)).limit(count).toList();
  }

  private static void answerWrite(ScriptedQueryServer server) {
    server.respond(new QueryResponse.Written(server.takeExecute().correlationId(), 1, 0));
  }
}
