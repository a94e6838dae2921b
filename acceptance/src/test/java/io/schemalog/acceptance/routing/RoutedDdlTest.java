package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Schema changes of MySQL accounts, through a router. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class RoutedDdlTest {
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
  void sessionSeesEachOfItsChangesAtOnce() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(
          connection,
          "CREATE TABLE store (seller_id INT PRIMARY KEY);",
          "CREATE TABLE shelf (seller_id INT, FOREIGN KEY (seller_id) REFERENCES store (seller_id))",
          "BEGIN",
          "INSERT INTO store VALUES (1)",
          "ALTER TABLE shelf ADD label CHAR(3) DEFAULT 'new'",
          "ROLLBACK",
          "INSERT INTO shelf (seller_id) VALUES (1)",
          "CREATE UNIQUE INDEX by_label ON shelf (label)");
      assertThat(queryRows(connection, "SELECT * FROM shelf WHERE seller_id = 1"))
          .containsExactly("1|new");
      assertError(connection, "INSERT INTO shelf (seller_id) VALUES (1)", 1062, "by_label");
      assertError(connection, "INSERT INTO shelf (seller_id) VALUES (2)", 1452, "foreign key");
      assertError(connection, "TRUNCATE store", 1701, "foreign key");
      assertError(connection, "CREATE TABLE store (id INT)", 1050, "store");

      execute(connection, "SET foreign_key_checks = 0, sql_mode = 'ANSI'", "TRUNCATE \"store\"");
      assertThat(fleet.queryDirectly(1, "SELECT * FROM store")).isEmpty();
      execute(connection, "DROP INDEX by_label ON shelf", "RENAME TABLE shelf TO rack");
      assertThat(queryRows(connection, "SELECT label FROM rack WHERE seller_id = 1"))
          .containsExactly("new");
      execute(connection, "DROP TABLE rack, store");
      assertError(connection, "SELECT * FROM rack WHERE seller_id = 1", 1146, "rack");
    }
  }

  @Test
  void mysqlEnforcesThePrivilegesOfTheAccount() throws Exception {
    try (Connection owner = fleet.connectAs("owner", "orders");
        Connection shop = fleet.connect("orders");
        Connection replica = fleet.connectAs("owner", "orders@replica")) {
      execute(owner, "CREATE TABLE guarded (seller_id INT)");
      assertError(shop, "DROP TABLE guarded", 1142, "DROP command denied to user 'shop'");
      assertError(shop, "CREATE INDEX own ON guarded (seller_id)", 1142, "INDEX command denied");
      assertError(replica, "DROP TABLE guarded", 1290, "read-only");
      assertThat(listShards("guarded")).containsExactly(0, 1);

      fleet.executeDirectly("GRANT INDEX ON orders.guarded TO shop");
      execute(shop, "CREATE INDEX own ON guarded (seller_id)");
      assertThat(fleet.queryDirectly(1, "SHOW INDEX FROM guarded")).hasSize(1);
    }
  }

  @Test
  void unshardedTableIsOnlyOnItsShardAndIsNoDrift() throws Exception {
    fleet.executeDirectly("GRANT ALL ON orders.* TO schemalog");
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(connection, "CREATE TABLE local_job (id INT)", "ALTER TABLE local_job ADD owner INT");
      fleet
          .runCommand(
              "rollout",
              "start",
              "--duration=0s",
              "--wait",
              "--sql=CREATE TABLE task (seller_id INT); ALTER TABLE local_job ADD step INT; ALTER TABLE task ADD step INT")
          .requireSuccess();
      execute(
          connection, "INSERT INTO local_job VALUES (1, 2, 3)", "INSERT INTO task VALUES (1, 2)");
      assertThat(listShards("local_job")).containsExactly(0);
      assertThat(fleet.runCommand("schema", "diff").requireSuccess()).contains("same tables");
      assertThat(fleet.runCommand("status").output()).doesNotContain("differ");

      execute(connection, "DROP TABLE task, local_job");
      assertThat(listShards("local_job")).isEmpty();
      assertThat(listShards("task")).isEmpty();
    }
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_CLIENT)
  void dumpOfOneShardRestoresThroughItsTarget() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(
          connection,
          "CREATE TABLE saved (seller_id INT, note TEXT)",
          "INSERT INTO saved VALUES (1, 'dumped')");
      String login = "--no-defaults -h127.0.0.1 -uowner -p\"$0\" -P";
      CommandResult.run(
              List.of(
                  "sh",
                  "-ec",
                  "dump=$(mysqldump %1$s%2$d --no-tablespaces --set-gtid-purged=OFF orders saved | sed s/dumped/restored/); echo \"$dump\" | mysql %1$s%3$d orders:1"
                      .formatted(
                          login,
                          fleet.shards.get(1).getAddresses().getFirst().port(),
                          fleet.getRouterPort()),
                  RoutedFleet.PASSWORD))
          .requireSuccess();
      assertThat(queryRows(connection, "SELECT * FROM saved")).containsExactly("1|restored");
    }
  }

  @Test
  void foreignKeyOfAnUnshardedTableProtectsTheRowsOfAllShards() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(
          connection,
          "CREATE TABLE vendor (seller_id INT PRIMARY KEY)",
          "CREATE TABLE local_claim (id INT, FOREIGN KEY (id) REFERENCES vendor (seller_id))",
          "INSERT INTO vendor VALUES (1)");
      assertError(connection, "TRUNCATE vendor", 1701, "foreign key");
      assertError(connection, "DROP TABLE vendor", 3730, "foreign key");
      assertThat(fleet.queryDirectly(1, "TABLE vendor")).containsExactly("1");
    }
  }

  @Test
  void namedShardChangesAlone() throws Exception {
    try (Connection named = fleet.connectAs("owner", "orders:1")) {
      execute(named, "CREATE TABLE canary (seller_id INT)");
      assertThat(listShards("canary")).containsExactly(1);
      execute(named, "DROP TABLE canary");
    }
  }

  @Test
  void changeThatOneShardCannotTakeChangesNone() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      execute(
          connection,
          "CREATE TABLE offer (seller_id INT, code INT)",
          "INSERT INTO offer VALUES (1, NULL), (3, 5), (5, 5)");
      assertError(connection, "ALTER TABLE offer ADD UNIQUE (code)", 1062, "shard 1");
      assertError(connection, "ALTER TABLE offer MODIFY code INT NOT NULL", 1138, "offer.code");
      assertError(connection, "ALTER TABLE offer DROP seller_id", 1235, "sharding column");
      assertError(connection, "RENAME TABLE offer TO local_offer", 1235, "one rule");
      assertError(
          connection,
          "ALTER TABLE offer ADD FOREIGN KEY (code) REFERENCES local_code (id)",
          1235,
          "only shard 0");
      assertError(
          connection, "ALTER TABLE currency ADD added DATETIME DEFAULT NOW()", 1235, "own time");
      assertError(
          connection, "ALTER TABLE currency ADD added DATETIME DEFAULT (NOW())", 1235, "own time");
      assertError(connection, "DROP DATABASE orders", 1235, "anything but a table");
      assertThat(fleet.queryDirectly(0, "SHOW CREATE TABLE offer"))
          .isEqualTo(fleet.queryDirectly(1, "SHOW CREATE TABLE offer"))
          .noneMatch(text -> text.contains("KEY") || text.contains("NOT NULL"));
      execute(connection, "ALTER TABLE offer RENAME COLUMN seller_id TO vendor_id");
    }
  }

  /** If the statement kept waiting for the lock, so would every later query of its table. */
  @Test
  void changeBehindALongTransactionBacksOffAndLetsQueriesRun() throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Connection owner = fleet.connectAs("owner", "orders");
        Connection reader = fleet.connect("orders");
        Connection holder = fleet.connectDirectly(1)) {
      execute(owner, "CREATE TABLE stock (seller_id INT)", "INSERT INTO stock VALUES (1)");
      execute(holder, "BEGIN", "SELECT * FROM stock");
      long firstCount = countAlterations();
      Future<?> change = threads.submit(() -> execute(owner, "ALTER TABLE stock ADD amount INT"));
      while (countAlterations() < firstCount + 2 && !change.isDone()) {
        assertThat(queryRows(reader, "SELECT * FROM stock WHERE seller_id = 1"))
            .containsExactly("1");
      }
      assertThat(queryRows(reader, "SELECT * FROM stock WHERE seller_id = 1")).containsExactly("1");
      assertThat(change).isNotDone();
      execute(holder, "COMMIT");
      change.get();
      assertThat(queryRows(owner, "SELECT COUNT(amount) FROM stock WHERE seller_id = 1"))
          .containsExactly("0");
    }
  }

  private static long countAlterations() throws SQLException {
    String row = fleet.queryDirectly(1, "SHOW GLOBAL STATUS LIKE 'Com_alter_table'").getFirst();
    return Long.parseLong(row.substring(row.indexOf('|') + 1));
  }

  private static List<Integer> listShards(String table) throws SQLException {
    List<Integer> shards = new ArrayList<>();
    for (int shard = 0; shard < fleet.shards.size(); shard++) {
      if (!fleet.queryDirectly(shard, "SHOW TABLES LIKE '" + table + "'").isEmpty()) {
        shards.add(shard);
      }
    }
    return shards;
  }
}
