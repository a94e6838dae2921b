package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.assertError;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.mysql.MysqlAction;
import io.schemalog.workload.mysql.ReplicaSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster serves a shard of MySQL 8.0 and one of 9, also while the first is upgraded. */
@RequiresTool({ExternalTool.MYSQL_8_0, ExternalTool.MYSQL_8_4, ExternalTool.MYSQL_9})
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(600)
final class MysqlReleasesTest {
  private static final int READ_COUNT = 200;

  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  /** The ids of all acknowledged inserts. */
  private static final List<Integer> insertedIds = new ArrayList<>();

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory);
    fleet.shards.getFirst().setProgram(ExternalTool.MYSQL_8_0.getProgram());
    fleet.shards.getLast().setProgram(ExternalTool.MYSQL_9.getProgram());
    fleet.start(
        "CREATE TABLE item (seller_id INT, id INT, a INT, b INT, PRIMARY KEY (seller_id, id))",
        "CREATE TABLE currency (id INT PRIMARY KEY)",
        "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON orders.* TO schemalog",
        "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
        "GRANT ALL ON schemalog_scratch.* TO schemalog");
    insertOnEachShard();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  @Order(1)
  void sentinelGuardsEachRelease() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      for (int shard = 0; shard < 2; shard++) {
        String query = "SELECT * FROM item WHERE seller_id = " + shard;
        long shownCount = countShownTables(shard);
        for (int count = 0; count < READ_COUNT; count++) {
          execute(connection, query);
        }
        assertThat(countShownTables(shard) - shownCount)
            .as("the fallback reads a definition for each query")
            .isLessThan(READ_COUNT / 2);

        // Under the swapped name, this condition no longer confines the rows to one shard.
        String swap = "ALTER TABLE item RENAME COLUMN seller_id TO a, RENAME COLUMN a TO seller_id";
        fleet.executeOnShard(shard, swap);
        assertError(connection, query, 9001, "item");
        fleet.executeOnShard(shard, swap);
        SqlAssertions.waitUntil(() ->
            isAnswered(connection, "SELECT * FROM item WHERE seller_id = 0")
                && isAnswered(connection, "SELECT * FROM item"));
      }
    }
  }

  @Test
  @Order(2)
  void duplicateInANewKeyDoesNotCrashMysql9() throws Exception {
    fleet.executeDirectly("CREATE TABLE shift (seller_id INT, start TIME)");
    fleet.executeOnShard(1, "INSERT INTO shift VALUES (1, '9:00'), (1, '10:00')");
    try (Connection connection = fleet.connectAs("owner", "orders:1")) {
      assertError(connection, "ALTER TABLE shift ADD UNIQUE (seller_id)", 1062, "Duplicate entry");
    }
  }

  @Test
  @Order(2)
  void rolloutAndRevertLeaveBothReleasesWithoutDrift() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("note.sql"),
            "ALTER TABLE item ADD note VARCHAR(9) DEFAULT 'new', ADD KEY (b)");
    String id =
        fleet
            .runCommand("rollout", "start", "--duration=0s", "--file=" + file)
            .requireSuccess()
            .strip();
    fleet.runCommand("rollout", "wait", id).requireSuccess();
    try (Connection connection = fleet.connect("orders")) {
      assertThat(TestCluster.queryRows(connection, "SELECT COUNT(*) FROM item WHERE note = 'new'"))
          .containsExactly("2");
    }
    fleet.runCommand("rollout", "revert", id, "--wait").requireSuccess();
    for (int shard = 0; shard < 2; shard++) {
      assertThat(fleet.queryDirectly(shard, "SHOW CREATE TABLE item").getFirst())
          .doesNotContain("note", "KEY `b`");
    }
    fleet.runCommand("schema", "diff", "--exit-code").requireSuccess();
  }

  @Test
  @Order(3)
  void statementThatTheReleasesReadDifferentlyChangesNoShard() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      assertError(
          connection,
          "ALTER TABLE item ADD c INT REFERENCES currency (id)",
          1235,
          "write FOREIGN KEY");
      assertError(
          connection,
          "ALTER TABLE item ADD c INT /*!80400 DEFAULT 1 */",
          1235,
          "versioned comment");
      assertError(connection, "ALTER TABLE item ADD c VECTOR(2)", 1235, "has no VECTOR type");
      assertError(
          connection,
          "DELETE FROM item /*!80400 WHERE seller_id = 0 */",
          1235,
          "versioned comment");
    }
    for (int shard = 0; shard < 2; shard++) {
      assertThat(fleet.queryDirectly(shard, "SHOW CREATE TABLE item").getFirst())
          .doesNotContain("`c`");
    }
  }

  @Test
  @Order(4)
  void rollingUpgradeAndFailoversLoseNothing() throws Exception {
    ReplicaSet upgraded = fleet.shards.getFirst();
    upgrade(upgraded.getReplicas(), ExternalTool.MYSQL_8_4);
    for (LocalMysql replica : upgraded.getReplicas()) {
      // The primary cannot read a GTID set with this transaction.
      replica.execute("SET gtid_next = '" + new UUID(7, 7) + ":job:1'", "BEGIN", "COMMIT");
    }
    fleet.executeOnShard(0, "ALTER TABLE item ADD c INT /*!80400 , ADD skipped INT */");
    insertOnEachShard();
    fleet.runCommand("stream", "--from", "snapshot", "--until", "now").requireSuccess();

    upgraded.waitForReplicas();
    LocalMysql former = upgraded.failOver();
    fleet.shards.getLast().waitForReplicas();
    fleet.shards.getLast().failOver();
    // The only running replica, which now confirms and saves every change, is ahead by a release.
    upgrade(
        upgraded.getReplicas().stream().filter(server -> !server.equals(former)).toList(),
        ExternalTool.MYSQL_9);
    fleet.executeOnShard(0, "ALTER TABLE item ADD d INT REFERENCES currency (id)");
    insertOnEachShard();

    assertThat(fleet.runCommand("schema", "show", "--table=item", "--shard=0").requireSuccess())
        .contains("`c`", "`d`")
        .doesNotContain("skipped", "FOREIGN");
    for (String start : List.of("earliest", "snapshot")) {
      List<Integer> ids = new ArrayList<>();
      for (String line :
          fleet
              .runCommand("stream", "--from", start, "--until", "now")
              .requireSuccess()
              .lines()
              .toList()) {
        JsonNode event = new ObjectMapper().readTree(line);
        JsonNode after = event.path("after");
        if (after.isObject() && !event.at("/source/table").asText().equals("shift")) {
          ids.add(after.get("id").asInt());
        }
      }
      assertThat(ids)
          .as("the stream from %s", start)
          .containsExactlyInAnyOrderElementsOf(insertedIds);
    }
  }

  private static void upgrade(List<LocalMysql> servers, ExternalTool release) {
    Futures.forEachConcurrently(
        servers,
        servers.size(),
        server -> MysqlAction.run(() -> server.upgrade(release.getProgram())));
  }

  /** Repeats an insert that a router has refused without an effect. */
  private static void insertOnEachShard() throws Exception {
    try (Connection connection = fleet.connect("orders")) {
      for (int seller = 0; seller < 2; seller++) {
        String insert =
            "INSERT INTO item (seller_id, id, a) VALUES (%d, %d, 5)"
                .formatted(seller, insertedIds.size());
        SqlAssertions.waitUntil(() -> isAnswered(connection, insert));
        insertedIds.add(insertedIds.size());
      }
    }
  }

  private static boolean isAnswered(Connection connection, String sql) throws SQLException {
    try {
      execute(connection, sql);
      return true;
    } catch (SQLException failure) {
      if (failure.getErrorCode() != 9001 && failure.getErrorCode() != 9002) {
        throw failure;
      }
      return false;
    }
  }

  private static long countShownTables(int shard) throws SQLException {
    try (MysqlSession session = new MysqlSession(fleet.shards.get(shard).getPrimary())) {
      return session.queryStatus("Com_show_create_table");
    }
  }
}
