package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** DDL through the MySQL protocol, on a cluster of two shards. */
class DdlScenarioTest {
  private static final int SHARD_COUNT = 2;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(SHARD_COUNT, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void swapIsOneLogEntryAndFailingSwapHasNoEffect() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE blue (id INT PRIMARY KEY, color VARCHAR(9))",
        "CREATE TABLE green LIKE blue",
        "INSERT INTO blue VALUES (1, 'blue')",
        "INSERT INTO green VALUES (1, 'green')",
        "RENAME TABLE blue TO hold, green TO blue, hold TO green");
    assertThat(cluster.queryRows("orders", "SELECT color FROM blue")).containsExactly("green");
    assertThat(cluster.queryRows("orders", "SELECT color FROM green")).containsExactly("blue");
    List<String> histories =
        IntStream.range(0, SHARD_COUNT).mapToObj(DdlScenarioTest::readHistory).toList();
    for (String history : histories) {
      List<String> swap = history.lines().filter(line -> line.contains("RENAME TABLE")).toList();
      assertThat(swap.stream().map(line -> extractField(line, "table")))
          .containsExactlyInAnyOrder("blue", "green");
      assertThat(swap.stream().map(line -> extractField(line, "position")).distinct()).hasSize(1);
    }

    for (String database : List.of("orders", "orders:0")) {
      assertRefused(
          database,
          "RENAME TABLE blue TO hold, green TO blue, missing TO green",
          SqlError.NO_SUCH_TABLE);
    }
    assertThat(cluster.queryRows("orders", "SELECT color FROM blue")).containsExactly("green");
    assertThat(cluster.queryRows("orders", "SHOW TABLES")).doesNotContain("hold");
    assertThat(IntStream.range(0, SHARD_COUNT).mapToObj(DdlScenarioTest::readHistory))
        .containsExactlyElementsOf(histories);
  }

  @Test
  void modifiedPrimaryKeyColumnStaysNotNull() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE ticket (id INT PRIMARY KEY)",
        "INSERT INTO ticket VALUES (7)",
        "ALTER TABLE ticket MODIFY id BIGINT");
    assertThat(cluster.queryRows("orders", "SHOW COLUMNS FROM ticket"))
        .containsExactly("id|bigint|NO|PRI|null|");
    assertThat(cluster.queryRows("orders", "SELECT id FROM ticket WHERE id = 7"))
        .containsExactly("7");
    assertRefused("orders", "INSERT INTO ticket VALUES (NULL)", SqlError.NULL_NOT_ALLOWED);
  }

  @Test
  void refusesWhatShardsCannotEnforce() {
    assertRefused("orders", "CREATE TABLE keyless (id INT)", SqlError.PRIMARY_KEY_REQUIRED);
    assertRefused(
        "orders:1",
        "CREATE TABLE member (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE)",
        SqlError.NOT_SUPPORTED);
    assertRefused("orders", "CREATE VIEW recent AS SELECT 1", SqlError.NOT_SUPPORTED);
  }

  private static void assertRefused(String database, String sql, SqlError error) {
    assertThatThrownBy(() -> cluster.execute(database, sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure ->
                assertThat(failure.getErrorCode())
                    .as(failure.getMessage())
                    .isEqualTo(error.number()));
  }

  private static String readHistory(int shard) {
    return cluster
        .runCommand("history", "--shard", Integer.toString(shard), "--json")
        .requireSuccess();
  }

  private static String extractField(String jsonLine, String field) {
    return jsonLine.replaceFirst(".*\"" + field + "\": ?\"([^\"]*)\".*", "$1");
  }
}
