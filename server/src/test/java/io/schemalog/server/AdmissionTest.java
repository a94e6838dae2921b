package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server queues and refuses. A step of 128 rows counts as 10 µs on the stepped clock. */
class AdmissionTest {
  private static final int ROW_COUNT = 60_000;
  private static final String SCAN = "SELECT COUNT(*) FROM item WHERE n = 0";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, n INT)",
          "CREATE TABLE other (id INT PRIMARY KEY, n INT)");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertRows() {
    for (String table : List.of("item", "other")) {
      router.insertRows(table, ROW_COUNT, "%1$d, 0");
      router.queryRows(SCAN.replace("item", table));
    }
  }

  @Test
  void scansOfOneTableFinishOneAfterAnother() {
    int iterationCount = countIterations(router.submit(SCAN));
    var scans = submitRepeatedly(SCAN, 8);

    for (var scan : scans) {
      assertThat(countIterations(scan)).isBetween(iterationCount - 2, iterationCount + 2);
      assertThat(router.decodeRows(scan.join())).containsExactly("" + ROW_COUNT);
    }
  }

  @Test
  void lookupsCheaperScansAndOtherTablesDoNotWaitBehindScans() {
    var scans = submitRepeatedly(SCAN, 50);
    server.loop.runIteration();

    assertThat(router.submit("SELECT n FROM item WHERE id = 7")).isDone();
    countIterations(router.submit("SELECT COUNT(*) FROM item WHERE id < 2000"));
    assertThat(scans).noneMatch(CompletableFuture::isDone);
    countIterations(router.submit(SCAN.replace("item", "other")));
    assertThat(scans.stream().filter(CompletableFuture::isDone)).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void burstOfScansWaitsLongerThanASecond() {
    var scans = submitRepeatedly(SCAN, 17);
    server.loop.runIteration();
    server.loop.advanceClock(Duration.ofSeconds(5));
    server.runUntilIdle();

    assertThat(scans).allMatch(scan -> scan.getNow(null) instanceof QueryResponse.Rows);
  }

  @Test
  void waitingScansAreRefusedWithinASecondAndTheRunningOneFinishes() {
    var scans = submitRepeatedly(SCAN, 18);
    server.loop.runIteration();
    server.loop.advanceClock(Duration.ofMillis(900));
    server.runUntilIdle();

    assertThat(scans.getFirst().join()).isInstanceOf(QueryResponse.Rows.class);
    assertThat(scans.subList(1, 18)).allMatch(AdmissionTest::isRefused);
  }

  @Test
  void aFullQueueRefusesAtOnce() {
    var scans = submitRepeatedly(SCAN, 1030);
    for (int count = 0; count < 20; count++) {
      server.loop.runIteration();
    }

    assertThat(scans.getLast()).matches(AdmissionTest::isRefused);
    assertThat(scans.get(1000)).isNotDone();
  }

  @Test
  void cancelledScansLeaveTheQueue() {
    List<QueryRequest.Execute> requests =
        Stream.generate(() -> router.plan(SCAN)).limit(3).toList();
    var scans = requests.stream().map(router::submit).toList();
    server.loop.runIteration();
    router.cancel(requests.get(1));
    router.cancel(requests.get(0));
    server.loop.runIteration();

    assertThat(scans.subList(0, 2)).allMatch(AdmissionTest::isRefused);
    assertThat(router.decodeRows(server.await(scans.get(2)))).containsExactly("" + ROW_COUNT);
  }

  @Test
  void aScanningWriteDoesNotStartTooNearItsDeadline() {
    String update = "UPDATE item SET n = 1 WHERE n = 2";
    router.write(update);
    var writes = submitRepeatedly(update, 3);
    server.loop.advanceClock(Duration.ofMillis(8_997));
    server.runUntilIdle();

    assertThat(writes.getFirst().join()).isInstanceOf(QueryResponse.Written.class);
    assertThat(writes.subList(1, 3)).allMatch(AdmissionTest::isRefused);
  }

  @Test
  void aWriteThatHasWaitedPastItsDeadlineHasNoEffect() {
    server.heldWorkerTasks = new ArrayDeque<>();
    var slow =
        router.submit(
            "UPDATE item SET n = 1 WHERE id IN (1" + ", 123456789012345".repeat(9000) + ")");
    var late = router.submit("UPDATE item SET n = 2 WHERE id = 2");
    server.runUntilIdle();
    server.loop.advanceClock(Duration.ofSeconds(11));
    server.releaseWorker();
    server.runUntilIdle();

    assertThat(List.of(slow, late)).allMatch(AdmissionTest::isRefused);
    assertThat(router.queryRows(SCAN)).containsExactly("" + ROW_COUNT);
  }

  @Test
  void theWaitersOfOneRowAreBounded() {
    RouterFixture owner = new RouterFixture(server).begin();
    owner.queryRows("SELECT n FROM item WHERE id = 1 FOR UPDATE");
    var writes = submitRepeatedly("UPDATE item SET n = n + 1 WHERE id = 1", 300);

    assertThat(writes.subList(256, 300)).allMatch(AdmissionTest::isRefused);
    router.write("UPDATE item SET n = 5 WHERE id = 2");
    owner.commit();
    server.runUntilIdle();
    assertThat(router.queryRows("SELECT n FROM item WHERE id = 1")).containsExactly("256");
  }

  @Test
  void aReadThatIsAnsweredByDatagramReleasesItsRequest() {
    router.setUsesDatagrams();
    QueryRequest.Execute read =
        router.plan("SELECT n FROM item WHERE id IN (1" + ", 123456789012345".repeat(80) + ")");

    assertThat(router.decodeRows(server.await(router.submitWitnessed(read, server.log.term()))))
        .containsExactly("0");
    assertThat(server.context.memory().getReservedBytes()).isZero();
  }

  private List<CompletableFuture<QueryResponse>> submitRepeatedly(String sql, int count) {
    return Stream.generate(() -> router.submit(sql)).limit(count).toList();
  }

  private int countIterations(CompletableFuture<QueryResponse> response) {
    int count = 0;
    for (; !response.isDone(); count++) {
      assertThat(server.loop.runIteration()).isTrue();
    }
    return count;
  }

  private static boolean isRefused(CompletableFuture<QueryResponse> response) {
    return switch (response.getNow(null)) {
      case QueryResponse.Failed failed -> failed.error().error() == SqlError.OVERLOADED;
      case QueryResponse.RolledBack rolledBack -> rolledBack.error().error() == SqlError.OVERLOADED;
      case null, default -> false;
    };
  }
}
