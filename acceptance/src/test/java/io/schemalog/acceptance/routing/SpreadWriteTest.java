package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Writes on several MySQL shards in the transaction mode multi, and placement by a lookup table.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class SpreadWriteTest {
  private static final int SHARD_COUNT = 3;

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet =
        new RoutedFleet(directory, SHARD_COUNT)
            .withOptions("--transaction-mode=multi")
            .withRules(
                "{tables: ['ref_*'], reference: true}",
                "{tables: ['tenant_*'], column: tenant, function: lookup, lookup_table: local_tenant, key_column: id, shard_column: shard, version_column: version, move_table: local_move}");
    List<String> tables = new ArrayList<>(WriteStatements.TABLES);
    tables.addAll(
        List.of(
            "CREATE TABLE sale (seller_id INT PRIMARY KEY, amount INT)",
            "CREATE TABLE ref_tag (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(9) UNIQUE, uses INT DEFAULT 0, changed DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6))",
            "CREATE TABLE ref_token (id INT, token CHAR(36) DEFAULT (UUID()))",
            "CREATE TABLE ref_level (id INT PRIMARY KEY, v INT)",
            "CREATE TABLE local_tenant (id INT PRIMARY KEY, shard INT, version INT NOT NULL DEFAULT 0 INVISIBLE)",
            "CREATE TABLE local_move AS SELECT 0 AS started_count, 0 AS finished_count",
            "CREATE TABLE ref_fee (id INT PRIMARY KEY, rank_count INT)",
            "CREATE TRIGGER count_fees BEFORE INSERT ON ref_fee FOR EACH ROW SET NEW.rank_count = (SELECT COUNT(*) FROM ref_fee)",
            "CREATE TABLE ref_unit (id INT PRIMARY KEY, doubled INT)",
            "CREATE TRIGGER double_id BEFORE INSERT ON ref_unit FOR EACH ROW SET NEW.doubled = 2 * NEW.id",
            "CREATE TABLE tenant_note (tenant INT, note CHAR(9))"));
    fleet.start(tables.toArray(String[]::new));
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void failedInsertIsUndoneEverywhereAndEarlierStatementsStay() throws Exception {
    String query = "SELECT seller_id FROM sale WHERE seller_id BETWEEN 10 AND 19";
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN", "INSERT INTO sale VALUES (10, 1), (11, 1)");
      assertError(connection, "INSERT INTO sale VALUES (12, 1), (13, 1), (11, 1)", 1062, "'11'");
      execute(connection, "COMMIT");
      assertThat(queryAllShards(query)).containsExactly("10", "11");

      assertError(connection, "INSERT INTO sale VALUES (12, 1), (13, 1), (11, 1)", 1062, "'11'");
      assertThat(queryAllShards(query)).containsExactly("10", "11");
    }
  }

  @Test
  void nullThatOnlyAnInsertOfSeveralRowsReplacesIsRefusedByName() throws Exception {
    String insert = "INSERT INTO stock VALUES (0, 1), (1, NULL)";
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(connection, "CREATE TABLE stock (seller_id INT, amount INT NOT NULL)");
      assertError(connection, insert, 1048, "amount");
      execute(connection, "SET sql_mode = ''");
      assertError(connection, insert, 9006, "NULL for a NOT NULL column");
      execute(connection, "BEGIN", "INSERT INTO stock VALUES (2, 5)");
      assertError(connection, insert, 9006, "NULL for a NOT NULL column");
      execute(connection, insert + ", (1, 2)", "COMMIT");
      assertThat(queryRows(connection, "SELECT * FROM stock ORDER BY 1, 2"))
          .containsExactly("0|1", "1|0", "1|2", "2|5");
    }
  }

  @Test
  void commitThatFailsOnOneShardSaysThatItWasPartial() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection connection = fleet.connect("orders");
        Connection backup = fleet.connectDirectly(1)) {
      execute(connection, "BEGIN", "INSERT INTO sale VALUES (21, 1), (22, 1)");
      execute(backup, "FLUSH LOCAL TABLES WITH READ LOCK");
      Future<?> commit =
          threads.submit(
              () -> assertError(connection, "COMMIT", 9007, "was committed on the others"));
      try {
        waitUntil(() -> commit.isDone() || isRunning(1, "COMMIT"));
        execute(backup, "SET GLOBAL read_only = ON", "UNLOCK TABLES");
        commit.get();
      } finally {
        execute(backup, "UNLOCK TABLES", "SET GLOBAL read_only = OFF");
      }
      assertThat(queryRows(connection, "SELECT seller_id FROM sale WHERE seller_id IN (21, 22)"))
          .containsExactly("21");
    }
  }

  /** A write that locked its last shard first could deadlock with one that did not. */
  @Test
  void insertLocksItsShardsInAscendingOrderAndReportsTheIdOfItsFirstRow() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection connection = fleet.connectAs("owner", "orders");
        Connection holder = fleet.connectDirectly(1)) {
      execute(
          connection, "CREATE TABLE bid (id INT AUTO_INCREMENT PRIMARY KEY, seller_id INT UNIQUE)");
      fleet.executeOnShard(2, "INSERT INTO bid VALUES (700, 5)");
      execute(holder, "BEGIN", "INSERT INTO bid (seller_id) VALUES (1)");
      Future<?> insert =
          threads.submit(
              () -> execute(connection, "INSERT INTO bid (seller_id) VALUES (2), (1), (0)"));
      waitUntil(() -> insert.isDone() || isRunning(1, "INSERT INTO bid"));
      fleet.executeOnShard(2, "SELECT * FROM bid FOR UPDATE NOWAIT");
      execute(holder, "ROLLBACK");
      insert.get();
      assertThat(queryRows(connection, "SELECT LAST_INSERT_ID()")).containsExactly("701");
    }
  }

  @Test
  void transactionThatOneShardHasLostCommitsOnNone() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN", "INSERT INTO sale VALUES (24, 1)");
      execute(connection, "INSERT INTO sale VALUES (25, 1)");
      String thread =
          fleet
              .queryDirectly(
                  1,
                  "SELECT trx_mysql_thread_id FROM information_schema.innodb_trx WHERE trx_rows_modified > 0")
              .getFirst();
      fleet.executeOnShard(1, "KILL " + thread);
      waitUntil(() ->
          fleet
              .queryDirectly(1, "SELECT 1 FROM information_schema.processlist WHERE id = " + thread)
              .isEmpty());
      assertError(connection, "COMMIT", 9002, "rolled back");
      assertThat(queryAllShards("SELECT * FROM sale WHERE seller_id IN (24, 25) FOR SHARE"))
          .isEmpty();
    }
  }

  @Test
  void copiesOfAReferenceTableGetEqualIdsAndTimes() throws Exception {
    fleet.executeOnShard(1, "ALTER TABLE ref_tag AUTO_INCREMENT = 500");
    List<Callable<Integer>> writers =
        IntStream.range(0, 4)
            .<Callable<Integer>>mapToObj(index ->
                () -> {
                  try (Connection connection =
                          fleet.connect("orders", "useServerPrepStmts=" + (index % 2 == 0));
                      PreparedStatement insert =
                          connection.prepareStatement(
                              "INSERT INTO ref_tag (id, name) VALUES (?, ?), (NULL, ?)")) {
                    insert.setObject(1, null);
                    insert.setString(2, "a" + index);
                    insert.setString(3, "b" + index);
                    assertThat(insert.executeUpdate()).isEqualTo(2);
                    assertThat(queryRows(connection, "SELECT LAST_INSERT_ID()"))
                        .isEqualTo(
                            fleet.queryDirectly(
                                2, "SELECT id FROM ref_tag WHERE name = 'a" + index + "'"));
                    for (int round = 0; round < 5; round++) {
                      execute(
                          connection,
                          "INSERT INTO ref_tag (name) VALUES ('shared') ON DUPLICATE KEY UPDATE uses = uses + 1");
                    }
                    return execute(
                        connection, "UPDATE ref_tag SET uses = uses + 1 WHERE name = 'shared'");
                  }
                })
            .toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Integer> writer : threads.invokeAll(writers)) {
        assertThat(writer.get()).isOne();
      }
    }
    assertThat(queryAllShards("SELECT * FROM ref_tag").stream().distinct()).hasSize(9);
    assertThat(queryAllShards("SELECT uses FROM ref_tag WHERE name = 'shared'"))
        .containsExactly("23", "23", "23");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO ref_tag SET name = ('set')");
      assertThat(queryAllShards("SELECT * FROM ref_tag").stream().distinct()).hasSize(10);
    }
    try (Connection connection = fleet.connect("orders:1")) {
      // The connections do not keep the statement's time.
      assertThat(queryRows(connection, "SELECT NOW(6) > MAX(changed) FROM ref_tag"))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DELETE FROM sale LIMIT 1                                            | LIMIT
          UPDATE sale SET amount = (SELECT MAX(id) FROM item)                 | subquery
          DELETE sale FROM sale JOIN item ON item.id = sale.amount            | join
          INSERT INTO sale SELECT 1, COUNT(*) FROM item                       | another shard
          INSERT INTO sale SELECT seller_id, id FROM item LIMIT 1             | LIMIT
          INSERT INTO sale VALUES (1, (SELECT MAX(id) FROM item)), (2, 0)     | reference table
          INSERT INTO ref_token (id) VALUES (1)                               | UUID
          UPDATE ref_token SET id = RAND()                                    | RAND
          INSERT INTO ref_token SELECT amount, '' FROM sale                   | 'sale'
          INSERT INTO ref_tag (id, name) VALUES (900, 'x'), (NULL, 'y')       | AUTO_INCREMENT
          INSERT IGNORE INTO ref_tag (name) VALUES ('x'), ('y')               | AUTO_INCREMENT
          """)
  void writeThatWouldDifferFromOneDatabaseIsRefused(String sql, String expectedText)
      throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      assertError(connection, sql, 9006, expectedText);
    }
  }

  @Test
  void copiesStayEqualWithoutGapLocks() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      execute(connection, "INSERT INTO ref_level VALUES (1, 0)");
      assertError(connection, "UPDATE ref_level SET v = v + 1", 9006, "REPEATABLE READ");
      assertError(
          connection,
          "INSERT INTO ref_level SELECT 3, COUNT(*) FROM ref_level",
          9006,
          "REPEATABLE READ");
      assertThat(execute(connection, "UPDATE ref_level SET v = 5 WHERE id = 1")).isOne();

      // A concurrent insert can reach a later copy after the first has been searched.
      fleet.executeOnShard(2, "INSERT INTO ref_level VALUES (2, 0)");
      assertError(connection, "UPDATE ref_level SET v = 1 WHERE id = 2", 9001, "shard 2");
      assertError(connection, "DELETE FROM ref_level", 9001, "shard 2");
      assertThat(queryAllShards("TABLE ref_level")).containsExactly("1|5", "1|5", "1|5", "2|0");
    }
  }

  @Test
  void triggerThatReadsAReferenceTableNeedsGapLocks() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO ref_fee (id) VALUES (1)");
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      assertError(connection, "INSERT INTO ref_fee (id) VALUES (2)", 1235, "REPEATABLE READ");
      execute(connection, "BEGIN", "INSERT INTO ref_unit (id) VALUES (2)");
      assertError(connection, "INSERT INTO ref_fee (id) VALUES (2)", 1235, "REPEATABLE READ");
      execute(connection, "COMMIT");
      assertThat(queryAllShards("TABLE ref_fee")).containsExactly("1|0", "1|0", "1|0");
      assertThat(queryAllShards("TABLE ref_unit")).containsExactly("2|4", "2|4", "2|4");
    }
  }

  @Test
  void updateMayAssignTheShardingColumnOnlyIfNoRowMoves() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO sale VALUES (30, 300), (31, 310)");
      assertThat(execute(connection, "UPDATE sale SET seller_id = 33 WHERE amount = 300")).isOne();
      assertError(connection, "UPDATE sale SET seller_id = 36 WHERE amount = 310", 9006, "move");
      assertThat(queryAllShards("SELECT * FROM sale WHERE amount IN (300, 310)"))
          .containsExactly("31|310", "33|300");
    }
  }

  @Test
  void nameThatMeansOtherColumnsOnSomeShardsIsNotWritten() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(
          connection,
          "CREATE TABLE pair (seller_id INT, a INT, b INT)",
          "INSERT INTO pair VALUES (0, 1, 2), (1, 1, 2)");
      fleet.executeOnShard(1, "ALTER TABLE pair RENAME COLUMN a TO b, RENAME COLUMN b TO a");
      assertError(connection, "UPDATE pair SET a = 9", 9001, "differ");
      assertError(connection, "INSERT INTO pair VALUES (0, 3, 4), (1, 3, 4)", 9001, "differ");
      assertThat(queryAllShards("SELECT * FROM pair")).containsExactly("0|1|2", "1|1|2");
    }
  }

  @Test
  void transactionUsesNoNameThatMeansOtherColumnsOrTablesOnItsShards() throws Exception {
    for (String table : List.of("account", "live", "shadow")) {
      fleet.migrate(
          "CREATE TABLE " + table + " (seller_id INT, cash INT, debt INT, note INT)",
          "INSERT INTO " + table + " VALUES (0, 9, 5, 0), (1, 9, 5, 0)");
    }
    fleet.executeOnShard(
        0,
        "ALTER TABLE account CHANGE debt cash INT AFTER seller_id, CHANGE cash debt INT",
        "RENAME TABLE live TO spare, shadow TO live, spare TO shadow");
    try (Connection connection = fleet.connect("orders")) {
      for (String table : List.of("account", "live")) {
        String update = "UPDATE " + table + " SET cash = cash + 1 WHERE seller_id = ";
        for (String first :
            List.of(update + 0, "SELECT cash FROM " + table + " WHERE seller_id = 0")) {
          execute(connection, "BEGIN", first);
          assertError(connection, update + 1, 9001, table);
          execute(connection, "ROLLBACK");
        }
        execute(connection, "BEGIN", update + 1, update + 1, "ROLLBACK");
      }
      String update = "UPDATE account SET note = 1 WHERE seller_id = ";
      execute(connection, "BEGIN", update + 0, update + 1, "COMMIT");
      assertThat(queryAllShards("SELECT * FROM account")).containsExactly("0|5|9|1", "1|9|5|1");
    }
  }

  /** {@code -Dwrites.count} and {@code -Dwrites.seed} give longer and other runs. */
  @Test
  void generatedWritesDoWhatTheyDoOnOneDatabase() throws Exception {
    try (Connection whole = fleet.connectDirectly(0);
        Connection text = fleet.connect("orders");
        Connection prepared =
            fleet.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
      execute(whole, "SET sql_log_bin = 0", "CREATE DATABASE whole", "USE whole");
      execute(whole, WriteStatements.TABLES.toArray(String[]::new));
      WriteStatements generator = new WriteStatements(Long.getLong("writes.seed", 1));
      int changeCount = 0;
      int statementCount = 0;
      for (int round = 0; statementCount < Integer.getInteger("writes.count", 400); round++) {
        Connection routed = round % 2 == 0 ? text : prepared;
        List<WriteStatements.Statement> statements = generator.generateTransaction();
        for (WriteStatements.Statement statement : statements) {
          int expected = statement.executeOn(whole);
          assertThat(statement.executeOn(routed))
              .as("%s in %s", statement, statements)
              .isEqualTo(expected);
          changeCount += expected > 0 ? 1 : 0;
          statementCount++;
        }
        for (String table : List.of("item", "line")) {
          for (int shard = 0; shard < SHARD_COUNT; shard++) {
            String query = "SELECT * FROM " + table;
            assertThat(fleet.queryDirectly(shard, query))
                .as("%s after %s", table, statements)
                .containsExactlyInAnyOrderElementsOf(
                    queryRows(whole, query + " WHERE seller_id % " + SHARD_COUNT + " = " + shard));
          }
        }
        assertThat(fleet.queryDirectly(round % SHARD_COUNT, "TABLE ref_rate"))
            .isEqualTo(queryRows(whole, "TABLE ref_rate"));
      }
      System.out.printf("%d statements, of which %d changed rows%n", statementCount, changeCount);
      assertThat(changeCount).isGreaterThan(statementCount / 5);
    }
  }

  @Test
  void lookupTablePlacesRowsByItsCurrentEntries() throws Exception {
    try (Connection connection = fleet.connect("orders", "useServerPrepStmts=true")) {
      assertError(connection, "INSERT INTO tenant_note VALUES (1, 'lost')", 1235, "no shard for 1");
      assertThat(execute(connection, "DELETE FROM tenant_note WHERE tenant = 1")).isZero();
      execute(
          connection,
          "BEGIN",
          "INSERT INTO local_tenant VALUES (1, 2), (2, 0), (3, 7)",
          "INSERT INTO tenant_note VALUES (1, 'first'), (2, 'second')",
          "COMMIT");
      assertThat(fleet.queryDirectly(2, "TABLE tenant_note"))
          .contains("1|first")
          .doesNotContain("2|second");
      assertError(connection, "SELECT * FROM tenant_note WHERE tenant = 3", 1235, "shard 7");

      moveTenant(1, 2, 1);
      try (PreparedStatement update =
          connection.prepareStatement("UPDATE tenant_note SET note = 'moved' WHERE tenant = ?")) {
        update.setInt(1, 1);
        assertThat(update.executeUpdate()).isOne();
      }
      assertThat(
              queryRows(
                  connection,
                  "SELECT note FROM tenant_note WHERE tenant IN (1, 2, 9) ORDER BY tenant"))
          .containsExactly("moved", "second");
    }
  }

  @Test
  void entryCannotChangeUnderATransactionThatUsedIt() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection writer = fleet.connect("orders");
        Connection reader = fleet.connect("orders")) {
      execute(writer, "INSERT INTO local_tenant VALUES (20, 1)");
      execute(reader, "BEGIN", "SELECT * FROM sale WHERE seller_id = 2");
      execute(writer, "BEGIN", "INSERT INTO tenant_note VALUES (20, 'kept')");
      Future<?> move = threads.submit(() -> moveTenant(20, 1, 2));
      waitUntil(() -> move.isDone() || isRunning(0, "UPDATE local_tenant"));
      execute(writer, "COMMIT");
      move.get();
      assertThat(fleet.queryDirectly(2, "SELECT note FROM tenant_note WHERE tenant = 20"))
          .containsExactly("kept");

      // The reader's snapshot of the new shard lacks the rows.
      assertError(reader, "SELECT * FROM tenant_note WHERE tenant = 20", 9001, "has moved");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "70, SELECT note FROM tenant_note WHERE tenant = 70",
    "71, SELECT note FROM tenant_note"
  })
  void readWhoseLockOnTheLookupShardIsLostFails(int tenant, String sql) throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection reader = fleet.connect("orders");
        Connection blocker = fleet.connectDirectly(1)) {
      execute(reader, "INSERT INTO local_tenant VALUES (%d, 1)".formatted(tenant));
      execute(blocker, "LOCK TABLES tenant_note WRITE");
      Future<String> read = threads.submit(() -> SessionPair.executeText(reader, sql));
      String waiting =
          "SELECT id FROM information_schema.processlist WHERE user = 'shop' AND state LIKE '%metadata lock'";
      waitUntil(() -> read.isDone() || !fleet.queryDirectly(1, waiting).isEmpty());
      fleet.killConnections(0, "shop");
      execute(blocker, "UNLOCK TABLES");
      assertThat(read.get()).startsWith("error 9002");
    }
  }

  @Test
  void keyThatHasMovedAwayAndBackIsNoticed() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      execute(
          connection,
          "INSERT INTO local_tenant VALUES (30, 1)",
          "INSERT INTO tenant_note VALUES (30, 'returned')",
          "BEGIN",
          "SELECT * FROM sale WHERE seller_id = 0");
      moveTenant(30, 1, 2);
      execute(connection, "SELECT * FROM sale WHERE seller_id = 1");
      moveTenant(30, 2, 1);
      String query = "SELECT note FROM tenant_note WHERE tenant = 30";
      assertError(connection, query, 9001, "has moved");
      execute(connection, "ROLLBACK");
      assertThat(queryRows(connection, query)).containsExactly("returned");
    }
  }

  @Test
  void statementOnSeveralShardsNeverSeesBothCopiesOfAMovedKey() throws Exception {
    String scan = "SELECT tenant FROM tenant_note WHERE note = 'twice' ORDER BY tenant";
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection connection = fleet.connect("orders");
        Connection early = fleet.connect("orders")) {
      execute(
          connection,
          "INSERT INTO local_tenant VALUES (40, 1), (41, 1)",
          "INSERT INTO tenant_note VALUES (40, 'twice'), (41, 'twice')",
          "BEGIN",
          scan);
      Future<?> move = threads.submit(() -> startMove(40, 1, 2));
      waitUntil(() -> move.isDone() || isRunning(0, "UPDATE local_move"));
      assertThat(move).isNotDone();
      execute(connection, "COMMIT");
      move.get();
      try {
        assertError(connection, scan, 9001, "being moved");
        assertError(
            connection, "SELECT * FROM tenant_note WHERE tenant IN (40, 41)", 9001, "being moved");
        assertError(connection, "DELETE FROM tenant_note WHERE note = ''", 9001, "being moved");
        assertThat(queryRows(connection, "SELECT note FROM tenant_note WHERE tenant = 40"))
            .containsExactly("twice");
        execute(early, "BEGIN", "SELECT * FROM tenant_note WHERE tenant = 41");
      } finally {
        finishMove(40, 1);
      }
      assertThat(queryRows(connection, scan)).containsExactly("40", "41");

      // Its snapshot of shard 1 has the old rows.
      assertError(early, scan, 9001, "has moved");
    }
  }

  /** Moves the rows as the manual says, and returns their number. */
  private static int moveTenant(int tenant, int source, int target) throws SQLException {
    int rowCount = startMove(tenant, source, target);
    finishMove(tenant, source);
    return rowCount;
  }

  private static void finishMove(int tenant, int source) throws SQLException {
    fleet.executeOnShard(source, "DELETE FROM tenant_note WHERE tenant = " + tenant);
    fleet.executeOnShard(0, "UPDATE local_move SET finished_count = finished_count + 1");
  }

  private static int startMove(int tenant, int source, int target) throws SQLException {
    String condition = " FROM tenant_note WHERE tenant = " + tenant;
    try (Connection entries = fleet.connectDirectly(0)) {
      execute(
          entries,
          "UPDATE local_move SET started_count = started_count + 1",
          "BEGIN",
          "UPDATE local_tenant SET shard = %d, version = version + 1 WHERE id = %d"
              .formatted(target, tenant));
      List<String> notes = fleet.queryDirectly(source, "SELECT note" + condition);
      for (String note : notes) {
        fleet.executeOnShard(
            target, "INSERT INTO tenant_note VALUES (%d, '%s')".formatted(tenant, note));
      }
      execute(entries, "COMMIT");
      return notes.size();
    }
  }

  private static boolean isRunning(int shard, String prefix) throws SQLException {
    return !fleet
        .queryDirectly(
            shard,
            "SELECT 1 FROM information_schema.processlist WHERE user <> 'system user' AND info LIKE '"
                + prefix
                + "%'")
        .isEmpty();
  }

  private static List<String> queryAllShards(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      rows.addAll(fleet.queryDirectly(shard, sql));
    }
    return rows.stream().sorted().toList();
  }
}
