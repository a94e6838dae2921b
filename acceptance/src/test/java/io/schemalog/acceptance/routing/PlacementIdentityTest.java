package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renames, cascades and triggers cannot take rows out of their placement unnoticed. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class PlacementIdentityTest {
  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory);
    fleet.start();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void tableRenamedIntoAnotherRuleNeedsANamedShard() throws Exception {
    fleet.executeDirectly("CREATE TABLE offer (seller_id INT)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO offer VALUES (0)", "INSERT INTO offer VALUES (1)");
      fleet.executeDirectly(
          "RENAME TABLE offer TO moved", "ALTER TABLE moved RENAME TO local_offer");
      assertError(connection, "SELECT * FROM local_offer", 1235, "renamed from 'offer'");
    }
    fleet.getNodes().kill(NodeName.router(0));
    fleet.getNodes().startAll();
    try (Connection connection = fleet.connect("orders");
        Connection named = fleet.connect("orders:1")) {
      assertError(connection, "DELETE FROM local_offer", 1235, "renamed from 'offer'");
      assertThat(queryRows(named, "SELECT * FROM local_offer")).containsExactly("1");

      fleet.executeDirectly(
          "CREATE TABLE proposal LIKE local_offer", "INSERT INTO proposal TABLE local_offer");
      assertThat(queryRows(connection, "SELECT * FROM proposal WHERE seller_id = 1"))
          .containsExactly("1");
    }
  }

  /** The history cannot save the rename while no replica executes it. */
  @Test
  void unsavedRenameOverAnUnshardedTableIsRefused() throws Exception {
    fleet.migrate("CREATE TABLE bid (seller_id INT, id INT)", "CREATE TABLE local_bid (id INT)");
    List<LocalMysql> replicas = fleet.shards.getFirst().getReplicas();
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO bid VALUES (1, 1)", "INSERT INTO local_bid VALUES (2)");
      fleet.shards.getFirst().waitForReplicas();
      for (LocalMysql replica : replicas) {
        replica.execute("STOP REPLICA SQL_THREAD");
      }
      fleet.executeOnShard(0, "RENAME TABLE local_bid TO local_old_bid, bid TO local_bid");
      assertError(connection, "SELECT id FROM local_bid", 1235, "renamed from 'bid'");
    } finally {
      for (LocalMysql replica : replicas) {
        replica.execute("START REPLICA SQL_THREAD");
      }
    }
  }

  /** The old connection has pins and a self-guarded statement, and the restarted router none. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          swapped_columns | ALTER TABLE swapped_columns CHANGE other seller_id INT FIRST, CHANGE seller_id other INT | 9001
          swapped_tables  | RENAME TABLE swapped_tables TO spare, local_swapped_tables TO swapped_tables, spare TO local_swapped_tables | 1235
          """)
  void unsavedSwapThatKeepsTheDefinitionIsNoticed(String table, String swap, int errorNumber)
      throws Exception {
    for (String name : List.of(table, "local_" + table, table + "_bystander")) {
      fleet.migrate("CREATE TABLE " + name + " (seller_id INT, other INT)");
    }
    String read = "SELECT other FROM " + table + " WHERE seller_id = 0";
    List<LocalMysql> replicas = fleet.shards.getFirst().getReplicas();
    try {
      try (Connection connection = fleet.connect("orders", "useServerPrepStmts=true");
          PreparedStatement prepared = connection.prepareStatement(read)) {
        execute(connection, "INSERT INTO " + table + " (seller_id, other) VALUES (0, 1)");
        for (int count = 0; count < 10; count++) {
          prepared.executeQuery().close();
        }
        fleet.shards.getFirst().waitForReplicas();
        for (LocalMysql replica : replicas) {
          replica.execute("STOP REPLICA SQL_THREAD");
        }
        fleet.executeOnShard(0, swap);
        assertThatThrownBy(prepared::executeQuery).extracting("errorCode").isEqualTo(errorNumber);
        assertSwapIsNoticed(connection, table, errorNumber);
      }
      fleet.getNodes().kill(NodeName.router(0));
      fleet.getNodes().startAll();
      try (Connection connection = fleet.connect("orders")) {
        assertSwapIsNoticed(connection, table, errorNumber);
      }
    } finally {
      for (LocalMysql replica : replicas) {
        replica.execute("START REPLICA SQL_THREAD");
      }
    }
  }

  @Test
  void replicaWithASwapOfItsOwnServesNoRead() throws Exception {
    fleet.migrate(
        "CREATE TABLE pair (seller_id INT, a INT, b INT)", "INSERT INTO pair VALUES (1, 2, 3)");
    LocalMysql flushed = fleet.shards.getLast().getReplicas().getFirst();
    LocalMysql swapped = fleet.shards.getLast().getReplicas().getLast();
    flushed.execute("FLUSH SLOW LOGS");
    try (Connection connection = fleet.connect("orders@replica")) {
      Callable<Integer> read =
          () -> {
            String row =
                queryRows(connection, "SELECT a, @@port FROM pair WHERE seller_id = 1").getFirst();
            assertThat(row).startsWith("2|");
            return Integer.valueOf(row.substring(2));
          };
      SqlAssertions.waitUntil(() -> read.call() == flushed.getPort());
      SqlAssertions.waitUntil(() -> read.call() == swapped.getPort());
      swapped.execute(
          "SET GLOBAL super_read_only = OFF",
          "ALTER TABLE orders.pair CHANGE b a INT AFTER seller_id, CHANGE a b INT");
      for (int count = 0; count < 20; count++) {
        assertThat(read.call()).isNotEqualTo(swapped.getPort());
      }
      SqlAssertions.waitUntil(() -> read.call() == flushed.getPort());
    }
  }

  private static void assertSwapIsNoticed(Connection connection, String table, int errorNumber)
      throws SQLException {
    for (String sql :
        List.of(
            "SELECT other FROM %s WHERE seller_id = 0",
            "INSERT INTO %s (seller_id, other) VALUES (2, 3)",
            "DELETE FROM %s WHERE seller_id = 0")) {
      assertError(connection, sql.formatted(table), errorNumber, table);
    }
    assertThat(queryRows(connection, "SELECT * FROM " + table + "_bystander WHERE seller_id = 0"))
        .isEmpty();
  }

  @Test
  void unchangedTableNeedsNoSchemalogServer() throws Exception {
    fleet.migrate(
        "CREATE TABLE unused (seller_id INT)", "CREATE TABLE altered (seller_id INT, x INT)");
    try (Connection connection = fleet.connect("orders")) {
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM altered")).containsExactly("0");
      NodeName.serversOf(0).forEach(fleet.getNodes()::kill);
      fleet.executeOnShard(0, "ALTER TABLE altered RENAME COLUMN x TO unused");
      execute(connection, "INSERT INTO unused VALUES (0)");
      assertThat(queryRows(connection, "SELECT * FROM unused WHERE seller_id = 0"))
          .containsExactly("0");
    } finally {
      fleet.getNodes().startAll();
    }
  }

  @Test
  void onlineCopyKeepsTheRuleOfItsTable() throws Exception {
    fleet.executeOnShard(
        0,
        "CREATE TABLE _local_note_gho (id INT)",
        "INSERT INTO _local_note_gho VALUES (7)",
        "RENAME TABLE _local_note_gho TO local_note");
    try (Connection connection = fleet.connect("orders")) {
      assertThat(queryRows(connection, "SELECT * FROM local_note")).containsExactly("7");
    }
  }

  @Test
  void foreignKeyAddedBelowTheFirstLevelIsNoticed() throws Exception {
    fleet.migrate(
        "CREATE TABLE top (seller_id INT PRIMARY KEY, code INT UNIQUE)",
        "CREATE TABLE middle (seller_id INT, code INT UNIQUE, FOREIGN KEY (code) REFERENCES top (code) ON UPDATE CASCADE)",
        "CREATE TABLE bottom (seller_id INT)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO middle VALUES (2, NULL)", "INSERT INTO bottom VALUES (2)");
      execute(
          connection,
          "INSERT INTO top VALUES (2, 2)",
          "UPDATE middle SET code = 2 WHERE seller_id = 2");
      execute(connection, "UPDATE top SET code = 2 WHERE seller_id = 2");
      fleet.migrate(
          "ALTER TABLE bottom ADD FOREIGN KEY (seller_id) REFERENCES middle (code) ON UPDATE CASCADE");
      assertError(
          connection, "UPDATE top SET code = 3 WHERE seller_id = 2", 1235, "table 'bottom'");
      assertThat(fleet.queryDirectly(0, "SELECT * FROM bottom")).containsExactly("2");
    }
  }

  @Test
  void foreignKeyOnARenamedShardingColumnIsNoticed() throws Exception {
    fleet.migrate(
        "CREATE TABLE store (seller_id INT PRIMARY KEY, code INT UNIQUE)",
        "CREATE TABLE shelf (seller_id INT)",
        "ALTER TABLE shelf RENAME COLUMN seller_id TO vendor_id");
    fleet.executeOnShard(0, "INSERT INTO store VALUES (2, 2)", "INSERT INTO shelf VALUES (2)");
    fleet.migrate(
        "ALTER TABLE shelf ADD FOREIGN KEY (vendor_id) REFERENCES store (code) ON UPDATE CASCADE");
    try (Connection connection = fleet.connect("orders")) {
      assertError(
          connection, "UPDATE store SET code = 3 WHERE seller_id = 2", 1235, "table 'shelf'");
      assertThat(fleet.queryDirectly(0, "SELECT * FROM shelf")).containsExactly("2");
    }
  }

  @Test
  void cascadeRefusesOnlyTheStatementsThatCanCauseIt() throws Exception {
    fleet.migrate(
        "CREATE TABLE currency (id INT PRIMARY KEY)",
        "CREATE TABLE account (seller_id INT, code INT UNIQUE, FOREIGN KEY (seller_id) REFERENCES currency (id) ON UPDATE CASCADE)",
        "CREATE TABLE entry (seller_id INT, CONSTRAINT by_code FOREIGN KEY (seller_id) REFERENCES account (code) ON DELETE SET NULL)");
    fleet.executeDirectly("INSERT INTO currency VALUES (1)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "BEGIN", "INSERT INTO account SELECT 1, id FROM currency");
      assertError(connection, "DELETE FROM account WHERE seller_id = 1", 1235, "by_code");
      assertError(connection, "REPLACE INTO account VALUES (1, 1)", 1235, "by_code");
      execute(connection, "COMMIT");
      fleet.executeDirectly("ALTER TABLE entry DROP FOREIGN KEY by_code");
      assertThat(
              execute(connection, "DELETE account FROM account JOIN currency WHERE seller_id = 1"))
          .isOne();
    }
  }

  @Test
  void auditTriggerRunsUntilItsTableGetsATriggerThatEscapes() throws Exception {
    fleet.migrate(
        "CREATE TABLE price_log (id INT AUTO_INCREMENT PRIMARY KEY, seller_id INT, amount INT)",
        "CREATE TABLE price (seller_id INT, amount INT)");
    fleet.executeDirectly(
        "CREATE TRIGGER log_price AFTER INSERT ON price FOR EACH ROW INSERT INTO price_log (seller_id, amount) VALUES (NEW.seller_id, NEW.amount)");
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO price VALUES (1, 10)");
      assertThat(queryRows(connection, "SELECT amount FROM price_log WHERE seller_id = 1"))
          .containsExactly("10");
      fleet.executeDirectly(
          "CREATE TRIGGER move_log BEFORE INSERT ON price_log FOR EACH ROW SET NEW.seller_id = 0");
      assertError(connection, "INSERT INTO price VALUES (1, 20)", 1235, "move_log");
      assertThat(fleet.queryDirectly(1, "SELECT amount FROM price")).containsExactly("10");
    }
  }
}
