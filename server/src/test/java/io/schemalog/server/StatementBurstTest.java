package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryResponse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that arrive together must let the event loop poll its sockets between them. */
class StatementBurstTest {
  private static final int STATEMENT_COUNT = 64;

  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY, n INT, body TEXT)");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertRows() {
    router.insertRows("item", STATEMENT_COUNT, "%1$d, 0, '" + "a".repeat(1000) + "'");
    server.runUntilIdle();
  }

  /** Each is true, and is expensive but still runs on the event loop. */
  static List<String> listExpensiveConditions() {
    return List.of(
        "body NOT LIKE '%" + "a".repeat(10) + "b%'", "n IN (0" + ", 123456789".repeat(1500) + ")");
  }

  @ParameterizedTest
  @MethodSource("listExpensiveConditions")
  void expensiveReadsYieldToTheLoop(String condition) {
    var reads = submitBurst(id -> "SELECT id FROM item WHERE id = " + id + " AND " + condition);

    assertThat(reads.stream().filter(CompletableFuture::isDone)).hasSizeBetween(1, 8);
    for (int id = 1; id <= STATEMENT_COUNT; id++) {
      assertThat(router.decodeRows(server.await(reads.get(id - 1)))).containsExactly("" + id);
    }
    server.runUntilIdle();
    assertThat(router.submit("SELECT id FROM item WHERE id = 1 AND " + condition)).isDone();
  }

  @ParameterizedTest
  @MethodSource("listExpensiveConditions")
  void expensiveWritesYieldToTheLoopAndTakeEffectOnce(String condition) {
    List<RouterFixture> transactions =
        IntStream.range(0, STATEMENT_COUNT)
            .mapToObj(_ -> new RouterFixture(server).begin())
            .toList();
    var writes =
        IntStream.rangeClosed(1, STATEMENT_COUNT)
            .mapToObj(id ->
                transactions
                    .get(id - 1)
                    .submit("UPDATE item SET n = n + 1 WHERE id = " + id + " AND " + condition))
            .toList();

    assertThat(writes.stream().filter(CompletableFuture::isDone)).hasSizeBetween(1, 8);
    assertThat(writes).map(server::await).hasOnlyElementsOfType(QueryResponse.Written.class);
    transactions.forEach(RouterFixture::commit);
    assertThat(router.queryRows("SELECT MIN(n), MAX(n) FROM item")).containsExactly("1|1");
  }

  @Test
  void aLongMatchRunsOnTheWorker() {
    server.heldWorkerTasks = new ArrayDeque<>();
    var read =
        router.submit(
            "SELECT id FROM item WHERE id = 1 AND body NOT LIKE '%" + "a".repeat(50) + "b%'");
    server.runUntilIdle();

    assertThat(read).isNotDone();
    server.releaseWorker();
    assertThat(router.decodeRows(server.await(read))).containsExactly("1");
  }

  @Test
  void otherTablesYieldOnlyAfterSeveralWereExpensive() {
    String condition = listExpensiveConditions().getLast();
    for (int id = 0; id <= STATEMENT_COUNT; id++) {
      server.applyDdl("CREATE TABLE other" + id + " (n INT PRIMARY KEY)");
    }
    var _ = submitBurst(_ -> "SELECT n FROM item WHERE " + condition);

    assertThat(router.submit("SELECT n FROM other0 WHERE n = 1")).isDone();
    var reads = submitBurst(id -> "SELECT n FROM other" + id + " WHERE " + condition);
    assertThat(reads.stream().filter(CompletableFuture::isDone)).hasSizeLessThan(32);
    assertThat(reads).map(server::await).hasOnlyElementsOfType(QueryResponse.Rows.class);
  }

  @Test
  void aLinearMatchNeedsNeitherTheWorkerNorALock() {
    RouterFixture holder = new RouterFixture(server).begin();
    holder.write("UPDATE item SET n = 1 WHERE body LIKE '%recalled%'");
    router.write("INSERT INTO item VALUES (0, 0, '" + "a real item ".repeat(4000) + "')");
    server.runUntilIdle();

    assertThat(router.submit("SELECT id FROM item WHERE id = 0 AND body LIKE '%recalled%'"))
        .isDone();
  }

  @Test
  void checksOfLockedConditionsYieldToTheLoop() {
    RouterFixture holder = new RouterFixture(server).begin();
    holder.write("UPDATE item SET n = 1 WHERE n IN (1" + ", 123456789".repeat(1500) + ")");
    server.runUntilIdle();
    var writes =
        IntStream.rangeClosed(1, STATEMENT_COUNT)
            .mapToObj(id ->
                new RouterFixture(server)
                    .begin()
                    .submit("INSERT INTO item VALUES (" + -id + ", 0, '')"))
            .toList();

    assertThat(writes.stream().filter(CompletableFuture::isDone)).hasSizeBetween(1, 8);
    assertThat(writes).map(server::await).hasOnlyElementsOfType(QueryResponse.Written.class);
  }

  @Test
  void aReleasedLockPassesToItsFirstWaiterDuringABurst() {
    String update = "UPDATE item SET n = n + 1 WHERE id = 1";
    RouterFixture owner = new RouterFixture(server).begin();
    owner.write(update);
    var waiter = new RouterFixture(server).begin().submit(update);
    var _ = submitBurst(_ -> "SELECT n FROM item WHERE " + listExpensiveConditions().getLast());

    assertThat(waiter).isNotDone();
    owner.rollBack();
    assertThat(waiter).isCompletedWithValueMatching(QueryResponse.Written.class::isInstance);
  }

  @Test
  void aLockedPatternThatBacktracksAdmitsUnmatchedRows() {
    new RouterFixture(server).begin().write("UPDATE item SET n = 1 WHERE body LIKE '%____-__-__%'");

    assertThat(router.call("INSERT INTO item VALUES (0, 0, '" + "a".repeat(10_000) + "')"))
        .isInstanceOf(QueryResponse.Written.class);
  }

  @Test
  void waitersThatNoLongerMatchYieldToTheLoop() {
    String claim = "UPDATE item SET n = 1 WHERE id = 1 AND " + listExpensiveConditions().getLast();
    RouterFixture owner = new RouterFixture(server).begin();
    owner.write(claim);
    var waiters =
        IntStream.range(0, STATEMENT_COUNT)
            .mapToObj(_ -> new RouterFixture(server).begin().submit(claim))
            .toList();
    server.runUntilIdle();
    assertThat(waiters).noneMatch(CompletableFuture::isDone);
    var _ = owner.submitCommit();

    assertThat(server.context.slices().taskCount()).isPositive();
    assertThat(waiters).map(server::await).hasOnlyElementsOfType(QueryResponse.Written.class);
  }

  @Test
  void lookupsDoNotYield() {
    for (int count = 0; count < 20; count++) {
      assertThat(submitBurst(id -> "SELECT * FROM item WHERE id = " + id))
          .allMatch(CompletableFuture::isDone);
    }
  }

  private List<CompletableFuture<QueryResponse>> submitBurst(IntFunction<String> formatSql) {
    return IntStream.rangeClosed(1, STATEMENT_COUNT)
        .mapToObj(formatSql)
        .map(router::submit)
        .toList();
  }
}
