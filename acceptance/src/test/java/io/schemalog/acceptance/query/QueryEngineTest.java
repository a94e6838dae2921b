package io.schemalog.acceptance.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.plan.StatementMemory;
import io.schemalog.plan.WorkMeter;
import io.schemalog.server.execution.Execution;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.UniqueKeys;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the differential test cannot see: access paths, locks, placement, caching and limits. */
class QueryEngineTest {
  private final InMemoryCluster single = new InMemoryCluster(1);
  private final InMemoryCluster sharded = new InMemoryCluster(8);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE id = 50                                | 1  | 1
          WHERE id = '50'                              | 1  | 1
          WHERE id = 50.5                              | 0  | 0
          WHERE id IN (3, 3, 500) OR id = 7            | 2  | 3
          WHERE id > 10 AND id > 90 AND id <= 95       | 5  | 5
          WHERE id BETWEEN 9 AND 1                     | 0  | 0
          ORDER BY id DESC LIMIT 3                     | 3  | 3
          WHERE kind = 4                               | 10 | 10
          WHERE kind = 4 AND name >= 'n50'             | 5  | 5
          WHERE kind = 4 AND name = 'n14' AND id > 0   | 1  | 1
          WHERE name = 'n14'                           | 1  | 100
          ORDER BY name LIMIT 3                        | 3  | 100
          """)
  void readsOnlyTheRowsThatAKeyFinds(String clauses, int rowCount, int readRowCount) {
    createItems(single, 100);
    single.getTable(0, "item").takeReadRowCount();

    assertThat(single.run("SELECT id FROM item " + clauses).rows()).hasSize(rowCount);
    assertThat(single.getTable(0, "item").takeReadRowCount()).isEqualTo(readRowCount);
  }

  @Test
  void stopsAScanAtItsRowBudget() {
    createItems(single, 100);
    InMemoryTable table = single.getTable(0, "item");
    table.takeReadRowCount();
    Query query = parseQuery("SELECT COUNT(*) FROM item WHERE name = 'none'");
    Execution execution =
        new PlanExecutor(0, 1)
            .start(
                single.getCache().getPlan(query, table.definition()).encoded(),
                query.encodeParameters(false),
                table,
                WorkMeter.createNonPreemptible(),
                StatementMemory.UNACCOUNTED);

    assertThat(execution.resume(10)).isNull();
    assertThat(table.takeReadRowCount()).as("with one row of look-ahead").isEqualTo(11);
    assertThat(execution.resume(90)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT id FROM item WHERE kind = 1                                  | 0
          SELECT COUNT(*) FROM item WHERE kind = 1 FOR UPDATE                 | 3
          UPDATE item SET kind = 1 WHERE kind = 1                             | 3
          UPDATE item SET id = 99 WHERE id = 1                                | 2
          INSERT INTO item VALUES (1, 1, '') ON DUPLICATE KEY UPDATE kind = 1 | 1
          """)
  void locksEveryRowThatTheOutcomeDependsOn(String sql, int lockCount) {
    createItems(single, 30);
    single.run(sql);
    assertThat(single.getLastResult().lockedKeys()).hasSize(lockCount);
  }

  @Test
  void generatesKeysThatAreUniqueAndRoutable() {
    sharded.run("CREATE TABLE sale (id INT AUTO_INCREMENT PRIMARY KEY, n INT)");
    sharded.run("INSERT INTO sale VALUES (40, -1)");
    for (int index = 0; index < 40; index++) {
      sharded.run("INSERT INTO sale VALUES (NULL, %d), (0, -1), (DEFAULT, -1)".formatted(index));
      long id = ((ExecutionResult.Changes) sharded.getLastResult()).lastInsertId();
      assertThat(sharded.run("SELECT n FROM sale WHERE id = " + id).rows())
          .containsExactly(String.valueOf(index));
    }
    assertThat(sharded.run("SELECT id FROM sale").rows()).hasSize(121).doesNotHaveDuplicates();
  }

  @Test
  void reportsExhaustedKeys() {
    single.run("CREATE TABLE sale (id TINYINT AUTO_INCREMENT PRIMARY KEY)");
    single.run("INSERT INTO sale VALUES (-9), (126), (NULL)");
    assertThat(single.run("SELECT id FROM sale").rows()).containsExactly("-9", "126", "127");
    assertThatThrownBy(() -> single.run("INSERT INTO sale VALUES ()"))
        .hasMessageContaining("No AUTO_INCREMENT value is left");
  }

  @Test
  void refusesARowThatBelongsOnAnotherShard() {
    createItems(sharded, 1);
    int shard = ShardHash.computeShard(1L, ColumnType.INT, 8);
    int otherId =
        IntStream.iterate(2, id -> id + 1)
            .filter(id -> ShardHash.computeShard((long) id, ColumnType.INT, 8) != shard)
            .findFirst()
            .orElseThrow();

    assertThatThrownBy(
            () -> sharded.runOnShard(shard, "INSERT INTO item (id) VALUES (" + otherId + ")"))
        .hasMessageContaining("belongs on shard");
    assertThatThrownBy(() -> sharded.run("UPDATE item SET id = " + otherId + " WHERE id = 1"))
        .hasMessageContaining("belongs on shard");
  }

  @Test
  void routesAKeyThatOnlyItsOwnShardIsWideEnoughFor() {
    long id = 5_000_000_002L;
    int shard = ShardHash.computeShard(id, ColumnType.BIGINT, 8);
    assertThat(shard).as("the shard whose definition routes").isNotZero();
    sharded.run("CREATE TABLE item (id INT PRIMARY KEY)");
    sharded.changeSchema(shard, "ALTER TABLE item MODIFY id BIGINT");

    sharded.run("INSERT INTO item VALUES (" + id + ")");
    assertThat(sharded.run("SELECT id FROM item WHERE id = " + id).rows()).containsExactly("" + id);
  }

  @Test
  void setsTimestampsOnlyWhenARowChanges() {
    single.run(
        "CREATE TABLE sale (id INT PRIMARY KEY, n INT, created DATETIME(3) DEFAULT NOW(3),"
            + " updated TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP)");
    single.run("INSERT INTO sale (id, n) VALUES (1, 0), (2, 0), (3, 1)");
    single.run("UPDATE sale SET n = 1 WHERE id > 1");
    single.run("UPDATE sale SET n = 1, updated = '2001-01-01' WHERE id = 1");

    assertThat(single.run("SELECT updated FROM sale WHERE created = NOW(3)").rows())
        .containsExactly("2001-01-01 00:00:00", "2027-01-07 12:30:45", "NULL");
  }

  @Test
  void findsAUniqueValueThatAnotherTransactionCommitted() {
    single.run("CREATE TABLE account (id INT PRIMARY KEY, email VARCHAR(9) UNIQUE)");
    single.run("INSERT INTO account VALUES (1, 'a')");
    List<RowChange> transaction = ((ExecutionResult.Changes) single.getLastResult()).changes();
    UniqueKeys.check(single.getTable(0, "account"), transaction);
    single.run("UPDATE account SET id = 2");

    assertThatThrownBy(() -> UniqueKeys.check(single.getTable(0, "account"), transaction))
        .hasMessage("Duplicate entry 'a' for key 'email'");
  }

  @Test
  void sharesOnePlanAmongTablesAndBulkLoads() {
    for (int table = 0; table < 20; table++) {
      sharded.run("CREATE TABLE t%d (id INT PRIMARY KEY, n INT)".formatted(table));
      String rows =
          IntStream.rangeClosed(0, 100 * table)
              .mapToObj(id -> "(" + id + ", " + (id % 3 == 0 ? "NULL" : -id) + ")")
              .collect(Collectors.joining(",\n"));
      assertThat(sharded.run("INSERT INTO t" + table + " VALUES " + rows).affectedRows())
          .isEqualTo(100L * table + 1);
    }
    assertThat(sharded.getCache().countShapes()).isOne();
    assertThat(sharded.getCache().countPlans()).isOne();
  }

  @Test
  void refusesOversizedResultsAndWrites() {
    single.run("CREATE TABLE file (id INT PRIMARY KEY, n INT, content LONGBLOB)");
    for (long id = 0; id < 33; id++) {
      single.execute("INSERT INTO file VALUES (?, 0, ?)", List.of(id, new byte[1024 * 1024]));
    }
    assertThat(single.execute("SELECT * FROM file").errorNumber()).isEqualTo(1104);
    assertThat(single.execute("SELECT id FROM file ORDER BY n").errorNumber()).isEqualTo(1104);
    assertThat(single.execute("UPDATE file SET n = 1").errorNumber()).isEqualTo(1197);
    assertThat(single.run("SELECT id FROM file ORDER BY n LIMIT 2").rows()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id FROM t WHERE folded = 'a'             | collation is utf8mb4_0900_as_ci
          SELECT id FROM t WHERE IFNULL(folded, '') > 'a' | collation is utf8mb4_0900_as_ci
          SELECT id FROM t ORDER BY folded                | collation is utf8mb4_0900_as_ci
          SELECT MAX(folded) FROM t                       | collation is utf8mb4_0900_as_ci
          SELECT DISTINCT folded FROM t                   | collation is utf8mb4_0900_as_ci
          SELECT id FROM t WHERE document = '1'           | JSON column 'document'
          SELECT id FROM t WHERE name = 1                 | comparing a string with a number
          SELECT id FROM t WHERE id = '1x'                | comparing a number with a string
          SELECT id FROM t WHERE day > 20240101           | comparing a DATE with a number
          SELECT day + 1 FROM t                           | arithmetic on a value of type DATE
          UPDATE t SET id = name + 1                      | using a string as a number
          """)
  void refusesConversionsThatItDoesNotImplement(String sql, String cause) {
    single.run(
        "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, document JSON, day DATE,"
            + " folded TEXT COLLATE utf8mb4_0900_as_ci)");
    single.run("INSERT INTO t VALUES (1, '1', '1', '2024-01-02', 'A')");

    assertThat(single.execute(sql).errorNumber()).isEqualTo(1235);
    assertThatThrownBy(() -> single.run(sql)).hasMessageContaining(cause);
  }

  /** A damaged request may fail, but only with the two exceptions that the server handles. */
  @Property(tries = 300)
  void survivesDamagedPlansAndParameters(@ForAll long seed) {
    InMemoryCluster cluster = new InMemoryCluster(1);
    cluster.run(SampleColumn.CREATE_TABLE);
    cluster.run(SampleColumn.ADD_INDEXES);
    InMemoryTable table = cluster.getTable(0, "item");
    RandomQueries queries = new RandomQueries(seed);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < 40; index++) {
      String sql = queries.generateQuery().sql();
      cluster.execute(sql);
      try {
        Query query = parseQuery(sql);
        byte[] plan = cluster.getCache().getPlan(query, table.definition()).encoded().clone();
        byte[] parameters = query.encodeParameters(false);
        byte[] damaged = random.nextBoolean() ? plan : parameters;
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(index % 2 == 0 ? 28 : 256);
        assertThat(
                new PlanExecutor(0, 1)
                    .start(
                        plan,
                        parameters,
                        table,
                        WorkMeter.createNonPreemptible(),
                        StatementMemory.UNACCOUNTED)
                    .resume(1000))
            .isNotNull();
      } catch (SqlException | MalformedDataException refusal) {
        assertThat(refusal).message().isNotBlank();
      }
    }
  }

  @Test
  void survivesADamagedParameterWithAYearOutOfRange() {
    survivesDamagedPlansAndParameters(97_174);
  }

  private Query parseQuery(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    return new QueryParser(single.getCache(), InstantSource.system()).parse(text, 0, text.length);
  }

  private static void createItems(InMemoryCluster cluster, int count) {
    cluster.run(
        "CREATE TABLE item (id INT PRIMARY KEY, kind INT, name VARCHAR(9), KEY (kind, name))");
    for (int id = 1; id <= count; id++) {
      cluster.run("INSERT INTO item VALUES (%d, %d, 'n%d')".formatted(id, id % 10, id));
    }
  }
}
