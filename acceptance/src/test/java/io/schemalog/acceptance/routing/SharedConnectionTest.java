package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SessionPair.executeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What goes wrong in proxies whose clients share MySQL's connections. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedConnectionTest {
  private static final Executor THREADS = task -> Thread.ofVirtual().start(task);

  /** For the tests that change the fleet. */
  private static final int LAST = Order.DEFAULT + 1;

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet =
        new RoutedFleet(directory)
            .withOptions("--set=router_threads=2")
            .withRules(
                "{tables: [label], column: name, function: hash, collation: utf8mb4_0900_ai_ci}",
                "{tables: [elsewhere], shard: 1}");
    SessionPair.startFleet(
        fleet,
        "CREATE TABLE item (seller_id INT, id INT, name VARCHAR(8), added TIMESTAMP NULL, PRIMARY KEY (seller_id, id))",
        "CREATE TABLE label (name VARCHAR(8) PRIMARY KEY)",
        "CREATE TABLE currency (code CHAR(3) PRIMARY KEY)",
        "INSERT INTO currency VALUES ('EUR'), ('JPY'), ('USD')",
        "CREATE TABLE local_cart (id INT AUTO_INCREMENT PRIMARY KEY, sku INT UNIQUE, n INT)",
        "CREATE TABLE local_key (id INT AUTO_INCREMENT PRIMARY KEY)",
        "CREATE TABLE local_stock (id INT PRIMARY KEY)");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void randomSessionsMatchDirectConnections() throws SQLException {
    int firstSeed = Integer.getInteger("sessions.firstSeed", 1);
    for (int seed = firstSeed;
        seed < firstSeed + Integer.getInteger("sessions.seedCount", 3);
        seed++) {
      new RandomSessions(fleet, seed).compare(400);
    }
  }

  @Test
  void changeOfAnAccountReachesItsPooledConnections() throws Exception {
    String read = "SELECT COUNT(*) AS n FROM local_stock WHERE id < 0";
    Map<String, String> outcomesByChange = new LinkedHashMap<>();
    outcomesByChange.put("DO 0", "[n][0]");
    outcomesByChange.put("REVOKE SELECT ON orders.* FROM owner", "error 1142");
    outcomesByChange.put("GRANT SELECT ON *.* TO owner", "[n][0]");
    outcomesByChange.put("ALTER USER owner ACCOUNT LOCK", "error 3118");
    outcomesByChange.put("ALTER USER owner ACCOUNT UNLOCK", "[n][0]");
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      for (Map.Entry<String, String> change : outcomesByChange.entrySet()) {
        fleet.executeOnShard(0, change.getKey());
        waitUntil(() -> executeText(connection, read).equals(change.getValue()));
      }
    } finally {
      fleet.executeOnShard(
          0, "ALTER USER owner ACCOUNT UNLOCK", "GRANT SELECT ON orders.* TO owner");
    }
  }

  @Test
  void transactionOnAPrimaryThatBecomesReadOnlyIsRetryable() throws Exception {
    String delete = "DELETE FROM local_stock WHERE id < 0";
    try (Connection connection = fleet.connect("orders")) {
      SqlAssertions.execute(connection, "BEGIN", delete);
      fleet.executeOnShard(0, "SET GLOBAL read_only = ON");
      try {
        assertThat(executeText(connection, delete)).startsWith("error 9002");
      } finally {
        fleet.executeOnShard(0, "SET GLOBAL read_only = OFF");
      }
      SqlAssertions.execute(connection, "ROLLBACK", delete);
    }
  }

  @Test
  void procedureRunsComputedSql() throws SQLException {
    fleet.executeDirectly(
        "CREATE PROCEDURE run_text(text TEXT) BEGIN SET @text = text; PREPARE s FROM @text; EXECUTE s; END");
    try (Connection connection = fleet.connect("orders:0")) {
      assertThat(executeText(connection, "CALL run_text('SELECT MIN(code) AS code FROM currency')"))
          .startsWith("[code][EUR]");
    }
  }

  @Test
  void modesAndCharacterSetsStayWithTheirSession() throws SQLException {
    try (SessionPair first = new SessionPair(fleet, "orders");
        SessionPair second = new SessionPair(fleet, "orders")) {
      first.compareScript(
          """
          SET sql_mode = '', sql_safe_updates = 1
          INSERT INTO item (seller_id, id, name) VALUES (1, 1, '😀 too long')
          """);
      second.compareScript(
          """
          !INSERT INTO item (seller_id, id, name) VALUES (1, 2, 'much too long')
          SET NAMES utf8mb3
          """);
      for (int round = 0; round < 2; round++) {
        String query = "SELECT name, @@sql_safe_updates FROM item WHERE seller_id = 1";
        assertThat(second.compare(query)).endsWith("[? too lo, 0]");
        assertThat(first.compare(query)).endsWith("[😀 too lo, 1]");
      }
    }
  }

  @Test
  void newConnectionsGetTheSessionsAndTheServersSettings() throws Exception {
    String query = "SELECT CONCAT(added), @@div_precision_increment FROM item WHERE seller_id = 2";
    fleet.executeOnShard(0, "SET GLOBAL init_connect = 'SET div_precision_increment = 7'");
    try (Connection connection = fleet.connect("orders")) {
      executeText(connection, "INSERT INTO item VALUES (2, 1, '', FROM_UNIXTIME(60))");
      executeText(connection, "SET time_zone = '+05:30'");
      for (int round = 0; round < 2; round++) {
        assertThat(queryRows(connection, query)).containsExactly("1970-01-01 05:31:00|7");
        assertThat(queryRows(connection, "SELECT TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), NOW())"))
            .containsExactly("330");
        fleet.killConnections(0, "shop");
      }
    } finally {
      fleet.executeOnShard(0, "SET GLOBAL init_connect = ''");
      fleet.killConnections(0, "shop");
    }
  }

  @Test
  void serversTimeZoneAppliesWithAndWithoutATable() throws Exception {
    fleet.executeDirectly("SET GLOBAL time_zone = '+02:00'");
    // Other settings than any connection has so far.
    try (Connection connection = fleet.connect("orders", "sessionVariables=lc_time_names=de_DE")) {
      String offset = "SELECT TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), NOW())";
      assertThat(queryRows(connection, offset)).containsExactly("120");
      assertThat(queryRows(connection, offset + " FROM currency")).containsOnly("120");
    } finally {
      fleet.executeDirectly("SET GLOBAL time_zone = '+00:00'");
    }
  }

  @Test
  void preparedStatementIsReadInItsSessionsCharacterSetAndMode() throws SQLException {
    try (Connection latin =
            fleet.connect("orders", "useServerPrepStmts=true", "characterEncoding=ISO-8859-1");
        SessionPair ansi = new SessionPair(fleet, "orders");
        SessionPair plain = new SessionPair(fleet, "orders")) {
      assertThat(SessionPair.executeText(latin, "INSERT INTO label VALUES ('é')"))
          .isEqualTo("count 1");
      assertThat(queryRows(plain.routed, "SELECT HEX(name) FROM label WHERE name = 'é'"))
          .containsExactly("C3A9");
      try (PreparedStatement select =
          latin.prepareStatement("SELECT name FROM label WHERE name = 'é' AND name = ?")) {
        select.setString(1, "É");
        assertThat(select.executeQuery().next()).isTrue();
      }

      ansi.compareScript(
          """
          SET sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES'
          INSERT INTO "label" VALUES ('a\\')
          SELECT "name" FROM "label" WHERE "name" = 'a\\'
          """);
      plain.compareScript("SELECT name FROM label WHERE name = 'a\\\\'");
      String text = "SELECT code || ? FROM currency WHERE code = 'EUR'";
      assertThat(ansi.comparePrepared(text, "1")).endsWith("[EUR1]");
      assertThat(plain.comparePrepared(text, "1")).endsWith("[1]");
      assertThat(executeText(plain.routed, "SET sql_mode = 1048576")).startsWith("error 1235");
    }
  }

  @Test
  void argumentKeepsItsTypeAfterAnotherSessionHasBoundANumber() throws SQLException {
    String count = "SELECT COUNT(*) FROM currency WHERE code = ?";
    try (SessionPair numeric = new SessionPair(fleet, "orders:0");
        SessionPair textual = new SessionPair(fleet, "orders:0");
        PreparedStatement byText = textual.routed.prepareStatement(count)) {
      byText.setString(1, "EUR");
      for (int round = 0; round < 12; round++) {
        assertThat(numeric.comparePrepared(count, 0)).endsWith("[3]");
        ResultSet rows = byText.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isOne();
      }
    }
  }

  @Test
  void nextTransactionAloneGetsItsIsolationLevel() throws SQLException {
    try (SessionPair reader = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders");
        SessionPair writer = new SessionPair(fleet, "orders")) {
      // The second transaction is on a reserved connection, which has had the first one's level.
      reader.compareScript(
          "CREATE TEMPORARY TABLE reserving (id INT)\nSET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      String count = "SELECT COUNT(*) FROM item WHERE seller_id = 4";
      for (int id = 0; id < 2; id++) {
        reader.compareScript("BEGIN\n" + count);
        other.compareScript("BEGIN\n" + count);
        writer.compareScript("INSERT INTO item (seller_id, id) VALUES (4, %d)".formatted(id));
        assertThat(reader.compare(count)).endsWith("[1]");
        assertThat(other.compare(count)).endsWith("[%d]".formatted(id));
        reader.compareScript("COMMIT");
      }
    }
  }

  @Test
  void nullKeyMatchesNothingAndIsNotStored() throws SQLException {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      assertThat(executeText(pair.routed, "INSERT INTO item (seller_id, id) VALUES (NULL, 1)"))
          .startsWith("error");
      assertThat(
              pair.comparePrepared("SELECT id, name FROM item WHERE seller_id = ?", (Object) null))
          .isEqualTo("[id, name]");
    }
  }

  @Test
  void readAndWriteWithoutAutocommitShareOneTransaction() throws SQLException {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      pair.compareScript("SET autocommit = 0\nSELECT id FROM item WHERE seller_id = 5");
      other.compareScript("INSERT INTO item (seller_id, id) VALUES (5, 1)");
      pair.compareScript("INSERT INTO item (seller_id, id) VALUES (5, 2)");
      assertThat(pair.compare("SELECT id FROM item WHERE seller_id = 5")).isEqualTo("[id][2]");
    }
  }

  @Test
  void clientThatLeavesReleasesItsQueryAndItsLocks() throws Exception {
    try (Connection holder = fleet.connectDirectly(0);
        Connection writer = fleet.connect("orders")) {
      executeText(holder, "LOCK TABLES local_stock WRITE");
      Connection reader = fleet.connect("orders");
      var read =
          CompletableFuture.supplyAsync(
              () -> executeText(reader, "SELECT * FROM local_stock"), THREADS);
      waitUntil(() -> countLockWaits() == 1);
      reader.abort(Runnable::run);
      waitUntil(() -> countLockWaits() == 0);
      assertThat(read.get()).startsWith("error");
      executeText(holder, "UNLOCK TABLES");

      Connection locker = fleet.connect("orders:0");
      assertThat(executeText(locker, "LOCK TABLES local_stock WRITE")).isEqualTo("count 0");
      assertThat(executeText(locker, "SELECT * FROM currency")).isEqualTo("error 1100");
      var write =
          CompletableFuture.supplyAsync(
              () -> executeText(writer, "INSERT INTO local_stock VALUES (1)"), THREADS);
      waitUntil(() -> countLockWaits() == 1);
      locker.abort(Runnable::run);
      assertThat(write.get()).isEqualTo("count 1");
    }
  }

  @Test
  void resultThatFailsHalfwayLeavesNothingForTheNextClient() throws SQLException {
    try (SessionPair first = new SessionPair(fleet, "orders");
        SessionPair second = new SessionPair(fleet, "orders")) {
      for (int length : new int[] {10, 300_000}) {
        first.compareScript(
            "!SELECT REPEAT(code, %d), EXP(IF(code = 'USD', 9999, 1)) FROM currency"
                .formatted(length));
        second.compareScript("SELECT * FROM currency ORDER BY 1");
        first.compareScript("SELECT * FROM currency ORDER BY 1");
      }
    }
  }

  @Test
  void openConnectionsServeWhileMysqlRefusesNewOnes() throws Exception {
    String query = "SELECT COUNT(*), SUM(SLEEP(0.01)) FROM currency";
    List<Connection> clients = new ArrayList<>();
    try (Connection administrator = fleet.connectDirectly(1)) {
      try {
        for (int index = 0; index < 8; index++) {
          clients.add(fleet.connect("orders:1"));
          assertThat(executeText(clients.getLast(), query)).endsWith("[3, 0]");
        }
        executeText(administrator, "SET @former = @@max_connections, GLOBAL max_connections = 1");
        assertThat(
                clients.stream()
                    .map(client ->
                        CompletableFuture.supplyAsync(() -> executeText(client, query), THREADS))
                    .toList())
            .allSatisfy(read -> assertThat(read.get()).endsWith("[3, 0]"));
      } finally {
        executeText(administrator, "SET GLOBAL max_connections = @former");
        for (Connection client : clients) {
          client.close();
        }
      }
    }
  }

  @Test
  void preparedWildcardHasTheCurrentColumns() throws SQLException {
    fleet.executeDirectly("CREATE TABLE local_growing AS SELECT 1 AS id");
    String sql = "SELECT * FROM local_growing";
    try (Connection early = fleet.connect("orders", "useServerPrepStmts=true");
        PreparedStatement select = early.prepareStatement(sql)) {
      assertThat(select.executeQuery().getMetaData().getColumnCount()).isOne();
      fleet.executeDirectly("ALTER TABLE local_growing ADD note INT DEFAULT 7");
      try (Connection late = fleet.connect("orders", "useServerPrepStmts=true")) {
        for (PreparedStatement statement : List.of(select, late.prepareStatement(sql))) {
          ResultSet rows = statement.executeQuery();
          assertThat(rows.next()).isTrue();
          assertThat(rows.getInt("note")).isEqualTo(7);
        }
      }
    }
  }

  @Test
  void reservationsAreBoundedAndEndWithTheirState() throws Exception {
    List<Connection> holders = new ArrayList<>();
    try (Connection other = fleet.connect("orders")) {
      fleet.executeOnShard(0, "SET GLOBAL max_connections = 600");
      // More than the router may reserve.
      for (int index = 0; index < 200; index++) {
        holders.add(fleet.connect("orders"));
        assertThat(executeText(holders.getLast(), "SELECT GET_LOCK('brief', 600) AS locked"))
            .isEqualTo("[locked][1]");
        assertThat(executeText(holders.getLast(), "DO RELEASE_LOCK('brief')")).isEqualTo("count 0");
      }
      List<String> outcomes = new ArrayList<>();
      for (Connection holder : holders) {
        outcomes.add(executeText(holder, "CREATE TEMPORARY TABLE held (id INT)"));
        if (outcomes.getLast().startsWith("error")) {
          break;
        }
      }
      assertThat(outcomes.getLast()).contains("sessions have reserved a connection");
      assertThat(outcomes).hasSizeGreaterThan(32);
      assertThat(queryRows(other, "SELECT COUNT(*) FROM local_stock")).hasSize(1);
      executeText(holders.getFirst(), "DROP TEMPORARY TABLE held");
      assertThat(executeText(other, "CREATE TEMPORARY TABLE held (id INT)")).isEqualTo("count 0");
    } finally {
      for (Connection holder : holders) {
        holder.close();
      }
    }
  }

  @Test
  @Order(LAST)
  void assignmentThatMysqlDoesNotReportReachesNoOtherSession() throws Exception {
    fleet.executeOnShard(1, "CREATE TABLE quiet (n INT, former INT)");
    try (Connection first = fleet.connect("orders:1");
        Connection second = fleet.connect("orders:1")) {
      // The executor has then pinned the table.
      waitUntil(() -> executeText(first, "UPDATE quiet SET n = 0").equals("count 0"));
      fleet.executeOnShard(
          1,
          "CREATE TRIGGER pass BEFORE INSERT ON quiet FOR EACH ROW BEGIN SELECT NEW.n INTO @passed; END",
          "CREATE TRIGGER receive BEFORE INSERT ON quiet FOR EACH ROW PRECEDES pass BEGIN IF NEW.n = 2 THEN SET NEW.former = @passed; END IF; END");
      for (int round = 0; round < 4; round++) {
        executeText(first, "INSERT INTO quiet (n) VALUES (1)");
        executeText(second, "INSERT INTO quiet (n) VALUES (2)");
      }
      // From its second row on, the second session sees its own value.
      assertThat(queryRows(first, "SELECT former FROM quiet WHERE n = 2 AND former IS NOT NULL"))
          .containsExactly("2", "2", "2");
      assertThat(queryRows(first, "SELECT COUNT(*), COUNT(former) FROM quiet"))
          .containsExactly("8|3");
      assertThat(queryRows(first, "SELECT @passed")).containsExactly("1");
      assertThat(queryRows(second, "SELECT @passed")).containsExactly("2");
    }
  }

  @Test
  @Order(LAST)
  void valuesSurviveASwitchoverAndTemporaryTablesAreReportedLost() throws Exception {
    String insert = "INSERT INTO local_key VALUES ()";
    try (Connection first = fleet.connect("orders");
        Connection second = fleet.connect("orders");
        Connection reserving = fleet.connect("orders")) {
      executeText(first, "SET @kept = 'value'");
      executeText(reserving, "CREATE TEMPORARY TABLE lost (id INT)");
      List<String> ids = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        var concurrent = CompletableFuture.supplyAsync(() -> executeText(second, insert), THREADS);
        assertThat(List.of(executeText(first, insert), concurrent.get())).containsOnly("count 1");
        if (round < 2) {
          fleet.shards.getFirst().switchOver();
        }
        ids.addAll(queryRows(first, "SELECT LAST_INSERT_ID() FROM DUAL WHERE @kept = 'value'"));
        ids.addAll(queryRows(second, "SELECT LAST_INSERT_ID()"));
      }
      assertThat(ids)
          .hasSize(6)
          .containsExactlyInAnyOrderElementsOf(fleet.queryDirectly(0, "SELECT id FROM local_key"));
      assertThat(executeText(reserving, "SELECT * FROM lost")).startsWith("error 1152");
    }
  }

  @Test
  @Order(LAST + 1)
  void queryOnAPausedServerEndsWithAnError() throws Exception {
    LocalMysql primary = fleet.shards.get(1).getPrimary();
    try (Connection connection = fleet.connect("orders:1")) {
      assertThat(queryRows(connection, "SELECT code FROM currency")).hasSize(3);
      CommandResult.run(List.of("kill", "-STOP", "" + primary.getPid())).requireSuccess();
      try {
        assertThat(executeText(connection, "SELECT code FROM currency")).startsWith("error 9002");
      } finally {
        CommandResult.run(List.of("kill", "-CONT", "" + primary.getPid())).requireSuccess();
      }
    }
  }

  private static int countLockWaits() throws SQLException {
    return fleet
        .queryDirectly(
            0, "SELECT id FROM information_schema.processlist WHERE state LIKE '%metadata lock'")
        .size();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(deadline.hasPassed()).as("timed out").isFalse();
      Futures.sleep(Duration.ofMillis(10));
    }
  }
}
