package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real drivers on real MySQL shards, through a router, a server's executor and the guard. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class RoutedMysqlTest {
  @TempDir private static Path directory;
  static RoutedFleet fleet;

  @BeforeAll
  static void startFleet(TestInfo test) throws Exception {
    String host =
        test.getTestClass().orElseThrow() == RoutedMysqlTest.class ? "servers" : "routers";
    fleet = new RoutedFleet(directory).withOptions("--set=query_executors=" + host);
    fleet.start(
        "CREATE TABLE item (seller_id INT, id INT, name VARCHAR(40), data LONGBLOB, added DATETIME(6), PRIMARY KEY (seller_id, id))",
        "CREATE TABLE currency (code CHAR(3) PRIMARY KEY)",
        "INSERT INTO currency VALUES ('EUR')",
        "CREATE TABLE local_log (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)",
        "CREATE TABLE pair (id INT PRIMARY KEY, seller_id INT, first VARCHAR(9), second VARCHAR(9))");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesAndReadsTheShardOfEachRow(boolean preparesOnServer) throws Exception {
    int firstSeller = preparesOnServer ? 10 : 20;
    byte[] data = {0, (byte) 0xFF, '\'', '\\', (byte) 0xC3};
    LocalDateTime added = LocalDateTime.parse("2026-03-04T05:06:07.000008");
    try (Connection connection =
            fleet.connect(
                "orders",
                "useServerPrepStmts=" + preparesOnServer,
                "emulateUnsupportedPstmts=false");
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO item VALUES (?, 1, ?, ?, ?)");
        PreparedStatement select =
            connection.prepareStatement(
                "WITH own AS (SELECT * FROM item WHERE seller_id = ?) SELECT own.*, code FROM own JOIN currency")) {
      for (int seller = firstSeller; seller < firstSeller + 2; seller++) {
        insert.setInt(1, seller);
        insert.setString(2, "naïve 😀");
        insert.setBinaryStream(3, new ByteArrayInputStream(data));
        insert.setObject(4, added);
        assertThat(insert.executeUpdate()).isOne();
        assertThat(
                fleet.queryDirectly(
                    seller % 2, "SELECT name FROM item WHERE seller_id = " + seller))
            .containsExactly("naïve 😀");
        assertThat(
                fleet.queryDirectly(
                    1 - seller % 2, "SELECT name FROM item WHERE seller_id = " + seller))
            .isEmpty();

        select.setLong(1, seller);
        try (ResultSet rows = select.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getBytes("data")).isEqualTo(data);
          assertThat(rows.getObject("added")).isEqualTo(added);
          assertThat(rows.getString("code")).isEqualTo("EUR");
          assertThat(rows.next()).isFalse();
        }
      }
      assertThatThrownBy(insert::executeUpdate)
          .hasMessageStartingWith("Duplicate entry")
          .extracting("errorCode")
          .isEqualTo(1062);
    }
  }

  @Test
  void transactionsCommitAndRollBackOnOneShard() throws Exception {
    String count = "SELECT COUNT(*) FROM item WHERE seller_id = 31";
    try (Connection connection = fleet.connect("orders")) {
      connection.setAutoCommit(false);
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (31, 1)");
      connection.rollback();

      Savepoint beforeAll = connection.setSavepoint();
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (31, 2)");
      connection.rollback(beforeAll);
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (31, 3)");
      Savepoint afterThird = connection.setSavepoint();
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (31, 4)");
      assertThat(queryRows(connection, count)).containsExactly("2");
      connection.rollback(afterThird);
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM item WHERE seller_id = 30"))
          .containsExactly("0");
      assertError(connection, "INSERT INTO item (seller_id, id) VALUES (30, 1)", 9006, "shard 1");
      assertThat(fleet.queryDirectly(1, count)).containsExactly("0");
      connection.commit();
    }
    assertThat(fleet.queryDirectly(1, "SELECT id FROM item WHERE seller_id = 31"))
        .containsExactly("3");
  }

  @Test
  void isolationLevelAppliesToItsTransaction() throws Exception {
    String count = "SELECT COUNT(*) FROM item WHERE seller_id = 32";
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      for (int id = 1; id <= 2; id++) {
        execute(connection, "BEGIN");
        assertThat(queryRows(connection, count)).containsExactly("" + (id - 1));
        fleet.executeOnShard(0, "INSERT INTO item (seller_id, id) VALUES (32, " + id + ")");
        assertThat(queryRows(connection, count)).containsExactly("1");
        execute(connection, "COMMIT");
      }
      execute(connection, "START TRANSACTION READ ONLY");
      assertError(connection, "DELETE FROM item WHERE seller_id = 32", 1792, "READ ONLY");
    }
  }

  @Test
  void sessionStateStaysWithItsSession() throws Exception {
    String state = "SELECT @@time_zone, CAST(FROM_UNIXTIME(0) AS CHAR), \"code\" FROM currency";
    try (Connection changed = fleet.connect("orders");
        Connection other = fleet.connect("orders")) {
      execute(
          changed,
          "SET time_zone = '+02:00', @@session.sql_mode = CONCAT(@@sql_mode, ',ANSI_QUOTES')");
      assertError(changed, "SET time_zone = 'Nowhere'", 1298, "Nowhere");
      assertThat(queryRows(changed, state)).containsExactly("+02:00|1970-01-01 02:00:00|EUR");
      assertThat(queryRows(other, state)).containsExactly("+00:00|1970-01-01 00:00:00|code");

      execute(changed, "INSERT INTO local_log (note) VALUES ('generated')");
      execute(changed, "INSERT INTO local_log (id, note) VALUES (500, 'given')");
      assertThat(queryRows(changed, "SELECT LAST_INSERT_ID()"))
          .isEqualTo(fleet.queryDirectly(0, "SELECT id FROM local_log WHERE note = 'generated'"));
      assertThat(queryRows(other, "SELECT LAST_INSERT_ID()")).containsExactly("0");

      other.setAutoCommit(false);
      assertThat(queryRows(other, "SHOW VARIABLES LIKE 'autocommit'"))
          .containsExactly("autocommit|OFF");
      assertThat(queryRows(other, "SHOW VARIABLES LIKE 'time_zone'"))
          .containsExactly("time_zone|+00:00");
      execute(other, "INSERT INTO local_log (id, note) VALUES (600, @@time_zone)");
      execute(other, "SET time_zone = '+03:00'");
      assertThat(queryRows(other, "SELECT note, @@time_zone FROM local_log WHERE id = 600"))
          .containsExactly("+00:00|+03:00");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          orders         | SELECT STD(id) FROM item                              | 9006 | STD
          orders         | INSERT INTO item (seller_id, id) VALUES (40, 1), (41, 1) | 9006 | different shards
          orders         | DELETE FROM currency                                  | 9006 | reference table
          orders:0       | INSERT INTO item (seller_id, id) VALUES (41, 1)       | 9006 | shard 0
          orders@replica | DELETE FROM item WHERE seller_id = 40                 | 1290 | read-only
          orders         | SELECT * FROM missing WHERE seller_id = 1             | 1146 | missing
          orders         | SELECT missing FROM item WHERE seller_id = 1          | 1054 | missing
          orders         | SET sql_log_bin = 0                                   | 1235 | sql_log_bin
          orders         | LOCK TABLES item READ                                 | 1235 | LOCK
          orders         | CALL cleanup()                                        | 1235 | cleanup
          orders         | SELECT cleanup()                                      | 1235 | CLEANUP
          orders         | SELECT * FROM mysql.user                              | 1142 | denied
          orders         | SELECT * FROM other.item                              | 1235 | other.item
          orders         | SHOW TABLES WHERE (SELECT 1 FROM item)                | 1235 | subquery
          orders         | SELECT 1; DELETE FROM item                            | 1064 | syntax
          """)
  void refusesByName(String target, String sql, int expectedNumber, String expectedText)
      throws Exception {
    try (Connection connection = fleet.connect(target)) {
      assertError(connection, sql, expectedNumber, expectedText);
      assertThat(queryRows(connection, "SELECT code FROM currency")).containsExactly("EUR");
    }
    assertThat(fleet.queryDirectly(0, "SELECT id FROM item WHERE seller_id IN (40, 41)")).isEmpty();
  }

  @Test
  void triggerThatCouldMisplaceARowNeedsANamedShard() throws Exception {
    fleet.executeDirectly(
        "CREATE TABLE moved (seller_id INT)",
        "CREATE TRIGGER move_row BEFORE INSERT ON moved FOR EACH ROW SET NEW.seller_id = NEW.seller_id + 2");
    try (Connection placed = fleet.connect("orders");
        Connection named = fleet.connect("orders:1")) {
      assertError(placed, "INSERT INTO moved VALUES (1)", 1235, "trigger");
      assertThat(fleet.queryDirectly(1, "SELECT * FROM moved")).isEmpty();
      execute(named, "INSERT INTO moved VALUES (1)");
      assertThat(fleet.queryDirectly(1, "SELECT * FROM moved")).containsExactly("3");
    }
  }

  @Test
  void stringsOfATriggerNeitherHideNorImitateAStatement() throws Exception {
    fleet.migrate(
        "CREATE TABLE quoted (seller_id INT, note TEXT)",
        "CREATE TABLE hiding (seller_id INT, note TEXT)");
    fleet.executeDirectly(
        "CREATE TRIGGER quote_note BEFORE INSERT ON quoted FOR EACH ROW SET NEW.note = 'it''s; CALL x()'",
        "CREATE TRIGGER hide_move BEFORE INSERT ON hiding FOR EACH ROW SET NEW.note = '''', NEW.seller_id = 2, NEW.note = ''''");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO quoted (seller_id) VALUES (1)");
      assertThat(fleet.queryDirectly(1, "SELECT note FROM quoted"))
          .containsExactly("it's; CALL x()");
      assertError(connection, "INSERT INTO hiding (seller_id) VALUES (1)", 1235, "hide_move");
    }
  }

  @Test
  void cascadeThatCouldMisplaceARowNeedsANamedShard() throws Exception {
    fleet.migrate(
        "CREATE TABLE owner (seller_id INT PRIMARY KEY, code INT UNIQUE)",
        "CREATE TABLE owned (seller_id INT, FOREIGN KEY (seller_id) REFERENCES owner (seller_id) ON UPDATE CASCADE ON DELETE CASCADE)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO owner VALUES (2, 2)");
      fleet.migrate(
          "CREATE TABLE coded (seller_id INT, FOREIGN KEY (seller_id) REFERENCES owner (code) ON UPDATE CASCADE)");
      execute(connection, "INSERT INTO coded VALUES (2)");
      assertError(
          connection, "UPDATE owner SET code = 3 WHERE seller_id = 2", 1235, "table 'coded'");
      assertThat(fleet.queryDirectly(0, "SELECT * FROM coded")).containsExactly("2");
    }
  }

  @Test
  void streamsAResultLargerThanTheRoutersHeap() throws Exception {
    int rowCount = 600;
    String sql =
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT i, REPEAT(code, IF(i = 2, 6000000, 500000)) FROM n JOIN currency"
            .formatted(rowCount);
    try (Connection connection = fleet.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(Integer.MIN_VALUE);
      int receivedCount = 0;
      try (ResultSet rows = statement.executeQuery(sql)) {
        while (rows.next()) {
          receivedCount++;
          assertThat(rows.getBytes(2).length)
              .isEqualTo(rows.getInt(1) == 2 ? 18_000_000 : 1_500_000);
        }
      }
      assertThat(receivedCount).isEqualTo(rowCount);
    }
  }

  @Test
  void killQueryEndsALockWaitAndKeepsItsTransaction() throws Exception {
    fleet.executeOnShard(0, "INSERT INTO item (seller_id, id) VALUES (50, 1)");
    try (Connection holder = fleet.connectDirectly(0);
        Connection waiter = fleet.connect("orders");
        Connection killer = fleet.connect("orders")) {
      String connectionId = queryRows(waiter, "SELECT CONNECTION_ID()").getFirst();
      execute(waiter, "BEGIN");
      execute(waiter, "INSERT INTO local_log (note) VALUES ('before kill')");
      CompletableFuture<Integer> write = startBlockedWrite(holder, waiter, 50);
      execute(killer, "KILL QUERY " + connectionId);
      assertThat(write.get()).isEqualTo(1317);
      execute(waiter, "COMMIT");
      assertThat(fleet.queryDirectly(0, "SELECT id FROM local_log WHERE note = 'before kill'"))
          .hasSize(1);
    }
  }

  @Test
  void writeWhoseExecutorDiesIsUnknownAndNotRepeated() throws Exception {
    fleet.executeOnShard(0, "INSERT INTO item (seller_id, id) VALUES (52, 1)");
    try (Connection holder = fleet.connectDirectly(0);
        Connection waiter = fleet.connect("orders")) {
      CompletableFuture<Integer> write = startBlockedWrite(holder, waiter, 52);
      List<NodeName> servers = NodeName.serversOf(0);
      try {
        servers.forEach(fleet.getNodes()::kill);
        assertThat(write.get()).isEqualTo(9005);
      } finally {
        fleet.getNodes().startAll();
      }
      holder.rollback();
      assertThat(queryRows(waiter, "SELECT id FROM item WHERE seller_id = 52 FOR UPDATE"))
          .singleElement()
          .isIn("1", "2");
    }
  }

  @Test
  void serverWithoutAHistoryServesUnchangedTables() throws Exception {
    String select = "SELECT id FROM item WHERE seller_id = 56";
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (56, 1)");
      assertThat(queryRows(connection, select)).containsExactly("1");
      try {
        NodeName.serversOf(0).forEach(fleet.getNodes()::kill);
        fleet.getNodes().startNodes(List.of(NodeName.server(0, 1)), _ -> {});
        assertThat(queryRows(connection, select)).containsExactly("1");
      } finally {
        fleet.getNodes().startAll();
      }
    }
  }

  @Test
  void pausedExecutorAppliesNoWriteAfterItsUnknownOutcome() throws Exception {
    String select = "SELECT id FROM item WHERE seller_id = 54 FOR SHARE";
    List<NodeName> servers = NodeName.serversOf(0);
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (54, 1)");
      servers.forEach(fleet.getNodes()::pause);
      try {
        assertThatThrownBy(() -> execute(connection, "UPDATE item SET id = 2 WHERE seller_id = 54"))
            .extracting("errorCode")
            .isIn(9002, 9005);
      } finally {
        servers.forEach(fleet.getNodes()::resume);
      }
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (54, 3)");
      assertThat(queryRows(connection, select)).containsExactly("1", "3");
    }
  }

  /** Each value names its physical column, so a statement on a swapped definition shows. */
  @Test
  void directDdlUnderRoutedStatementsGivesNoWrongAnswer() throws Exception {
    AtomicBoolean isChanging = new AtomicBoolean(true);
    AtomicInteger lastId = new AtomicInteger();
    Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        boolean preparesOnServer = index % 2 == 0;
        boolean isAutocommit = index < 2;
        clients.add(
            threads.submit(() -> {
              try (Connection connection =
                  fleet.connect("orders", "useServerPrepStmts=" + preparesOnServer)) {
                connection.setAutoCommit(isAutocommit);
                while (isChanging.get()) {
                  int id = lastId.incrementAndGet();
                  if (tryInsertAndRead(connection, id)) {
                    acknowledgedIds.add(id);
                  }
                }
              }
              return null;
            }));
      }
      try {
        for (int round = 0; round < 8; round++) {
          for (String change :
              List.of(
                  "ADD extra INT DEFAULT 7 AFTER seller_id",
                  "MODIFY first VARCHAR(9) AFTER second",
                  "DROP extra",
                  "MODIFY second VARCHAR(9) AFTER first")) {
            int previousCount = acknowledgedIds.size();
            fleet.executeDirectly("ALTER TABLE pair " + change);
            waitUntil(() ->
                acknowledgedIds.size() > previousCount + 8
                    || clients.stream().anyMatch(Future::isDone));
          }
        }
      } finally {
        isChanging.set(false);
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
    for (int shard = 0; shard < 2; shard++) {
      int remainder = shard;
      assertThat(fleet.queryDirectly(shard, "SELECT id, seller_id, first, second FROM pair"))
          .containsExactlyInAnyOrderElementsOf(
              acknowledgedIds.stream()
                  .filter(id -> id % 2 == remainder)
                  .map(id -> id + "|" + id + "|first|second")
                  .toList());
    }
  }

  /** Without the guard, a router that has the former order of the columns misplaces rows. */
  @Test
  void positionalInsertsRacingWithReorderedColumnsMisplaceNoRow() throws Exception {
    fleet.executeDirectly("CREATE TABLE offer (seller_id INT, buyer_id INT)");
    int storedCount = 0;
    try (Connection connection = fleet.connect("orders")) {
      for (int round = 0; round < 12; round++) {
        execute(connection, "SELECT * FROM offer WHERE seller_id = 0");
        fleet.executeDirectly(
            "ALTER TABLE offer MODIFY %s INT FIRST"
                .formatted(round % 2 == 0 ? "buyer_id" : "seller_id"));
        for (int endCount = storedCount + 2; storedCount < endCount; ) {
          try {
            execute(connection, "INSERT INTO offer VALUES (0, 1)");
            storedCount++;
          } catch (SQLException e) {
            assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(9001);
          }
        }
      }
    }
    for (int shard = 0; shard < 2; shard++) {
      assertThat(fleet.queryDirectly(shard, "SELECT seller_id FROM offer"))
          .hasSize(storedCount / 2)
          .containsOnly("" + shard);
    }
  }

  /** The history cannot save the change while no replica executes it. */
  @Test
  void unsavedSwapOfTheShardingColumnMisplacesNoRow() throws Exception {
    fleet.executeDirectly("CREATE TABLE sale (seller_id INT, buyer_id INT)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO sale (seller_id, buyer_id) VALUES (0, 1)");
      List<LocalMysql> replicas = fleet.shards.getFirst().getReplicas();
      try {
        for (LocalMysql replica : replicas) {
          replica.execute("STOP REPLICA SQL_THREAD");
        }
        fleet.executeOnShard(
            0,
            "ALTER TABLE sale RENAME COLUMN seller_id TO buyer_id, RENAME COLUMN buyer_id TO seller_id",
            "ALTER TABLE local_log ADD level INT DEFAULT 3");
        assertError(
            connection, "INSERT INTO sale (seller_id, buyer_id) VALUES (2, 3)", 9001, "sale");
        assertThat(queryRows(connection, "SELECT COUNT(level) >= 0 FROM local_log"))
            .containsExactly("1");
        assertThat(queryRows(connection, "SELECT COUNT(*) FROM item WHERE seller_id = 60"))
            .containsExactly("0");
      } finally {
        for (LocalMysql replica : replicas) {
          replica.execute("START REPLICA SQL_THREAD");
        }
      }
      assertThat(fleet.queryDirectly(0, "SELECT * FROM sale")).containsExactly("0|1");
    }
  }

  @Test
  @RequiresTool(ExternalTool.PYMYSQL)
  void servesPyMysql() {
    String script =
        """
        import sys, pymysql
        connection = pymysql.connect(port=int(sys.argv[1]), host="127.0.0.1", user="shop", password=sys.argv[2], database="orders")
        cursor = connection.cursor()
        cursor.executemany("INSERT INTO item (seller_id, id, data) VALUES (%s, %s, %s)", [(71, 1, b"\\xff'"), (71, 2, None)])
        connection.commit()
        cursor.execute("SELECT id, data FROM item WHERE seller_id = %s ORDER BY id", (71,))
        print(cursor.fetchall())
        """;
    assertThat(
            CommandResult.run(
                    List.of(
                        "python3", "-c", script, "" + fleet.getRouterPort(), RoutedFleet.PASSWORD))
                .requireSuccess())
        .isEqualTo("((1, b\"\\xff'\"), (2, None))\n");
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_CLIENT)
  void servesTheMysqlClient() throws Exception {
    String statements =
        "INSERT INTO item SET seller_id = 81, id = 1, name = 'client'; SELECT name FROM item WHERE seller_id = 81; SHOW TABLES LIKE 'item';"
            + " USE orders@replica; SELECT code, @@read_only FROM currency;"
            + " SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'item'";
    assertThat(runMysqlClient(statements)).isEqualTo("client\nitem\nEUR\t1\n5\n");
  }

  private static String runMysqlClient(String statements) {
    return CommandResult.run(
            List.of(
                "mysql",
                "--no-defaults",
                "-h127.0.0.1",
                "-P" + fleet.getRouterPort(),
                "-ushop",
                "-p" + RoutedFleet.PASSWORD,
                "-N",
                "-e",
                statements,
                "orders"))
        .requireSuccess();
  }

  @Test
  @RequiresTool(ExternalTool.PHP)
  void clientThatKeepsColumnNamesGetsNoOtherOrder() throws Exception {
    fleet.executeDirectly(
        "CREATE TABLE label (seller_id INT, a INT, b INT)",
        "INSERT INTO label VALUES (0, 1, 2), (1, 1, 2)");
    fleet.executeOnShard(1, "ALTER TABLE label MODIFY b INT AFTER seller_id");
    String script =
        """
        foreach ([true, false] as $emulates) {
          $pdo = new PDO("mysql:host=127.0.0.1;dbname=orders;port=$argv[1]", "shop", $argv[2], [PDO::ATTR_EMULATE_PREPARES => $emulates]);
          $select = $pdo->prepare("SELECT * FROM label WHERE seller_id = ?");
          $outcomes = [];
          foreach ([0, 1] as $seller) {
            try {
              $select->execute([$seller]);
              $outcomes[] = $select->fetchAll()[0]["a"];
            } catch (PDOException $e) {
              $outcomes[] = $e->errorInfo[1];
            }
          }
          sort($outcomes);
          echo implode(" ", $outcomes), "\\n";
        }
        """;
    assertThat(
            CommandResult.run(
                    List.of("php", "-r", script, "" + fleet.getRouterPort(), RoutedFleet.PASSWORD))
                .requireSuccess())
        .isEqualTo("1 9001\n1 9001\n");
  }

  /** Returns whether the row was stored. Only error 9001 may prevent that. */
  private static boolean tryInsertAndRead(Connection connection, int id) throws SQLException {
    boolean isStored = false;
    try (PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO pair (id, seller_id, first, second) VALUES (?, ?, 'first', 'second')");
        PreparedStatement select =
            connection.prepareStatement("SELECT * FROM pair WHERE seller_id = ? AND id = ?")) {
      for (PreparedStatement statement : List.of(insert, select)) {
        statement.setInt(1, id);
        statement.setInt(2, id);
      }
      insert.executeUpdate();
      isStored = connection.getAutoCommit();
      try (ResultSet rows = select.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(List.of(rows.getString("first"), rows.getString("second")))
            .containsExactly("first", "second");
      }
      if (!isStored) {
        connection.commit();
      }
      return true;
    } catch (SQLException e) {
      assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(9001);
      if (!connection.getAutoCommit()) {
        connection.rollback();
      }
      return isStored;
    }
  }

  /** Returns once MySQL blocks the write on a lock of {@code holder}. The result is its error. */
  static CompletableFuture<Integer> startBlockedWrite(
      Connection holder, Connection waiter, int seller) throws Exception {
    holder.setAutoCommit(false);
    queryRows(holder, "SELECT id FROM item WHERE seller_id = " + seller + " AND id = 1 FOR UPDATE");
    CompletableFuture<Integer> errorNumber = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      try {
        execute(waiter, "UPDATE item SET id = id + 1 WHERE seller_id = " + seller);
        errorNumber.complete(0);
      } catch (SQLException e) {
        errorNumber.complete(e.getErrorCode());
      }
    });
    waitUntil(() ->
        errorNumber.isDone()
            || !fleet
                .queryDirectly(
                    0,
                    "SELECT 1 FROM information_schema.processlist WHERE  info LIKE 'UPDATE item % = "
                        + seller
                        + "%'")
                .isEmpty());
    return errorNumber;
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(deadline.hasPassed()).as("timed out").isFalse();
      Futures.sleep(Duration.ofMillis(10));
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void assertError(
      Connection connection, String sql, int expectedNumber, String expectedText) {
    assertThatThrownBy(() -> execute(connection, sql))
        .hasMessageContaining(expectedText)
        .extracting("errorCode")
        .isEqualTo(expectedNumber);
  }
}
