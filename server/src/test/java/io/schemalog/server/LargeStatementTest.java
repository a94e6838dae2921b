package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.replication.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement with expensive rows, or with many changes, leaves the event loop to other tables. */
class LargeStatementTest {
  private static final int ROW_COUNT = 10_000;
  private static final String NEGATE = "UPDATE item SET code = -code WHERE id > 0";
  private static final String COUNT_NEGATED = "SELECT COUNT(*) FROM item WHERE code < 0";
  private static final String COUNT_BY_SCAN = "SELECT COUNT(*) FROM item WHERE code + 0 < 0";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, code INT, body LONGTEXT, UNIQUE (code))",
          "CREATE TABLE other (id INT PRIMARY KEY, n INT)");
  private final RouterFixture router = new RouterFixture(server);
  private final RouterFixture probe = new RouterFixture(server);
  private final Queue<Runnable> workerTasks = new ArrayDeque<>();

  @BeforeEach
  void insertRows() {
    router.insertRows("item", ROW_COUNT, "%1$d, %1$d, NULL");
    router.write("INSERT INTO other VALUES (1, 0)");
  }

  @Test
  void anExpensiveRowIsEvaluatedOnTheWorker() {
    var slow = submitExpensiveRead();
    probe.write("UPDATE other SET n = 1", "UPDATE item SET body = 'b' WHERE id = 500");
    assertThat(slow).isNotDone();

    server.releaseWorker();
    assertThat(router.decodeRows(server.await(slow))).as("as of its start").containsExactly("0");
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @Test
  void writeIsNotLoggedAfterItsConnectionHasClosed() {
    long lastIndex = server.log.lastIndex();
    for (int iterationCount = 0; server.log.lastIndex() == lastIndex; iterationCount++) {
      RouterFixture writer = new RouterFixture(server);
      var _ = writer.submit(NEGATE);
      for (int iteration = 0; iteration < iterationCount; iteration++) {
        server.loop.runIteration();
      }
      long indexAtClose = server.log.lastIndex();

      writer.disconnect();
      server.runUntilIdle();

      assertThat(server.log.lastIndex())
          .as("after %d iterations", iterationCount)
          .isEqualTo(indexAtClose);
    }
  }

  @Test
  void aSuspendedScanIsChargedForTheRowsThatItRetains() {
    int bodyLength = 1 << 20;
    router.write("UPDATE item SET body = '" + "a".repeat(bodyLength) + "' WHERE id <= 12");
    server.heldWorkerTasks = workerTasks;
    var scan = router.submit("SELECT COUNT(*) FROM item WHERE CONCAT(body, 'b') = 'c'");
    server.runUntilIdle();
    workerTasks.remove().run();

    assertThat(server.context.memory().getReservedBytes()).isGreaterThan(bodyLength);
    server.releaseWorker();
    assertThat(router.decodeRows(server.await(scan))).containsExactly("0");
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @Test
  void theWorkerStartsNoStepBeforeTheLoopHasHandledTheLast() {
    var first = submitExpensiveRead();
    var second = probe.submit("SELECT COUNT(*) FROM item WHERE body LIKE '%c'");
    server.runUntilIdle();
    workerTasks.remove().run();
    assertThat(workerTasks).isEmpty();

    server.releaseWorker();
    assertThat(router.decodeRows(server.await(first))).containsExactly("0");
    assertThat(probe.decodeRows(server.await(second))).containsExactly("0");
  }

  @Test
  void aStatementEndsBeforeTheQueryTimeout() {
    var slow = submitExpensiveRead();
    server.loop.advanceClock(Duration.ofMillis(9500));
    server.releaseWorker();
    assertThat(server.await(slow))
        .isInstanceOfSatisfying(
            QueryResponse.Failed.class,
            failed -> assertThat(failed.error().error()).isEqualTo(SqlError.OVERLOADED));
  }

  @Test
  void aLargeWriteIsWholeWhileItsRowsAreStored() throws IOException {
    applyWithoutStoring(router.submit(NEGATE));
    ServerFixture restored =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition());
    var otherWrite = probe.submit("UPDATE other SET n = 1");
    var sameTableWrite = probe.submit("UPDATE item SET code = 1 WHERE code = -" + ROW_COUNT);
    var lastRow = probe.submit("SELECT code FROM item WHERE id = " + ROW_COUNT);
    server.log.commitAndConfirm();

    assertThat(isStoring(server)).isTrue();
    assertThat(otherWrite).isDone();
    assertThat(sameTableWrite).isNotDone();
    assertThat(probe.decodeRows(lastRow.getNow(null))).containsExactly("-" + ROW_COUNT);
    assertNegatedRowCount(restored, ROW_COUNT);
    server.runUntilIdle();
    assertNegatedRowCount(server, ROW_COUNT - 1);
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  @Test
  void aReplicaShowsAllOrNoneOfALargeWrite() {
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(server);
    replica.runUntilIdle();
    router.write(NEGATE);
    LogEntry entry = server.log.entries.getLast();
    RouterFixture reader = new RouterFixture(replica);

    int iterationCount = 0;
    for (; !replica.machine.apply(entry); iterationCount++) {
      assertThat(readEnds(reader)).containsExactly("1", "" + ROW_COUNT);
      replica.loop.runIteration();
    }
    assertThat(iterationCount).isGreaterThan(1);
    for (iterationCount = 0; isStoring(replica); iterationCount++) {
      assertThat(readEnds(reader)).containsExactly("-1", "-" + ROW_COUNT);
      replica.loop.runIteration();
    }
    assertThat(iterationCount).isGreaterThan(1);
    assertNegatedRowCount(replica, ROW_COUNT);
    assertThat(replica.context.rows().getSizeBytes())
        .isEqualTo(server.context.rows().getSizeBytes());
  }

  @Test
  void aSchemaChangeSeesEveryRowOfALargeWrite() {
    applyWithoutStoring(router.submit("UPDATE item SET body = CONCAT('row ', id)"));
    assertThat(server.applyDdl("ALTER TABLE item MODIFY body VARCHAR(8)"))
        .as("only the last row is too long")
        .isInstanceOf(ChangeOutcome.Rejected.class);
  }

  @Test
  void aLargeWriteDuringAValidationIsStoredInSlicesAndChecked() {
    var write = router.submit("UPDATE item SET body = CONCAT('row ', id)");
    server.runWithoutCommitting();
    var change = server.submitDdl("ALTER TABLE item MODIFY body VARCHAR(8)");
    applyWithoutStoring(write);
    assertThat(server.await(change))
        .as("only the last row is too long")
        .isInstanceOf(ChangeOutcome.Rejected.class);
  }

  @Test
  void aReplicaFinishesRekeyingBeforeALargeWrite() {
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(server);
    replica.runUntilIdle();
    server.applyDdl("ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (code)");
    assertThat(replica.machine.apply(server.log.entries.getLast())).isTrue();
    router.write("UPDATE item SET body = 'new'");
    LogEntry entry = server.log.entries.getLast();

    assertThat(replica.machine.apply(entry)).isFalse();
    while (!replica.machine.apply(entry)) {
      replica.loop.runIteration();
    }
    replica.runUntilIdle();
    assertThat(new RouterFixture(replica).queryRows("SELECT COUNT(*) FROM item WHERE body = 'new'"))
        .containsExactly("" + ROW_COUNT);
  }

  @Test
  void aLargeCommitFindsAUniqueValueThatWasTakenMeanwhile() {
    router.begin().write(NEGATE);
    probe.write("INSERT INTO item VALUES (0, -" + ROW_COUNT + ", NULL)");
    assertThat(router.commit()).isInstanceOf(QueryResponse.RolledBack.class);
    assertNegatedRowCount(server, 1);
  }

  @Test
  void writesWaitForTheKeyCheckOfALargeCommit() {
    router.begin().write(NEGATE);
    server.heldWorkerTasks = workerTasks;
    var commit = router.submitCommit();
    var duplicate = probe.submit("INSERT INTO item VALUES (0, -1, NULL)");
    probe.write("UPDATE other SET n = 1");
    assertThat(List.of(commit, duplicate)).noneMatch(CompletableFuture::isDone);

    server.releaseWorker();
    assertThat(server.await(commit)).isInstanceOf(QueryResponse.Written.class);
    assertThat(server.await(duplicate)).isInstanceOf(QueryResponse.Failed.class);
  }

  @ParameterizedTest
  @CsvSource({"1, 9000, 9000, 9000", "9000, 9000, 1, 9000", "1, 5000, 5000, 9999"})
  void aWriteWaitsForLocksWhetherEitherStatementIsLargeOrSmall(
      int firstLockedId, int lastLockedId, int firstWrittenId, int lastWrittenId) {
    String lock =
        "SELECT id FROM item WHERE id BETWEEN %d AND %d FOR UPDATE"
            .formatted(firstLockedId, lastLockedId);
    var locked = router.begin().plan(lock, ReadMode.READ_COMMITTED);
    assertThat(server.await(router.submit(locked))).isInstanceOf(QueryResponse.Rows.class);
    probe.write("UPDATE item SET body = 'free' WHERE id = " + ROW_COUNT);
    var write =
        probe
            .begin()
            .submit(
                "DELETE FROM item WHERE id BETWEEN %d AND %d"
                    .formatted(firstWrittenId, lastWrittenId));
    server.runUntilIdle();
    assertThat(write).isNotDone();

    router.rollBack();
    assertThat(server.await(write)).isInstanceOf(QueryResponse.Written.class);
    probe.rollBack();
    server.runUntilIdle();
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  private CompletableFuture<QueryResponse> submitExpensiveRead() {
    router.write("UPDATE item SET body = '" + "a".repeat(1 << 20) + "' WHERE id = 400");
    server.heldWorkerTasks = workerTasks;
    var response = router.submit("SELECT COUNT(*) FROM item WHERE body LIKE '%b'");
    server.runUntilIdle();
    assertThat(workerTasks).hasSize(1);
    return response;
  }

  private void applyWithoutStoring(CompletableFuture<QueryResponse> write) {
    server.runWithoutCommitting();
    server.log.commitAndConfirm();
    assertThat(write.getNow(null)).isInstanceOf(QueryResponse.Written.class);
    assertThat(isStoring(server)).isTrue();
  }

  private static boolean isStoring(ServerFixture target) {
    return target.context.rows().findTable("item").isBuilding();
  }

  private static List<String> readEnds(RouterFixture reader) {
    var response = reader.submit("SELECT code FROM item WHERE id IN (1, " + ROW_COUNT + ")");
    return reader.decodeRows(response.getNow(null));
  }

  private static void assertNegatedRowCount(ServerFixture target, int expected) {
    RouterFixture reader = new RouterFixture(target);
    assertThat(reader.queryRows(COUNT_NEGATED)).containsExactly("" + expected);
    assertThat(reader.queryRows(COUNT_BY_SCAN)).containsExactly("" + expected);
  }
}
