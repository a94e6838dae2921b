package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares unusual spellings of defaults and labels with MySQL 8.4. */
@RequiresTool(ExternalTool.MYSQL_8_4)
class ColumnDefaultDifferentialTest {
  private static TestCluster cluster;
  private static ReferenceMySql mysql;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(1, 1);
    mysql = ReferenceMySql.start(directory);
  }

  @AfterAll
  static void stopServers() throws IOException {
    mysql.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ENUM(0x6869, 'b', b'01100011', x'c3a9') NOT NULL",
        "SET(0xE9, 'b') CHARSET latin1 DEFAULT 'é'",
        "ENUM('é', 'y') CHARSET binary NOT NULL",
        "SET('p', 'q') CHARSET binary DEFAULT 'q'",
        "VARCHAR(9) DEFAULT ('q''x\\\\y')",
        "TEXT DEFAULT ('q')",
        "JSON DEFAULT ('[]')",
        "BLOB DEFAULT (0x41)",
        "INT DEFAULT (5)",
        "INT DEFAULT (-(5))",
        "DECIMAL(5,1) DEFAULT (-1.5)",
        "DATETIME DEFAULT TIMESTAMP '2001-02-03 04:05:06'",
        "DATE DEFAULT DATE '2001-02-03'",
        "VARCHAR(9) DEFAULT TIME '04:05:06'"
      })
  void columnHasTheSameDescriptionAndValue(String definition) throws SQLException {
    try (Connection expected = mysql.connectToEmptyDatabase();
        Connection actual = cluster.connect("orders")) {
      assertThat(describeColumn(actual, definition))
          .isEqualTo(describeColumn(expected, definition));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 + 2 * 3 - 4",
        "((1 + 2)) * -id",
        "ABS(id + 2) DIV 2 MOD 3",
        "id >= 1 AND id != 2 AND id < 9 OR id = 0",
        "IF(id > 1, CONCAT('it''s', id), NULL)",
        "CURRENT_DATE + INTERVAL 1 DAY",
        "id << 2 | 1"
      })
  void replaySpellsADefaultExpressionAlike(String expression) throws SQLException {
    String sql = "CREATE TABLE t (id INT PRIMARY KEY, c VARCHAR(99) DEFAULT (" + expression + "))";
    SchemaReplay replay = new SchemaReplay();
    replay.applyScript(MigrationScript.parse(sql));
    try (Connection connection = mysql.connectToEmptyDatabase();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      ResultSet column = statement.executeQuery("SHOW COLUMNS FROM t LIKE 'c'");
      column.next();
      assertThat(
              ColumnDescription.describeColumns(replay.getTables().get("t").definition())
                  .getLast()
                  .defaultValue())
          .isEqualTo(column.getString("Default"));
    }
  }

  @Test
  void rolloutHonoursOrRefusesTheSettingsOfItsFile(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("migration.sql");
    String create =
        """
        SET sql_mode = 'ANSI_QUOTES,NO_BACKSLASH_ESCAPES', time_zone = '+02:00';
        CREATE TABLE "file" (id INT PRIMARY KEY, "path" VARCHAR(9) DEFAULT 'C:\\new');
        """;
    Files.writeString(
        file, create + "ALTER TABLE file ADD ends TIMESTAMP DEFAULT '2030-01-01 12:00:00';");
    assertThat(cluster.runCommand("rollout", "start", "--file", file.toString()).errors())
        .contains("line 3: line 1 sets time_zone to '+02:00'");
    assertThat(cluster.queryRows("orders", "SHOW TABLES LIKE 'file'")).isEmpty();

    Files.writeString(file, create);
    cluster.runCommand("rollout", "start", "--file", file.toString()).requireSuccess();
    TestCluster.waitUntil(
        "the table exists",
        () -> !cluster.queryRows("orders", "SHOW TABLES LIKE 'file'").isEmpty());
    cluster.execute("orders", "INSERT INTO file (id) VALUES (1)");
    assertThat(cluster.queryRows("orders", "SELECT path FROM file")).containsExactly("C:\\new");
  }

  /** Returns what SHOW COLUMNS says, and the default value with its Java class, or the error. */
  private static List<Object> describeColumn(Connection connection, String definition) {
    List<Object> description = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.execute("DROP TABLE IF EXISTS t");
      statement.execute(
          "CREATE TABLE t (id INT PRIMARY KEY, c " + definition + ") COLLATE utf8mb4_bin");
      ResultSet column = statement.executeQuery("SHOW FULL COLUMNS FROM t LIKE 'c'");
      column.next();
      for (String label : List.of("Type", "Collation", "Null", "Default", "Extra")) {
        description.add(column.getString(label));
      }
      statement.execute(
          definition.endsWith("NOT NULL")
              ? "INSERT INTO t VALUES (1, 1)"
              : "INSERT INTO t (id) VALUES (1)");
      ResultSet row = statement.executeQuery("SELECT c FROM t");
      row.next();
      description.add(row.getString(1));
      description.add(row.getObject(1).getClass());
    } catch (SQLException e) {
      description.add(e.getErrorCode());
    }
    return description;
  }
}
