package io.schemalog.router.routing;

import static io.schemalog.router.routing.RoutingFixture.PRIMARY;
import static io.schemalog.router.routing.RoutingFixture.REPLICA;
import static io.schemalog.router.routing.RoutingFixture.assertFailed;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a router admits while the writes of shard 0 have a standing queue. */
final class OverloadRoutingTest {
  private static final String UPDATE = "UPDATE item SET a = 1 WHERE id = 1";
  private static final Target OTHER_SHARD = new Target(1, false);

  private final RoutingFixture fixture = new RoutingFixture();
  private final ScriptedQueryServer primary = fixture.getServer(0, 0);
  private final Transaction transaction = fixture.router.beginTransaction(false);

  @BeforeEach
  void overloadWrites() {
    fixture.execute(PRIMARY, transaction, UPDATE);
    answerWrite(primary);
    for (int round = 0; round <= ConcurrencyLimiter.WARM_UP_INTERVAL_COUNT; round++) {
      runRound(1, 1, ConcurrencyLimiter.INTERVAL);
    }
    for (int round = 0; round < 150; round++) {
      runRound(10, 2, Duration.ofMillis(20));
    }
    runRound(10, 0, Duration.ZERO);
    assertFailed(fixture.execute(PRIMARY, UPDATE), SqlError.OVERLOADED);
  }

  @Test
  void aTransactionContinuesAndCommitsButNoneBegins() {
    primary.requests.clear();
    assertFailed(
        fixture.execute(PRIMARY, fixture.router.beginTransaction(false), UPDATE),
        SqlError.OVERLOADED);
    assertThat(primary.requests).isEmpty();

    var statement = fixture.execute(PRIMARY, transaction, UPDATE);
    var commit = new CompletableFuture<Outcome>();
    long correlationId = primary.takeExecute().correlationId();
    primary.respond(new QueryResponse.Written(correlationId, 1, 0));
    assertThat(statement).isCompletedWithValue(new Outcome.Written(1, 0));
    fixture.router.commit(transaction, commit::complete);
    primary.takeRequest(QueryRequest.Commit.class);
    assertThat(commit).isNotDone();
  }

  @Test
  void readsAndOtherShardsAreAdmitted() {
    assertThat(fixture.execute(OTHER_SHARD, UPDATE)).isNotDone();
    assertThat(fixture.execute(PRIMARY, "SELECT a FROM item WHERE id = 1")).isNotDone();
    assertThat(fixture.execute(REPLICA, "SELECT a FROM item WHERE id = 1")).isNotDone();
  }

  @Test
  void aQueueWithMostOfTheTrafficShedsNothingOfAnother() {
    for (int round = 0; round < 500; round++) {
      for (int count = 0; count < 10; count++) {
        fixture.execute(PRIMARY, UPDATE);
      }
      assertThat(fixture.execute(OTHER_SHARD, UPDATE)).as("round %d", round).isNotDone();
      answerWrite(fixture.getServer(1, 0));
      for (int count = 0; count < 4; count++) {
        answerWrite(primary);
      }
      fixture.loop.runFor(Duration.ofMillis(20));
    }
  }

  @Test
  void shortQueuesThatAreAllSlowAreShedTogether() {
    List<String> statements = List.of(UPDATE, "SELECT a FROM item WHERE id = 1");
    for (int count = 0; count < 20; count++) {
      statements.forEach(statement -> fixture.execute(OTHER_SHARD, statement));
    }
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    for (int round = 0; round < 1_500 && !outcome.isDone(); round++) {
      fixture.loop.runFor(Duration.ofMillis(2));
      answerWrite(fixture.getServer(1, 0));
      outcome = fixture.execute(OTHER_SHARD, statements.get(round % 2));
    }
    assertFailed(outcome, SqlError.OVERLOADED);
  }

  @Test
  void aNewPrimaryStartsWithoutALimit() {
    fixture.getServer(0, 1).promote(2);
    assertThat(fixture.execute(PRIMARY, UPDATE)).isNotDone();
  }

  /** Shard 1 answers more writes than shard 0, and at once, so the router itself has no queue. */
  private void runRound(int sentCount, int answeredCount, Duration duration) {
    for (int count = 0; count < sentCount; count++) {
      fixture.execute(PRIMARY, UPDATE);
      fixture.execute(OTHER_SHARD, UPDATE);
      answerWrite(fixture.getServer(1, 0));
    }
    for (int count = 0; count < answeredCount; count++) {
      answerWrite(primary);
    }
    fixture.loop.runFor(duration);
  }

  private static void answerWrite(ScriptedQueryServer server) {
    server.respond(new QueryResponse.Written(server.takeExecute().correlationId(), 1, 0));
  }
}
