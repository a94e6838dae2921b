package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.rpc.Futures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frameworks and other clients of two routers with the default transaction mode. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DefaultModeTest {
  /** Exceeds the timeout of idle transactions by several of its checks. */
  private static final Duration IDLE_TIME = QueryRequest.TRANSACTION_IDLE_TIMEOUT.plusSeconds(10);

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  /** Holds a named lock, and is idle during the other tests. */
  private static Connection lockHolder;

  private static long lockNanos;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = ShardedApplicationsTest.createFleet(directory).withRouterCount(2);
    fleet.start(
        "CREATE TABLE ticket (id INT PRIMARY KEY, seller_id INT, title VARCHAR(20))",
        "CREATE TABLE event (id INT AUTO_INCREMENT PRIMARY KEY, seller_id INT)",
        "CREATE TABLE digit (seller_id INT PRIMARY KEY)",
        "CREATE TABLE job (seller_id INT)",
        "SET GLOBAL auto_increment_increment = 2");
    fleet.executeOnShard(1, "SET GLOBAL auto_increment_offset = 2");
    lockHolder = fleet.connect("orders");
    assertThat(queryRows(lockHolder, "SELECT GET_LOCK('job', 0)")).containsExactly("1");
    lockNanos = System.nanoTime();
  }

  @AfterAll
  static void stopFleet() throws SQLException {
    try (RoutedFleet _ = fleet) {
      lockHolder.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DJANGO, python3, django_shop.py, 300",
    "RAILS, ruby, rails_shop.rb, 150",
    "ALEMBIC, python3, sqlalchemy_shop.py, 40"
  })
  void frameworkMigratesAndRunsWithoutARefusal(
      ExternalTool tool,
      String interpreter,
      String script,
      int minStatementCount,
      @TempDir Path project)
      throws Exception {
    tool.require();
    assertThat(ShardedApplicationsTest.runScript(fleet, interpreter, script, project, "single"))
        .isGreaterThan(minStatementCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeByPrimaryKeyRunsOnTheShardOfItsRow(boolean isPrepared) throws SQLException {
    resetTickets();
    try (Connection connection = fleet.connect("orders", "useServerPrepStmts=" + isPrepared);
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE ticket t SET title = ? WHERE title <> ? AND t.id = ?")) {
      for (int id : List.of(10, 11, 99)) {
        update.setString(1, "new" + id);
        update.setString(2, "other");
        update.setInt(3, id);
        assertThat(update.executeUpdate()).isEqualTo(id == 99 ? 0 : 1);
      }
      assertThat(execute(connection, "UPDATE ticket SET seller_id = 3 WHERE id = 11")).isOne();
      assertThat(execute(connection, "UPDATE ticket SET title = 'none' WHERE title IS NULL"))
          .isOne();
      assertThat(execute(connection, "DELETE FROM ticket WHERE id IN (12, 99)")).isOne();
      assertThat(queryRows(connection, "SELECT * FROM ticket ORDER BY id"))
          .containsExactly("10|0|new10", "11|3|new11", "13|1|none");
    }
  }

  @Test
  void writeByANegativePrimaryKeyRunsOnTheShardOfItsRow() throws SQLException {
    resetTickets();
    fleet.executeOnShard(1, "INSERT INTO ticket VALUES (-10, 1, 'negative')");
    try (Connection connection = fleet.connect("orders")) {
      assertThat(execute(connection, "UPDATE ticket SET title = '' WHERE id = -10")).isOne();
      assertThat(execute(connection, "DELETE FROM ticket WHERE id IN (-12, -(10))")).isOne();
    }
  }

  @Test
  void writeThatWouldChangeASecondShardHasNoEffect() throws SQLException {
    resetTickets();
    fleet.executeOnShard(0, "INSERT INTO ticket VALUES (13, 0, NULL)");
    try (Connection connection = fleet.connect("orders")) {
      List<String> rows = queryRows(connection, "SELECT * FROM ticket ORDER BY id, seller_id");
      assertError(connection, "DELETE FROM ticket WHERE id IN (10, 11)", 9006, "shards [0, 1]");
      assertError(connection, "DELETE FROM ticket WHERE id = 13", 9006, "shards [0, 1]");
      assertError(
          connection, "UPDATE ticket SET title = '' WHERE title IS NULL", 9006, "shards [0, 1]");
      assertError(connection, "UPDATE ticket SET seller_id = 1 WHERE id = 10", 9006, "move rows");
      assertError(connection, "DELETE FROM ticket WHERE id = 10 OR id = 11", 9006, "spans shards");
      assertError(connection, "DELETE FROM ticket WHERE title = 'a'", 9006, "spans shards");
      execute(connection, "BEGIN", "INSERT INTO ticket VALUES (15, 1, 'own')");
      assertError(connection, "DELETE FROM ticket WHERE id = 10", 9006, "shard 1");
      assertError(connection, "DELETE FROM ticket WHERE id IN (10, 15)", 9006, "shard 1");
      assertError(connection, "UPDATE ticket SET seller_id = 0 WHERE id = 15", 9006, "shard 1");
      assertThat(execute(connection, "DELETE FROM ticket WHERE id = 15")).isOne();
      execute(connection, "COMMIT");
      assertThat(queryRows(connection, "SELECT * FROM ticket ORDER BY id, seller_id"))
          .isEqualTo(rows);
    }
  }

  @Test
  void writeByPrimaryKeyFindsARowAfterItsSnapshotAndLocksNoOtherShard() throws SQLException {
    resetTickets();
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN");
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM ticket")).containsExactly("4");
      fleet.executeOnShard(1, "INSERT INTO ticket VALUES (21, 1, 'late')");
      assertThat(execute(connection, "UPDATE ticket SET title = 'seen' WHERE id = 21")).isOne();
      fleet.executeOnShard(
          0, "SET innodb_lock_wait_timeout = 1", "INSERT INTO ticket VALUES (22, 0, '')");
      execute(connection, "ROLLBACK");
      assertThat(fleet.queryDirectly(1, "SELECT title FROM ticket WHERE id = 21"))
          .containsExactly("late");
    }
  }

  @Test
  void twoRoutersRepeatNoGeneratedId() throws Exception {
    List<Callable<List<String>>> clients =
        IntStream.range(0, 8)
            .<Callable<List<String>>>mapToObj(client -> () -> insertEvents(client % 2, client / 2))
            .toList();
    List<String> events = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection connection = fleet.connect("orders")) {
      for (Future<List<String>> client : threads.invokeAll(clients)) {
        events.addAll(client.get());
      }
      assertThat(queryRows(connection, "SELECT id, seller_id FROM event"))
          .containsExactlyInAnyOrderElementsOf(events);
      assertThat(queryRows(connection, "SELECT COUNT(DISTINCT id) FROM event"))
          .containsExactly("200");
    }
  }

  @Test
  void metadataQueriesOnALockedTableAreBoundedAndLeaveConnectionsForOthers() throws Exception {
    String waiterQuery =
        "SELECT COUNT(*) FROM information_schema.processlist WHERE user <> 'root' AND state LIKE '%metadata lock'";
    fleet.migrate("CREATE TABLE local_stock (id INT)", "CREATE TABLE local_zone (id INT)");
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection renamer = fleet.connectDirectly(0);
        Connection blocker = fleet.connectDirectly(0);
        Connection other = fleet.connect("orders:0")) {
      // Only an exclusive lock blocks metadata queries. The RENAME has it while it waits for a
      // second.
      execute(blocker, "BEGIN", "SELECT * FROM local_zone");
      Future<Integer> rename =
          threads.submit(() ->
              execute(
                  renamer,
                  "RENAME TABLE local_stock TO local_spare, local_spare TO local_stock, local_zone TO local_area"));
      SqlAssertions.waitUntil(
          () -> queryRows(blocker, waiterQuery.replace("<>", "=")).equals(List.of("1")));
      List<Future<String>> queries = new ArrayList<>();
      for (int count = 0; count < 60; count++) {
        for (String sql :
            List.of("SHOW CREATE TABLE local_stock", "DESCRIBE local_stock", "TABLE local_stock")) {
          queries.add(
              threads.submit(() -> {
                try (Connection connection = fleet.connect("orders")) {
                  return SessionPair.executeText(connection, sql);
                }
              }));
        }
      }
      SqlAssertions.waitUntil(() -> {
        assertThat(Integer.parseInt(queryRows(blocker, waiterQuery).getFirst())).isLessThan(64);
        assertThat(queryRows(other, "SELECT COUNT(*) FROM job WHERE seller_id = 0"))
            .containsExactly("0");
        assertThat(queryRows(other, "DESCRIBE local_zone")).hasSize(1);
        assertThat(queryRows(other, "SELECT 1")).containsExactly("1");
        return queries.stream().filter(Future::isDone).count() > 120;
      });
      assertThat(queries)
          .filteredOn(Future::isDone)
          .allSatisfy(query -> assertThat(query.get()).startsWith("error 9004"));
      execute(blocker, "ROLLBACK");
      assertThat(rename.get()).isZero();
    }
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void namedLockOutlastsTheTimeoutOfIdleTransactions() throws SQLException {
    Futures.sleep(
        Duration.ofNanos(Math.max(0, lockNanos + IDLE_TIME.toNanos() - System.nanoTime())));
    try (Connection other = fleet.connect("orders")) {
      assertThat(queryRows(other, "SELECT GET_LOCK('job', 0)")).containsExactly("0");
      execute(lockHolder, "BEGIN", "INSERT INTO job VALUES (1)", "COMMIT");
      assertThat(queryRows(other, "SELECT * FROM job")).containsExactly("1");
      assertThat(queryRows(lockHolder, "SELECT RELEASE_LOCK('job')")).containsExactly("1");
    }
  }

  /** The successor could run the statements again. */
  @Test
  @Order(Order.DEFAULT + 2)
  void primaryThatDiesAfterSomeRowsGivesAnErrorAndRepeatsNoRow() throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      fleet.executeOnShard(
          shard,
          "INSERT INTO digit WITH RECURSIVE c (n) AS (SELECT %d UNION ALL SELECT n + 2 FROM c WHERE n < 998) SELECT n FROM c"
              .formatted(shard));
    }
    fleet.shards.get(1).waitForReplicas();
    String query =
        "SELECT 1000 * seller_id + n, REPEAT('x', 500) FROM digit, JSON_TABLE('%s', '$[*]' COLUMNS (n INT PATH '$')) AS numbers"
            .formatted(IntStream.range(0, 1000).boxed().toList());
    try (Connection named = fleet.connect("orders:1");
        Connection merged = fleet.connect("orders")) {
      List<ResultSet> results = List.of(openStream(named, query), openStream(merged, query));
      for (ResultSet rows : results) {
        assertThat(rows.next()).isTrue();
      }
      // The clients read nothing, so neither statement can end on the shard.
      fleet.shards.get(1).failOver();
      for (ResultSet rows : results) {
        BitSet numbers = new BitSet();
        assertThatThrownBy(
                () -> {
                  do {
                    assertThat(numbers.get(rows.getInt(1))).isFalse();
                    numbers.set(rows.getInt(1));
                  } while (rows.next());
                })
            .isInstanceOf(SQLException.class);
      }
      SqlAssertions.waitUntil(
          () -> SessionPair.executeText(merged, "SELECT COUNT(*) FROM digit").contains("1000"));
    }
  }

  private static ResultSet openStream(Connection connection, String query) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE);
    return statement.executeQuery(query);
  }

  /** Returns the id that each insert has reported, with {@code sellerId}. */
  private static List<String> insertEvents(int router, int sellerId) throws SQLException {
    List<String> events = new ArrayList<>();
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:mysql://127.0.0.1:%d/orders".formatted(fleet.getRouterPort(router)),
            "shop",
            RoutedFleet.PASSWORD)) {
      for (int count = 0; count < 25; count++) {
        execute(connection, "INSERT INTO event (seller_id) VALUES (" + sellerId + ")");
        events.addAll(queryRows(connection, "SELECT LAST_INSERT_ID(), " + sellerId));
      }
    }
    return events;
  }

  private static void resetTickets() throws SQLException {
    fleet.executeOnShard(
        0, "DELETE FROM ticket", "INSERT INTO ticket VALUES (10, 0, 'a'), (12, 2, 'c')");
    fleet.executeOnShard(
        1, "DELETE FROM ticket", "INSERT INTO ticket VALUES (11, 1, 'b'), (13, 1, NULL)");
  }
}
