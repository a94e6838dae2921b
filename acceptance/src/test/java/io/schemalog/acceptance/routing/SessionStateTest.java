package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SessionPair.executeText;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.NativeSession;
import com.mysql.cj.jdbc.JdbcConnection;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.sql.routing.RoutineBody;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A session through a router behaves as one on its own MySQL connection. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class SessionStateTest {
  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory);
    SessionPair.startFleet(
        fleet,
        "CREATE TABLE item (seller_id INT, id INT, name VARCHAR(8), PRIMARY KEY (seller_id, id))",
        "CREATE TABLE currency (code CHAR(3) PRIMARY KEY)",
        "INSERT INTO currency VALUES ('EUR'), ('JPY'), ('USD')",
        "CREATE TABLE local_cart (id INT AUTO_INCREMENT PRIMARY KEY, sku VARCHAR(4) UNIQUE, n INT)",
        "CREATE TABLE local_stock (id INT PRIMARY KEY, n INT)",
        "CREATE TABLE local_sum (n INT)",
        "CREATE TRIGGER add_up BEFORE INSERT ON local_sum FOR EACH ROW SET @total = @total + NEW.n",
        "CREATE TABLE local_marked (n INT NOT NULL, label TEXT)",
        "CREATE TRIGGER mark BEFORE INSERT ON local_marked FOR EACH ROW SET @mark = 5, time_zone = '+03:00'",
        "CREATE TABLE local_seen (n INT, label TEXT, thread_id INT)",
        "CREATE TRIGGER see BEFORE INSERT ON local_seen FOR EACH ROW SET NEW.label = CONCAT_WS(' ', @mark, @@time_zone), NEW.thread_id = CONNECTION_ID()",
        "CREATE TABLE local_relay (n INT)",
        "CREATE TRIGGER relay AFTER INSERT ON local_relay FOR EACH ROW INSERT INTO local_marked (n) VALUES (1)",
        "CREATE VIEW marked_view AS SELECT * FROM local_marked",
        "CREATE DEFINER = shop PROCEDURE put_marked() INSERT INTO local_marked (n) VALUES (1)",
        "CREATE TABLE zoned (seller_id INT)",
        "CREATE TRIGGER zone BEFORE INSERT ON zoned FOR EACH ROW SET time_zone = '+02:00'",
        "CREATE TABLE local_legacy (id INT) ENGINE = MyISAM",
        "CREATE VIEW legacy_view AS SELECT * FROM local_legacy",
        "CREATE PROCEDURE put_legacy() INSERT INTO legacy_view VALUES (1)",
        "CREATE PROCEDURE count_legacy() SELECT COUNT(*) FROM local_legacy",
        "CREATE TABLE local_logged (n INT)",
        "CREATE TRIGGER log AFTER INSERT ON local_logged FOR EACH ROW INSERT INTO local_legacy VALUES (1)",
        "CREATE TABLE local_locking (n INT)",
        "CREATE TRIGGER locking BEFORE INSERT ON local_locking FOR EACH ROW DO GET_LOCK('row', 0)",
        "CREATE TABLE local_counted (n INT)",
        "CREATE TRIGGER counting BEFORE INSERT ON local_counted FOR EACH ROW SET @row_count = IFNULL(@row_count, 0) + 1",
        "CREATE TABLE local_guarded (n INT)",
        """
        CREATE TRIGGER guarding BEFORE INSERT ON local_guarded FOR EACH ROW
        IF (@is_nested IS NULL) THEN SET @is_nested = 1; SET NEW.n = IFNULL(@bonus, 7); SET @is_nested = NULL; END IF\
        """,
        "CREATE PROCEDURE count_calls() SET @calls = IFNULL(@calls, 0) + 1",
        "CREATE FUNCTION set_mark() RETURNS INT NO SQL BEGIN SET @mark = 5; RETURN 1; END",
        "CREATE VIEW marking AS SELECT set_mark() AS n",
        "CREATE VIEW codes AS SELECT LOWER(code) AS code FROM currency",
        "CREATE VIEW stock_view AS SELECT * FROM local_stock",
        "CREATE FUNCTION count_codes() RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM currency)",
        """
        CREATE FUNCTION add_stock(new_id INT) RETURNS INT DETERMINISTIC
        BEGIN INSERT INTO local_stock VALUES (new_id, 0); RETURN new_id; END\
        """,
        """
        CREATE PROCEDURE list_codes(IN row_count INT, OUT total INT)
        BEGIN
          SELECT * FROM currency ORDER BY 1 LIMIT row_count;
          SELECT REPEAT(a.code, 9000) AS large FROM currency a, currency b ORDER BY 1;
          SELECT COUNT(*), 'hidden' INTO total, @hidden FROM currency;
        END\
        """,
        "CREATE DEFINER = shop FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN n * 2",
        "CREATE FUNCTION get_one() RETURNS INT NO SQL RETURN 1",
        "CREATE VIEW constant AS SELECT get_one() AS n",
        """
        CREATE DEFINER = shop PROCEDURE put_pair(new_id INT)
        BEGIN
          INSERT INTO local_stock (id, n) VALUES (new_id, 0);
          INSERT INTO local_stock (id, n) VALUES (new_id + 1, 0);
        END\
        """,
        """
        CREATE PROCEDURE create_pick()
        BEGIN CREATE TEMPORARY TABLE pick (id INT); INSERT INTO pick VALUES (4); END\
        """,
        "CREATE DEFINER = shop PROCEDURE set_modes() SET time_zone = '+04:00', autocommit = 0",
        "CREATE DEFINER = shop PROCEDURE set_precision() SET div_precision_increment = 9",
        "CREATE PROCEDURE hide_stock() CREATE TEMPORARY TABLE local_stock (hiding INT)",
        """
        CREATE PROCEDURE commit_and_fail(new_id INT)
        BEGIN
          START TRANSACTION; INSERT INTO local_stock VALUES (new_id, 1); COMMIT;
          SELECT 'committed'; SIGNAL SQLSTATE '45000';
        END\
        """);
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-9223372036854775808", "18446744073709551615", "CAST(5 AS UNSIGNED)", "1.50", "-0.1e-7",
            "1e0 / 3",
        "CAST(7 AS DECIMAL)", "'naïve 😀'", "_latin1 X'E9' COLLATE latin1_bin", "X'00FF27'", "''",
            "NULL",
        "CAST(NULL AS SIGNED)", "DATE '2026-01-02'", "JSON_ARRAY(1, 'a')",
            "CONVERT('ab' USING utf16)", "TRUE"
      })
  void userVariableKeepsItsValueAndType(String expression) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript("SET @`A b` = " + expression);
      pair.compare(
          "SELECT @'a B', HEX(@`a b`), COLLATION(@`a b`), COERCIBILITY(@`a b`), @`a b` / 3");
      pair.compare("SELECT @`a b` - 6");
      pair.comparePrepared("SELECT @`a b`, ?", 1);
    }
  }

  @Test
  void userVariablesFollowTheirSessionAcrossShards() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          SET @seller = 10, @name := 'pear', @a.b = 1, @rank = 0
          INSERT INTO item VALUES (@seller, 1, @name), (10, 2, 'fig')
          SELECT name INTO @found FROM item WHERE seller_id = @seller AND id = 1
          INSERT INTO item VALUES (11, 1, CONCAT(@found, '2'))
          SELECT @rank := IFNULL(@rank, 0) + 1, name FROM item WHERE seller_id = 11
          SET @seller = @seller + 1, @former = @seller, @n = (SELECT COUNT(*) FROM item WHERE seller_id = 10)
          DO @done := 1, 2
          SELECT @seller, @former, @n, @rank, @done, @a.b, @unset, IFNULL(@unset, 0) + 1, COALESCE(@unset, 'a')
          !SET @n = 5, time_zone = 'nowhere'
          SET @zone = @@time_zone, time_zone = '+05:30'
          SELECT FROM_UNIXTIME(0), @n
          SET time_zone = @zone
          SELECT FROM_UNIXTIME(0), @@time_zone
          BEGIN
          SET @n = 7
          ROLLBACK
          SELECT @n
          """);
      pair.comparePrepared("SET @n = ?, max_execution_time = ?", "text", 9000);
      pair.compareScript("SELECT @n, @@max_execution_time");
      other.compareScript("SELECT @seller, @name, @n, @rank, @@max_execution_time");
    }
  }

  @Test
  void statementOnSeveralShardsGetsTheSessionsValues() throws Exception {
    String rows = " FROM item WHERE seller_id IN (140, 141)";
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          SET @name = 'b', @one = 1, last_insert_id = 3
          INSERT INTO item VALUES (140, 1, 'a'), (140, 2, 'b')
          INSERT INTO item VALUES (141, 3, 'b')
          CREATE TEMPORARY TABLE reserving (id INT)
          BEGIN
          SELECT id, @name, @unset, ROW_COUNT(), twice(id) %1$s AND name = @name ORDER BY id
          SELECT FOUND_ROWS() + 0
          SELECT MAX(id + LAST_INSERT_ID()), SUM(@one), COUNT(*) + @one %1$s
          SELECT name + 1 %1$s
          SHOW COUNT(*) WARNINGS
          """
              .formatted(rows));
      pair.comparePrepared("SELECT id, @name" + rows + " AND id > ? ORDER BY id", 1);
      for (String sql :
          List.of(
              "SET @n = (SELECT COUNT(*)" + rows + ")",
              "SELECT @n := id" + rows,
              "SELECT SQL_CALC_FOUND_ROWS id" + rows,
              "CREATE TEMPORARY TABLE copied SELECT *" + rows,
              "SELECT GET_LOCK('each', 0)" + rows)) {
        assertThat(executeText(pair.routed, sql)).as(sql).startsWith("error 9006");
      }
    }
  }

  @Test
  void triggerUsesTheVariablesOfItsSession() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(
          """
          SET @total = 1
          INSERT INTO local_sum VALUES (2), (3)
          SELECT @total
          INSERT INTO local_guarded VALUES (0), (0)
          SET @row_count = 0, @bonus = 2
          INSERT INTO local_counted VALUES (1), (2)
          INSERT INTO local_guarded VALUES (0)
          SELECT n, @row_count / 3, @is_nested FROM local_guarded ORDER BY n
          """);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO local_marked (n) VALUES (1)",
        "!INSERT INTO local_marked (n) VALUES (NULL)",
        "SELECT * FROM marking"
      })
  void stateThatATriggerOrAViewSetsReachesNoOtherSession(String statement) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0");
        SessionPair other = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(statement + "\nSELECT @mark, @@time_zone, @unset");
      pair.compareScript("SET @mark = 0\n" + statement + "\nSELECT @mark");
      for (int round = 0; round < 4; round++) {
        pair.compareScript(statement);
        other.compareScript(
            "INSERT INTO local_seen (n) VALUES (1)\nSELECT DISTINCT label FROM local_seen");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO local_marked (n) VALUES (1)",
        "INSERT INTO local_relay VALUES (1)",
        "INSERT INTO marked_view (n) VALUES (1)",
        "CALL put_marked()",
        "LOCK TABLES local_marked WRITE; INSERT INTO local_marked (n) VALUES (1); UNLOCK TABLES"
      })
  void laterTriggerSeesWhatATriggerHasSet(String statement) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript("BEGIN\n" + statement + "\nCOMMIT");
      executeText(pair.routed, "USE `orders:1`");
      assertThat(pair.compare("SELECT @mark, @@time_zone, COUNT(*) FROM currency"))
          .endsWith("[5, +03:00, 3]");
      executeText(pair.routed, "USE `orders:0`");
      pair.compareScript("BEGIN\nINSERT INTO local_seen (n) VALUES (7)");
      assertThat(pair.compare("SELECT label FROM local_seen WHERE n = 7")).endsWith("[5 +03:00]");
    }
  }

  @Test
  void systemVariableOfAPlacedWritesTriggerLasts() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript("INSERT INTO zoned VALUES (1)");
      assertThat(pair.compare("SELECT @@time_zone")).endsWith("[+02:00]");
    }
  }

  @Test
  void functionThatIsReplacedLeavesNothingForAnotherSession() throws Exception {
    String creation =
        "CREATE FUNCTION pass_on(n INT) RETURNS INT NO SQL BEGIN %s RETURN @relayed; END";
    fleet.executeOnShard(
        0, creation.formatted(""), "CREATE VIEW relaying AS SELECT pass_on(1) AS n");
    for (String name : List.of("first", "second")) {
      try (Connection writer = fleet.connect("orders:0");
          Connection reader = fleet.connect("orders:0")) {
        assertThat(executeText(writer, "SELECT * FROM relaying")).startsWith("[n]");
        fleet.executeOnShard(
            0,
            "DROP FUNCTION pass_on",
            creation.formatted("SELECT @%1$s INTO @relayed; SELECT 3 INTO @%1$s;".formatted(name)));
        assertThat(executeText(writer, "SELECT * FROM relaying")).isEqualTo("[n][null]");
        assertThat(executeText(reader, "SELECT * FROM relaying")).isEqualTo("[n][null]");
        assertThat(executeText(writer, "SELECT * FROM relaying")).isEqualTo("[n][3]");
        assertThat(queryRows(writer, "SELECT @" + name)).containsExactly("3");
      }
    }
  }

  @Test
  void replacedRoutineRunsAsItsNewBodyRequires() throws Exception {
    String function = "CREATE DEFINER = shop FUNCTION grown() RETURNS INT DETERMINISTIC ";
    String procedure = "CREATE DEFINER = shop PROCEDURE grown_call() ";
    executeInBothDatabases(
        "CREATE TABLE local_grown (n INT)", function + "RETURN 1", procedure + "DO 1");
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript("SELECT grown()\nCALL grown_call()");
      executeInBothDatabases(
          "DROP FUNCTION grown",
          function + "BEGIN INSERT INTO local_grown VALUES (1); RETURN 2; END",
          "DROP PROCEDURE grown_call",
          procedure + "BEGIN COMMIT; INSERT INTO local_grown VALUES (2); END");
      pair.compareScript("SELECT grown()\nSET autocommit = 0\nCALL grown_call()\nROLLBACK");
      assertThat(pair.compare("SELECT n FROM local_grown")).isEqualTo("[n][1]");
    }
  }

  @Test
  void argumentsOfACallCanUseTablesAndFunctions() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(
          """
          CALL list_codes(set_mark() * (SELECT COUNT(*) FROM codes), @total);
          SELECT @mark, @total
          """);
    }
  }

  @Test
  void writeOfAViewsFunctionIsCommitted() throws Exception {
    executeInBothDatabases(
        "CREATE TABLE local_visit (n INT)",
        "CREATE FUNCTION visit() RETURNS INT DETERMINISTIC BEGIN INSERT INTO local_visit VALUES (1); RETURN 1; END",
        "CREATE VIEW visiting AS SELECT visit() AS n");
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(
          """
          SELECT * FROM visiting
          BEGIN
          SELECT COUNT(*) FROM local_visit
          SELECT * FROM visiting
          COMMIT
          START TRANSACTION READ ONLY
          !SELECT * FROM visiting
          COMMIT
          """);
      assertThat(pair.compare("SELECT n FROM local_visit")).isEqualTo("[n][1][1]");
    }
  }

  @Test
  void triggerThatIsCreatedAfterTheCheckSetsItsSessionsVariable() throws Exception {
    try (Connection connection = fleet.connect("orders:0")) {
      String trigger = "CREATE TRIGGER late BEFORE INSERT ON %s FOR EACH ROW DO @late := 4";
      assertThat(insertDuringDdl(connection, "local_late", trigger)).isEqualTo("count 1");
      assertThat(executeText(connection, "SELECT @late, COUNT(*) FROM local_late"))
          .endsWith("[4, 1]");
    }
  }

  @Test
  void engineThatChangesAfterTheCheckMakesTheOutcomeUnknown() throws Exception {
    try (Connection connection = fleet.connect("orders:0")) {
      assertThat(insertDuringDdl(connection, "local_converted", "ALTER TABLE %s ENGINE = MyISAM"))
          .startsWith("error 9005")
          .contains("'local_converted' is not one");
      assertThat(fleet.queryDirectly(0, "SELECT n FROM local_converted")).containsExactly("1");
    }
  }

  /**
   * Runs {@code ddl} on the new {@code table} while a checked insert into its view awaits a lock.
   */
  private static String insertDuringDdl(Connection routed, String table, String ddl)
      throws Exception {
    fleet.executeDirectly(
        "CREATE TABLE %s (n INT)".formatted(table),
        "CREATE VIEW %s_view AS TABLE %1$s".formatted(table));
    try (Connection direct = fleet.connectDirectly(0)) {
      SqlAssertions.execute(direct, "LOCK TABLES %s WRITE".formatted(table));
      FutureTask<String> insert =
          new FutureTask<>(
              () -> executeText(routed, "INSERT INTO %s_view VALUES (1)".formatted(table)));
      Thread.startVirtualThread(insert);
      String waiting =
          "SELECT id FROM information_schema.processlist WHERE info LIKE 'INSERT%' AND state LIKE '%metadata lock'";
      SqlAssertions.waitUntil(() -> insert.isDone() || !fleet.queryDirectly(0, waiting).isEmpty());
      SqlAssertions.execute(direct, ddl.formatted(table), "UNLOCK TABLES");
      return insert.get();
    }
  }

  private static void executeInBothDatabases(String... statements) throws SQLException {
    fleet.executeDirectly(statements);
    fleet.executeDirectly(
        Stream.concat(Stream.of("USE twin"), Stream.of(statements)).toArray(String[]::new));
  }

  @Test
  void computedSqlIsRefusedBesideATableOfAnotherEngine() throws Exception {
    fleet.executeDirectly(
        "CREATE PROCEDURE run_text(text TEXT) BEGIN SET @text = text; PREPARE s /* ; */ FROM @text; EXECUTE s; END");
    try (Connection connection = fleet.connect("orders:0")) {
      SqlAssertions.assertError(
          connection, "CALL run_text('INSERT INTO local_legacy VALUES (1)')", 1235, "need InnoDB");
    }
  }

  @Test
  void rowsAreCountedBesideAProgramsVariables() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      for (String view : List.of("marking", "constant")) {
        pair.compareScript("SELECT SQL_CALC_FOUND_ROWS n FROM currency, " + view + " LIMIT 1");
        assertThat(pair.compare("SELECT FOUND_ROWS()")).endsWith("[3]");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          orders:0 | INSERT INTO legacy_view VALUES (1)                                | need InnoDB
          orders:0 | LOCK TABLES local_legacy WRITE; INSERT INTO local_legacy VALUES (1) | need InnoDB
          orders:0 | CALL put_legacy()                                                 | need InnoDB
          orders:0 | INSERT INTO local_logged VALUES (1)                               | need InnoDB
          orders   | INSERT INTO local_logged VALUES (1)                               | need InnoDB
          orders:0 | CREATE TEMPORARY TABLE t SELECT 1; INSERT INTO local_legacy TABLE t | need InnoDB
          orders:0 | INSERT INTO local_locking VALUES (1)                              | GET_LOCK
          orders:0 | INSERT INTO local_sum VALUES (@total := IFNULL(@total, 0) + 1)    | @total
          orders:0 | INSERT INTO local_counted VALUES (1)                              | @row_count
          """)
  void writeThatCouldEscapeItsTransactionOrSessionIsRefused(
      String target, String sql, String expectedText) throws SQLException {
    try (Connection connection = fleet.connect(target, "allowMultiQueries=true")) {
      assertThat(executeText(connection, sql)).contains("error 1235", expectedText);
    }
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      assertThat(pair.compare("SELECT * FROM legacy_view; CALL count_legacy()"))
          .isEqualTo("[id]; [COUNT(*)][0]; count 0");
    }
  }

  @Test
  void uncommonSystemVariableOfARoutineLasts() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript("CALL set_precision()\nSELECT COUNT(*) / 7 FROM currency");
    }
  }

  @Test
  void everySessionVariableCountsAsStateOfARoutine() throws Exception {
    try (Connection direct = fleet.connectDirectly(0)) {
      // Error 1229 is for a global variable, and 1238 and 1621 for a read-only one.
      assertThat(
              fleet
                  .queryDirectly(
                      0, "SELECT variable_name FROM performance_schema.session_variables")
                  .stream()
                  .filter(name ->
                      !executeText(direct, "SET %1$s = @@%1$s".formatted(name))
                          .matches("error (1229|1238|1621).*")))
          .hasSizeGreaterThan(100)
          .filteredOn(name -> !RoutineBody.analyze("SET " + name + " = 1").leavesState())
          .isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET @calls = IFNULL(@calls, 0) + 1",
        "SET @calls = 1, @other = IFNULL(@calls, 0) + 1; SELECT @other / 3",
        "SELECT @calls := IFNULL(@calls, 0) + 1",
        "SELECT IFNULL(@calls, 0) + 1 INTO @calls",
        "SELECT (SELECT 1), @calls := IFNULL(@calls, 0) + 1",
        "SELECT n / 3 FROM (SELECT @calls := IFNULL(@calls, 0) + 1 AS n FROM currency) AS ranked",
        "SELECT @calls := @calls + 1 FROM currency, (SELECT @calls := 0) AS initial",
        "UPDATE local_stock, (SELECT @calls := 1) AS initial SET n = @calls := @calls + 1 WHERE id < 0",
        "CALL count_calls()"
      })
  void variableThatIsReadBeforeItsFirstAssignmentHasMysqlsType(String statement) throws Exception {
    // The second session finds connections that have had the variable.
    for (int round = 0; round < 2; round++) {
      try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
        String script = statement + "\nSELECT @calls, @calls / 3";
        pair.compareScript(script + "\n" + script);
      }
    }
  }

  @Test
  void ordinaryStatementsKeepTheirConnections() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      for (int round = 0; round < 100; round++) {
        pair.comparePrepared(
            "INSERT INTO local_seen (n) SELECT ? + %d FROM codes WHERE FALSE".formatted(round), 1);
        pair.comparePrepared("DELETE FROM item WHERE seller_id = 0 AND id = ? + " + round, 1);
        pair.compareScript("CALL put_pair(%d)".formatted(1000 + 2 * round));
        pair.compareScript("SET @a = 1\nINSERT INTO local_seen (n) VALUES (@a + 1)");
      }
      assertThat(fleet.queryDirectly(0, "SELECT DISTINCT thread_id FROM local_seen WHERE n = 2"))
          .hasSizeBetween(1, 50);
    }
  }

  @Test
  void insertIdAndCountsAreThoseOfTheSession() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      pair.compareScript("INSERT INTO local_cart (sku) VALUES ('a'), ('b')");
      other.compareScript("INSERT INTO local_cart (sku) VALUES ('c')");
      pair.comparePrepared("SELECT LAST_INSERT_ID()");
      pair.compareScript(
          """
          SELECT LAST_INSERT_ID() AS id FROM DUAL;
          INSERT INTO local_cart VALUES (50, 'd', 0)
          SELECT LAST_INSERT_ID() + 1, ROW_COUNT() * 2, @@identity, (SELECT ROW_COUNT()) AS nested
          INSERT INTO local_cart (sku) VALUES ('a') ON DUPLICATE KEY UPDATE n = 1
          SELECT LAST_INSERT_ID(), ROW_COUNT()
          INSERT INTO local_cart (sku) VALUES ('b') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)
          INSERT INTO item VALUES (21, LAST_INSERT_ID(), ROW_COUNT())
          SELECT id, name, ROW_COUNT() counted FROM item WHERE seller_id = 21
          INSERT INTO local_cart VALUES (0, 'e', 0), (60, 'f', 0)
          SELECT * FROM local_cart WHERE id = LAST_INSERT_ID()
          !INSERT INTO local_cart (sku) VALUES ('g'), ('a')
          SELECT LAST_INSERT_ID(), ROW_COUNT()
          UPDATE local_cart SET n = LAST_INSERT_ID(n + 5) WHERE id = 50
          SELECT LAST_INSERT_ID()
          SELECT LAST_INSERT_ID(0), LAST_INSERT_ID()
          SET last_insert_id = 77
          SHOW VARIABLES LIKE '%last_insert_id'
          SELECT SQL_CALC_FOUND_ROWS * FROM currency ORDER BY 1 LIMIT 1
          """);
      other.compareScript(
          """
          INSERT INTO local_cart VALUES (90, 'h', 0)
          SELECT LAST_INSERT_ID()
          SELECT * FROM currency ORDER BY 1 LIMIT 2
          SELECT FOUND_ROWS() + 0
          """);
      pair.compareScript("SELECT FOUND_ROWS()\nSELECT FOUND_ROWS()");
      long id = ((JdbcConnection) pair.routed).getId();
      assertThat(
              queryRows(pair.routed, "SELECT CONCAT('id ', CONNECTION_ID()) FROM currency LIMIT 1"))
          .containsExactly("id " + id);
    }
  }

  @Test
  void warningsHaveTheirText() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          SELECT code + 1 FROM currency ORDER BY code
          SHOW WARNINGS
          SHOW WARNINGS LIMIT 1, 1
          SHOW COUNT(*) WARNINGS
          SELECT @@warning_count + 1
          SHOW WARNINGS
          INSERT IGNORE INTO item VALUES (31, 1, 'much too long')
          SHOW WARNINGS
          SHOW ERRORS
          !INSERT INTO item VALUES (31, 1, 'again')
          SHOW ERRORS
          !SELECT missing FROM currency
          SHOW WARNINGS
          SELECT @@error_count
          BEGIN
          SELECT 1 / 0, 'é' + @unset + 'ü' FROM item WHERE seller_id = 31
          SHOW WARNINGS
          COMMIT
          SHOW WARNINGS
          """);
    }
  }

  @Test
  void systemVariablesAreThoseOfTheSession() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      String query =
          """
          SHOW VARIABLES WHERE Variable_name IN ('autocommit', 'wait_timeout', 'transaction_read_only', 'long_query_time', 'optimizer_switch', 'tmp_table_size')
          SELECT @@autocommit, @@session.wait_timeout, @@transaction_read_only, @@global.autocommit, @@collation_server
          """;
      pair.compareScript(
          """
          SET autocommit = 0, wait_timeout = 77, long_query_time = 1.5, tmp_table_size = 1024 * 1024
          SET optimizer_switch = 'index_merge=off', collation_server = latin1_bin
          SET optimizer_switch = 'mrr=off', character_set_server = ascii
          SET SESSION TRANSACTION READ ONLY
          !SET no_such_variable = 1
          """
              + query);
      other.compareScript(query);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "orders:0"})
  void temporaryTableBelongsToItsSession(String target) throws Exception {
    int seller = target.equals("orders") ? 40 : 42;
    try (SessionPair pair = new SessionPair(fleet, target);
        SessionPair other = new SessionPair(fleet, target)) {
      pair.comparePrepared("CREATE TEMPORARY TABLE pick (id INT PRIMARY KEY, seller_id INT)");
      pair.comparePrepared("INSERT INTO pick VALUES (?, 1)", 1);
      other.compareScript("!SELECT * FROM pick");
      pair.compareScript(
          """
          BEGIN
          INSERT INTO item VALUES (%1$d, 1, 'a'), (%1$d, 2, 'b')
          INSERT INTO pick VALUES (2, 2)
          SELECT name FROM item JOIN pick USING (id) WHERE item.seller_id = %1$d ORDER BY 1
          ROLLBACK
          ALTER TABLE pick ADD note TEXT, RENAME TO picked
          CREATE INDEX by_seller ON picked (seller_id)
          DESCRIBE picked
          SELECT * FROM picked, currency ORDER BY code
          CREATE TEMPORARY TABLE currency AS SELECT 'XXX' AS code
          SELECT * FROM currency
          """
              .formatted(seller));
      other.compareScript("SELECT * FROM currency ORDER BY 1");
      pair.compareScript(
          """
          DROP TABLE currency
          SELECT * FROM currency ORDER BY 1
          TRUNCATE picked
          DROP TEMPORARY TABLE IF EXISTS picked, missing
          !SELECT * FROM picked
          """);
    }
  }

  @Test
  void temporaryTableStaysOnTheShardOfItsRows() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          BEGIN
          INSERT INTO item VALUES (51, 1, 'a')
          CREATE TEMPORARY TABLE copied SELECT * FROM item WHERE seller_id = 51
          COMMIT
          UPDATE item JOIN copied USING (id) SET item.name = 'b' WHERE item.seller_id = 51
          """);
      assertThat(executeText(pair.routed, "SELECT * FROM item, copied WHERE item.seller_id = 50"))
          .startsWith("error 9006");
      assertThat(executeText(pair.routed, "SELECT * FROM item JOIN copied USING (seller_id)"))
          .startsWith("error 9006");
      executeText(pair.routed, "USE `orders@replica`");
      pair.compareScript("SELECT * FROM copied");
    }
  }

  @Test
  void statementIsPreparedOnTheShardOfItsTemporaryTable() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript("CREATE TEMPORARY TABLE chosen SELECT id FROM item WHERE seller_id = 1");
      assertThat(
              pair.comparePrepared(
                  "DELETE FROM item WHERE seller_id = ? AND -id IN (SELECT id + 1000 FROM chosen)",
                  1))
          .isEqualTo("count 0");
    }
  }

  @Test
  void namedLockExcludesOtherSessionsAndOutlastsTransactions() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders:1")) {
      pair.compareScript(
          """
          BEGIN
          INSERT INTO item VALUES (60, 1, 'a')
          SELECT GET_LOCK('job', 0)
          COMMIT
          INSERT INTO item VALUES (61, 1, 'a')
          SELECT IS_USED_LOCK('job') = CONNECTION_ID(), IS_USED_LOCK('free')
          """);
      pair.comparePrepared("SELECT GET_LOCK(?, 0)", "job");
      other.compareScript("SELECT GET_LOCK('job', 0), RELEASE_LOCK('job'), IS_FREE_LOCK('job')");
      pair.compareScript("DO RELEASE_LOCK('job')");
      other.compareScript("SELECT GET_LOCK('job', 0)");
      pair.compareScript("SELECT RELEASE_ALL_LOCKS()");
      other.compareScript("SELECT GET_LOCK(CONCAT('jo', 'b'), 0)\nSELECT RELEASE_LOCK('job')");
    }
  }

  @Test
  void tableLockOutlastsCommitsAndExcludesOtherSessions() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0");
        SessionPair other = new SessionPair(fleet, "orders")) {
      other.compareScript("SET lock_wait_timeout = 1");
      pair.compareScript(
          """
          LOCK TABLE local_stock WRITE, currency AS c READ
          INSERT INTO local_stock SELECT 1, COUNT(*) FROM currency AS c
          !SELECT * FROM item
          SET autocommit = 0
          UPDATE local_stock SET n = 9 WHERE id = 1
          SAVEPOINT before_delete
          DELETE FROM local_stock WHERE id = 1
          ROLLBACK TO before_delete
          COMMIT
          SHOW COLUMNS FROM local_stock
          """);
      other.compareScript("!SELECT * FROM local_stock WHERE id = 1");
      pair.compareScript("UPDATE local_stock SET n = 10 WHERE id = 1\nUNLOCK TABLES\nROLLBACK");
      other.compareScript("SELECT * FROM local_stock WHERE id = 1");
      pair.compareScript("LOCK TABLES local_stock WRITE\nBEGIN\nSELECT COUNT(*) FROM currency");
      other.compareScript("SELECT * FROM local_stock WHERE id = 1");
    }
  }

  @Test
  void routinesAndViewsRunOnANamedShard() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0");
        SessionPair other = new SessionPair(fleet, "orders:0")) {
      pair.comparePrepared("SELECT * FROM codes WHERE code > ? ORDER BY 1", "f");
      pair.compareScript(
          """
          INSERT INTO stock_view VALUES (70, 1)
          CALL list_codes(2, @total)
          SELECT @total, @hidden, count_codes()
          CALL create_pick()
          SELECT * FROM pick
          SELECT add_stock(71)
          BEGIN
          SELECT add_stock(72)
          ROLLBACK
          START TRANSACTION READ ONLY
          SELECT count_codes() FROM currency
          !SELECT add_stock(73)
          COMMIT
          SET autocommit = 0
          INSERT INTO local_stock VALUES (74, 1)
          !CALL commit_and_fail(75)
          INSERT INTO local_stock VALUES (76, 1)
          ROLLBACK
          """);
      pair.comparePrepared("CALL list_codes(?, @total)", 1);
      other.compareScript(
          """
          SELECT id FROM local_stock WHERE id >= 70 ORDER BY 1
          SELECT @total, @hidden
          !SELECT * FROM pick
          """);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM", "TRUNCATE", "DROP TABLE", "DESCRIBE", "DELETE FROM"})
  void proceduresTemporaryTableHidesTheSharedOne(String verb) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0");
        SessionPair other = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(
          "REPLACE INTO local_stock VALUES (2, 2)\nCALL hide_stock()\n" + verb + " local_stock");
      assertThat(other.compare("SELECT n FROM local_stock WHERE id = 2")).isEqualTo("[n][2]");
    }
  }

  @Test
  void systemVariableThatAProcedureSetsLasts() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript("CALL set_modes()\nSELECT FROM_UNIXTIME(0)\nSELECT count_codes()");
    }
  }

  @Test
  void routineWithoutStateNeedsNoReservedConnection() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      pair.compareScript(
          """
          CALL put_pair(201)
          !CALL put_pair(200)
          SET autocommit = 0
          CALL put_pair(204)
          ROLLBACK
          SELECT id FROM local_stock WHERE id BETWEEN 200 AND 209
          """);
      // The loss of a reserved connection would end the session.
      executeText(pair.routed, "COMMIT");
      fleet.killConnections(0, "shop");
      assertThat(queryRows(pair.routed, "SELECT 1")).containsExactly("1");
      assertThat(executeText(pair.routed, "SELECT @unset")).isEqualTo("[@unset][null]");
    }
  }

  @Test
  void functionWithoutTablesRunsOnAnyShardUntilItChanges() throws Exception {
    String query = "SELECT halve(id) FROM item WHERE seller_id = 131";
    String creation =
        "CREATE DEFINER = shop FUNCTION halve(n INT) RETURNS INT DETERMINISTIC RETURN ";
    fleet.executeDirectly(creation + "n DIV 2");
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          INSERT INTO item VALUES (131, twice(4), 'a')
          SELECT twice(id), twice(2) FROM item WHERE seller_id = 131
          """);
      assertThat(queryRows(pair.routed, query)).containsExactly("4");
      fleet.executeDirectly("DROP FUNCTION halve", creation + "(SELECT COUNT(*) FROM item)");
      assertThat(executeText(pair.routed, query))
          .containsPattern("error (9002 .*function has changed|1235)");
      assertThat(executeText(pair.routed, query)).startsWith("error 1235");
    }
  }

  @Test
  void consistentSnapshotBeginsAtOnceOnEachShard() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      pair.compareScript("START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT");
      for (int seller : new int[] {120, 121}) {
        other.compareScript("INSERT INTO item VALUES (%d, 1, 'a')".formatted(seller));
        assertThat(pair.compare("SELECT id FROM item WHERE seller_id = " + seller))
            .isEqualTo("[id]");
      }
    }
  }

  @Test
  void namedStatementsAreRoutedByTheirArguments() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders");
        SessionPair other = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          PREPARE put FROM 'INSERT INTO item VALUES (?, 1, ?)'
          SET @seller = 81, @name = 'a''\\\\é', @one = 1, @text = CONCAT('SELECT name, ? FROM item', ' WHERE seller_id = ? LIMIT ?')
          EXECUTE put USING @seller, @name
          PREPARE Find FROM @text
          EXECUTE find USING @name, @seller, @one
          !EXECUTE find USING @seller
          !PREPARE put FROM 'SELECT missing FROM item'
          !EXECUTE put USING @seller, @name
          """);
      other.compareScript("!EXECUTE find USING @a, @a, @a");
      pair.compareScript("DEALLOCATE PREPARE find\n!DROP PREPARE find");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1", "2.50", "1e0", "'7'", "'é'", "X'00FF'", "NULL", "CAST(5 AS UNSIGNED)"})
  void argumentOfExecuteGetsTheTypeOfItsParameter(String value) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          REPLACE INTO item VALUES (150, 1, 'a')
          REPLACE INTO item VALUES (151, 2, 'b')
          SET @one = 1, @a =\
          """
              + value);
      for (String rows :
          List.of(
              "",
              "FROM item WHERE seller_id = 151",
              "FROM item WHERE seller_id IN (150, 151) ORDER BY id")) {
        pair.compareScript(
            "PREPARE typed FROM 'SELECT (? + ?) / 3, HEX(?), COLLATION(?) %s LIMIT ?'"
                .formatted(rows));
        for (int round = 0; round < 2; round++) {
          assertThat(pair.compare("EXECUTE typed USING @a, @a, @a, @a, @one")).startsWith("[");
        }
      }
    }
  }

  @Test
  void executeReturnsAnOutArgumentAndRefusesATypeThatMysqlWouldConvert() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders:0")) {
      String preparation = "PREPARE find FROM 'SELECT COUNT(*) FROM currency WHERE code = ?'";
      pair.compareScript(
          preparation
              + "\nSET @code = 'EUR', @zero = 0\nEXECUTE find USING @code\nEXECUTE find USING @zero");
      assertThat(executeText(pair.routed, "EXECUTE find USING @code"))
          .contains("error 1235", "PREPARE the statement again");
      pair.compareScript(
          preparation
              + "\nEXECUTE find USING @code\nPREPARE listing FROM 'CALL list_codes(?, ?)'\nEXECUTE listing USING @zero, @count");
      assertThat(pair.compare("SELECT @count")).endsWith("[3]");
    }
  }

  @Test
  void statementsOfOnePacketRunUntilTheFirstError() throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          INSERT INTO item VALUES (90, 1, ';'); INSERT INTO item VALUES (91, 1, '\\';'); SELECT ROW_COUNT();;
          SET sql_mode = 'NO_BACKSLASH_ESCAPES'; SELECT '\\'; SET sql_mode = DEFAULT; /* ; */ SELECT 2
          !INSERT INTO item VALUES (90, 2, 'a'); SELECT missing; INSERT INTO item VALUES (90, 3, 'a')
          BEGIN; DELETE FROM item WHERE seller_id = 90; ROLLBACK; SELECT * FROM item WHERE seller_id = 90
          """);
      assertThat(executeText(pair.routed, "USE `orders:1`; SELECT id FROM item WHERE name = ''';'"))
          .isEqualTo("count 0; [id][1]");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetAndChangeOfUserDiscardAllState(boolean changesUser) throws Exception {
    try (SessionPair pair = new SessionPair(fleet, "orders")) {
      pair.compareScript(
          """
          SET @a = 1, time_zone = '+01:00', last_insert_id = 4
          CREATE TEMPORARY TABLE scratch (id INT)
          PREPARE one FROM 'SELECT 1'
          DO GET_LOCK('reset', 600)
          BEGIN
          INSERT INTO item VALUES (100, 1, 'a')
          """);
      for (Connection connection : new Connection[] {pair.routed, pair.direct}) {
        if (changesUser) {
          ((JdbcConnection) connection).changeUser("shop", RoutedFleet.PASSWORD);
        } else {
          ((NativeSession) ((JdbcConnection) connection).getSession()).resetSessionState();
        }
      }
      pair.compareScript(
          """
          SELECT GET_LOCK('reset', 600), RELEASE_ALL_LOCKS()
          SELECT @a, @@time_zone, LAST_INSERT_ID(), COUNT(*) FROM item WHERE seller_id = 100
          !SELECT * FROM scratch
          !EXECUTE one
          """);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM codes                              | The view 'codes'
          SELECT count_codes()                             | COUNT_CODES
          CALL create_pick()                               | create_pick
          LOCK TABLES item WRITE                           | LOCK TABLES
          SET sql_log_bin = 0                              | sql_log_bin
          SET insert_id = 5                                | insert_id
          SHOW STATUS                                      | GLOBAL
          SELECT 1 FROM currency LIMIT 1, 1; DO FOUND_ROWS() | FOUND_ROWS
          """)
  void refusesByName(String sql, String expectedText) throws SQLException {
    try (Connection connection = fleet.connect("orders", "allowMultiQueries=true")) {
      assertThat(executeText(connection, sql)).contains("error 1235", expectedText);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO item VALUES (111, 1, 'a')", "TRUNCATE currency"})
  void lostLockClosesTheSessionBeforeItWrites(String write) throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      executeText(connection, "DO GET_LOCK('lost', 600)");
      String owner = fleet.queryDirectly(0, "SELECT IS_USED_LOCK('lost')").getFirst();
      fleet.executeOnShard(0, "KILL " + owner, "DO GET_LOCK('lost', 600)");

      assertThat(executeText(connection, write))
          .startsWith("error 1152")
          .contains("temporary tables and locks");
      assertThat(connection.isValid(0)).isFalse();
      assertThat(fleet.queryDirectly(1, "SELECT id FROM item WHERE seller_id = 111")).isEmpty();
      assertThat(fleet.queryDirectly(1, "SELECT code FROM currency")).hasSize(3);
    }
  }
}
