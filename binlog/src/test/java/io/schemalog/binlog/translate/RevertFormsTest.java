package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.change.ValueCheck;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reverts of definitions and values that the seeded test does not generate. */
@ExtendWith(MysqlExtension.class)
final class RevertFormsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          c ENUM('none', '👍')                              | ALTER TABLE t RENAME COLUMN c TO d
          c TEXT, g TEXT AS (CONCAT(c, '👍'))               | ALTER TABLE t RENAME COLUMN g TO h
          c TEXT, CONSTRAINT k CHECK (c REGEXP '^https?:')  | ALTER TABLE t DROP CHECK k
          c TEXT, FULLTEXT f (c) WITH PARSER ngram          | ALTER TABLE t DROP INDEX f
          c TEXT, FULLTEXT f (c) WITH PARSER ngram          | ALTER TABLE t RENAME INDEX f TO g
          c TEXT, FULLTEXT f (c) WITH PARSER ngram          | ALTER TABLE t DROP INDEX f, ADD FULLTEXT f (c), ALGORITHM = COPY
          c TEXT, FULLTEXT (c) WITH PARSER ngram COMMENT 'x' | DROP TABLE t
          """)
  void restoresMysqlsOwnDefinition(String elements, String rollout, FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (" + elements + ")");
    database.attach();
    List<List<String>> expected = readTable(database);

    Revert revert = planRevert(rollout, database);

    assertThat(revert.conflicts()).isEmpty();
    database.execute(revert.changes().getFirst().statements().getFirst());
    assertThat(readTable(database)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          c ENUM('none', '👍')                              | ALTER TABLE t DROP c
          c SET('none', '👍')                               | DROP TABLE t
          c TEXT DEFAULT ('👍')                             | ALTER TABLE t MODIFY c TEXT
          c TEXT, CONSTRAINT k CHECK (c <> '👍')            | ALTER TABLE t DROP CHECK k
          c TEXT CHARSET latin1, g TEXT AS (CONCAT(c, 'é')) | ALTER TABLE t DROP g
          """)
  void refusesTextThatMysqlDoesNotShow(String elements, String rollout, FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (n INT, " + elements + ")");
    database.attach();

    assertThat(planRevert(rollout, database).conflicts())
        .singleElement()
        .asString()
        .contains("MySQL does not show");
  }

  @Test
  void refusesACheckWhoseColumnsWereSwapped(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (a INT, b INT, CONSTRAINT k CHECK (a > 0))");

    Revert revert =
        planRevert(
            "ALTER TABLE t DROP CHECK k",
            database,
            "ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a");

    assertThat(revert.conflicts()).singleElement().asString().contains("column a of table t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ENUM('S', 'M', 'L') | ENUM('S', 'M', 'L', '2')                   | '2'
          SET('a', 'b') CHARSET binary | SET('a', 'b', '1') CHARSET binary | '1'
          SET('a', 'b')       | SET('a', 'b', '3')                         | '3'
          ENUM('Mb', 'Gb')    | ENUM('Mb', 'Gb', 'MB') COLLATE utf8mb4_bin | 'MB'
          ENUM('Mb', 'Gb')    | ENUM('MB', 'Gb')                           | 'MB'
          DATETIME            | TIMESTAMP                                  | '2026-01-02'
          INT, at TIMESTAMP DEFAULT NOW(), day DATE AS (at) STORED | BIGINT | 1
          """)
  void checkUnderTheLockFindsAValueThatMysqlWouldReplace(
      String original, String changed, String value, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (c " + original + ")");
    Revert revert = planRevert("ALTER TABLE t MODIFY c " + changed, database);
    ValueCheck check = createCheck(revert, database);
    assertThat(check.needsLock()).isTrue();
    check.lockAndCheck(database.session);

    database.execute("INSERT t (c) VALUES (" + value + ")");

    assertThatThrownBy(() -> check.lockAndCheck(database.session))
        .hasMessageEndingWith("--allow-breaking");
  }

  @ParameterizedTest
  @ValueSource(strings = {"MEMORY", "MERGE", "BLACKHOLE"})
  void refusesToMoveRowsToAnEngineThatCanLoseThem(String engine, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck("CREATE TABLE t (c INT) ENGINE " + engine);
    Revert revert = planRevert("ALTER TABLE t ENGINE InnoDB", database, "INSERT t VALUES (1)");

    assertThatThrownBy(() -> createCheck(revert, database).lockAndCheck(database.session))
        .hasMessageContaining("The rows of table t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FULLTEXT (c)                          | true
          g INT AS (NOT n BETWEEN 1 AND 5)      | true
          CHECK (CAST(n AS REAL) > 0)           | true
          at TIMESTAMP NOT NULL                 | true
          FULLTEXT (c) WITH PARSER ngram        | false
          CHECK (n IS NOT NULL OR n NOT IN (1)) | false
          """)
  void withoutAComparisonOnlyAmbiguousTextIsRefused(
      String element, boolean isRefused, FollowedDatabase database) throws Exception {
    database.execute("CREATE TABLE t (n INT, c TEXT, " + element + ")");
    database.follow(Integer.MAX_VALUE);
    String problem =
        HistoryErrors.UNKNOWN.findProblem("t", null, database.history.catalog().find("t"));
    assertThat(problem != null).isEqualTo(isRefused);
  }

  private static ValueCheck createCheck(Revert revert, FollowedDatabase database) {
    return new ValueCheck(
        database.history, RolloutArchive.EMPTY, revert.changes().getFirst().toSchemaChange("r2"));
  }

  private static Revert planRevert(
      String rollout, FollowedDatabase database, String... laterStatements) throws Exception {
    long startIndex = database.history.knownIndex();
    database.execute(rollout);
    database.execute(laterStatements);
    database.follow(Integer.MAX_VALUE);
    List<SavedChange> changes = new ArrayList<>(database.history.getChangesAfter(startIndex));
    SavedChange own = changes.getFirst();
    changes.set(0, new SavedChange(own.position(), own.changeId(), own.ddl(), "r1", own.tables()));
    return Revert.plan(
        "r1",
        changes,
        database.history.getVersionsAt(database.history.knownIndex()),
        DdlRules.OFFLINE,
        Instant.EPOCH);
  }

  /** A row has the characters that the definition does not show. */
  private static List<List<String>> readTable(FollowedDatabase database) throws SQLException {
    database.execute("DELETE FROM t", "INSERT IGNORE t (c) VALUES (2)");
    List<List<String>> rows = database.session.queryRows("SHOW CREATE TABLE t");
    rows.addAll(database.session.queryRows("SELECT * FROM t"));
    return rows;
  }
}
