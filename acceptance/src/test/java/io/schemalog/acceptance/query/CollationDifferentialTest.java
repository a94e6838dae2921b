package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.codec.ByteWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Strings compare, sort, match and collide as on MySQL 8.4. The system property {@code
 * collation.seedCount} selects a longer run.
 */
@RequiresTool(ExternalTool.MYSQL_8_4)
class CollationDifferentialTest {
  private static final int SEED_COUNT = Integer.getInteger("collation.seedCount", 4);
  private static final int STATEMENT_COUNT = 600;

  /** MySQL's DISTINCT hashes, and separates some padded strings that compare as equal. */
  private static final String DISTINCT_COUNT_QUERY =
      """
      WITH selected AS (SELECT n, $1 AS value $2) SELECT COUNT(*) FROM selected a
      WHERE NOT EXISTS (SELECT 1 FROM selected b WHERE b.n < a.n AND STRCMP(a.value, b.value) = 0)
      """;

  private static ReferenceMySql mysql;
  private static Connection connection;

  @BeforeAll
  static void startMySql(@TempDir Path directory) throws Exception {
    mysql = ReferenceMySql.start(directory);
    connection = mysql.connectToEmptyDatabase();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET cte_max_recursion_depth = 2000000, sort_buffer_size = 100000000");
      statement.execute(
          """
          CREATE TABLE characters (value VARCHAR(1) COLLATE utf8mb4_0900_bin)
          WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1114111)
          SELECT CHAR(n USING utf32) AS value FROM numbers WHERE n NOT BETWEEN 55296 AND 57343
          """);
    }
  }

  @AfterAll
  static void stopMySql() throws SQLException {
    if (mysql != null) {
      connection.close();
      mysql.close();
    }
  }

  /** MySQL sorts all characters, and compares and matches each with the one before it. */
  @ParameterizedTest
  @CsvSource({
    "utf8mb4_0900_ai_ci, 1112064",
    "utf8mb4_general_ci, 1112064",
    "utf8mb4_unicode_ci, 1112064",
    "utf8mb4_bin, 1112064",
    "utf8mb3_general_ci, 63488",
    "utf8mb3_unicode_ci, 63488",
    "utf8mb3_bin, 63488",
    "latin1_swedish_ci, 256",
    "latin1_bin, 256",
    "ascii_general_ci, 128",
    "ascii_bin, 128"
  })
  void everyCodePointAgreesWithMySql(String name, int expectedCount) throws SQLException {
    Collation collation = new Collation(name);
    Collator collator = collation.findCollator();
    ColumnType type = ColumnType.varchar(1).withCollation(collation);
    String sql =
        """
        SELECT value, STRCMP(previous, text), text LIKE CONCAT('\\\\', previous) FROM (
          SELECT value, text, ROW_NUMBER() OVER sorted AS position, LAG(text) OVER sorted AS previous
          FROM (SELECT value, CONVERT(value USING %s) COLLATE %s AS text FROM characters) converted
          WHERE CONVERT(text USING utf8mb4) COLLATE utf8mb4_0900_bin = value
          WINDOW sorted AS (ORDER BY text, value)) pairs
        ORDER BY position
        """
            .formatted(collation.charset(), name);
    List<String> differences = new ArrayList<>();
    int count = 0;
    int maxKeyLength = 0;
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(Integer.MIN_VALUE);
      ResultSet rows = statement.executeQuery(sql);
      for (String previous = null; rows.next(); previous = rows.getString(1), count++) {
        String text = rows.getString(1);
        if (previous == null) {
          continue;
        }
        int keyOrder = Arrays.compareUnsigned(encodeKey(previous, type), encodeKey(text, type));
        boolean matches =
            collator.foldForLike(previous.codePointAt(0))
                == collator.foldForLike(text.codePointAt(0));
        if (Integer.signum(collator.compare(previous, text)) != rows.getInt(2)
            || Integer.signum(keyOrder) != rows.getInt(2)
            || matches != rows.getBoolean(3)) {
          differences.add("U+%X, U+%X".formatted(previous.codePointAt(0), text.codePointAt(0)));
        }
        maxKeyLength = Math.max(maxKeyLength, encodeKey(text, type).length);
      }
    }
    assertThat(differences).isEmpty();
    assertThat(count).isEqualTo(expectedCount);
    assertThat(maxKeyLength - encodeKey("", type).length)
        .isLessThanOrEqualTo(Collator.MAX_KEY_BYTES_PER_CHARACTER);
  }

  @ParameterizedTest
  @CsvSource({
    "utf8mb4_0900_ai_ci, 0x10FFFF",
    "utf8mb4_0900_bin, 0x10FFFF",
    "utf8mb4_general_ci, 0x10FFFF",
    "utf8mb4_unicode_ci, 0x10FFFF",
    "utf8mb4_bin, 0x10FFFF",
    "utf8mb3_general_ci, 0xFFFF",
    "utf8mb3_unicode_ci, 0xFFFF",
    "utf8mb3_bin, 0xFFFF",
    "latin1_swedish_ci, 0xFF",
    "latin1_bin, 0xFF",
    "ascii_general_ci, 0x7F",
    "ascii_bin, 0x7F"
  })
  void seededStatementsAgreeWithMySql(String collation, int maxCodePoint) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomStringQueries queries = new RandomStringQueries(seed, collation, maxCodePoint);
      assertThat(findDifferences(queries, new InMemoryCluster(1 + seed % 2 * 2)))
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @Test
  void detectsASubstitutedCollation() {
    InMemoryCluster engine = new InMemoryCluster(3);
    Database faulty =
        (sql, arguments) -> engine.execute(sql.replace("unicode", "general"), arguments);
    assertThat(findDifferences(new RandomStringQueries(0, "utf8mb4_unicode_ci", 0x10FFFF), faulty))
        .isNotEmpty();
  }

  /** Mixed collations, labels, prefixes, binary strings and introducers. */
  @Test
  void fixedStatementsAgreeWithMySql() {
    String script =
        """
        DROP TABLE IF EXISTS t
        CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9) COLLATE utf8mb4_bin, c VARCHAR(9) COLLATE utf8mb4_0900_bin, d VARCHAR(9) COLLATE utf8mb3_bin, g VARCHAR(9) COLLATE utf8mb4_general_ci, l VARCHAR(9) CHARSET latin1, s VARCHAR(9) CHARSET ascii, v VARBINARY(9), u VARCHAR(9) CHARSET utf16, f DOUBLE)
        INSERT INTO t VALUES (1, 'a', 'A', 'A', 'A', 'A', 'A', 'A', 'A', 0x0041, 0e0), (3, 'É', 'É ', 'é', 'e', 'e', 'é', 'e', 'É', 0x41, -0e0)
        INSERT INTO t (id, a, l, v, u) VALUES (2, _latin1 0xE9, _utf8mb4 0xC3A9, _latin1 0xE9, _latin1'ab')
        INSERT INTO t (id, a, l, v, u) VALUES (4, _latin1'é', 0xC3A9, _utf16 0x41, _ucs2'ab'), (5, _utf8'x', _ascii'y', _utf32 b'1000001', 0xD83DDE00)
        INSERT INTO t (id, u) VALUES (6, 0xD83D)
        INSERT INTO t (id, a) VALUES (6, _utf8mb4 0xFF)
        SELECT * FROM t
        SELECT id, a = b, a = c, a = d, a = l, l = s, d = l, g = b, a = v, CONCAT(a, l) = 'aa', COALESCE(b, a) = 'a' FROM t
        SELECT id FROM t WHERE b = c
        SELECT id FROM t WHERE a = g
        SELECT id FROM t WHERE CONCAT(a, g) = 'x'
        SELECT CONCAT(a, g), CONCAT(l, u) FROM t WHERE id = 3
        SELECT id FROM t WHERE d = '😀'
        SELECT id FROM t WHERE l = 'ж'
        SELECT id FROM t WHERE a = 0x41 OR a = _binary'e'
        SELECT id FROM t WHERE a LIKE 0x41
        SELECT id FROM t WHERE a = 0xFF
        SELECT id FROM t WHERE l = 0xC9
        SELECT id FROM t WHERE a = _latin1 0xC8
        SELECT id FROM t WHERE v = _latin1 0xE9
        SELECT id FROM t WHERE v = 'a' OR 'a' = 0x41
        SELECT id FROM t WHERE 'a' = 'Á' AND 'ß' = 'ss' AND 'a' <> 'a ' AND 'ab' LIKE 'A_'
        SELECT MIN(CONCAT(id, '_')) < '1-', MAX(b), MIN(l) FROM t
        SELECT DISTINCT f = 0, f * f FROM t
        DROP TABLE t
        CREATE TABLE t (e ENUM('b', 'Ä', 'C') PRIMARY KEY, s SET('x', 'Ÿ') COLLATE utf8mb4_general_ci, l ENUM('é', 'z') CHARSET latin1)
        INSERT INTO t VALUES ('a', 'y,X', 0xE9), ('B ', 'x', 'É')
        INSERT INTO t (e) VALUES ('ä')
        INSERT INTO t (e, s) VALUES ('c', 'x ,y')
        INSERT INTO t (e) VALUES ('ç')
        SELECT * FROM t WHERE e = 'a'
        SELECT * FROM t WHERE e IN ('c', 'B', 'none')
        SELECT * FROM t WHERE e > 'a' AND e < 'c'
        SELECT * FROM t WHERE s = 'X,Y '
        CREATE TABLE u (id INT PRIMARY KEY, e ENUM('e', 'É'))
        DROP TABLE t
        CREATE TABLE t (id INT, n INT, p VARCHAR(9), PRIMARY KEY (id, n), UNIQUE (id, p(2)))
        INSERT INTO t VALUES (1, 1, 'ßa')
        INSERT INTO t VALUES (1, 2, 'ssa')
        INSERT INTO t VALUES (1, 3, 'SSb')
        INSERT INTO t VALUES (1, 4, 'ẞAx')
        SELECT n FROM t WHERE id = 1 AND CONCAT(p) = 'ssa'
        """;
    InMemoryCluster engine = new InMemoryCluster(3);
    engine.assertSameOutcomes(script, new JdbcDatabase(connection));
    assertThat(engine.run("SELECT n FROM t WHERE id = 1 AND p = 'ssa'").rows()).hasSize(2);
  }

  private static List<String> findDifferences(RandomStringQueries queries, Database candidate) {
    Database reference = new JdbcDatabase(connection);
    for (String sql : queries.listSetupStatements()) {
      assertThat(candidate.execute(sql)).isEqualTo(reference.execute(sql));
    }
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < STATEMENT_COUNT && differences.isEmpty(); index++) {
      String sql = queries.generateStatement();
      // MySQL's indexes lose rows: its prefixes and LIKE ranges ignore expansions and padding.
      String scan =
          sql.replace(
              "FROM t WHERE",
              sql.startsWith("SELECT") ? "FROM t USE INDEX () WHERE" : "FROM t WHERE");
      StatementOutcome expected =
          reference.execute(
              scan.replaceFirst("(?s)SELECT DISTINCT (\\w) (.*)", DISTINCT_COUNT_QUERY));
      StatementOutcome actual = candidate.execute(sql);
      boolean agrees =
          sql.contains("DISTINCT")
              ? expected.rows().equals(List.of(String.valueOf(actual.rows().size())))
              : actual.equals(expected);
      if (!agrees) {
        differences.add("%s: expected %s, found %s".formatted(sql, expected, actual));
      }
    }
    return differences;
  }

  private static byte[] encodeKey(String text, ColumnType type) {
    ByteWriter key = new ByteWriter(16);
    KeyCodec.writePart(text, type, key);
    return key.toByteArray();
  }
}
