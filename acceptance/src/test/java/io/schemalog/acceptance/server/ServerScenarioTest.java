package io.schemalog.acceptance.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Schema changes, transactions and failovers on real processes, through Connector/J. */
class ServerScenarioTest {
  private static final int MAX_TABLES = 500;
  private static final String SHARD = "orders:0";

  private static TestCluster cluster;
  private static ShardDdl ddl;

  /** One client's statements, repeated until the test stops it. */
  private interface Iteration {
    void run(Statement statement, int number) throws SQLException;
  }

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1, "max_tables=" + MAX_TABLES);
    ddl = new ShardDdl(cluster.getControl());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void changeOfDisconnectedClientIsWhollySavedAndItsStatusSaysSo() throws Exception {
    createFilledTable("orphan", 100_000);
    SchemaChange change =
        ddl.resolve("orphaned", "ALTER TABLE orphan ADD UNIQUE (code, id), ADD first_note INT");
    NodeName primary = cluster.findPrimary(0);
    try (NettyEventLoop client =
        NettyEventLoop.start(cluster.getDirectory(), Credential.ADMIN, "client")) {
      new RpcClient<>(client, ControlRequest.PROTOCOL)
          .call(
              primary,
              ControlRequest.ApplySchemaChanges.of(0, List.of(change)),
              Duration.ofMinutes(1));
      TestCluster.waitUntil(
          "the change has arrived",
          () -> !(ddl.getStatus("orphaned") instanceof ChangeOutcome.Absent));
    }
    cluster.execute(SHARD, "ALTER TABLE orphan ADD second_note INT");

    List<HistoryItem> history = ddl.getHistory(primary, "orphan");
    assertThat(history).hasSize(3);
    assertThat(ddl.getStatus("orphaned"))
        .isEqualTo(new ChangeOutcome.Saved(history.get(1).position()));
    assertThat(cluster.queryRows(SHARD, "SHOW CREATE TABLE orphan").getFirst())
        .contains("UNIQUE KEY", "first_note", "second_note");
  }

  @Test
  void tableBeyondLimitIsRefusedAndNewPrimaryHasAllOthers() throws Exception {
    int freeCount = MAX_TABLES - cluster.queryRows(SHARD, "SHOW TABLES").size();
    List<String> names =
        IntStream.range(0, freeCount).mapToObj(number -> "filler" + number).toList();
    assertThat(
            ddl.apply(
                names.stream()
                    .map(
                        name -> ddl.resolve(name, "CREATE TABLE " + name + " (id INT PRIMARY KEY)"))
                    .toList()))
        .allMatch(ChangeOutcome.Saved.class::isInstance);
    assertThatThrownBy(() -> cluster.execute(SHARD, "CREATE TABLE excess (id INT PRIMARY KEY)"))
        .hasMessageContaining("limit of " + MAX_TABLES + " tables");

    NodeName primary = cluster.findPrimary(0);
    cluster.getNodes().kill(primary);
    assertThat(cluster.queryRows(SHARD, "SELECT COUNT(*) FROM " + names.getLast()))
        .containsExactly("0");
    assertThat(
            cluster
                .getControl()
                .callLeader(
                    0, new ControlRequest.DescribeTables(names), ControlResponse.Tables.class)
                .tables())
        .hasSize(freeCount);
    restart(primary);
    cluster.execute(SHARD, "DROP TABLE " + String.join(", ", names));
  }

  /** The delay is measured by a benchmark. */
  @Test
  void newStatementShapesSucceedWhileFiftyOtherTablesChange() throws Exception {
    List<String> names = IntStream.range(0, 50).mapToObj(number -> "altered" + number).toList();
    cluster.execute(
        "orders",
        names.stream()
            .map(name -> "CREATE TABLE " + name + " (id INT PRIMARY KEY)")
            .toArray(String[]::new));
    createFilledTable("steady", 100);
    runClientsDuring(
        2,
        (statement, number) ->
            assertThat(
                    TestCluster.queryRows(
                        statement.getConnection(),
                        "SELECT code AS alias" + number + " FROM steady WHERE code = 7"))
                .containsExactly("7"),
        () -> {
          try (ExecutorService executor = Executors.newFixedThreadPool(10)) {
            for (Future<Object> change :
                executor.invokeAll(
                    names.stream()
                        .<Callable<Object>>map(name ->
                            () -> {
                              cluster.execute("orders", "ALTER TABLE " + name + " ADD note INT");
                              return name;
                            })
                        .toList())) {
              change.get();
            }
          }
          return null;
        });
    assertThat(cluster.queryRows("orders", "SELECT note FROM altered49")).isEmpty();
  }

  @Test
  void rowWrittenDuringValidationFailsChange() throws Exception {
    createFilledTable("checked", 200_000);
    SchemaChange change = ddl.resolve("violated", "ALTER TABLE checked MODIFY code INT NOT NULL");
    CompletableFuture<List<ChangeOutcome>> outcomes;
    boolean written;
    try (Connection connection = cluster.connect(SHARD);
        Statement statement = connection.createStatement()) {
      outcomes = CompletableFuture.supplyAsync(() -> ddl.apply(List.of(change)));
      TestCluster.waitUntil(
          "the change has arrived",
          () -> !(ddl.getStatus("violated") instanceof ChangeOutcome.Absent));
      try {
        written =
            statement.executeUpdate(
                    "UPDATE checked SET code = NULL WHERE id = " + findKeys(1).getFirst())
                == 1;
      } catch (SQLIntegrityConstraintViolationException _) {
        written = false;
      }
    }
    // The scan takes far longer than the write, but either order must leave a consistent table.
    assertThat(outcomes.get())
        .singleElement()
        .isInstanceOf(written ? ChangeOutcome.Rejected.class : ChangeOutcome.Saved.class);
    assertThat(cluster.queryRows(SHARD, "SELECT COUNT(*) FROM checked WHERE code IS NULL"))
        .containsExactly(written ? "1" : "0");
    assertThat(ddl.getHistory(cluster.findPrimary(0), "checked")).hasSize(written ? 1 : 2);
  }

  @Test
  void transfersBetweenHotRowsLoseNothingAcrossKillOfPrimary() throws Exception {
    createFilledTable("account", 2);
    List<Long> keys = findKeys(2);
    AtomicInteger commitCount = new AtomicInteger();
    runClientsDuring(
        8,
        (statement, number) -> {
          try {
            statement.execute("BEGIN");
            String read =
                "SELECT code FROM account WHERE id = "
                    + keys.get(0)
                    + (number % 2 == 0 ? " FOR UPDATE" : "");
            int balance =
                Integer.parseInt(TestCluster.queryRows(statement.getConnection(), read).getFirst());
            statement.execute(
                "UPDATE account SET code = " + (balance + 1) + " WHERE id = " + keys.get(0));
            statement.execute("UPDATE account SET code = code - 1 WHERE id = " + keys.get(1));
            statement.execute("COMMIT");
            commitCount.incrementAndGet();
          } catch (SQLException e) {
            assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
          }
        },
        () -> {
          NodeName primary = cluster.findPrimary(0);
          cluster.getNodes().kill(primary);
          restart(primary);
          return null;
        });
    assertThat(commitCount).hasPositiveValue();
    assertThat(cluster.queryRows(SHARD, "SELECT code FROM account ORDER BY id"))
        .containsExactly("" + (1 + commitCount.get()), "" + (2 - commitCount.get()));
  }

  @Test
  void concurrentReadsOfLargeValueAllSucceed() throws Exception {
    int length = 8 << 20;
    cluster.execute(
        SHARD,
        "CREATE TABLE document (id BIGINT PRIMARY KEY, body LONGTEXT)",
        "INSERT INTO document VALUES ("
            + findKeys(1).getFirst()
            + ", '"
            + "x".repeat(length)
            + "')");
    Callable<Integer> read =
        () -> cluster.queryRows(SHARD, "SELECT body FROM document").getFirst().length();
    try (ExecutorService executor = Executors.newFixedThreadPool(30)) {
      for (Future<Integer> result : executor.invokeAll(Collections.nCopies(30, read))) {
        assertThat(result.get()).isEqualTo(length);
      }
    }
  }

  @Test
  void stoppingPrimaryFailsNoStatementOrTransaction() throws Exception {
    createFilledTable("counter", 1);
    String increment = "UPDATE counter SET code = code + 1 WHERE id = " + findKeys(1).getFirst();
    int iterationCount =
        runClientsDuring(
            4,
            (statement, number) -> {
              for (String sql :
                  number % 2 == 0
                      ? List.of(increment, "SELECT * FROM counter")
                      : List.of("BEGIN", increment, "COMMIT")) {
                statement.execute(sql);
              }
            },
            () -> {
              NodeName primary = cluster.findPrimary(0);
              cluster.getNodes().stop(primary);
              restart(primary);
              return null;
            });
    assertThat(cluster.queryRows(SHARD, "SELECT code FROM counter"))
        .containsExactly("" + (1 + iterationCount));
  }

  /** Runs clients from before {@code action} until after it, and returns their iteration count. */
  private static int runClientsDuring(int clientCount, Iteration iteration, Callable<?> action)
      throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    AtomicInteger startedCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
      List<Future<Object>> clients =
          Stream.generate(() ->
                  executor.<Object>submit(() -> {
                    try (Connection connection = cluster.connect(SHARD);
                        Statement statement = connection.createStatement()) {
                      while (!stopped.get()) {
                        iteration.run(statement, startedCount.getAndIncrement());
                      }
                    }
                    return null;
                  }))
              .limit(clientCount)
              .toList();
      try {
        TestCluster.waitUntil(
            "the clients run",
            () -> startedCount.get() > 100 || clients.stream().anyMatch(Future::isDone));
        action.call();
        int countAfterAction = startedCount.get();
        TestCluster.waitUntil(
            "the clients continue",
            () ->
                startedCount.get() > countAfterAction + 100
                    || clients.stream().anyMatch(Future::isDone));
      } finally {
        stopped.set(true);
      }
      for (Future<Object> client : clients) {
        client.get();
      }
    }
    return startedCount.get();
  }

  private static void restart(NodeName server) {
    cluster.getNodes().start(server);
    cluster.waitUntilServing();
  }

  /** Creates a table on shard 0 whose rows have the codes 1 to {@code rowCount}, in key order. */
  private static void createFilledTable(String name, int rowCount) throws SQLException {
    List<String> statements =
        new ArrayList<>(List.of("CREATE TABLE " + name + " (id BIGINT PRIMARY KEY, code INT)"));
    List<Long> keys = findKeys(rowCount);
    for (int first = 0; first < rowCount; first += 5_000) {
      statements.add(
          IntStream.range(first, Math.min(first + 5_000, rowCount))
              .mapToObj(index -> "(" + keys.get(index) + "," + (index + 1) + ")")
              .collect(Collectors.joining(",", "INSERT INTO " + name + " VALUES ", "")));
    }
    cluster.execute(SHARD, statements.toArray(String[]::new));
  }

  /** Returns the lowest positive keys that belong to shard 0. */
  private static List<Long> findKeys(int count) {
    return LongStream.of(ShardKeys.findKeys(2, 0, count)).boxed().toList();
  }
}
