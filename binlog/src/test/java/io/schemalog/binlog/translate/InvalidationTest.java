package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A problem of one table marks that table, and the other tables of its transaction continue. */
@ExtendWith(MysqlExtension.class)
final class InvalidationTest {
  private static final String WRITES =
      "BEGIN; INSERT steady VALUES (1); UPDATE t SET a = a + 1; INSERT steady VALUES (2); COMMIT";

  private FollowedDatabase database;

  @BeforeEach
  void createTables(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (a INT PRIMARY KEY, b INT, body LONGBLOB, KEY (b))",
        "CREATE TABLE steady (n INT)",
        "INSERT t (a, b) VALUES (1, 1)");
    database.expectsUnloggedDdl = true;
    database.defersSnapshots = true;
    this.database = database;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          RENAME COLUMN b TO c | column 2 is `c` int in MySQL and `b` int in the history
          MODIFY b INT UNSIGNED FIRST | `b` int unsigned in MySQL
          ADD c INT NOT NULL, ADD KEY (c, b) | and absent in the history
          DROP b | `body` longblob in MySQL
          DROP PRIMARY KEY | the primary key is [] in MySQL
          """)
  void unloggedDdlGivesTheTableItsShownDefinition(String clause, String cause) throws Exception {
    executeUnlogged("ALTER TABLE t " + clause);
    database.execute(WRITES.split("; ", -1));
    database.follow(1);
    database.resume();
    database.check();
    database.executeAndCheck("UPDATE t SET a = 9", "ALTER TABLE t ADD later INT");

    assertThat(database.unloggedCauses)
        .singleElement()
        .asString()
        .startsWith("t: DDL that")
        .contains(cause);
  }

  @Test
  void definitionThatIsReplacedAgainIsUnknownUntilItsNextRow() throws Exception {
    executeUnlogged("ALTER TABLE t RENAME COLUMN b TO c");
    database.execute(WRITES.split("; ", -1));
    database.execute(WRITES.split("; ", -1));
    executeUnlogged("ALTER TABLE t RENAME COLUMN c TO d");
    database.follow(Integer.MAX_VALUE);
    assertThat(database.history.catalog().find("t").mayChangeWithoutEvents()).isTrue();

    database.executeAndCheck("UPDATE t SET d = 2");
    assertThat(database.unloggedCauses).hasSize(1);
  }

  @Test
  void tableThatTheHistoryLacksIsUnknownUntilItsNextRow() throws Exception {
    executeUnlogged("CREATE TABLE u (n INT)");
    database.execute("INSERT u VALUES (1)");
    database.follow(Integer.MAX_VALUE);
    assertThat(database.history.catalog().find("u").mayChangeWithoutEvents()).isTrue();

    database.executeAndCheck("INSERT u VALUES (2)");
    assertThat(database.unloggedCauses).singleElement().asString().startsWith("u: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        WRITES,
        "XA START 'x'; UPDATE t SET b = 2; XA END 'x'; XA PREPARE 'x'; XA COMMIT 'x'"
      })
  void partialRowImageMarksItsTable(String script) throws Exception {
    database.execute("SET binlog_row_image = MINIMAL");
    database.execute(script.split("; ", -1));
    database.follow(1);
    database.resume();
    database.check();

    assertThat(database.unloggedCauses)
        .singleElement()
        .asString()
        .startsWith("t: ")
        .contains("binlog_row_image must be FULL");
  }

  @Test
  void rowAboveTheLargestLimitMarksItsTable() throws Exception {
    executeUnlogged("UPDATE t SET body = REPEAT('x', 25000000)");
    database.execute(WRITES.split("; ", -1));
    executeUnlogged("UPDATE t SET body = NULL");
    database.check();

    assertThat(database.unloggedCauses).containsExactly("t: a row event of over 48234496 bytes");
  }

  private void executeUnlogged(String sql) throws SQLException {
    database.execute("SET sql_log_bin = 0", sql, "SET sql_log_bin = 1");
  }
}
