package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Legal statements that need more than a heap of 128 MB end in a result or a documented error, with
 * no exit and no election. Its tables may take 64 MB.
 */
class MemoryBudgetTest {
  private static final List<NodeName> SERVERS = NodeName.serversOf(0);
  private static final int TABLE_FULL = 1114;
  private static final int OVERLOADED = 9004;
  private static final int LIMIT_EXCEEDED = 9008;

  private static TestCluster cluster;
  private long term;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1, "server_heap=128MB", "ddl_speed=100");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE item (id INT PRIMARY KEY, n INT NOT NULL, body VARCHAR(3000))");
    term = getTerm();
  }

  @AfterEach
  void dropTable() throws SQLException {
    assertNoExitOrElection();
    execute("DROP TABLE item");
  }

  @Test
  void refusesDefaultThatRowsCouldNotHold() throws SQLException {
    insertRows(100_000, "''");
    assertRefused(TABLE_FULL, () -> addColumnWithDefault(4000));
    execute("ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)");
    assertThat(queryValue("SELECT COUNT(*) FROM item")).isEqualTo("100000");
  }

  @Test
  void largestDefaultSurvivesUpdatesRekeyingCheckpointAndRestart() throws SQLException {
    insertRows(20_000, "''");
    assertRefused(TABLE_FULL, () -> addColumnWithDefault(3200));
    addColumnWithDefault(2800);
    execute("ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)");
    // The log of these updates is longer than the interval between checkpoints.
    updateAllRows(20_000, 500, "body = 'updated'");
    assertNoExitOrElection();
    cluster.getNodes().killAll();
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
    term = getTerm();
    assertThat(queryValue("SELECT COUNT(*) FROM item WHERE body = 'updated' AND extra LIKE 'x%'"))
        .isEqualTo("20000");
  }

  @Test
  void refusesGrowingUpdatesUntilRowsAreDeleted() throws SQLException {
    insertRows(60_000, "''");
    String assignment = "body = " + createLiteral(3000);
    assertRefused(TABLE_FULL, () -> updateAllRows(60_000, 500, assignment));
    execute("UPDATE item SET n = 0 WHERE id = 1");
    execute("DELETE FROM item WHERE id <= 1000");
    execute("UPDATE item SET " + assignment + " WHERE id > 59500");
    assertThat(queryValue("SELECT COUNT(*) FROM item")).isEqualTo("59000");
  }

  @Test
  void refusesIndexesAndTypeChangesThatDoNotFit() throws SQLException {
    execute("ALTER TABLE item MODIFY body VARCHAR(700)");
    insertRows(70_000, createLiteral(650));
    assertRefused(
        TABLE_FULL, () -> execute("ALTER TABLE item ADD KEY (body), ADD KEY (n, body(600))"));
    assertRefused(TABLE_FULL, () -> execute("ALTER TABLE item MODIFY n BINARY(255) NOT NULL"));
    execute("ALTER TABLE item ADD KEY (n)");
    assertThat(queryValue("SELECT id FROM item WHERE n = 69999")).isEqualTo("69999");
  }

  @Test
  void droppedColumnsAndTablesMakeRoomAtOnce() throws SQLException {
    for (int round = 0; round < 3; round++) {
      insertRows(20_000, createLiteral(3000));
      execute("ALTER TABLE item DROP body");
      execute("ALTER TABLE item ADD body VARCHAR(3000)");
      updateAllRows(20_000, 500, "body = " + createLiteral(3000));
      execute("TRUNCATE item");
    }
  }

  @Test
  void concurrentLargeReadsSucceedOrAreRetryable() throws Exception {
    insertRows(20_000, createLiteral(3000));
    Callable<Integer> read =
        () -> {
          try {
            return cluster.queryRows("orders", "SELECT * FROM item LIMIT 1300").size();
          } catch (SQLException e) {
            return e.getErrorCode();
          }
        };
    List<Integer> outcomes = new ArrayList<>();
    try (ExecutorService clients = Executors.newFixedThreadPool(64)) {
      for (Future<Integer> outcome : clients.invokeAll(Collections.nCopies(256, read))) {
        outcomes.add(outcome.get());
      }
    }
    assertThat(outcomes).contains(1300).isSubsetOf(1300, OVERLOADED);
  }

  @Test
  void refusesRequestsAndIndexEntriesBeyondTheWorkingMemory() throws SQLException {
    assertRefused(
        LIMIT_EXCEEDED, () -> execute("DELETE FROM item WHERE body = " + createLiteral(15 << 20)));
    execute(
        IntStream.range(640, 700)
            .mapToObj(length -> "ADD KEY (body(" + length + "))")
            .collect(Collectors.joining(", ", "ALTER TABLE item ", "")));
    assertRefused(LIMIT_EXCEEDED, () -> insertRange(1, 4000, createLiteral(700)));
    assertThat(queryValue("SELECT COUNT(*) FROM item")).isEqualTo("0");
  }

  @Test
  void refusesLargeDocumentsAndDefinitionsOnFullShard() throws SQLException {
    execute("ALTER TABLE item ADD document JSON");
    insertRows(21_000, createLiteral(3000));
    String document = "'[" + "{\"b\":1,\"a\":1e14},".repeat(160_000) + "1]'";
    assertRefused(
        LIMIT_EXCEEDED, () -> execute("UPDATE item SET document = " + document + " WHERE id = 1"));
    for (int length : new int[] {3 << 20, 6 << 20, 15 << 20}) {
      assertRefused(
          LIMIT_EXCEEDED,
          () ->
              execute(
                  "ALTER TABLE item ADD extra LONGTEXT DEFAULT (" + createLiteral(length) + ")"));
    }
  }

  @Test
  void openTransactionsCannotExhaustTheHeapOrPreventDeletes() throws SQLException {
    insertRows(20_000, createLiteral(3000));
    List<Connection> transactions = new ArrayList<>();
    for (int index = 0; index < 35; index++) {
      transactions.add(beginReadTransaction());
    }
    assertRefused(
        OVERLOADED,
        () -> {
          for (int index = 0; index < transactions.size(); index++) {
            try (Statement statement = transactions.get(index).createStatement()) {
              statement.execute(
                  "UPDATE item SET n = 0 WHERE id > %d LIMIT 500".formatted(500 * index));
            }
          }
        });
    execute("DELETE FROM item WHERE id > 19000");
    for (Connection transaction : transactions) {
      transaction.close();
    }
    assertThat(queryValue("SELECT COUNT(*) FROM item WHERE n > 0")).isEqualTo("19000");
  }

  @Test
  void abortsOldestTransactionSnapshot() throws SQLException {
    insertRows(13_000, createLiteral(3000));
    List<Connection> transactions = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      transactions.add(beginReadTransaction());
      updateAllRows(13_000, 500, "n = n + 1");
    }
    transactions.add(beginReadTransaction());
    updateAllRows(1000, 500, "n = n + 1");
    String query = "SELECT n FROM item WHERE id = 1";
    assertRefused(OVERLOADED, () -> TestCluster.queryRows(transactions.getFirst(), query));
    assertThat(TestCluster.queryRows(transactions.getLast(), query)).containsExactly("4");
    for (Connection transaction : transactions) {
      transaction.close();
    }
  }

  @Test
  void abortsSnapshotsOfStalledStreamReaders() throws Exception {
    insertRows(13_000, createLiteral(3000));
    List<Process> readers = new ArrayList<>();
    try {
      for (int round = 0; round < 3; round++) {
        Process reader =
            new ProcessBuilder(cluster.createCommand("stream", "--from", "snapshot"))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        readers.add(reader);
        // The reader stalls once the pipe is full.
        assertThat(reader.getInputStream().readNBytes(20_000)).hasSize(20_000);
        updateAllRows(13_000, 500, "n = n + 1");
      }
      waitUntilReplicasAreCurrent();
    } finally {
      readers.forEach(Process::destroyForcibly);
    }
    assertThat(queryValue("SELECT n FROM item WHERE id = 1")).isEqualTo("4");
  }

  @Test
  void fullReplicaRestoresCheckpointOfFullPrimary() throws SQLException {
    insertRows(21_500, createLiteral(3000));
    waitUntilReplicasAreCurrent();
    NodeName replica = cluster.findReplicas(0).getFirst();
    cluster.getNodes().pause(replica);
    try {
      updateAllRows(20_000, 500, "n = n + 1");
      execute("ALTER TABLE item ALTER n SET DEFAULT 1");
      String position = queryValue("SHOW SHARD VERSIONS").split("\\|", -1)[1];
      cluster.runCommand("prune", "--through", position).requireSuccess();
      NodeName primary = cluster.findPrimary(0);
      TestCluster.waitUntil(
          "the primary has deleted the log",
          () ->
              cluster.getControl().getStatuses(List.of(primary)).get(primary).logBytes()
                  < 40 << 20);
    } finally {
      cluster.getNodes().resume(replica);
    }
    waitUntilReplicasAreCurrent();
    assertThat(cluster.getNodes().getLogFile(replica))
        .content()
        .contains("Downloaded the checkpoint");
  }

  private void assertNoExitOrElection() {
    waitUntilReplicasAreCurrent();
    assertThat(getTerm()).as("term").isEqualTo(term);
  }

  private static void waitUntilReplicasAreCurrent() {
    TestCluster.waitUntil(
        "all servers have applied the same entries",
        () -> {
          cluster.getNodes().requireRunning(SERVERS);
          var statuses = cluster.getControl().getStatuses(SERVERS).values();
          return statuses.size() == SERVERS.size()
              && statuses.stream().map(status -> status.appliedPosition()).distinct().count() == 1;
        });
  }

  private static long getTerm() {
    NodeName primary = cluster.findPrimary(0);
    return cluster.getControl().getStatuses(List.of(primary)).get(primary).term();
  }

  private static Connection beginReadTransaction() throws SQLException {
    Connection connection = cluster.connect("orders");
    connection.setAutoCommit(false);
    assertThat(TestCluster.queryRows(connection, "SELECT id FROM item WHERE id = 1")).hasSize(1);
    return connection;
  }

  private static void addColumnWithDefault(int length) throws SQLException {
    execute("ALTER TABLE item ADD extra VARCHAR(4000) DEFAULT " + createLiteral(length));
  }

  private static void insertRows(int rowCount, String body) throws SQLException {
    int batchSize = body.length() < 100 ? 5000 : 500;
    for (int firstId = 1; firstId <= rowCount; firstId += batchSize) {
      insertRange(firstId, batchSize, body);
    }
  }

  private static void insertRange(int firstId, int rowCount, String body) throws SQLException {
    execute(
        IntStream.range(firstId, firstId + rowCount)
            .mapToObj(id -> "(" + id + "," + id + "," + body + ")")
            .collect(Collectors.joining(",", "INSERT INTO item (id, n, body) VALUES ", "")));
  }

  private static void updateAllRows(int rowCount, int batchSize, String assignment)
      throws SQLException {
    cluster.execute(
        "orders",
        IntStream.iterate(0, id -> id < rowCount, id -> id + batchSize)
            .mapToObj(id ->
                "UPDATE item SET %s WHERE id > %d AND id <= %d"
                    .formatted(assignment, id, id + batchSize))
            .toArray(String[]::new));
  }

  private static String createLiteral(int length) {
    return "'" + "x".repeat(length) + "'";
  }

  private static void execute(String sql) throws SQLException {
    cluster.execute("orders", sql);
  }

  private static String queryValue(String sql) throws SQLException {
    return cluster.queryRows("orders", sql).getFirst();
  }

  private static void assertRefused(int expectedErrorNumber, ThrowingCallable statement) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(statement)
        .satisfies(error ->
            assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(expectedErrorNumber));
  }
}
