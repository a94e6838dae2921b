package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Definitions of 0.7 MB each, which together exceed the heap of every node several times. */
final class RetainedDefinitionsTest {
  private static final int DEFINITION_COUNT = 150;
  private static final int TABLE_FULL = 1114;
  private static final String LABELS =
      IntStream.range(0, 700)
          .mapToObj(index -> "'" + Integer.toString(index, 36) + "'")
          .collect(Collectors.joining(","));

  @Test
  void historyOfEnumColumnsReachesItsLimit() throws Exception {
    try (TestCluster cluster = startCluster("1h")) {
      assertThatThrownBy(
              () -> {
                for (int number = 0; number < DEFINITION_COUNT; number++) {
                  cluster.execute("orders:0", createTable(number), "DROP TABLE item" + number);
                }
              })
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(TABLE_FULL));
      assertAllNodesRun(cluster);
    }
  }

  @Test
  void labelsThatDefinitionsShareAreCountedOnce() throws Exception {
    try (TestCluster cluster = startCluster("1h")) {
      for (int number = 0; number < 40; number++) {
        cluster.execute(
            "orders:0",
            createTable(0).replace("item0", "item" + number),
            "ALTER TABLE item%1$d ADD extra%1$d INT".formatted(number));
      }
      cluster.execute("orders:0", "INSERT INTO item0 (id) VALUES (1)");
      assertAllNodesRun(cluster);
    }
  }

  @Test
  void cachesReleaseTheDefinitionsOfDroppedTables() throws Exception {
    try (TestCluster cluster = startCluster("1s")) {
      for (int number = 0; number < DEFINITION_COUNT; number++) {
        String table = "item" + number;
        executeOncePruned(cluster, createTable(number));
        executeOncePruned(cluster, "ALTER TABLE " + table + " ADD extra INT");
        assertThat(cluster.queryRows("orders:0", "SELECT id FROM " + table + " WHERE id = 1"))
            .isEmpty();
        executeOncePruned(cluster, "DROP TABLE " + table);
      }
      assertAllNodesRun(cluster);
    }
  }

  @Test
  void oldRowsReleaseTheDefinitionsOfPrunedChanges() throws Exception {
    try (TestCluster cluster = startCluster("1s")) {
      cluster.execute("orders:0", createTable(0));
      for (int number = 1; number < DEFINITION_COUNT; number++) {
        executeOncePruned(cluster, "INSERT INTO item0 (id) VALUES (" + number + ")");
        executeOncePruned(
            cluster,
            "ALTER TABLE item0 "
                + repeatClause(
                    "DROP c%1$d_" + (number - 1) + ", ADD c%1$d_" + number + " ENUM(%2$s)"));
      }
      assertThat(cluster.queryRows("orders:0", "SELECT * FROM item0"))
          .hasSize(DEFINITION_COUNT - 1);
      assertAllNodesRun(cluster);
    }
  }

  private static TestCluster startCluster(String retention) {
    return TestCluster.start(
        1, 1, "server_heap=96MB", "router_heap=96MB", "log_retention=" + retention);
  }

  private static String createTable(int number) {
    return "CREATE TABLE item"
        + number
        + " (id INT PRIMARY KEY, "
        + repeatClause("c%d_" + number + " ENUM(%s)")
        + ")";
  }

  private static String repeatClause(String format) {
    return IntStream.range(0, 20)
        .mapToObj(index -> format.formatted(index, LABELS))
        .collect(Collectors.joining(", "));
  }

  private static void executeOncePruned(TestCluster cluster, String sql) {
    TestCluster.waitUntil(
        "the history has space",
        () -> {
          try {
            cluster.execute("orders:0", sql);
            return true;
          } catch (SQLException e) {
            assertThat(e.getErrorCode()).as(e.toString()).isEqualTo(TABLE_FULL);
            return false;
          }
        });
  }

  private static void assertAllNodesRun(TestCluster cluster) {
    assertThat(NodeName.serversOf(0))
        .allMatch(server -> cluster.getNodes().findProcess(server).isPresent());
    assertThat(cluster.getNodes().findProcess(NodeName.router(0))).isPresent();
  }
}
