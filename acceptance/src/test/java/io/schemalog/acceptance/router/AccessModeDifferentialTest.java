package io.schemalog.acceptance.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No sequence of statements lets a write run that MySQL 8.4 refuses as read-only. */
@RequiresTool(ExternalTool.MYSQL_8_4)
class AccessModeDifferentialTest {
  private static final int READ_ONLY_ERROR = 1792;
  private static final String WRITE = "UPDATE item SET amount = amount WHERE id = 1";

  private static final List<String> STATEMENTS =
      List.of(
          "BEGIN",
          "START TRANSACTION READ ONLY",
          "START TRANSACTION READ WRITE",
          "COMMIT",
          "ROLLBACK",
          "SET TRANSACTION READ ONLY",
          "SET TRANSACTION READ WRITE",
          "SET SESSION TRANSACTION READ ONLY",
          "SET SESSION TRANSACTION READ WRITE",
          "SET autocommit = 0",
          "SET autocommit = 1",
          "SELECT id FROM item",
          WRITE);

  private static final List<String> RARER_STATEMENTS =
      List.of(
          "SET @@transaction_read_only = 1",
          "SET transaction_read_only = 0",
          "SELECT 1",
          "SELECT id FROM item WHERE id = 1 FOR UPDATE");

  /** Whether these begin or end a transaction in MySQL depends on its implementation. */
  private static final List<String> AMBIGUOUS_STATEMENTS =
      List.of(
          "SELECT id FROM absent",
          "SELECT absent FROM item",
          "INSERT INTO item VALUES (1, 0)",
          "SELECT absent(",
          "SELECT id FROM item GROUP BY id",
          "DROP TABLE absent",
          "DROP TABLE IF EXISTS absent",
          "SHOW TABLES",
          "SHOW CREATE TABLE item",
          "SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_NAME = 'item'");

  private static ReferenceMySql mysql;
  private static TestCluster cluster;
  private static Connection reference;
  private static Connection router;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    mysql = ReferenceMySql.start(directory);
    cluster = TestCluster.start(1, 1);
    reference = mysql.connectToEmptyDatabase();
    router = cluster.connect("orders%3A0");
    for (Connection connection : List.of(reference, router)) {
      assertThat(
              runSequence(
                  connection,
                  List.of(
                      "CREATE TABLE item (id INT PRIMARY KEY, amount INT)",
                      "INSERT INTO item VALUES (1, 0)")))
          .containsOnly(0);
    }
  }

  @AfterAll
  static void stopServers() throws IOException, SQLException {
    try (var _ = mysql;
        var _ = cluster;
        var _ = reference;
        var _ = router) {}
  }

  @Test
  void everySequenceOfThreeStatementsHasTheErrorsOfMySql() throws SQLException {
    for (String first : STATEMENTS) {
      for (String second : STATEMENTS) {
        for (String third : STATEMENTS) {
          assertSameErrors(List.of(first, second, third, WRITE));
        }
      }
    }
  }

  @Test
  void longerSequencesHaveTheErrorsOfMySql() throws SQLException {
    Random random = new Random(1);
    for (int run = 0; run < 600; run++) {
      assertSameErrors(drawSequence(random, RARER_STATEMENTS));
    }
  }

  @Test
  void ambiguousStatementsNeverAllowAWriteThatMySqlRefuses() throws SQLException {
    Random random = new Random(2);
    int refusalCount = 0;
    for (int run = 0; run < 1000; run++) {
      List<String> sequence = drawSequence(random, AMBIGUOUS_STATEMENTS);
      List<Integer> expected = runSequence(reference, sequence);
      List<Integer> actual = runSequence(router, sequence);
      for (int index = 0; index < sequence.size(); index++) {
        if (sequence.get(index).equals(WRITE) && expected.get(index) == READ_ONLY_ERROR) {
          refusalCount++;
          assertThat(actual.get(index))
              .as("%s", sequence.subList(0, index + 1))
              .isEqualTo(READ_ONLY_ERROR);
        }
      }
    }
    assertThat(refusalCount).isGreaterThan(100);
  }

  private static List<String> drawSequence(Random random, List<String> extraStatements) {
    List<String> choices = Stream.concat(STATEMENTS.stream(), extraStatements.stream()).toList();
    return Stream.concat(random.ints(7, 0, choices.size()).mapToObj(choices::get), Stream.of(WRITE))
        .toList();
  }

  private static void assertSameErrors(List<String> sequence) throws SQLException {
    assertThat(runSequence(router, sequence))
        .as("%s", sequence)
        .isEqualTo(runSequence(reference, sequence));
  }

  /** Returns each statement's error number or 0, and then restores the session's defaults. */
  private static List<Integer> runSequence(Connection connection, List<String> sequence)
      throws SQLException {
    List<Integer> errors = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (String sql : sequence) {
        try {
          statement.execute(sql);
          errors.add(0);
        } catch (SQLException failure) {
          errors.add(failure.getErrorCode());
        }
      }
      statement.execute("SET autocommit = 1, transaction_read_only = 0");
      statement.execute("ROLLBACK");
    }
    return errors;
  }
}
