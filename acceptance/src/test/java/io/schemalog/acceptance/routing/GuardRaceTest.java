package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.routing.ExecutorFixture.Request;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Statements with random plans race with direct DDL that swaps two column names or two tables. Each
 * value names its physical table and column, so the data alone shows a statement that ran on
 * another structure than its plan.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class GuardRaceTest {
  private static final int SWAP_COUNT = Integer.getInteger("guard.swaps", 600);
  private static final int WORKER_COUNT = 6;

  private static ExecutorFixture fixture;

  private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<String> uncertainIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong wrongReadCount = new AtomicLong();
  private final AtomicLong acceptedCount = new AtomicLong();
  private final Semaphore acceptances = new Semaphore(0);
  private volatile boolean isFinished;
  private ConnectionSettings settings = ExecutorFixture.SETTINGS;

  /** One of the four structures that the name {@code live} can have. */
  private record Plan(int table, boolean isSwapped) {
    PlannedTable getVersion() {
      return ExecutorFixture.planTable("live", formatColumns());
    }

    String formatColumns() {
      return "id BIGINT PRIMARY KEY, %s CHAR(8), %s CHAR(8), mark%d INT"
          .formatted(isSwapped ? "b" : "a", isSwapped ? "a" : "b", table);
    }

    String getValue(String column) {
      return table + (column.equals("a") == isSwapped ? ".second" : ".first");
    }

    String formatInsert(String name, long id) {
      return "INSERT INTO %s (id, a, b) VALUES (%d, '%s', '%s')"
          .formatted(name, id, getValue("a"), getValue("b"));
    }
  }

  @BeforeAll
  static void startShard(@TempDir Path directory) throws Exception {
    fixture = new ExecutorFixture(directory, MysqlSslMode.VERIFY_IDENTITY, Settings.DEFAULTS);
  }

  @AfterAll
  static void stopShard() {
    fixture.close();
  }

  /** Under the sentinels' own {@code sql_mode} they cannot fail, as on a server without them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noStatementRunsOnAnotherStructure(boolean hasWorkingSentinels) throws Exception {
    if (!hasWorkingSentinels) {
      settings =
          new ConnectionSettings(
              "shop",
              false,
              List.of("sql_mode = 'ANSI_QUOTES,HIGH_NOT_PRECEDENCE'"),
              Set.of("ANSI_QUOTES", "HIGH_NOT_PRECEDENCE"));
    }
    int swapCount = hasWorkingSentinels ? SWAP_COUNT : SWAP_COUNT / 4;
    runRace(swapCount, true);
    List<String> wrongRows = new ArrayList<>();
    Set<String> storedIds = readRows(wrongRows);
    System.out.printf("%d swaps, %s accepted statements%n", swapCount, acceptedCount);
    assertThat(wrongReadCount).hasValue(0);
    assertThat(wrongRows).isEmpty();
    storedIds.removeAll(uncertainIds);
    assertThat(storedIds).isEqualTo(acknowledgedIds).hasSizeGreaterThan(swapCount / 10);
  }

  @Test
  void raceIsDetectedWithoutTheGuard() throws Exception {
    runRace(20, false);
    assertThat(wrongReadCount).hasPositiveValue();
  }

  private void runRace(int swapCount, boolean isGuarded) throws Exception {
    fixture.executeDirectly("DROP TABLE IF EXISTS live, spare");
    for (int table = 0; table < 2; table++) {
      Plan plan = new Plan(table, false);
      String name = table == 0 ? "live" : "spare";
      fixture.createTable(name, plan.formatColumns());
      fixture.executeDirectly(plan.formatInsert(name, 0));
    }
    fixture.mysql.waitForReplicas();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      List<Future<?>> workers = new ArrayList<>();
      for (int worker = 0; worker < WORKER_COUNT; worker++) {
        SplittableRandom random = new SplittableRandom(worker);
        workers.add(threads.submit(() -> runWorker(random, isGuarded)));
      }
      try {
        swapStructures(session, swapCount);
      } finally {
        isFinished = true;
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
    }
  }

  private void swapStructures(MysqlSession session, int swapCount) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < swapCount; count++) {
      acceptances.drainPermits();
      assertThat(acceptances.tryAcquire(3, 1, TimeUnit.MINUTES)).as("progress").isTrue();
      session.execute(
          random.nextBoolean()
              ? "ALTER TABLE orders.live RENAME COLUMN a TO b, RENAME COLUMN b TO a"
              : "RENAME TABLE orders.live TO orders.moved, orders.spare TO orders.live, orders.moved TO orders.spare");
    }
  }

  private void runWorker(SplittableRandom random, boolean isGuarded) {
    while (!isFinished) {
      Plan plan = new Plan(random.nextInt(2), random.nextBoolean());
      PlannedTable[] tables =
          isGuarded ? new PlannedTable[] {plan.getVersion()} : new PlannedTable[0];
      // Each new text soon becomes its own sentinel, and rarely again after DDL has defeated it.
      Request read =
          new Request(
                  "SELECT a FROM live WHERE id = 0 LIMIT " + (1 + acceptedCount.get() / 400),
                  tables)
              .withSettings(settings);
      long id = fixture.createId();
      Request write = new Request(plan.formatInsert("live", id), tables).withSettings(settings);
      if (random.nextBoolean()) {
        read.asPrepared();
        write.asPrepared();
      }
      switch (random.nextInt(isGuarded ? 5 : 1)) {
        case 0, 1 -> checkRead(plan, read);
        case 2 -> checkRead(plan, read.onReplica());
        case 3 -> recordWrite(id, fixture.execute(write).response());
        default -> {
          boolean isOpen = checkRead(plan, read.inTransaction(id, true));
          if (isOpen && isAccepted(fixture.execute(write.inTransaction(id, false)))) {
            recordWrite(id, fixture.commit(id));
          }
          fixture.sendMessage(new QueryRequest.Rollback(id));
        }
      }
    }
  }

  private boolean checkRead(Plan plan, Request read) {
    ExecutorReply reply = fixture.execute(read);
    boolean isAccepted = isAccepted(reply);
    if (isAccepted && !reply.getValues().equals(List.of(plan.getValue("a")))) {
      wrongReadCount.incrementAndGet();
    }
    return isAccepted;
  }

  private boolean isAccepted(ExecutorReply reply) {
    if (reply.response() instanceof QueryResponse.DefinitionDiffers) {
      return false;
    }
    // A deadlock with waiting DDL, a snapshot that is older than the table, and ceaseless DDL.
    assertThat(reply.getErrorNumber()).as(reply::toString).isIn(0, 1213, 1412, 9001);
    if (reply.getErrorNumber() != 0) {
      return false;
    }
    acceptedCount.incrementAndGet();
    acceptances.release();
    return true;
  }

  private void recordWrite(long id, QueryResponse response) {
    if (response instanceof QueryResponse.Failed failed && !failed.error().error().isRetryable()) {
      uncertainIds.add(Long.toString(id));
    } else if (response instanceof QueryResponse.Written
        || (response instanceof QueryResponse.LastChunk last
            && isAccepted(new ExecutorReply(last, last.content())))) {
      acknowledgedIds.add(Long.toString(id));
    }
  }

  private Set<String> readRows(List<String> wrongRows) throws SQLException {
    Set<String> ids = new HashSet<>();
    try (MysqlSession session = new MysqlSession(fixture.mysql.getPrimary())) {
      for (String name : List.of("live", "spare")) {
        List<List<String>> rows =
            session.queryRows("SELECT * FROM orders." + name + " ORDER BY id");
        for (List<String> row : rows.subList(1, rows.size())) {
          ids.add(row.getFirst());
          if (!row.subList(1, 3).equals(rows.getFirst().subList(1, 3))) {
            wrongRows.add(row.toString());
          }
        }
      }
    }
    return ids;
  }
}
