package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The merge of two shards whose definitions differ, for many pairs of types. */
class ResultMergerTest {
  private final InMemoryCluster cluster = new InMemoryCluster(2);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TINYINT(1)      | 1            | TINYINT         | 3                     | tinyint       | 1;3
          INT             | -5           | BIGINT          | 5000000000            | bigint        | -5;5000000000
          INT             | -5           | INT UNSIGNED    | 4000000000            | bigint        | -5;4000000000
          BIGINT          | -5           | BIGINT UNSIGNED | 18446744073709551615  | decimal(20,0) | -5;18446744073709551615
          DECIMAL(5,2)    | 1.25         | DECIMAL(6,3)    | 1.251                 | decimal(6,3)  | 1.250;1.251
          SMALLINT        | 7            | DECIMAL(4,2)    | 7.01                  | decimal(7,2)  | 7.00;7.01
          FLOAT           | 0.5          | DOUBLE          | 0.6                   | double        | 0.5;0.6
          VARCHAR(2)      | "'ab'"       | TEXT            | "'abc'"               | text          | ab;abc
          DATE            | 20240101     | DATETIME        | 20240101000001        | datetime      | 2024-01-01 00:00:00;2024-01-01 00:00:01
          "ENUM('z','a')" | "'z'"        | "ENUM('z','m','a')" | "'m'"             | "enum('z','m','a')" | z;m
          """)
  void reportsAndOrdersByTheWiderType(
      String firstType,
      String lower,
      String secondType,
      String higher,
      String mergedType,
      String rows) {
    createShard(0, firstType, lower);
    createShard(1, secondType, higher);

    assertThat(cluster.run("SELECT v FROM t ORDER BY v DESC").rows().reversed())
        .containsExactly(rows.split(";", -1));
    assertThat(cluster.getLastColumns().getFirst().type()).hasToString(mergedType);
  }

  @Test
  void computedColumnIsNoBoolean() {
    createShard(0, "TINYINT(1)", "1");
    createShard(1, "TINYINT(1)", "3");
    for (String item : new String[] {"MAX(v)", "COALESCE(v, v)"}) {
      cluster.run("SELECT " + item + " FROM t");
      assertThat(cluster.getLastColumns().getFirst().type()).hasToString("tinyint");
    }
  }

  @Test
  void widenedFloatKeepsItsScale() {
    createShard(0, "FLOAT(8,2)", "19.99");
    createShard(1, "DOUBLE(12,2)", "19.99");
    cluster.run("SELECT v FROM t");
    assertThat(cluster.getLastColumns().getFirst().type()).hasToString("double(12,2)");
    assertThat(cluster.execute("SELECT DISTINCT v FROM t").errorNumber())
        .isEqualTo(SqlError.SCHEMA_MISMATCH.number());
  }

  @Test
  void widensAggregates() {
    createShard(0, "INT UNSIGNED", "7");
    createShard(1, "DECIMAL(12,2)", "7.25");
    assertThat(cluster.run("SELECT SUM(v * 2), SUM(v) / 3 FROM t").rows())
        .containsExactly("28.50|4.750000");
    assertThat(cluster.run("SELECT COUNT(v), SUM(v), MIN(v), MAX(v) + 1 FROM t").rows())
        .containsExactly("2|14.25|7.00|8.25");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT             | VARCHAR(20)     | SELECT v FROM t
          BIGINT          | DOUBLE          | SELECT * FROM t
          INT             | VARCHAR(20)     | SELECT id FROM t ORDER BY v LIMIT 1
          INT             | VARCHAR(20)     | SELECT MAX(v) FROM t
          "ENUM('1','2')" | "ENUM('2','1')" | SELECT id FROM t ORDER BY v LIMIT 1
          "ENUM('2','1')" | VARCHAR(20)     | SELECT id FROM t ORDER BY v LIMIT 1
          INT             | VARCHAR(20)     | SELECT DISTINCT v = '1.0' FROM t
          INT             | DOUBLE          | SELECT COUNT(*), MAX(v / 3 > 0.33333) FROM t
          DOUBLE(8,2)     | DOUBLE          | SELECT DISTINCT CONCAT(v) FROM t
          "SET('1','2')"  | "SET('2','1')"  | SELECT DISTINCT COALESCE(v, '') FROM t
          INT             | INT FIRST       | SELECT * FROM t ORDER BY 1
          """)
  void refusesWhatHasNoCommonMeaning(String firstType, String secondType, String sql) {
    createShard(0, firstType, "'1'");
    createShard(1, secondType, "'1'");
    assertThat(cluster.execute(sql).errorNumber()).isEqualTo(SqlError.SCHEMA_MISMATCH.number());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INT             | DECIMAL(20,2)   | SELECT DISTINCT v / 3 FROM t
          DECIMAL(9,1)    | DECIMAL(20,2)   | SELECT DISTINCT 1 + 7 / (v + 2) FROM t
          INT             | DECIMAL(20,2)   | SELECT id FROM t ORDER BY v / 3, id
          INT             | DECIMAL(20,2)   | SELECT id, v / 3 FROM t ORDER BY 2, 1
          INT             | DECIMAL(20,2)   | SELECT SUM(COALESCE(v, 0) / 3) FROM t
          INT             | DECIMAL(20,2)   | SELECT DISTINCT CONCAT(v) FROM t
          FLOAT           | DOUBLE          | SELECT SUM(v * 2), MAX(COALESCE(v, 0)) FROM t
          DATE            | DATETIME(3)     | SELECT DISTINCT COALESCE(v, v), v IS NULL FROM t
          DATETIME        | DATETIME(3)     | SELECT id FROM t ORDER BY v IS NULL, id
          TIME            | TIME(3)         | SELECT DISTINCT CONCAT(COALESCE(v, '')) FROM t
          DATE            | DATETIME        | SELECT DISTINCT CONCAT('due ', COALESCE(v, 'never')) FROM t
          TIMESTAMP       | TIMESTAMP(2)    | SELECT MIN(CONCAT(COALESCE(v, ''))), MAX(COALESCE(v, v)), SUM(v > '2020-1-1') FROM t
          """)
  void combinedExpressionHasItsValueAfterTheWidening(
      String narrowType, String wideType, String sql) {
    createShard(0, narrowType, "'200102'");
    createShard(1, wideType, "'200102'");
    StatementOutcome during = cluster.run(sql);
    cluster.run("DROP TABLE t");
    createShard(0, wideType, "'200102'");
    createShard(1, wideType, "'200102'");
    assertThat(during).isEqualTo(cluster.run(sql));
  }

  @Test
  void mergesQuotientsOfComparedDates() {
    createShard(0, "DATE", "'200102'");
    createShard(1, "DATETIME", "'200102'");
    assertThat(cluster.run("SELECT DISTINCT (v >= '2020-01-02') / 2 FROM t").rows())
        .containsExactly("0.5000");
  }

  @Test
  void mergesQuotientsOfTypesWithOneScale() {
    createShard(0, "INT", "5");
    createShard(1, "DECIMAL(20,0)", "5");
    assertThat(cluster.run("SELECT DISTINCT v / 3 FROM t").rows()).containsExactly("1.6667");
  }

  @Test
  void refusesARenameEvenIfTheOldNameIsReused() {
    cluster.run("CREATE TABLE t (id INT PRIMARY KEY, v INT)");
    cluster.changeSchema(1, "ALTER TABLE t RENAME COLUMN v TO old_v, ADD v INT");
    assertThatThrownBy(() -> cluster.run("SELECT * FROM t"))
        .hasMessageContaining("'v' is named 'old_v'");
  }

  @Test
  void conflictOfDivergentRenamesNamesItsRemedy() {
    cluster.run("CREATE TABLE t (id INT PRIMARY KEY, draft INT)");
    cluster.changeSchema(0, "ALTER TABLE t RENAME COLUMN draft TO width, ADD height INT");
    cluster.changeSchema(1, "ALTER TABLE t RENAME COLUMN draft TO height, ADD width INT AFTER id");
    assertThatThrownBy(() -> cluster.run("SELECT * FROM t"))
        .hasMessageContaining(
            "RENAME COLUMN `width` TO `width`, RENAME COLUMN `height` TO `height`");
  }

  @Test
  void distinguishesADropAndAnAddFromARename() {
    cluster.run("CREATE TABLE t (id INT PRIMARY KEY, v INT, w INT)");
    cluster.changeSchema(1, "ALTER TABLE t DROP v, ADD u INT AFTER id");
    assertThat(cluster.run("SELECT *, w AS again FROM t").labels())
        .containsExactly("id", "w", "again");
  }

  private void createShard(int shard, String type, String value) {
    cluster.changeSchema(shard, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)");
    cluster.changeSchema(shard, "ALTER TABLE t ADD v " + type);
    cluster.runOnShard(shard, "INSERT INTO t (v) VALUES (" + value + ")");
  }
}
