package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.QUERY_TIMEOUT;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.router.routing.standin.CommitCall;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteRoutingTest {
  private static final String UPDATE = "UPDATE item SET a = a + 1 WHERE id = 1";

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final ScriptedQueryServer successor = fixture.getServer(0, 1);

  @Test
  void aWriteInFlightOnASupersededPrimaryIsResentUnderItsId() {
    var outcome = fixture.execute(PRIMARY, UPDATE);
    RequestId first = primary.takeExecute().requestId();
    successor.promote(2);
    Execute resent = successor.takeExecute();
    assertThat(resent.requestId().withDeadline(RequestId.NO_DEADLINE))
        .isEqualTo(new RequestId(first.sessionId(), first.sequence(), first.lowWatermark(), 2, 1));
    successor.respond(new QueryResponse.Written(resent.correlationId(), 1, 0));
    assertThat(outcome).isCompletedWithValue(new Outcome.Written(1, 0));
  }

  @Test
  void aWriteExpiresOnTheServersClockBeforeItsOutcomeIsReportedAsUnknown() {
    fixture.execute(PRIMARY, UPDATE);

    assertExpiresBeforeTimeout(primary.takeExecute().requestId());
  }

  @Test
  void anOldClockReadingIsReplacedBeforeAWriteCanRun() {
    fixture.loop.runFor(Duration.ofMinutes(10));
    var outcome = fixture.execute(PRIMARY, UPDATE);
    Execute expired = primary.takeExecute();
    assertThat(expired.requestId().deadlineNanos()).isLessThan(primary.readClockNanos());
    primary.respond(new QueryResponse.Clock(expired.correlationId(), primary.readClockNanos()));
    Execute resent = primary.takeExecute();
    assertExpiresBeforeTimeout(resent.requestId());

    fixture.loop.runFor(QUERY_TIMEOUT.minusMillis(200));
    primary.respond(new QueryResponse.Clock(resent.correlationId(), primary.readClockNanos()));
    assertFailed(outcome, SqlError.OVERLOADED);
  }

  @Test
  void aLostExpensiveWriteFollowsAFailover() {
    var outcome = fixture.execute(PRIMARY, UPDATE + " AND 'a' LIKE 'a'".repeat(40));
    primary.takeExecute();
    primary.closeQueryConnection();
    successor.promote(2);
    fixture.loop.runFor(ShardClient.TICK);

    successor.respond(new QueryResponse.Written(successor.takeExecute().correlationId(), 1, 0));
    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Written.class);
  }

  private void assertExpiresBeforeTimeout(RequestId id) {
    assertThat(Duration.ofNanos(id.deadlineNanos() - primary.readClockNanos()))
        .isBetween(QUERY_TIMEOUT.minusSeconds(1), QUERY_TIMEOUT.minusMillis(400));
  }

  @Test
  void onlyAWriteThatWaitsMakesTheReplicasCheckTheirPrimary() {
    fixture.execute(PRIMARY, UPDATE);
    fixture.loop.runFor(Duration.ofMillis(60));
    primary.respond(new QueryResponse.Written(primary.takeExecute().correlationId(), 1, 0));
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(successor.primaryCheckCount).isZero();

    fixture.execute(PRIMARY, UPDATE);
    fixture.execute(PRIMARY, UPDATE);
    fixture.loop.runFor(Duration.ofMillis(110));
    assertThat(successor.primaryCheckCount).isEqualTo(1);
    assertThat(fixture.getServer(0, 2).primaryCheckCount).isEqualTo(1);
    assertThat(primary.primaryCheckCount).isZero();
  }

  @Test
  void aWriteOfUnknownOutcomeIsResolvedEvenIfItsTableIsGone() {
    var outcome = fixture.execute(PRIMARY, UPDATE);
    primary.takeExecute();
    fixture.apply(0, "DROP TABLE item");
    successor.promote(2);
    successor.respond(new QueryResponse.Written(successor.takeExecute().correlationId(), 1, 0));
    assertThat(outcome).isCompletedWithValue(new Outcome.Written(1, 0));
  }

  @Test
  void overloadIsRetryableOnlyIfNoAttemptMayHaveApplied() {
    var shed = fixture.execute(PRIMARY, UPDATE);
    primary.respond(new QueryResponse.Overloaded(primary.takeExecute().correlationId()));
    assertThat(shed).isNotDone();
    fixture.loop.runFor(AdmittedStatement.MIN_REFUSAL_DELAY);
    assertFailed(shed, SqlError.OVERLOADED);

    var unknown = fixture.execute(PRIMARY, UPDATE);
    primary.takeExecute();
    primary.closeQueryConnection();
    fixture.loop.runFor(Duration.ofSeconds(1));
    primary.respond(new QueryResponse.Overloaded(primary.takeExecute().correlationId()));
    assertThat(unknown).isNotDone();
    fixture.loop.runFor(QUERY_TIMEOUT);
    assertFailed(unknown, SqlError.OUTCOME_UNKNOWN);
  }

  @Test
  void theWatermarkStaysAtTheOldestUnfinishedWrite() {
    fixture.execute(PRIMARY, UPDATE);
    Execute oldest = primary.takeExecute();
    fixture.execute(PRIMARY, UPDATE);
    primary.respond(new QueryResponse.Written(primary.takeExecute().correlationId(), 1, 0));
    fixture.execute(PRIMARY, UPDATE);
    RequestId third = primary.takeExecute().requestId();
    assertThat(third.lowWatermark()).isEqualTo(oldest.requestId().sequence());

    primary.respond(new QueryResponse.Written(oldest.correlationId(), 1, 0));
    fixture.execute(PRIMARY, UPDATE);
    assertThat(primary.takeExecute().requestId().lowWatermark()).isEqualTo(third.sequence());
  }

  @Test
  void aLongOutageFailsWritesAtOnceAndEndsWithANewPrimary() {
    primary.silent = true;
    var sent = fixture.execute(PRIMARY, UPDATE);
    fixture.loop.runFor(Duration.ofSeconds(1));
    var held = fixture.execute(PRIMARY, UPDATE);
    fixture.loop.runFor(QUERY_TIMEOUT.minusSeconds(2));
    assertThat(held).isNotDone();
    fixture.loop.runFor(Duration.ofMillis(2_100));
    assertThat(primary.requests).hasSize(1);
    assertFailed(sent, SqlError.OUTCOME_UNKNOWN);
    assertFailed(held, SqlError.NO_PRIMARY);
    assertFailed(fixture.execute(PRIMARY, UPDATE), SqlError.NO_PRIMARY);

    successor.promote(2);
    fixture.execute(PRIMARY, UPDATE);
    assertThat(successor.takeExecute().requestId().firstTerm()).isZero();
  }

  @Test
  void aPingWhoseResponseWasLostIsRepeated() {
    primary.silent = true;
    fixture.execute(PRIMARY, UPDATE);
    primary.takeExecute();
    fixture.loop.runFor(Duration.ofSeconds(2));
    var held = fixture.execute(PRIMARY, UPDATE);
    assertThat(primary.requests).isEmpty();
    assertThat(primary.termRequestCount).isEqualTo(4);

    primary.silent = false;
    fixture.loop.runFor(Duration.ofMillis(500));
    primary.respond(new QueryResponse.Written(primary.takeExecute().correlationId(), 1, 0));
    assertThat(held).isCompletedWithValue(new Outcome.Written(1, 0));
  }

  @Test
  void anEarlierOutageDoesNotShortenTheNextHold() {
    fixture.execute(PRIMARY, UPDATE);
    primary.respond(
        new QueryResponse.NotPrimary(primary.takeExecute().correlationId(), 1, -1, false));
    fixture.loop.runFor(ShardClient.TICK);
    SqlException duplicate = new SqlException(SqlError.DUPLICATE_ENTRY, "duplicate");
    primary.respond(new QueryResponse.Failed(primary.takeExecute().correlationId(), duplicate));
    fixture.loop.runFor(QUERY_TIMEOUT.multipliedBy(2));

    var held = fixture.execute(PRIMARY, UPDATE);
    primary.respond(
        new QueryResponse.NotPrimary(primary.takeExecute().correlationId(), 1, -1, false));
    assertThat(held).isNotDone();
  }

  @Test
  void aFullShardShedsWithoutAffectingAnother() {
    for (int count = 0; count < ShardClient.MAX_CALL_COUNT; count++) {
      assertThat(fixture.execute(PRIMARY, UPDATE)).isNotDone();
    }
    var shed = fixture.execute(PRIMARY, UPDATE);
    fixture.loop.runFor(AdmittedStatement.MIN_REFUSAL_DELAY);
    assertFailed(shed, SqlError.OVERLOADED);
    assertThat(fixture.execute(new Target(1, false), UPDATE)).isNotDone();
    assertThat(fixture.getServer(1, 0).requests).hasSize(1);
  }

  @Test
  void onlyTheFirstStatementOfATransactionFollowsAFailover() {
    Transaction transaction = fixture.router.beginTransaction(/* isReadCommitted= */ false);
    fixture.execute(PRIMARY, transaction, UPDATE);
    long abandonedId = primary.takeExecute().transactionId();
    successor.promote(2);
    assertThat(primary.takeRequest(QueryRequest.Rollback.class).transactionId())
        .isEqualTo(abandonedId);
    Execute restarted = successor.takeExecute();
    assertThat(restarted.beginsTransaction()).isTrue();
    successor.respond(new QueryResponse.Written(restarted.correlationId(), 1, 0));

    var second = fixture.execute(PRIMARY, transaction, UPDATE);
    assertThat(successor.takeExecute().beginsTransaction()).isFalse();
    successor.closeQueryConnection();
    fixture.loop.runFor(Duration.ZERO);
    assertFailed(second, SqlError.NO_PRIMARY);
    assertThat(transaction.isEnded()).isTrue();
  }

  @Test
  void aCommitInFlightIsResolvedByTheNextPrimary() {
    Transaction transaction = fixture.router.beginTransaction(/* isReadCommitted= */ false);
    fixture.execute(PRIMARY, transaction, UPDATE);
    primary.respond(new QueryResponse.Written(primary.takeExecute().correlationId(), 1, 0));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    CommitCall.commit(fixture.router, transaction, outcome::complete);
    QueryRequest.Commit first = primary.takeRequest(QueryRequest.Commit.class);
    assertExpiresBeforeTimeout(first.requestId());

    successor.promote(2);
    QueryRequest.Commit resent = successor.takeRequest(QueryRequest.Commit.class);
    assertThat(resent.requestId().sequence()).isEqualTo(first.requestId().sequence());
    successor.respond(new QueryResponse.Written(resent.correlationId(), 0, 0));
    assertThat(outcome).isCompletedWithValue(Outcome.Written.NOTHING);
  }

  @Test
  void anOutageLastsWhileNoStatementArrives() {
    primary.role = ServerRole.RECOVERING;
    fixture.loop.runFor(QUERY_TIMEOUT.multipliedBy(2));

    for (int count = 0; count < 2; count++) {
      var outcome = fixture.execute(PRIMARY, UPDATE);
      primary.respond(
          new QueryResponse.NotPrimary(primary.takeExecute().correlationId(), 1, -1, false));
      assertFailed(outcome, SqlError.NO_PRIMARY);
      fixture.loop.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void explicitKeyNeedsTheReservationOfItsGeneratingShard() {
    ShardKeyLimits keys = new ShardKeyLimits(Map.of(1, 50L));
    fixture.getServer(1, 0).reservedKey = 49;
    var refused = fixture.execute(PRIMARY, UPDATE);
    primary.respond(new QueryResponse.UnconfirmedKeys(primary.takeExecute().correlationId(), keys));
    assertFailed(refused, SqlError.NOT_SUPPORTED);

    fixture.getServer(1, 0).reservedKey = 50;
    fixture.execute(PRIMARY, UPDATE);
    primary.respond(new QueryResponse.UnconfirmedKeys(primary.takeExecute().correlationId(), keys));
    assertThat(primary.takeExecute().reservedKeys()).isEqualTo(keys);
  }

  @Test
  void schemaChangeWaitsForAPrimaryOnlyUntilQueryTimeout() {
    primary.silent = true;
    var result = fixture.router.awaitLeaders(Target.DEFAULT);
    fixture.loop.runFor(QUERY_TIMEOUT.plusSeconds(1));

    assertThat(RoutingErrors.toSqlException(result.exceptionNow()).error())
        .isEqualTo(SqlError.NO_PRIMARY);
  }
}
