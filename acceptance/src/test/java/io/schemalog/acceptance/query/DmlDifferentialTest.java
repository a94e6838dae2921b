package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Random queries have the same results, counts and errors as on MySQL 8.4. The system properties
 * {@code dml.firstSeed} and {@code dml.seedCount} select a longer run.
 */
@RequiresTool(ExternalTool.MYSQL_8_4)
class DmlDifferentialTest {
  private static final long FIRST_SEED = Long.getLong("dml.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("dml.seedCount", 2);

  private static ReferenceMySql mysql;

  @BeforeAll
  static void startMySql(@TempDir Path directory) throws Exception {
    mysql = ReferenceMySql.start(directory);
    mysql.connectToEmptyDatabase().close();
  }

  @AfterAll
  static void stopMySql() {
    if (mysql != null) {
      mysql.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void engineAgreesWithMySql(int shardCount, boolean countFoundRows) throws SQLException {
    InMemoryCluster engine = new InMemoryCluster(shardCount);
    engine.setCountFoundRows(countFoundRows);
    String options = JdbcDatabase.OPTIONS + "&useAffectedRows=" + !countFoundRows;
    try (Connection reference = mysql.connect("orders", options)) {
      DmlDifferentialRun run = new DmlDifferentialRun(new JdbcDatabase(reference), engine);
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
        assertThat(run.findDifferences(10 * seed + shardCount, 1000)).isEmpty();
      }
    }
  }

  @Test
  void clusterAgreesWithMySql() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
        String options = JdbcDatabase.OPTIONS + "&useAffectedRows=" + (seed % 2 == 0);
        try (Connection reference = mysql.connect("orders", options);
            Connection candidate = cluster.connect("orders", options)) {
          DmlDifferentialRun run =
              new DmlDifferentialRun(new JdbcDatabase(reference), new JdbcDatabase(candidate));
          assertThat(run.findDifferences(10 * seed, 600)).isEmpty();
        }
      }
    }
  }

  @Test
  void detectsAPlantedFault() throws SQLException {
    InMemoryCluster engine = new InMemoryCluster(3);
    Database faulty = (sql, arguments) -> engine.execute(sql.replace(" <= ", " < "), arguments);
    try (Connection reference = mysql.connect("orders", JdbcDatabase.OPTIONS)) {
      assertThat(
              new DmlDifferentialRun(new JdbcDatabase(reference), faulty).findDifferences(0, 1000))
          .isNotEmpty();
    }
  }

  /** Statements that the generator does not produce: other syntax, and each planning error. */
  @Test
  void fixedStatementsAgreeWithMySql() throws SQLException {
    String script =
        """
        DROP TABLE IF EXISTS t
        CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9) NOT NULL, j JSON, `order` BIT(4), f FLOAT)
        INSERT t VALUE (1, -5, 'x', '{"b":1,"a":[1, 2]}', b'101', 0.1)
        INSERT INTO t SET id = 2, a = 1 + 2 * 3, b = N'y', t.order = 0x0A
        insert into orders.t (id, b, a) values (3, _binary'z', TRUE), (4, "it""s", -(2)), (5, x'4142', 0x31), (6, 'a', DEFAULT)
        INSERT INTO t (id, b) VALUES ROW(7, 'r'), ROW(8, CONCAT('n', 8))
        INSERT INTO t (id) VALUES (9)
        INSERT INTO t () VALUES ()
        INSERT INTO t VALUES (9, 1)
        INSERT INTO t (id, b) VALUES (9, 'a'), (10)
        INSERT INTO t (id, b, B) VALUES (9, 'a', 'b')
        INSERT INTO t (id, b, c) VALUES (9, 'a', 'b')
        INSERT INTO t (id, b) VALUES (9, NULL)
        INSERT INTO t (id, b) VALUES (NULL, 'a')
        INSERT INTO t (id, b) VALUES ('nine', 'a')
        INSERT INTO t (id, b, a) VALUES (9, 'a', 1 / 0)
        INSERT INTO t (id, b, j) VALUES (9, 'a', '{')
        INSERT INTO t (id, b) VALUES (1, 'a')
        SELECT * FROM t
        SELECT t.*, a FROM t WHERE orders.t.id = 1;
        SELECT /* a */ ID, a 'x', a AS `y``z`, 'text', 1.50, NULL FROM`t`WHERE id=1 -- b
        SELECT /*!40001 SQL_NO_CACHE */ id FROM t /*!99999 WHERE FALSE */ # c
        SELECT id FROM t WHERE id = 1 OR id = 4 OR id IN (2, '3', 2.5, NULL, 1e0)
        SELECT id FROM t WHERE id = 0x02 || id = b'11' && a
        SELECT id FROM t WHERE id = 99999999999999999999999
        SELECT id FROM t WHERE id > 1.5 AND id <= 4 AND id < 4.5 AND 0 < id
        SELECT id FROM t WHERE a = a IN (1)
        SELECT id FROM t WHERE a BETWEEN -5 AND 1 = 1
        SELECT id FROM t WHERE !a = 0 AND NOT a = 7
        SELECT id FROM t WHERE a--1 = 2
        SELECT id FROM t WHERE f = 0.1 OR t.order = b'1010'
        SELECT IFNULL(a, 0) MOD 4, 1 / 3 * 3, 1 / 3 = 0.3333, a / 0, CONCAT(b, '-', a) FROM t
        SELECT COUNT(*), SUM(a), MIN(b) FROM t WHERE id = NULL
        SELECT COUNT(*) FROM t LIMIT 1, 1
        SELECT COUNT(*) AS n FROM t ORDER BY n
        SELECT id FROM t ORDER BY id LIMIT 6, 18446744073709551615
        SELECT -id AS id FROM t ORDER BY id LIMIT 2
        SELECT id, -id AS id FROM t ORDER BY id LIMIT 2
        SELECT id, ID FROM t ORDER BY id LIMIT 2
        SELECT -id AS id FROM t ORDER BY (id) LIMIT 2
        SELECT -id AS id FROM t ORDER BY (id) + 0 LIMIT 2
        SELECT id FROM t ORDER BY (+1) DESC LIMIT 2
        SELECT id AS x, a AS x FROM t ORDER BY x
        SELECT * FROM t ORDER BY 3 DESC, 1 LIMIT 2
        SELECT id FROM t WHERE id = 1 FOR UPDATE
        SELECT id FROM t ORDER BY 2
        SELECT c FROM t
        SELECT id FROM t WHERE c = 1
        SELECT u.id FROM t
        SELECT t.id FROM t u
        SELECT id, COUNT(*) FROM t
        SELECT id FROM t WHERE COUNT(*) > 1
        SELECT SUM(MAX(a)) FROM t
        SELECT id FROM t WHERE id IN ()
        SELECT id FROM t WHERE id < = 1
        SELECT id FROM t WHERE id == 1
        SELECT id FROM t WHERE id = 1e999
        SELECT id FROM t WHERE b = x'4'
        SELECT id FROM t WHERE b = 'open
        SELECT id FROM t LIMIT -1
        SELECT id, FROM t
        SELECT id FROM t WHERE
        SELECT id FROM t; SELECT 1
        UPDATE t AS u SET u.a = a + 1, b = a WHERE id = 2
        UPDATE t SET a = 1 / 0 WHERE id = 2
        UPDATE t SET b = DEFAULT WHERE id = 2
        UPDATE t SET a = 1 LIMIT 1, 2
        UPDATE t SET c = 1
        DELETE FROM t WHERE a IS NULL
        DELETE FROM t WHERE id = 1 LIMIT 0
        SELECT * FROM t
        """;
    InMemoryCluster engine = new InMemoryCluster(3);
    try (Connection connection = mysql.connect("orders", JdbcDatabase.OPTIONS)) {
      engine.assertSameOutcomes(script, new JdbcDatabase(connection));
    }
  }
}
