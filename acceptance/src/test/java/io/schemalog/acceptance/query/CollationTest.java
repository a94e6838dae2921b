package io.schemalog.acceptance.query;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collations and character sets on a cluster. Id 1 is on shard 0, and id 3 on shard 1. */
class CollationTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void newTablesIgnoreCaseAndAccents() throws SQLException {
    execute("CREATE TABLE account (email VARCHAR(40) PRIMARY KEY) DEFAULT CHARSET=utf8mb4");
    for (int index = 0; index < 8; index++) {
      execute("INSERT INTO account VALUES ('Ann%d@x.io')".formatted(index));
      assertThat(query("SELECT email FROM account WHERE email = 'ann%d@x.io'".formatted(index)))
          .containsExactly("Ann%d@x.io".formatted(index));
      assertError(1062, "INSERT INTO account VALUES ('ánn%d@X.IO')".formatted(index));
    }
    assertThat(query("SHOW CREATE TABLE account").getFirst()).contains("utf8mb4_0900_ai_ci");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "utf8mb4_0900_ai_ci",
        "utf8mb4_general_ci",
        "utf8mb4_unicode_ci",
        "utf8_general_ci"
      })
  void declaredCollationAppliesAcrossShards(String collation) throws SQLException {
    execute(
        "CREATE TABLE %1$s (id INT PRIMARY KEY, name VARCHAR(9), KEY (name)) COLLATE=%1$s"
            .formatted(collation),
        "INSERT INTO %s VALUES (1, 'émile')".formatted(collation),
        "INSERT INTO %s VALUES (3, 'Zoe')".formatted(collation));
    assertThat(query("SELECT id FROM %s WHERE name = 'EMILE'".formatted(collation)))
        .containsExactly("1");
    assertThat(query("SELECT id FROM %s WHERE name LIKE 'z%%'".formatted(collation)))
        .containsExactly("3");
    assertThat(query("SELECT id FROM %s ORDER BY name".formatted(collation)))
        .containsExactly("1", "3");
    assertThat(query("SELECT MAX(name) FROM " + collation)).containsExactly("Zoe");
    execute("UPDATE %s SET name = 'zoë' WHERE id = 1".formatted(collation));
    assertThat(query("SELECT DISTINCT name FROM " + collation)).hasSize(1);
  }

  @Test
  void binCollationIgnoresTrailingSpaces() throws SQLException {
    execute(
        "CREATE TABLE padded (code VARCHAR(9) PRIMARY KEY) COLLATE=utf8mb4_bin",
        "INSERT INTO padded VALUES ('a ')",
        "INSERT INTO padded VALUES ('A')");
    assertThat(query("SELECT code FROM padded WHERE code = 'a'")).containsExactly("a ");
    assertError(1062, "INSERT INTO padded VALUES ('A  ')");
  }

  @Test
  void connectionCollationIsHonouredOrRefused() throws SQLException {
    execute("CREATE TABLE one (id INT PRIMARY KEY)", "INSERT INTO one VALUES (1)");
    String select = "SELECT COUNT(*) FROM one WHERE 'a' = 'A' AND id = 1";
    assertThat(query(select)).containsExactly("1");
    try (Connection connection = cluster.connect("orders", "connectionCollation=utf8mb4_bin");
        Statement statement = connection.createStatement()) {
      assertThat(queryRows(connection, select)).containsExactly("0");
      statement.execute("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci");
      assertThat(queryRows(connection, select + " AND 'ß' = 's '")).containsExactly("1");
      statement.execute("SET NAMES utf8mb4");
      assertThat(queryRows(connection, select + " AND 'ß' = 'ss'")).containsExactly("1");
      statement.execute("SET NAMES utf8mb4 COLLATE utf8mb4_swedish_ci");
      assertError(1235, statement, select);
      assertError(1273, statement, "SET NAMES utf8mb4 COLLATE utf8mb4_unknown_ci");
      assertError(1253, statement, "SET NAMES utf8mb4 COLLATE latin1_bin");
    }
  }

  @Test
  void jsonIsSentInTheCharacterSetOfResults() throws SQLException {
    execute(
        "CREATE TABLE shop (id INT PRIMARY KEY, profile JSON)",
        "INSERT INTO shop VALUES (1, '\"é\"')");
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.execute("SET character_set_results = latin1");
      try (ResultSet rows = statement.executeQuery("SELECT profile FROM shop")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getBytes(1)).containsExactly('"', 0xE9, '"');
      }
    }
  }

  @Test
  void changedKeyCollationIsValidatedAndKeepsRowsReachable() throws SQLException {
    execute(
        """
        CREATE TABLE tag (id INT, name VARCHAR(9), code VARCHAR(9), note VARCHAR(9),
          PRIMARY KEY (id, name), UNIQUE (id, code), KEY (note)) COLLATE=utf8mb4_0900_bin
        """,
        "INSERT INTO tag VALUES (1, 'Red', 'x', 'Old'), (1, 'red', 'X', 'new')");
    assertError(1062, "ALTER TABLE tag MODIFY code VARCHAR(9) COLLATE utf8mb4_0900_ai_ci");
    assertError(1062, "ALTER TABLE tag MODIFY name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci");
    execute("ALTER TABLE tag MODIFY note VARCHAR(9) COLLATE utf8mb4_general_ci");
    assertThat(query("SELECT name FROM tag WHERE note = 'OLD'")).containsExactly("Red");

    execute(
        "DELETE FROM tag WHERE id = 1 AND name = 'red'",
        "ALTER TABLE tag CONVERT TO CHARACTER SET utf8mb4");
    assertThat(query("SELECT note FROM tag WHERE id = 1 AND name = 'RED'")).containsExactly("Old");
    assertThat(query("SELECT note FROM tag WHERE id = 1 AND code = 'X'")).containsExactly("Old");
    assertError(1062, "INSERT INTO tag VALUES (1, 'rëd', 'y', '')");
    execute("UPDATE tag SET name = 'RED' WHERE id = 1");
    assertThat(query("SELECT name FROM tag WHERE note = 'old'")).containsExactly("RED");
  }

  @Test
  void shardingColumnKeepsItsOrder() throws SQLException {
    execute(
        "CREATE TABLE login (name VARCHAR(9) PRIMARY KEY) CHARSET=utf8mb3",
        "INSERT INTO login VALUES ('Ünal')",
        "ALTER TABLE login CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci");
    assertThat(query("SELECT name FROM login WHERE name = 'unal'")).containsExactly("Ünal");
    assertError(1235, "ALTER TABLE login CONVERT TO CHARACTER SET utf8mb4");
  }

  @Test
  void shardsWithDifferentCollationsHaveNoCommonOrder() throws SQLException {
    execute("CREATE TABLE mixed (id INT PRIMARY KEY, name VARCHAR(9))");
    execute("INSERT INTO mixed VALUES (1, 'a')", "INSERT INTO mixed VALUES (3, 'B')");
    cluster.execute("orders:1", "ALTER TABLE mixed MODIFY name VARCHAR(9) COLLATE utf8mb4_bin");
    assertThat(query("SELECT name FROM mixed ORDER BY id")).containsExactly("a", "B");
    assertError(9001, "SELECT id FROM mixed ORDER BY name");
    assertError(9001, "SELECT MIN(name) FROM mixed");
    assertError(9001, "SELECT DISTINCT name FROM mixed");
  }

  @Test
  void changeOfCollationIsBreaking() throws SQLException {
    execute("CREATE TABLE label (id INT PRIMARY KEY, name VARCHAR(9)) COLLATE=utf8mb4_bin");
    String change = "ALTER TABLE label CONVERT TO CHARACTER SET utf8mb4";
    assertThat(cluster.runCommand("rollout", "start", "--sql", change).toString())
        .contains("--allow-breaking", "changes which values of column label.name are equal");
  }

  @Test
  void introducerIsRefusedWhereTheConnectionChangesItsBytes() throws SQLException {
    execute("CREATE TABLE note (id INT PRIMARY KEY, body VARCHAR(9))");
    try (Connection connection = cluster.connect("orders", "characterEncoding=ISO-8859-1");
        Statement statement = connection.createStatement()) {
      assertError(1235, statement, "INSERT INTO note VALUES (1, _latin1'é')");
      statement.execute("INSERT INTO note VALUES (1, 'é')");
    }
    assertThat(query("SELECT body FROM note")).containsExactly("é");
  }

  @Test
  void introducerNamesTheCharacterSetOfALiteral() throws SQLException {
    execute(
        "CREATE TABLE introduced (id INT PRIMARY KEY, a VARCHAR(9) CHARSET latin1 DEFAULT _utf8mb4 0xC3A9)",
        "INSERT INTO introduced (id) VALUES (1)");
    assertThat(query("SELECT a FROM introduced")).containsExactly("é");
    execute("INSERT INTO introduced VALUES (3, _latin1'ab')");
    assertThat(query("SELECT a FROM introduced WHERE id = 3")).containsExactly("ab");
  }

  @Test
  void constantsAreNotComparedInACollationThatTheirIntroducersOverride() throws SQLException {
    execute(
        "CREATE TABLE constants (id INT PRIMARY KEY, a VARCHAR(9))",
        "INSERT INTO constants VALUES (1, 'a')");
    assertError(1235, "SELECT id FROM constants WHERE _latin1'a' = _latin1'a '");
    assertError(1235, "SELECT id FROM constants WHERE N'ss' LIKE N'S%' AND id = 1");
    assertThat(query("SELECT id FROM constants WHERE _utf8mb4'a' = 'A'")).containsExactly("1");
    assertThat(query("SELECT id FROM constants WHERE a = _latin1'A'")).containsExactly("1");
  }

  @Test
  void wideCharacterSetsConvertToAndFromTheirOwnBytes() throws SQLException {
    execute(
        "CREATE TABLE wide (id INT PRIMARY KEY, a VARCHAR(9) CHARSET ucs2, b VARCHAR(9) CHARSET utf16)",
        "INSERT INTO wide VALUES (1, 'ab', 0x0041)",
        "ALTER TABLE wide MODIFY a VARBINARY(20)");
    assertThat(query("SELECT b FROM wide")).containsExactly("A");
    assertThat(query("SELECT id FROM wide WHERE a = 0x00610062")).containsExactly("1");
    assertError(1235, "UPDATE wide SET a = CONCAT(b, 'x') WHERE id = 1");
  }

  @Test
  void respelledKeyIsStreamedAsDeleteAndInsert() throws SQLException {
    execute(
        "CREATE TABLE respelled (name VARCHAR(9) PRIMARY KEY)",
        "INSERT INTO respelled VALUES ('ann')",
        "UPDATE respelled SET name = 'Ann' WHERE name = 'ANN'");
    String events =
        cluster
            .runCommand("stream", "--from", "earliest", "--until", "now", "--tables", "respelled")
            .requireSuccess();
    assertThat(
            Pattern.compile("\"op\":\"(.)\"")
                .matcher(events)
                .results()
                .map(match -> match.group(1)))
        .containsExactly("c", "d", "c");
    assertThat(query("SELECT name FROM respelled WHERE name = 'ann'")).containsExactly("Ann");
  }

  @Test
  void expandingTextIsComparedWithoutBuildingItsKey() throws SQLException {
    String text = "ﷺ".repeat(3_000_000);
    execute(
        "CREATE TABLE expanding (name VARCHAR(9) PRIMARY KEY, body LONGTEXT)",
        "INSERT INTO expanding VALUES ('a', '" + text + "')");
    assertThat(query("SELECT name FROM expanding WHERE name = '" + text + "'")).isEmpty();
    assertError(1104, "SELECT DISTINCT body FROM expanding");
  }

  @Test
  void distinctMergesNegativeZero() throws SQLException {
    execute(
        "CREATE TABLE zeros (id INT PRIMARY KEY, value DOUBLE)",
        "INSERT INTO zeros VALUES (1, 0e0)",
        "INSERT INTO zeros VALUES (3, 0e0 * -1)");
    assertThat(query("SELECT DISTINCT value FROM zeros")).hasSize(1);
  }

  private static void execute(String... statements) throws SQLException {
    cluster.execute("orders", statements);
  }

  private static List<String> query(String sql) throws SQLException {
    return cluster.queryRows("orders", sql);
  }

  private static void assertError(int expectedNumber, String sql) throws SQLException {
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      assertError(expectedNumber, statement, sql);
    }
  }

  private static void assertError(int expectedNumber, Statement statement, String sql) {
    assertThatThrownBy(() -> statement.execute(sql), sql)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getErrorCode()).as(sql).isEqualTo(expectedNumber));
  }
}
