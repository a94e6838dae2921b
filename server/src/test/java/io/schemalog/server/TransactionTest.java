package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlException;
import io.schemalog.plan.HeapLimits;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.Failed;
import io.schemalog.protocol.query.QueryResponse.NotPrimary;
import io.schemalog.protocol.query.QueryResponse.RolledBack;
import io.schemalog.protocol.query.QueryResponse.Written;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE account (id INT PRIMARY KEY, balance INT, owner INT, UNIQUE (owner), KEY (balance))");
  private final RouterFixture first = new RouterFixture(server);
  private final RouterFixture second = new RouterFixture(server);

  @BeforeEach
  void insertAccounts() {
    first.insertRows("account", 2, "%1$d, 0, %1$d");
  }

  @Test
  void commitsAtomicallyAndReadsOwnWrites() {
    long lastIndex = server.log.lastIndex();
    first
        .begin()
        .write(
            createIncrement(1),
            "DELETE FROM account WHERE id = 2",
            "INSERT INTO account VALUES (3, 5, 2)");
    assertThat(first.queryRows("SELECT * FROM account ORDER BY id DESC"))
        .containsExactly("3|5|2", "1|1|1");
    assertThat(first.queryRows("SELECT id FROM account WHERE owner = 2")).containsExactly("3");
    assertThat(second.queryRows("SELECT * FROM account")).containsExactly("1|0|1", "2|0|2");
    assertThat(first.commit()).isInstanceOf(Written.class);
    assertThat(server.log.lastIndex()).isEqualTo(lastIndex + 1);
    assertThat(second.queryRows("SELECT * FROM account")).containsExactly("1|1|1", "3|5|2");
  }

  @Test
  void failedStatementLeavesTransactionOpenAndUnchanged() {
    first.begin().write(createIncrement(1));
    assertThat(first.call("INSERT INTO account VALUES (3, 0, 3), (2, 0, 4)"))
        .isInstanceOf(Failed.class);
    assertThat(first.commit()).isInstanceOf(Written.class);
    assertThat(second.queryRows("SELECT id, balance FROM account")).containsExactly("1|1", "2|0");
  }

  @Test
  void hotRowServesWaitersInOrderWithoutWaitingForCommits() {
    List<RouterFixture> clients =
        Stream.generate(() -> new RouterFixture(server).begin()).limit(200).toList();
    var updates = clients.stream().map(client -> client.submit(createIncrement(1))).toList();
    for (int index = 0; index < clients.size(); index++) {
      assertThat(updates.get(index).getNow(null)).isInstanceOf(Written.class);
      assertThat(updates.subList(index + 1, updates.size())).noneMatch(CompletableFuture::isDone);
      clients.get(index).submitCommit();
    }
    server.runUntilIdle();
    assertThat(first.queryRows("SELECT balance FROM account WHERE id = 1")).containsExactly("200");
  }

  @Test
  void autocommitWriteWaitsForLockOfLockingRead() {
    first.begin().queryRows("SELECT * FROM account WHERE id = 1 FOR UPDATE");
    var increment = second.submit(createIncrement(1));
    first.write("UPDATE account SET balance = 10 WHERE id = 1");
    assertThat(increment).isNotDone();
    first.commit();
    assertThat(first.queryRows("SELECT balance FROM account WHERE id = 1")).containsExactly("11");
  }

  @Test
  void refusesToOverwriteUpdateThatPlainReadMissed() {
    first.begin().queryRows("SELECT balance FROM account WHERE id = 1");
    second.write(createIncrement(1), createIncrement(2));
    assertThat(first.queryRows("SELECT balance FROM account WHERE id = 1")).containsExactly("0");
    first.write(createIncrement(2));
    assertRolledBack(first.call("UPDATE account SET balance = 1 WHERE id = 1"), "changed after");
  }

  @Test
  void indexScanOfSnapshotReturnsRewrittenRowOnce() {
    first.begin().queryRows("SELECT * FROM account WHERE id = 2");
    second.write(createIncrement(1));
    first.write(createIncrement(1));
    assertThat(first.queryRows("SELECT id, balance FROM account WHERE balance BETWEEN 0 AND 9"))
        .containsExactlyInAnyOrder("1|2", "2|0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexScanOfSnapshotFindsOwnUpdateOfNewerRow(boolean convertsWrites) {
    first.begin().queryRows("SELECT * FROM account WHERE id = 2");
    second.write(createIncrement(1), "INSERT INTO account VALUES (3, 1, 3)");
    first.write("UPDATE account SET owner = owner + 10 WHERE balance = 1");
    if (convertsWrites) {
      server.applyDdl("ALTER TABLE account ADD note INT");
    }

    assertThat(first.queryRows("SELECT owner FROM account WHERE balance = 1"))
        .containsExactly("11", "13");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE account SET owner = 7 WHERE id = 1; SELECT balance FROM account WHERE id = 1",
        "UPDATE account SET owner = 7 WHERE id = 1; DELETE FROM account WHERE balance = 1",
        "UPDATE account SET owner = 7 WHERE balance = 1",
        "UPDATE account SET owner = owner + 7 WHERE balance = 0",
        "DELETE FROM account WHERE balance = 0 ORDER BY id LIMIT 1"
      })
  void outcomeThatDependsOnLostCommitIsNotReturned(String statements) {
    first.begin().queryRows("SELECT * FROM account WHERE id = 2");
    second.begin().write(createIncrement(1));
    second.submitCommit();

    var response = Stream.of(statements.split(";", -1)).map(first::submit).toList().getLast();
    server.log.completeConfirmations();
    server.log.becomeReplica();
    server.log.discardUncommitted();

    assertThat(server.await(response)).isInstanceOf(NotPrimary.class);
  }

  @Test
  void readAfterLockSeesLargeCommitOfItsPreviousOwner() {
    server.applyDdl("CREATE TABLE payout (id INT PRIMARY KEY)");
    first.begin().queryRows("SELECT * FROM account WHERE id = 1 FOR UPDATE");
    first.insertRows("payout", 5_000, "%1$d");
    long lastIndex = server.log.lastIndex();
    first.submitCommit();
    server.runWithoutCommitting();
    assertThat(server.log.lastIndex()).isGreaterThan(lastIndex);

    assertThat(second.begin().submit(createIncrement(1))).isDone();
    var count = second.submit("SELECT COUNT(*) FROM payout");
    server.log.completeConfirmations();

    assertThat(second.decodeRows(server.await(count))).containsExactly("5000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          balance | 1 FROM account                                    | false
          balance | id, owner FROM account                            | false
          balance | COUNT(balance) FROM account                       | false
          balance | balance IS NULL FROM account                      | false
          balance | id FROM account WHERE balance >= 0                | false
          balance | * FROM account ORDER BY id LIMIT 1 OFFSET 1       | false
          *       | balance FROM account                              | false
          balance | balance FROM account                              | true
          balance | balance FROM account ORDER BY id LIMIT 1 OFFSET 0 | true
          *       | * FROM account                                    | true
          COALESCE(balance, 0) | COALESCE(balance, 0) FROM account    | true
          balance + 1, owner   | balance + 1 FROM account             | false
          balance + owner      | balance FROM account                 | false
          SUM(balance)         | SUM(balance) FROM account WHERE id = 1 | true
          SUM(balance)         | SUM(balance) FROM account            | false
          *       | balance FROM account; owner FROM account          | true
          """)
  void lockingReadPermitsWriteOnlyIfItReturnsTheStaleColumns(
      String readColumns, String lockingReads, boolean permitsWrite) {
    first.begin().queryRows("SELECT " + readColumns + " FROM account WHERE id = 1");
    second.write("UPDATE account SET balance = 50, owner = 7 WHERE id = 1");
    for (String lockingRead : lockingReads.split(";", -1)) {
      first.queryRows("SELECT " + lockingRead + " FOR UPDATE");
    }

    assertThat(first.call("UPDATE account SET balance = 10 WHERE id = 1"))
        .isInstanceOf(permitsWrite ? Written.class : RolledBack.class);
  }

  @Test
  void columnsReadOfAnotherRowCauseNoConflict() {
    first.begin().queryRows("SELECT * FROM account WHERE id = 2");
    first.queryRows("SELECT balance FROM account WHERE id = 1");
    second.write("UPDATE account SET balance = 50, owner = 7 WHERE id = 1");
    first.queryRows("SELECT balance FROM account WHERE id = 1 FOR UPDATE");

    assertThat(first.call("UPDATE account SET balance = 10 WHERE id = 1"))
        .isInstanceOf(Written.class);
  }

  @Test
  void lockingAggregateOfOtherRowsDoesNotPermitWrite() {
    first.begin().queryRows("SELECT SUM(balance) FROM account WHERE id <= 1");
    second.write("UPDATE account SET balance = 50 WHERE id = 1");
    first.queryRows("SELECT SUM(balance) FROM account WHERE id <= 2 FOR UPDATE");

    assertThat(first.call("UPDATE account SET balance = 10 WHERE id = 1"))
        .isInstanceOf(RolledBack.class);
  }

  @Test
  void commitOfBrieflyHeldDuplicateIsRolledBack() {
    first.begin().write("INSERT INTO account VALUES (3, 0, 9)");
    second.write("INSERT INTO account VALUES (4, 0, 9)");
    first.write("UPDATE account SET owner = 3 WHERE id = 3");

    assertRolledBack(first.commit(), "Duplicate entry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitWithoutWritesNeedsConfirmedTerm(boolean isDeposed) {
    first.begin().queryRows("SELECT * FROM account WHERE id = 1 FOR UPDATE");

    var commit = first.submitCommit();
    if (isDeposed) {
      server.log.becomeReplica();
    }

    assertThat(server.await(commit)).isInstanceOf(isDeposed ? NotPrimary.class : Written.class);
    assertThat(server.backend.getQueries().getOpenTransactionCount()).isZero();
  }

  @Test
  void deadlockRollsBackOneTransaction() {
    first.begin().write(createIncrement(1));
    second.begin().write(createIncrement(2));
    var blocked = first.submit(createIncrement(2));
    assertRolledBack(second.call(createIncrement(1)), "Deadlock");
    assertThat(server.await(blocked)).isInstanceOf(Written.class);
    assertRolledBack(second.commit(), "rolled back");
    first.commit();
    assertThat(first.queryRows("SELECT balance FROM account")).containsExactly("1", "1");
  }

  @Test
  void lockWaitAndIdleTransactionTimeOut() {
    first.begin().write(createIncrement(1));
    var blocked = second.submit(createIncrement(1));
    server.loop.advanceClock(Duration.ofSeconds(5));
    assertRolledBack(server.await(blocked), "timeout");
    server.loop.advanceClock(Duration.ofSeconds(55));
    server.runUntilIdle();
    second.write(createIncrement(1));
    assertRolledBack(first.call(createIncrement(2)), "timeout");
  }

  @Test
  void rollbackAndDisconnectReleaseLocksAndCancelWaits() {
    first.begin().write(createIncrement(1));
    RouterFixture abandoned = new RouterFixture(server);
    abandoned.submit(createIncrement(1));
    var blocked = second.begin().submit(createIncrement(1));
    abandoned.disconnect();
    first.rollBack();
    assertThat(server.await(blocked)).isInstanceOf(Written.class);
    second.disconnect();
    first.write(createIncrement(1));
    assertThat(first.queryRows("SELECT balance FROM account")).containsExactly("1", "0");
    assertThat(server.backend.getQueryService().getCounters().getPendingCount()).isZero();
  }

  @Test
  void transactionWhoseFirstStatementIsRefusedHasNotBegun() {
    var stale = first.begin().plan(createIncrement(1));
    server.applyDdl("ALTER TABLE account ADD note INT");
    assertThat(server.await(first.submit(stale))).isInstanceOf(QueryResponse.RouterBehind.class);
    assertThat(server.backend.getQueries().getOpenTransactionCount()).isZero();
  }

  @Test
  void snapshotOlderThanNarrowingRollsBack() {
    server.applyDdl("CREATE TABLE other (id INT PRIMARY KEY)");
    first.begin().queryRows("SELECT * FROM other");

    server.applyDdl("ALTER TABLE account MODIFY balance SMALLINT");
    assertRolledBack(first.call("SELECT * FROM account"), "'account' changed");
  }

  @Test
  void secondCommitOfOneUniqueValueIsRolledBack() {
    first.begin().write("INSERT INTO account VALUES (3, 0, 9)");
    second.begin().write("INSERT INTO account VALUES (4, 0, 9)");
    first.submitCommit();
    assertRolledBack(second.commit(), "Duplicate entry");
    assertThat(first.queryRows("SELECT id FROM account WHERE owner = 9")).containsExactly("3");
  }

  @Test
  void narrowingRollsBackTransactionWhoseCommitFollowsIt() {
    first.begin().write(createIncrement(1));
    var change = server.submitDdl("ALTER TABLE account MODIFY balance SMALLINT");
    server.runWithoutCommitting();
    assertRolledBack(first.commit(), "'account' changed");
    assertThat(server.await(change)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(second.queryRows("SELECT balance FROM account")).containsExactly("0", "0");
  }

  @Test
  void commitResentAfterFailoverReportsWhatHappened() {
    first.begin().write(createIncrement(1));
    second.begin().write(createIncrement(2));
    QueryRequest.Commit logged = first.planCommit();
    QueryRequest.Commit lost = second.planCommit();
    first.submit(logged.correlationId(), logged);
    server.log.becomePrimary();
    assertThat(resendCommit(logged)).isInstanceOf(Written.class);
    assertThat(resendCommit(lost)).isInstanceOf(RolledBack.class);
    assertThat(first.queryRows("SELECT balance FROM account")).containsExactly("1", "0");
  }

  @Test
  void handoverLetsOpenTransactionCommitAndRedirectsNewOnes() {
    first.begin().write(createIncrement(1));
    server.send(new ControlRequest.TransferLeadership(-1));
    var held = second.begin().submit(createIncrement(2));
    assertThat(first.commit()).isInstanceOf(Written.class);
    server.loop.advanceClock(Duration.ofMillis(10));
    server.runUntilIdle();
    assertThat(server.log.transferring).isTrue();
    var heldWrite = first.submit(createIncrement(1));

    server.log.becomeReplica();
    server.loop.advanceClock(Duration.ofMillis(10));
    assertThat(((NotPrimary) server.await(held)).outcomeUnknown()).isFalse();
    assertThat(((NotPrimary) server.await(heldWrite)).outcomeUnknown()).isFalse();
  }

  @Test
  void transactionThatWasRolledBackDuringAHandoverDoesNotBegin() {
    CompletableFuture<Runnable> resume = new CompletableFuture<>();
    server.backend.drainRequests(resume::complete);
    var held = second.begin().submit(createIncrement(2));
    server.runUntilIdle();
    second.rollBack();

    server.await(resume).run();
    server.loop.advanceClock(Duration.ofMillis(10));

    assertThat(server.await(held)).isInstanceOf(QueryResponse.RolledBack.class);
    first.write(createIncrement(2));
  }

  @Test
  void shedsNewTransactionsAtTheCountLimitUntilOneEnds() {
    String read = "SELECT balance FROM account WHERE id = 1";
    for (int count = 0; count < 10_000; count++) {
      assertThat(first.begin().queryRows(read)).containsExactly("0");
    }
    assertThat(second.begin().call(read)).isInstanceOf(QueryResponse.Overloaded.class);
    new RouterFixture(server).write(createIncrement(2));
    assertThat(first.queryRows(read)).containsExactly("0");

    first.rollBack();
    assertThat(second.begin().queryRows(read)).containsExactly("0");
  }

  @Test
  void shedsNewTransactionsAtTheByteLimitUntilOneEnds() {
    server.applyDdl("CREATE TABLE page (id INT PRIMARY KEY, body LONGTEXT)");
    String body = "x".repeat(HeapLimits.MAX_STATEMENT_BYTES / 8);
    // Sixteen eighths of one transaction's limit reach the limit for all of them.
    for (int id = 1; id <= 16; id++) {
      first.begin().write("INSERT INTO page VALUES (%d, '%s')".formatted(id, body));
    }
    assertThat(second.begin().call(createIncrement(1)))
        .isInstanceOf(QueryResponse.Overloaded.class);

    first.rollBack();
    second.begin().write(createIncrement(1));
    assertThat(second.commit()).isInstanceOf(Written.class);
  }

  private QueryResponse resendCommit(QueryRequest.Commit commit) {
    return server.await(
        new RouterFixture(server)
            .submit(
                1,
                new QueryRequest.Commit(
                    1,
                    commit.transactionId(),
                    RouterFixture.createRetryId(commit.requestId(), server.log.term()))));
  }

  private static String createIncrement(int id) {
    return "UPDATE account SET balance = balance + 1 WHERE id = " + id;
  }

  private static void assertRolledBack(QueryResponse response, String reason) {
    assertThat(response).isInstanceOf(RolledBack.class);
    SqlException error = ((RolledBack) response).error();
    assertThat(error).hasMessageContaining(reason);
    assertThat(error.error().sqlState()).isEqualTo("40001");
  }
}
