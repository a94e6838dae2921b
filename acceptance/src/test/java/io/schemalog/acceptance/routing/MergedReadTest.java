package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of several MySQL shards while tables change, shards fail, and clients are slow. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MergedReadTest {
  /** A million rows of 400 bytes, which is several times the router's heap. */
  private static final String LARGE_QUERY =
      "SELECT 1000 * n.id + c.id AS number, REPEAT('x', 400) FROM number n STRAIGHT_JOIN currency c";

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory).withOptions("--set=router_heap=128MB");
    String numbers =
        "WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < 999) ";
    fleet.start(
        "CREATE TABLE sale (seller_id INT, id INT PRIMARY KEY, region VARCHAR(9), total INT)",
        "CREATE TABLE number (seller_id INT, id INT PRIMARY KEY)",
        "CREATE TABLE local_note (seller_id INT)",
        "CREATE TABLE currency (id INT PRIMARY KEY)",
        "INSERT INTO currency " + numbers + "TABLE n");
    fleet.executeOnShard(
        0, "INSERT INTO sale VALUES (0, 1, 'north', 10), (0, 2, 'east', 7), (2, 3, 'west', 1)");
    fleet.executeOnShard(
        1, "INSERT INTO sale VALUES (1, 4, 'south', 9), (1, 5, 'East', 7), (3, 6, 'west', 2)");
    for (int shard = 0; shard < 2; shard++) {
      fleet.executeOnShard(
          shard, "INSERT INTO number SELECT id, id FROM currency WHERE id % 2 = " + shard);
      fleet.shards.get(shard).waitForReplicas();
    }
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"orders", "orders@replica"})
  void topGroupLeadsOnNoShard(String target) throws SQLException {
    try (Connection connection = fleet.connect(target)) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT region, SUM(total) FROM sale WHERE id < 9 GROUP BY region ORDER BY SUM(total) DESC LIMIT 2"))
          .containsExactly("east|14", "north|10");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void columnsAreMatchedWhileShardsDiffer(boolean isPrepared) throws SQLException {
    String table = createTable("mixed_" + isPrepared, "a INT, b DECIMAL(5, 1)", "-1, 1.5", "2, 2");
    String all = "SELECT * FROM " + table + " ORDER BY a";
    try (Connection connection = fleet.connect("orders", "useServerPrepStmts=" + isPrepared)) {
      fleet.executeOnShard(
          1,
          "ALTER TABLE "
              + table
              + " ADD extra INT FIRST, MODIFY b DECIMAL(9, 2) FIRST, MODIFY a BIGINT",
          "UPDATE " + table + " SET a = 5000000000");
      assertThat(queryPrepared(connection, all)).containsExactly("0|-1|1.50", "1|5000000000|2.00");
      assertThat(queryPrepared(connection, "SELECT SUM(a), AVG(b), MIN(a) FROM " + table))
          .containsExactly("4999999999|1.750000|-1");
      assertError(connection, "SELECT DISTINCT * FROM " + table, 9001, "DISTINCT *");
      assertError(connection, "SELECT * FROM " + table + " ORDER BY 2", 9001, "other columns");

      fleet.executeOnShard(1, "ALTER TABLE " + table + " RENAME COLUMN b TO c");
      assertError(connection, all, 9001, "is named");
      assertThat(queryPrepared(connection, "SELECT MAX(a) FROM " + table))
          .containsExactly("5000000000");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          collated | VARCHAR(9)     | VARCHAR(9) COLLATE utf8mb4_bin | v
          computed | VARCHAR(9)     | VARCHAR(9) COLLATE utf8mb4_bin | CONCAT(v, '')
          labelled | ENUM('1', '2') | ENUM('2', '1')                 | v
          retyped  | INT            | VARCHAR(9)                     | v
          """)
  void keysThatShardsOrderDifferentlyAreRetryable(
      String name, String type, String newType, String key) throws SQLException {
    String table = createTable(name, "v " + type, "'2'", "'1'");
    String sql = "SELECT seller_id FROM " + table + " ORDER BY " + key;
    try (Connection connection = fleet.connect("orders")) {
      assertThat(queryRows(connection, sql)).containsExactly("1", "0");
      fleet.executeOnShard(0, "ALTER TABLE " + table + " MODIFY v " + newType);
      assertError(connection, sql, 9001, "The shards differ");
    }
  }

  @Test
  void changedAndNewTablesAreServedBeforeAnyReplicaHasTheChange() throws SQLException {
    String table = createTable("pending", "v INT", "1", "2");
    List<LocalMysql> replicas = fleet.shards.getFirst().getReplicas();
    try (Connection connection = fleet.connect("orders");
        Connection replicaReads = fleet.connect("orders@replica")) {
      assertThat(queryRows(connection, "SELECT SUM(v) FROM " + table)).containsExactly("3");
      fleet.shards.getFirst().waitForReplicas();
      try {
        for (LocalMysql replica : replicas) {
          replica.execute("STOP REPLICA SQL_THREAD");
        }
        fleet.executeOnShard(
            0,
            "ALTER TABLE pending ADD w INT DEFAULT 7",
            "FLUSH BINARY LOGS",
            "ALTER TABLE pending MODIFY v BIGINT AFTER w");
        assertThat(queryRows(connection, "SELECT * FROM pending WHERE seller_id = 0"))
            .containsExactly("0|7|1");
        assertThat(queryRows(connection, "SELECT * FROM pending ORDER BY v"))
            .containsExactly("0|1", "1|2");
        assertThat(queryRows(replicaReads, "SELECT SUM(v) FROM pending")).containsExactly("3");

        fleet.executeDirectly("CREATE TABLE unsaved (seller_id INT)");
        assertThat(queryRows(connection, "SELECT * FROM unsaved WHERE seller_id = 0")).isEmpty();

        fleet.executeOnShard(0, "DROP TABLE pending", "RENAME TABLE local_note TO pending");
        assertError(connection, "SELECT * FROM pending WHERE seller_id = 0", 1235, "local_note");
      } finally {
        fleet.executeOnShard(0, "CREATE TABLE IF NOT EXISTS local_note (seller_id INT)");
        for (LocalMysql replica : replicas) {
          replica.execute("START REPLICA SQL_THREAD");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          columns | ALTER TABLE columns_a CHANGE y x INT AFTER seller_id, CHANGE x y INT
          tables  | RENAME TABLE tables_a TO spare, tables_b TO tables_a, spare TO tables_b
          """)
  void replicaThatLacksASavedSwapServesNoRead(String prefix, String swap) throws SQLException {
    createTable(prefix + "_a", "x INT, y INT", "1, 2", "1, 2");
    createTable(prefix + "_b", "x INT, y INT", "2, 1", "2, 1");
    String read = "SELECT x, @@port FROM " + prefix + "_a WHERE seller_id = 0";
    String mergedRead = "SELECT x, @@port FROM " + prefix + "_a ORDER BY seller_id LIMIT 1";
    List<LocalMysql> replicas = fleet.shards.getFirst().getReplicas();
    try (Connection connection = fleet.connect("orders@replica")) {
      fleet.shards.getFirst().waitForReplicas();
      waitForRow(connection, read, "1|" + replicas.getFirst().getPort());
      // The replica that is to be stopped must have served, and so pinned, the merged read.
      waitForRow(connection, mergedRead, "1|" + replicas.getFirst().getPort());
      replicas.getFirst().execute("STOP REPLICA SQL_THREAD");
      try {
        fleet.executeOnShard(0, swap, "ALTER TABLE " + prefix + "_b ADD saved INT");
        // The view has the swap once it has the change after it.
        waitForRow(
            connection,
            "SELECT COUNT(saved), @@port FROM " + prefix + "_b WHERE seller_id = 0",
            "0|" + replicas.getLast().getPort());
        waitForRow(connection, read, "2|" + replicas.getLast().getPort());
        for (int attempt = 0; attempt < 20; attempt++) {
          assertThat(queryRows(connection, read).getFirst()).startsWith("2|");
        }
        for (int attempt = 0; attempt < 20; attempt++) {
          // The other shard has not swapped, so only the stopped replica could agree with it.
          assertError(connection, mergedRead, 9001, "");
        }
      } finally {
        replicas.getFirst().execute("START REPLICA SQL_THREAD");
      }
      waitForRow(connection, read, "2|" + replicas.getFirst().getPort());
    }
  }

  @Test
  void transactionReadsItsOwnWritesAndOneSnapshotOfEachShard() throws SQLException {
    String table = createTable("snapshot", "v INT", "1", "2");
    String sum = "SELECT SUM(v) * 1 FROM " + table;
    try (Connection connection = fleet.connect("orders");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      assertThat(queryRows(connection, sum)).containsExactly("3");
      fleet.executeOnShard(1, "UPDATE snapshot SET v = 200");
      statement.execute("INSERT INTO snapshot VALUES (2, 10)");
      assertError(connection, "SELECT v, (SELECT id FROM currency) FROM snapshot", 1242, "row");
      assertThat(queryRows(connection, "SELECT v FROM snapshot GROUP BY v HAVING COUNT(*) LIMIT 1"))
          .containsExactly("1");
      assertThat(queryRows(connection, sum)).containsExactly("13");
      connection.commit();
      assertThat(queryRows(connection, sum)).containsExactly("211");
    }
  }

  @ParameterizedTest
  @CsvSource({"orders, false, true", "orders, true, false", "orders@replica, true, true"})
  void allShardsHaveOneStatementTime(String target, boolean isPrepared, boolean isAutocommit)
      throws SQLException {
    try (Connection connection = fleet.connect(target, "useServerPrepStmts=" + isPrepared)) {
      connection.setAutoCommit(isAutocommit);
      for (String time : List.of("NOW(6)", "utc_timestamp (6)", "CURTIME(6)")) {
        assertThat(
                queryPrepared(
                    connection,
                    "SELECT COUNT(*), MIN(%s) = %1$s FROM sale GROUP BY IF(id, %1$s, NULL)"
                        .formatted(time)))
            .containsExactly("6|1");
      }
      String sql = "SELECT DISTINCT NOW(6) FROM sale WHERE NOW() - INTERVAL id DAY < NOW()";
      List<String> first = queryPrepared(connection, sql);
      assertThat(queryPrepared(connection, sql)).hasSize(1).isNotEqualTo(first);
      // The connections do not keep the time.
      assertThat(queryRows(connection, "SELECT NOW(6) FROM sale WHERE seller_id = 2"))
          .isNotEqualTo(queryRows(connection, "SELECT NOW(6) FROM sale WHERE seller_id = 2"));
    }
  }

  @Test
  void repeatedLocalTimeIsOneGroup() throws SQLException {
    fleet.executeDirectly(
        "INSERT INTO mysql.time_zone VALUES (9001, 'N')",
        "INSERT INTO mysql.time_zone_name VALUES ('Test/Berlin', 9001)",
        "INSERT INTO mysql.time_zone_transition_type VALUES (9001, 0, 3600, 0, 'CET'), (9001, 1, 7200, 1, 'CEST')",
        "INSERT INTO mysql.time_zone_transition VALUES (9001, 1711846800, 1), (9001, 1729990800, 0)");
    String summer = "'2024-10-27 00:30:00+00:00', '2024-10-27 00:30:00+00:00'";
    String winter = summer.replace("00:30", "01:30");
    createTable("repeated", "plain TIMESTAMP, indexed TIMESTAMP, KEY (indexed)", summer, winter);
    fleet.executeOnShard(
        0,
        "INSERT INTO repeated VALUES (0, %s), (0, %s)"
            .formatted(winter, summer.replace("00:30", "01:10")));
    try (Connection connection = fleet.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.execute("SET time_zone = 'Test/Berlin'");
      for (String column : List.of("plain", "indexed")) {
        String groups = "SELECT %s, COUNT(*) FROM repeated GROUP BY 1 ORDER BY 1".formatted(column);
        assertThat(queryRows(connection, groups))
            .containsExactly("2024-10-27 02:10:00|1", "2024-10-27 02:30:00|3");
        assertThat(queryRows(connection, groups + " DESC LIMIT 1"))
            .containsExactly("2024-10-27 02:30:00|3");
        assertThat(queryRows(connection, "SELECT DISTINCT " + column + " FROM repeated"))
            .hasSize(2);
        assertThat(queryRows(connection, "SELECT COUNT(DISTINCT " + column + ") FROM repeated"))
            .containsExactly("2");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id / 7", "id / 7 / 3", "id / 7 / 3 / 11", "id * 1.00 / 0.07"})
  void sumOfQuotientsKeepsItsHiddenDigits(String quotient) throws SQLException {
    String sql = "SELECT SUM(%s) / COUNT(*), SUM(%1$s) * 1000000000000 FROM ".formatted(quotient);
    try (Connection connection = fleet.connect("orders")) {
      // The reference table has the same ids on one shard.
      assertThat(queryRows(connection, sql + "sale"))
          .isEqualTo(queryRows(connection, sql + "currency WHERE id BETWEEN 1 AND 6"));
    }
  }

  @Test
  void selectLimitAppliesToTheMergedRows() throws SQLException {
    try (Connection connection = fleet.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.execute("SET sql_select_limit = 1");
      assertThat(queryRows(connection, "SELECT SUM(total) s FROM sale GROUP BY region ORDER BY s"))
          .containsExactly("3");
      assertThat(queryRows(connection, "SELECT id FROM sale LIMIT 4")).hasSize(4);
    }
  }

  @Test
  void literalsKeepTheirBytes() throws SQLException {
    try (Connection connection = fleet.connect("orders", "characterEncoding=latin1");
        Statement statement = connection.createStatement()) {
      // The driver goes on sending latin1, so the router gets bytes that are no UTF-8.
      statement.execute("SET NAMES utf8mb4");
      String bytes = new String(new byte[] {-1, -61}, ISO_8859_1);
      assertThat(queryRows(connection, "SELECT HEX(_binary'" + bytes + "') h, COUNT(*) FROM sale"))
          .containsExactly("FFC3|6");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM sale JOIN number USING (id)                          | a join of [number, sale]
          SELECT * FROM sale, local_note                                     | table 'local_note'
          SELECT * FROM currency LEFT JOIN sale USING (id)                   | an outer join of [sale]
          SELECT * FROM sale WHERE id IN (SELECT id FROM number)             | a subquery on [number]
          SELECT (SELECT SUM(s.total)) FROM sale s                           | aggregates the rows of an outer
          SELECT RANK() OVER (ORDER BY id) FROM sale                         | a window function
          SELECT GROUP_CONCAT(id) FROM sale                                  | GROUP_CONCAT
          SELECT region FROM sale GROUP BY region WITH ROLLUP                | WITH ROLLUP
          SELECT id FROM sale EXCEPT SELECT id FROM number                   | a set operation
          SELECT id FROM sale UNION ALL SELECT 1                             | a set operation
          SELECT id, id FROM sale UNION SELECT 1, id FROM number             | two columns named
          SELECT *, id FROM number UNION ALL SELECT *, 1 FROM number ORDER BY seller_id | two columns named
          SELECT id, 1, 1 FROM sale UNION ALL SELECT id, 1, 2 FROM number ORDER BY id | two columns named
          WITH s AS (TABLE sale) SELECT 1 FROM s a, s b                      | several uses
          SELECT id FROM sale ORDER BY JSON_ARRAY(id)                        | JSON
          """)
  void whatCannotBeMergedIsRefusedByName(String sql, String expectedText) throws SQLException {
    try (Connection connection = fleet.connect("orders")) {
      assertError(connection, sql, 9006, expectedText);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY n.id"})
  void resultLargerThanTheHeapIsStreamed(String order) throws SQLException {
    BitSet numbers = new BitSet();
    try (Connection connection = fleet.connect("orders");
        ResultSet rows = openStream(connection, LARGE_QUERY + order)) {
      int rowCount = 0;
      for (; rows.next(); rowCount++) {
        numbers.set(rows.getInt(1));
        if (!order.isEmpty() && rows.getInt(1) / 1000 != rowCount / 1000) {
          throw new AssertionError("row " + rowCount + " is " + rows.getInt(1));
        }
      }
      assertThat(rowCount).isEqualTo(1_000_000).isEqualTo(numbers.cardinality());
    }
  }

  @Test
  void rowLargerThanAFrameIsMerged() throws SQLException {
    try (Connection connection = fleet.connect("orders")) {
      assertThat(
              queryRows(
                  connection, "SELECT REPEAT('x', IF(id = 4, 17000000, id)) FROM sale ORDER BY id"))
          .extracting(String::length)
          .containsExactly(1, 2, 3, 17_000_000, 5, 6);
    }
  }

  @Test
  void errorOfOneShardEndsTheResultAfterRowsOfAnother() throws SQLException {
    String sql =
        "SELECT id, REPEAT('x', 4000), IF(id = 901, (SELECT id FROM currency), 0) FROM number ORDER BY id";
    try (Connection connection = fleet.connect("orders")) {
      List<Integer> ids = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                try (ResultSet rows = openStream(connection, sql)) {
                  while (rows.next()) {
                    ids.add(rows.getInt(1));
                  }
                }
              })
          .extracting("errorCode")
          .isEqualTo(1242);
      assertThat(ids).hasSizeBetween(1, 901).isSorted().doesNotHaveDuplicates();
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM number")).containsExactly("1000");
    }
  }

  @Test
  void lostShardEndsTheResultWithAnErrorAndRepeatsNoRow() throws SQLException {
    BitSet numbers = new BitSet();
    try (Connection connection = fleet.connect("orders")) {
      ResultSet rows = openStream(connection, LARGE_QUERY);
      assertThat(rows.next()).isTrue();
      // The client reads nothing, so the statement cannot end on the shard.
      fleet.executeOnShard(
          1,
          "KILL "
              + fleet
                  .queryDirectly(
                      1,
                      "SELECT id FROM information_schema.processlist WHERE info LIKE 'SELECT 1000 %'")
                  .getLast());
      assertThatThrownBy(
              () -> {
                do {
                  assertThat(numbers.get(rows.getInt(1))).isFalse();
                  numbers.set(rows.getInt(1));
                } while (rows.next());
              })
          .isInstanceOf(SQLException.class);
      assertThat(numbers.cardinality()).isLessThan(1_000_000);
    }
  }

  /** Creates a table with one row on each shard. */
  private static String createTable(String name, String columns, String... values)
      throws SQLException {
    for (int shard = 0; shard < 2; shard++) {
      fleet.executeOnShard(
          shard,
          "CREATE TABLE %s (seller_id INT, %s)".formatted(name, columns),
          "INSERT INTO %s VALUES (%d, %s)".formatted(name, shard, values[shard]));
    }
    return name;
  }

  /** A replica that lacks a column answers with an error. */
  private static void waitForRow(Connection connection, String sql, String expected)
      throws SQLException {
    for (Deadline deadline = Deadline.after(Duration.ofMinutes(2)); ; ) {
      try {
        if (queryRows(connection, sql).equals(List.of(expected))) {
          return;
        }
      } catch (SQLException error) {
        assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(1054);
      }
      assertThat(deadline.hasPassed()).as("timed out: " + sql).isFalse();
      Futures.sleep(Duration.ofMillis(7));
    }
  }

  private static ResultSet openStream(Connection connection, String sql) throws SQLException {
    Statement statement = connection.createStatement();
    statement.setFetchSize(Integer.MIN_VALUE);
    return statement.executeQuery(sql);
  }

  private static List<String> queryPrepared(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = statement.executeQuery()) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
          values.add(rows.getString(column));
        }
        lines.add(String.join("|", values));
      }
      return lines;
    }
  }

  private static void assertError(
      Connection connection, String sql, int expectedNumber, String expectedText) {
    assertThatThrownBy(() -> queryRows(connection, sql))
        .hasMessageContaining(expectedText)
        .extracting("errorCode")
        .isEqualTo(expectedNumber);
  }
}
