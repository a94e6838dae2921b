package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.Failed;
import io.schemalog.protocol.query.QueryResponse.NotPrimary;
import io.schemalog.protocol.query.QueryResponse.Overloaded;
import io.schemalog.protocol.query.QueryResponse.RequestTooOld;
import io.schemalog.protocol.query.QueryResponse.Written;
import io.schemalog.protocol.query.ReadMode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WritePathTest {
  private static final String INCREMENT = "UPDATE account SET balance = balance + 1 WHERE id = 1";
  private static final String GET_BALANCE = "SELECT balance FROM account WHERE id = 1";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE account (id INT AUTO_INCREMENT PRIMARY KEY, balance INT, owner INT, UNIQUE (owner))");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertAccount() {
    router.write("INSERT INTO account VALUES (1, 0, 1)");
  }

  @Test
  void shedsRequestsBeyondTheLimitOfUnansweredOnes() {
    var writes = Stream.generate(() -> router.submit(INCREMENT)).limit(20_000).toList();
    assertThat(writes.subList(0, 8192)).noneMatch(CompletableFuture::isDone);
    assertThat(writes.subList(8192, writes.size()))
        .allMatch(write -> write.getNow(null) instanceof QueryResponse.Overloaded);
    server.runUntilIdle();
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("8192");
  }

  @Test
  void pipelinesWritesToOneRowAndHidesThemUntilCommitted() {
    long lastIndex = server.log.lastIndex();
    var writes = Stream.generate(() -> router.submit(INCREMENT)).limit(100).toList();
    assertThat(server.log.lastIndex()).isEqualTo(lastIndex + 100);
    assertThat(writes).noneMatch(CompletableFuture::isDone);
    assertThat(router.decodeRows(router.submit(GET_BALANCE).getNow(null))).containsExactly("0");

    server.runUntilIdle();
    assertThat(writes).allMatch(write -> write.getNow(null) instanceof Written);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("100");
  }

  @Test
  void withholdsErrorThatDependsOnUncommittedWrite() {
    var first = router.submit("INSERT INTO account VALUES (2, 0, 7)");
    var duplicate = router.submit("INSERT INTO account VALUES (3, 0, 7)");
    server.log.completeConfirmations();
    assertThat(duplicate).isNotDone();

    server.log.becomeReplica();
    assertThat(((NotPrimary) first.getNow(null)).outcomeUnknown()).isTrue();
    assertThat(((NotPrimary) duplicate.getNow(null)).outcomeUnknown()).isFalse();
  }

  @Test
  void retryAfterFailoverAndSchemaChangeReturnsOriginalResult() {
    Execute insert = router.plan("INSERT INTO account (balance) VALUES (5)");
    router.submit(insert);
    server.log.becomePrimary();
    server.applyDdl("ALTER TABLE account ADD note INT");

    Execute retry = RouterFixture.createRetry(insert, server.log.term());
    assertThat(server.await(router.submit(retry)))
        .isEqualTo(new Written(retry.correlationId(), 1, 2));
    assertThat(router.queryRows("SELECT id FROM account")).containsExactly("1", "2");
  }

  @Test
  void retryOfDiscardedWriteIsExecutedOnce() {
    Execute increment = router.plan(INCREMENT);
    router.submit(increment);
    server.log.discardUncommitted();
    server.log.becomePrimary();
    var retry = router.submit(RouterFixture.createRetry(increment, server.log.term()));
    var secondRetry =
        new RouterFixture(server).submit(RouterFixture.createRetry(increment, server.log.term()));
    assertThat(retry).isNotDone();
    assertThat(server.await(secondRetry)).isInstanceOf(Written.class);
    assertThat(new RouterFixture(server).queryRows(GET_BALANCE)).containsExactly("1");
  }

  @Test
  void delayedAttemptFromEarlierTermIsNotExecuted() {
    Execute delayed = router.plan(INCREMENT);
    server.log.becomePrimary();
    assertThat(server.await(router.submit(delayed)))
        .isEqualTo(new NotPrimary(delayed.correlationId(), server.log.term(), 0, false));
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("0");
  }

  @Test
  void delayedAttemptIsNotExecutedAfterItsRetryWasToldNoEffect() {
    Execute delayed = router.plan("INSERT INTO account VALUES (1, 9, 9)");
    RouterFixture reconnected = new RouterFixture(server);
    assertThat(
            server.await(reconnected.submit(RouterFixture.createRetry(delayed, server.log.term()))))
        .isInstanceOf(Failed.class);
    reconnected.write("DELETE FROM account");

    router.submit(delayed);
    assertThat(router.isClosed()).isTrue();
    assertThat(reconnected.queryRows("SELECT * FROM account")).isEmpty();
  }

  @Test
  void retryOnANewerConnectionClosesTheOlderOne() {
    Execute write = router.plan("UPDATE account SET balance = 5 WHERE id = 1");
    server.await(router.submit(write));
    RouterFixture reconnected = new RouterFixture(server);
    server.await(reconnected.submit(RouterFixture.createRetry(write, server.log.term())));
    assertThat(router.isClosed()).isTrue();
  }

  @Test
  void retryOfForgottenSessionIsNotExecuted() {
    Execute increment = router.plan(INCREMENT);
    server.await(router.submit(increment));
    for (int session = 0; session < 4096; session++) {
      new RouterFixture(server).write(INCREMENT);
    }
    assertThat(server.await(router.submit(RouterFixture.createRetry(increment, server.log.term()))))
        .isInstanceOf(RequestTooOld.class);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("4097");
  }

  @Test
  void writeInSlicesLosesNoConcurrentUpdate() {
    router.insertRows("account", 3_000, "%1$d + 1, 0, NULL");
    var bulk = router.submit("UPDATE account SET balance = balance + 10");
    long lastIndex = server.log.lastIndex();
    var single = router.submit(INCREMENT);
    assertThat(server.log.lastIndex()).isEqualTo(lastIndex);
    assertThat(((Written) server.await(bulk)).affectedRows()).isEqualTo(3_001);
    assertThat(server.await(single)).isInstanceOf(Written.class);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("11");
  }

  @Test
  void congestedConnectionDefersItsReadsAndScansButNoOtherConnection() {
    router.insertRows("account", 3_000, "%1$d + 1, 0, NULL");
    var scans = Stream.generate(() -> router.submit("SELECT * FROM account")).limit(10).toList();
    router.setSendCapacity(1);
    var reads = Stream.generate(() -> router.submit(GET_BALANCE)).limit(10).toList();
    assertThat(new RouterFixture(server).queryRows("SELECT COUNT(*) FROM account"))
        .containsExactly("3001");
    assertThat(reads).filteredOn(CompletableFuture::isDone).hasSize(1);
    assertThat(scans).noneMatch(CompletableFuture::isDone);

    router.setSendCapacity(12);
    server.runUntilIdle();
    assertThat(reads).allMatch(CompletableFuture::isDone);
    assertThat(scans).filteredOn(CompletableFuture::isDone).hasSize(3);
    router.disconnect();
    server.runUntilIdle();
    assertThat(server.backend.getQueryService().getCounters().getPendingCount()).isZero();
  }

  /** A witness cannot confirm an error, so the server runs a failing read a second time. */
  @Test
  void failedLongScanDoesNotRaiseTheLimitOnLongScans() {
    router.insertRows("account", 9_000, "%1$d + 1, 0, NULL");
    router.write("UPDATE account SET balance = 1 WHERE id = 9000");
    assertThat(router.call("SELECT balance + 9223372036854775807 FROM account"))
        .isInstanceOf(QueryResponse.Failed.class);

    var scans = Stream.generate(() -> router.submit("SELECT * FROM account")).limit(4).toList();
    var startedAfterAnother =
        router
            .submit("SELECT * FROM account WHERE id < 3000")
            .thenApply(_ -> scans.stream().anyMatch(CompletableFuture::isDone));
    server.runUntilIdle();
    assertThat(startedAfterAnother).isCompletedWithValue(true);
  }

  @Test
  void shedsWritesWhileLogIsOverloaded() {
    server.log.overloaded = true;
    assertThat(router.call(INCREMENT)).isInstanceOf(Overloaded.class);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("0");
  }

  @Test
  void shedsRequestsBeyondPendingLimitAndRecovers() {
    var reads =
        Stream.generate(() -> router.submit(router.plan(GET_BALANCE, ReadMode.READ_INDEX)))
            .limit(8_200)
            .toList();
    server.runUntilIdle();
    assertThat(reads.stream().filter(read -> read.getNow(null) instanceof Overloaded)).hasSize(8);
    assertThat(server.backend.getQueryService().getCounters().getPendingCount()).isZero();
  }

  @Test
  void refusesInsertsBeyondMemoryLimitUntilRowsAreDeleted() {
    server.applyDdl("CREATE TABLE document (id INT PRIMARY KEY, body MEDIUMTEXT)");
    router.insertRows("document", 15, "%1$d, '" + "x".repeat(1 << 20) + "'");
    assertThat(
            ((Failed) router.call("INSERT INTO document VALUES (0, '" + "x".repeat(1 << 20) + "')"))
                .error()
                .error())
        .isEqualTo(SqlError.TABLE_FULL);
    assertThat(
            ((Failed) router.call("UPDATE document SET body = CONCAT(body, body)")).error().error())
        .isEqualTo(SqlError.TRANSACTION_TOO_LARGE);
    router.write("DELETE FROM document WHERE id < 5", "INSERT INTO document VALUES (0, '')");
  }

  @Test
  void autoIncrementDoesNotReuseDeletedValueAfterRestore() throws IOException {
    router.write("INSERT INTO account VALUES (50, 0, NULL)", "DELETE FROM account WHERE id = 50");
    ServerFixture restored =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition());
    assertThat(
            restored
                .context
                .rows()
                .captureTables(restored.context.rows().takeSnapshot())
                .getFirst()
                .getValue()
                .highestAutoIncrement())
        .isEqualTo(50);
  }
}
