package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries through a real cluster while a change has reached one of its two shards. */
class ShardsDifferTest {
  private static final List<String> SHARDS = List.of("orders:0", "orders:1");
  private static final int RETRYABLE = SqlError.SCHEMA_MISMATCH.number();

  private static TestCluster cluster;
  private static Connection connection;
  private static Database orders;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(SHARDS.size(), 1);
    connection = cluster.connect("orders", JdbcDatabase.OPTIONS);
    orders = new JdbcDatabase(connection);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void labelsEachValueWithItsOwnNameAfterAReorder(int shard) throws SQLException {
    String table = createParcels("reordered", shard);
    alterTable(table, shard, "MODIFY receiver VARCHAR(20) AFTER id");

    assertValuesMatchLabels(queryBothWays("SELECT * FROM " + table), "id", "sender", "receiver");
    assertThat(
            queryBothWays("SELECT receiver, sender FROM " + table + " ORDER BY id DESC LIMIT 1, 2")
                .rows())
        .containsExactly("receiver7|sender7", "receiver6|sender6");
    assertThat(queryBothWays("SELECT * FROM " + table + " WHERE id = " + findId(shard)).labels())
        .containsExactly("id", "receiver", "sender");
    assertThat(
            queryBothWays("SELECT * FROM " + table + " WHERE id = " + findId(1 - shard)).labels())
        .containsExactly("id", "sender", "receiver");
  }

  @Test
  void givesEachResultOneShapeWhileAColumnIsAdded() throws Exception {
    String table = createParcels("growing", 0);
    AtomicBoolean finished = new AtomicBoolean();
    AtomicInteger resultCount = new AtomicInteger();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          boolean sawNewColumn = false;
          while (!finished.get()) {
            StatementOutcome outcome = orders.execute("SELECT * FROM " + table);
            sawNewColumn |= outcome.labels().contains("weight");
            assertValuesMatchLabels(
                outcome,
                (sawNewColumn ? "id weight sender receiver" : "id sender receiver").split(" ", -1));
            resultCount.incrementAndGet();
          }
        });
    for (int shard = 0; shard <= SHARDS.size(); shard++) {
      int target = resultCount.get() + 20;
      TestCluster.waitUntil("more results", () -> reader.isDone() || resultCount.get() >= target);
      if (shard < SHARDS.size()) {
        alterTable(table, shard, "ADD weight VARCHAR(20) AFTER id");
      }
    }
    finished.set(true);
    reader.get();

    assertThat(queryBothWays("SELECT * FROM " + table).labels())
        .containsExactly("id", "weight", "sender", "receiver");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesAnAddedColumnAsRetryableOnlyWhereItIsMissing(int shard) throws SQLException {
    String table = createParcels("added", shard);
    alterTable(table, shard, "ADD weight INT DEFAULT 5 FIRST");

    assertValuesMatchLabels(queryBothWays("SELECT * FROM " + table), "id", "sender", "receiver");
    String select = "SELECT weight FROM " + table;
    assertThat(queryBothWays(select + " WHERE id = " + findId(shard)).rows()).containsExactly("5");
    assertRetryable(select + " WHERE id = " + findId(1 - shard));
    assertRetryable(select);
    assertRetryable("UPDATE " + table + " SET weight = 1 WHERE id = " + findId(1 - shard));
    assertThat(queryBothWays("SELECT height FROM " + table).errorNumber()).isEqualTo(1054);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsADroppedColumnAsUnknown(int shard) throws SQLException {
    String table = createParcels("dropped", shard);
    alterTable(table, shard, "DROP receiver");

    assertValuesMatchLabels(queryBothWays("SELECT * FROM " + table), "id", "sender");
    String select = "SELECT receiver FROM " + table;
    assertThat(queryBothWays(select + " WHERE id = " + findId(shard)).errorNumber())
        .isEqualTo(1054);
    assertThat(queryBothWays(select + " WHERE id = " + findId(1 - shard)).rows()).hasSize(1);
    assertThat(queryBothWays(select).errorNumber()).isEqualTo(1054);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesStarOverARenamedColumn(int shard) throws SQLException {
    String table = createParcels("renamed", shard);
    alterTable(table, shard, "RENAME COLUMN sender TO origin");

    assertRetryable("SELECT * FROM " + table);
    assertRetryable("SELECT origin FROM " + table);
    assertValuesMatchLabels(queryBothWays("SELECT id, receiver FROM " + table), "id", "receiver");
    alterTable(table, 1 - shard, "RENAME COLUMN sender TO origin");
    assertThat(queryBothWays("SELECT * FROM " + table).labels())
        .containsExactly("id", "origin", "receiver");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void distinguishesARenameFromADropAndAnAddWhenColumnIdsDiffer(int shard) throws SQLException {
    String table = createParcels("restored", shard);
    cluster.execute("orders", "ALTER TABLE " + table + " ADD weight INT");
    alterTable(table, 0, "DROP weight, ADD weight INT");

    alterTable(table, shard, "RENAME COLUMN weight TO mass");
    assertRetryable("SELECT * FROM " + table);
    alterTable(table, shard, "DROP mass, ADD volume INT");
    // Once more, for an id that the other shard has not given to weight.
    alterTable(table, shard, "DROP volume, ADD volume INT");
    assertValuesMatchLabels(queryBothWays("SELECT * FROM " + table), "id", "sender", "receiver");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesARenameThatIsPrunedWhenColumnIdsDiffer(int shard) throws SQLException {
    String table = createParcelsWithUnequalIds("pruned", shard);
    alterTable(table, shard, "RENAME COLUMN weight TO mass");
    pruneHistory(shard);
    assertRetryable("SELECT * FROM " + table);
    pruneHistory(1 - shard);
    assertRetryable("SELECT * FROM " + table);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesARenameThatReusesTheNameWhenColumnIdsDiffer(int shard) throws SQLException {
    String table = createParcelsWithUnequalIds("reused", shard);
    alterTable(table, shard, "RENAME COLUMN weight TO mass, ADD weight INT");
    assertRetryable("SELECT * FROM " + table);
    pruneHistory(shard);
    assertRetryable("SELECT * FROM " + table);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesAPrunedRenameOntoADroppedNameWhenColumnIdsDiffer(int shard) throws SQLException {
    String table = createParcelsWithUnequalIds("replaced", shard);
    alterTable(table, shard, "DROP sender, CHANGE weight sender VARCHAR(20)");
    assertRetryable("SELECT * FROM " + table);

    pruneHistory(shard);
    assertRetryable("SELECT * FROM " + table);

    pruneHistory(shard);
    assertRetryable("SELECT * FROM " + table);
  }

  @Test
  void refusesStarOverSwappedNamesButNotOverCrossedIds() throws SQLException {
    String table = createParcels("swapped", 0);
    String swap = "RENAME COLUMN sender TO receiver, RENAME COLUMN receiver TO sender";
    alterTable(table, 0, swap);
    assertRetryable("SELECT * FROM " + table);

    alterTable(table, 0, swap + ", ADD width INT, ADD height INT");
    alterTable(table, 1, "ADD height INT, ADD width INT");
    assertThat(queryBothWays("SELECT * FROM " + table).labels())
        .containsExactly("id", "sender", "receiver", "width", "height");
  }

  @Test
  void refusesARenameThatPrecedesManyVersionsWhenColumnIdsDiffer() throws SQLException {
    String table = createParcelsWithUnequalIds("revised", 1);
    alterTable(table, 1, "DROP sender, CHANGE weight sender VARCHAR(20)");
    for (int version = 0; version < 70; version++) {
      alterTable(table, 1, "COMMENT 'version " + version + "'");
    }

    assertRetryable("SELECT * FROM " + table);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void allowsAnAddAndADropAfterPruningWhenColumnIdsDiffer(int shard) throws SQLException {
    String table = createParcelsWithUnequalIds("unequal", shard);
    pruneHistory(0);
    pruneHistory(1);
    alterTable(table, shard, "ADD volume INT");
    assertThat(queryBothWays("SELECT * FROM " + table).labels())
        .containsExactly("id", "sender", "receiver", "weight");
    alterTable(table, shard, "DROP sender");
    assertThat(queryBothWays("SELECT * FROM " + table).labels())
        .containsExactly("id", "receiver", "weight");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsTheWiderTypeAndRefusesUnrelatedTypes(int shard) throws SQLException {
    String table = createParcels("retyped", shard);
    cluster.execute("orders", "ALTER TABLE " + table + " ADD weight INT DEFAULT -1, ADD zip INT");
    alterTable(table, shard, "MODIFY weight BIGINT, MODIFY zip VARCHAR(11)");
    cluster.execute(
        "orders", "UPDATE " + table + " SET weight = 5000000000 WHERE id = " + findId(shard));

    try (Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery("SELECT weight FROM " + table)) {
      assertThat(results.getMetaData().getColumnTypeName(1)).isEqualTo("BIGINT");
    }
    assertThat(queryBothWays("SELECT weight FROM " + table + " ORDER BY 1 DESC LIMIT 2").rows())
        .containsExactly("5000000000", "-1");
    assertThat(queryBothWays("SELECT SUM(weight) FROM " + table).rows())
        .containsExactly("4999999993");
    assertRetryable("SELECT zip FROM " + table);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void distinguishesATableYetToArriveFromADroppedOne(int shard) throws SQLException {
    String table = "arriving" + shard;
    String create = "CREATE TABLE " + table + " (id INT PRIMARY KEY)";
    String select = "SELECT * FROM " + table;
    assertThat(queryBothWays(select).errorNumber()).isEqualTo(1146);

    cluster.execute(SHARDS.get(shard), create);
    assertThat(queryBothWays(select + " WHERE id = " + findId(shard)).labels())
        .containsExactly("id");
    assertRetryable(select + " WHERE id = " + findId(1 - shard));
    assertRetryable(select);

    cluster.execute(SHARDS.get(1 - shard), create);
    cluster.execute(SHARDS.get(shard), "DROP TABLE " + table);
    assertThat(queryBothWays(select + " WHERE id = " + findId(shard)).errorNumber())
        .isEqualTo(1146);
    assertThat(queryBothWays(select + " WHERE id = " + findId(1 - shard)).labels())
        .containsExactly("id");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keyWithANewLabelIsRoutedToOneShard(int widenedShard) throws SQLException {
    String table = "labelled" + widenedShard;
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id ENUM('a') PRIMARY KEY, total INT)",
        "INSERT INTO " + table + " VALUES ('a', 1)");
    cluster.execute("orders:" + widenedShard, "ALTER TABLE " + table + " MODIFY id ENUM('a', 'b')");

    cluster.execute("orders", "UPDATE " + table + " SET total = 2 WHERE id = 'b'");
    assertThat(cluster.queryRows("orders", "SELECT total FROM " + table)).containsExactly("1");
  }

  @Test
  void mergesEqualShardsThatUsedOneTemporaryName() throws SQLException {
    cluster.execute("orders", "CREATE TABLE box (id INT PRIMARY KEY)");
    cluster.execute(
        "orders:0",
        "ALTER TABLE box ADD draft INT",
        "ALTER TABLE box RENAME COLUMN draft TO width, ADD height INT");
    cluster.execute(
        "orders:1",
        "ALTER TABLE box ADD width INT, ADD draft INT",
        "ALTER TABLE box RENAME COLUMN draft TO height");

    assertThat(queryBothWays("SELECT * FROM box").labels())
        .containsExactly("id", "width", "height");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "padded; BINARY(8); VARBINARY(32); 'k%d'",
        "trimmed; CHAR(8); VARCHAR(32); 'k%d '",
        "rounded; DATETIME; DATETIME(3); '2027-01-01 10:00:%d.25'",
        "timed; TIME; TIME(6); '10:00:%d'",
        "stamped; DATETIME DEFAULT NOW(); DATETIME(6) DEFAULT NOW(6); DEFAULT"
      })
  void wideningTheShardingColumnFailsNoStatement(
      String table, String narrow, String wide, String key) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE %s (id %s, line INT, PRIMARY KEY (id, line))".formatted(table, narrow));
    cluster.execute("orders:0", "ALTER TABLE %s MODIFY id %s".formatted(table, wide));
    for (int line = 10; line < 30; line++) {
      assertThat(
              orders
                  .execute(
                      "INSERT INTO %s (id, line) VALUES (%s, %d)"
                          .formatted(table, key.formatted(line), line))
                  .errorNumber())
          .isZero();
    }

    List<String> keys = TestCluster.queryRows(connection, "SELECT id FROM " + table);
    assertThat(keys).hasSize(20);
    for (String stored : keys) {
      assertThat(
              TestCluster.queryRows(
                  connection, "SELECT line FROM %s WHERE id = '%s'".formatted(table, stored)))
          .isNotEmpty();
    }
  }

  @Test
  void recreatedTableGeneratesNoKeyThatAnotherShardMayStore() throws SQLException {
    String create =
        "CREATE TABLE recreated (customer INT, id INT AUTO_INCREMENT, PRIMARY KEY (customer, id), KEY (id))";
    cluster.execute("orders", create + " AUTO_INCREMENT = 1000");

    cluster.execute(
        "orders:0", "DROP TABLE recreated", create, "INSERT INTO recreated (customer) VALUES (1)");

    assertThat(cluster.queryRows("orders", "SELECT customer FROM recreated WHERE id >= 1000"))
        .containsExactly("1");
  }

  @Test
  void tableThatAMigrationReplacesStartsItsKeysAgain() throws SQLException {
    String create =
        "CREATE TABLE ticket (customer INT, id INT AUTO_INCREMENT, PRIMARY KEY (customer, id), KEY (id))";
    cluster.execute("orders", create + " AUTO_INCREMENT = 1000");

    cluster
        .runCommand(
            "rollout",
            "start",
            "--sql",
            "DROP TABLE ticket; " + create,
            "--shards",
            "0",
            "--allow-breaking",
            "--wait")
        .requireSuccess();

    cluster.execute("orders", "INSERT INTO ticket (customer) VALUES (1)");
    assertThat(cluster.queryRows("orders", "SELECT customer FROM ticket WHERE id < 100"))
        .containsExactly("1");
  }

  /** Creates eight rows in which each string is its column's name followed by the id. */
  private static String createParcels(String prefix, int suffix) throws SQLException {
    String table = prefix + suffix;
    cluster.execute(
        "orders",
        "CREATE TABLE "
            + table
            + " (id INT PRIMARY KEY, sender VARCHAR(20), receiver VARCHAR(20))");
    for (int id = 1; id <= 8; id++) {
      cluster.execute(
          "orders",
          "INSERT INTO " + table + " VALUES (%1$d, 'sender%1$d', 'receiver%1$d')".formatted(id));
    }
    return table;
  }

  private static void alterTable(String table, int shard, String clauses) throws SQLException {
    cluster.execute(SHARDS.get(shard), "ALTER TABLE " + table + " " + clauses);
  }

  /** Column weight has another id on each shard, as after a reverted drop. Counters are equal. */
  private static String createParcelsWithUnequalIds(String prefix, int shard) throws SQLException {
    String table = createParcels(prefix, shard);
    cluster.execute("orders", "ALTER TABLE " + table + " ADD weight INT");
    alterTable(table, 0, "DROP weight, ADD weight INT");
    alterTable(table, 1, "ADD unused INT");
    alterTable(table, 1, "DROP unused");
    return table;
  }

  private static void pruneHistory(int shard) throws SQLException {
    NodeName primary = cluster.findPrimary(shard);
    ControlResponse.Status status = cluster.getControl().getStatuses(List.of(primary)).get(primary);
    cluster.getControl().callLeader(shard, new ControlRequest.Prune(status.appliedPosition()));
    // Pruning runs in the background, but the next schema change completes it.
    cluster.execute(
        SHARDS.get(shard), "CREATE TABLE barrier (id INT PRIMARY KEY)", "DROP TABLE barrier");
  }

  private static int findId(int shard) {
    return IntStream.rangeClosed(1, 8)
        .filter(id -> ShardHash.computeShard((long) id, ColumnType.INT, SHARDS.size()) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static StatementOutcome queryBothWays(String sql) {
    StatementOutcome text = orders.execute(sql);
    assertThat(orders.execute(sql, List.of())).as("prepared " + sql).isEqualTo(text);
    return text;
  }

  private static void assertRetryable(String sql) {
    assertThat(queryBothWays(sql).errorNumber()).as(sql).isEqualTo(RETRYABLE);
  }

  private static void assertValuesMatchLabels(StatementOutcome outcome, String... labels) {
    assertThat(outcome.errorNumber()).isZero();
    assertThat(outcome.labels()).containsExactlyInAnyOrder(labels);
    assertThat(outcome.rows())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 8)
                .mapToObj(id -> formatParcel(outcome.labels(), id))
                .toList());
  }

  private static String formatParcel(List<String> labels, int id) {
    return labels.stream()
        .map(label ->
            switch (label) {
              case "id" -> String.valueOf(id);
              case "weight" -> "NULL";
              default -> label + id;
            })
        .collect(Collectors.joining("|"));
  }
}
