package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.schemalog.binlog.change.RenameCheck;
import io.schemalog.binlog.change.ValueCheck;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.revert.Revert;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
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
          c TEXT, FULLTEXT f (c), FULLTEXT g (c) WITH PARSER ngram | ALTER TABLE t DROP INDEX f, DROP INDEX g
          c INT PRIMARY KEY, n INT, FOREIGN KEY (n) REFERENCES t (c) | ALTER TABLE t DROP FOREIGN KEY t_ibfk_1
          n INT, c CHAR(3) CHARSET gbk DEFAULT '漢', e ENUM('Ж') CHARSET cp1251 | ALTER TABLE t DROP c, DROP e
          c CHAR(1) CHARSET gb18030 DEFAULT '👍', n INT     | ALTER TABLE t DROP c
          c TEXT, g TEXT AS (CONVERT(c USING 'latin1'))     | ALTER TABLE t DROP g
          c INT, KEY k (c) USING BTREE COMMENT 'USING x' INVISIBLE | ALTER TABLE t DROP KEY k
          c INT, UNIQUE k (c) USING BTREE                   | ALTER TABLE t RENAME KEY k TO m, RENAME TO u
          c INT, PRIMARY KEY (c) USING BTREE                | ALTER TABLE t DROP PRIMARY KEY
          c INT COLUMN_FORMAT FIXED STORAGE DISK, n INT     | ALTER TABLE t DROP c
          n INT, c INT NOT SECONDARY SECONDARY_ENGINE_ATTRIBUTE '{}', m INT | ALTER TABLE t CHANGE c d BIGINT FIRST
          c INT KEY, n INT, FOREIGN KEY (n) REFERENCES t (c) ON DELETE RESTRICT ON UPDATE CASCADE | DROP TABLE t
          c INT KEY, n INT, FOREIGN KEY (n) REFERENCES t (c) ON DELETE CASCADE ON UPDATE RESTRICT | ALTER TABLE t DROP FOREIGN KEY t_ibfk_1
          c INT, KEY (c) USING BTREE) ROW_FORMAT = COMPACT COMMENT 'x' PARTITION BY RANGE (c) (PARTITION p VALUES LESS THAN (9) COMMENT 'y' | DROP TABLE t
          c INT) STATS_PERSISTENT = 1 PARTITION BY KEY ALGORITHM = 1 (c | DROP TABLE t
          c CHAR(1)) PARTITION BY LIST COLUMNS (c) (PARTITION p VALUES IN ('2', 'é', '👍') | DROP TABLE t
          """)
  void restoresMysqlsOwnDefinition(String elements, String rollout, FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (" + elements + ")");
    database.attach();
    List<List<String>> expected = readTable(database);

    Revert revert = planRevert(rollout, database);

    assertThat(revert.conflicts()).isEmpty();
    for (Revert.Change change : revert.changes()) {
      database.execute(change.statements().getFirst());
    }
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CONCAT(n, 'x') | MODIFY n TEXT CHARSET latin1
          CONCAT(n, m)   | MODIFY n TEXT CHARSET utf16
          CONCAT(n, m)   | CHARSET swe7
          CONCAT(n, n)   | CHARSET sjis
          """)
  void restoresAnOperandThatMysqlHasConverted(
      String expression, String clause, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT, m INT, g TEXT AS (" + expression + "))");

    Map<String, String> expected = RecordedRollout.readTexts(database);

    assertThat(runRevert(planRevert("ALTER TABLE t " + clause, database), true, database)).isNull();

    assertThat(RecordedRollout.readTexts(database)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          n INT, KEY k (n) USING BTREE | ADD KEY j (n); DROP KEY k, RENAME KEY j TO k, ADD z INT
          n INT, KEY k (n) USING BTREE | DROP KEY k, ADD KEY k (n), ADD z INT
          n INT COLUMN_FORMAT FIXED    | CHANGE n m INT
          n INT, KEY k (n) USING BTREE | RENAME COLUMN n TO m; RENAME KEY k TO j; MODIFY m BIGINT STORAGE DISK
          n TEXT, g INT AS (n NOT LIKE 'a%'), CHECK (n NOT REGEXP 'b') | DROP g, DROP CHECK t_chk_1
          n FLOAT DEFAULT 1.2345678, e ENUM('a', '👍'), g TEXT AS (CONCAT(n, '👍')), m INT | DROP g, DROP e, MODIFY n DOUBLE
          e ENUM('a', '👍') DEFAULT '👍', s SET('👍') DEFAULT '👍' | DROP s
          n CHAR(9), m CHAR(9) COLLATE latin1_bin | CONVERT TO CHARSET utf8mb3
          """)
  void restoresEachLineOfAFollowedTable(String elements, String clauses, FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (" + elements + ")");
    database.follow(Integer.MAX_VALUE);
    Map<String, String> expected = RecordedRollout.readTexts(database);
    RecordedRollout rollout = new RecordedRollout(database);
    for (String clause : clauses.split("; ", -1)) {
      rollout.execute("ALTER TABLE t " + clause);
    }

    assertThat(runRevert(rollout.planRevert(), true, database)).isNull();

    assertThat(RecordedRollout.readTexts(database)).isEqualTo(expected);
  }

  @Test
  void refusesToRestoreAnInvisibleImplicitIndexAsAVisibleOne(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (c INT KEY, n INT, CONSTRAINT k FOREIGN KEY (n) REFERENCES t (c))",
        "ALTER TABLE t ALTER INDEX k INVISIBLE");
    Revert revert = planRevert("ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES t (c)", database);

    assertThat(runRevert(revert, false, database))
        .contains("cannot be restored exactly", "INVISIBLE");
  }

  @Test
  void refusesASelfReferenceThatOnlyAnEmptyCopyConverts(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (c VARCHAR(9) KEY, up VARCHAR(9), CONSTRAINT k FOREIGN KEY (up) REFERENCES t (c)) CHARSET latin1",
        "INSERT t VALUES ('é', NULL), ('x', 'é')");
    RecordedRollout rollout = new RecordedRollout(database);
    rollout.execute("ALTER TABLE t DROP FOREIGN KEY k");
    rollout.execute("ALTER TABLE t CONVERT TO CHARSET utf8mb4");

    assertThat(runRevert(rollout.planRevert(), false, database)).contains("self-referencing");
  }

  @Test
  void keepsALaterClauseOfARenamedColumn(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT)");
    Revert revert =
        planRevert(
            "ALTER TABLE t CHANGE n m INT",
            database,
            "ALTER TABLE t MODIFY m INT COLUMN_FORMAT FIXED");

    assertThat(runRevert(revert, false, database)).isNull();

    assertThat(RecordedRollout.readTexts(database).get("t")).containsPattern("`n` int.*FIXED");
  }

  @Test
  void refusesToDiscardALaterClause(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT)");
    Revert revert =
        planRevert(
            "ALTER TABLE t MODIFY n BIGINT",
            database,
            "ALTER TABLE t MODIFY n BIGINT COLUMN_FORMAT FIXED");

    assertThat(runRevert(revert, true, database)).contains("column n of table t was changed again");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t DROP KEY n, true",
    "ALTER TABLE t ALTER n SET DEFAULT 1, true",
    "ALTER TABLE t CHARSET latin1, true",
    "DROP TABLE t, true",
    "ALTER TABLE t ADD m INT UNIQUE, false",
    "ALTER TABLE t RENAME COLUMN n TO m, false",
    "ALTER TABLE t ALTER INDEX n INVISIBLE, false"
  })
  void withoutStoredTextNoPartIsRecreated(String sql, boolean isRefused, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT, KEY (n) USING BTREE)");
    RecordedRollout rollout = new RecordedRollout(database);
    rollout.execute(sql);
    rollout.texts.clear();

    String refusal = runRevert(rollout.planRevert(), true, database);

    assertThat(String.valueOf(refusal))
        .matches(isRefused ? "(?s).*former definition.*unknown.*" : "null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)                  | ADD KEY j (n)
          FOREIGN KEY (n) REFERENCES p (id) ON DELETE CASCADE             | ADD UNIQUE j (n, m), ADD z INT
          FOREIGN KEY (n) REFERENCES p (id), FOREIGN KEY i (m) REFERENCES p (id) | ADD KEY (n, m), ADD KEY (m, n)
          FOREIGN KEY (n) REFERENCES p (id)                               | ADD KEY j (n), RENAME TO u
          FOREIGN KEY (n) REFERENCES p (id)                               | ADD KEY (n)
          CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)                  | ADD KEY k (n)
          KEY k (n), CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)       | ADD KEY j (n)
          FOREIGN KEY (n) REFERENCES p (id)                               | ADD PRIMARY KEY (n, m)
          FOREIGN KEY (n) REFERENCES p (id)                               | DROP FOREIGN KEY t_ibfk_1
          KEY (n), FOREIGN KEY (n) REFERENCES p (id)                      | DROP FOREIGN KEY t_ibfk_1
          CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)                  | DROP FOREIGN KEY k
          CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)                  | DROP FOREIGN KEY k, ADD CONSTRAINT j FOREIGN KEY (n) REFERENCES p (id)
          FOREIGN KEY (n) REFERENCES p (id)                               | DROP FOREIGN KEY t_ibfk_1, ADD KEY j (n, m)
          FOREIGN KEY (n) REFERENCES p (id), FOREIGN KEY (m) REFERENCES p (id) | DROP FOREIGN KEY t_ibfk_1, DROP FOREIGN KEY t_ibfk_2
          FOREIGN KEY (n) REFERENCES p (id), c INT                        | ADD KEY j (n), MODIFY c BIGINT
          CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id)                  | ADD CONSTRAINT j FOREIGN KEY (n) REFERENCES p (id)
          """)
  void restoredIndexOfAForeignKeyIsImplicitAgain(
      String elements, String clauses, FollowedDatabase database) throws Exception {
    String rollout = "ALTER TABLE t " + clauses;
    // A later index shows which of the others are implicit.
    String later =
        "ALTER TABLE %s ADD KEY later1 (n, m), ADD KEY later2 (m, n)"
            .formatted(clauses.endsWith("TO u") ? "u" : "t");
    String[] setup = {
      "CREATE TABLE p (id INT KEY)",
      "CREATE TABLE t (n INT NOT NULL, m INT NOT NULL, " + elements + ")",
      "INSERT p VALUES (1)",
      "INSERT t (n, m) VALUES (1, 1)"
    };
    database.execute(setup);
    Map<String, String> original = RecordedRollout.readTexts(database);
    database.execute(rollout, later);
    Map<String, String> expected = RecordedRollout.readTexts(database);
    for (boolean precedesAttach : List.of(true, false)) {
      database.reset();
      database.execute(setup);
      if (precedesAttach) {
        database.attach();
      }
      database.check();

      assertThat(runRevert(planRevert(rollout, database), false, database)).isNull();

      assertThat(RecordedRollout.readTexts(database)).isEqualTo(original);
      database.check();
      database.executeAndCheck(rollout, later);
      assertThat(RecordedRollout.readTexts(database)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"id, true", "up, true", "m, false"})
  void copyCannotRenameAColumnOfAForeignKey(
      String column, boolean isRefused, FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT KEY, up INT, n INT, m INT, FOREIGN KEY (up) REFERENCES t (id), CONSTRAINT k FOREIGN KEY (n) REFERENCES t (id))");

    Revert revert =
        planRevert(
            "ALTER TABLE t DROP FOREIGN KEY k, RENAME COLUMN " + column + " TO other", database);

    assertThat(runRevert(revert, false, database) != null).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP, 0000-00-00, ALTER TABLE t DROP c",
    "DATETIME(3), 0000-00-00, DROP TABLE t",
    "DATE, 2027-00-01, ALTER TABLE t MODIFY c DATE",
    "DATE, 2027-02-31, DROP TABLE t"
  })
  void refusesADefaultThatOnlyALenientSessionAccepts(
      String type, String date, String rollout, FollowedDatabase database) throws Exception {
    database.execute(
        "SET sql_mode = ALLOW_INVALID_DATES",
        "CREATE TABLE t (n INT, c %s NOT NULL DEFAULT '%s')".formatted(type, date),
        "SET sql_mode = DEFAULT");
    database.follow(Integer.MAX_VALUE);

    assertThat(runRevert(planRevert(rollout, database), false, database))
        .contains("DEFAULT '" + date, "error 1067");
  }

  @Test
  void refusesToRenameAReferencedColumnInAnInstantDrop(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT KEY)", "CREATE TABLE u (n INT, FOREIGN KEY (n) REFERENCES t (id))");

    Revert revert =
        planRevert("ALTER TABLE t ADD c INT, RENAME COLUMN id TO k, ALGORITHM = INPLACE", database);

    assertThat(runRevert(revert, true, database)).contains("adds or drops a column");
  }

  @Test
  void findsAZeroDateBeforeReplacingAnImplicitPrimaryKey(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (a INT NOT NULL UNIQUE, b INT NOT NULL UNIQUE, d DATETIME)",
        "INSERT IGNORE t VALUES (1, 1, 0)");

    assertThat(runRevert(planRevert("ALTER TABLE t RENAME KEY a TO k", database), false, database))
        .contains("zero or invalid dates");
  }

  @Test
  void restoredForeignKeyKeepsItsInvisibleIndex(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (c INT KEY, n INT, CONSTRAINT k FOREIGN KEY (n) REFERENCES t (c))",
        "ALTER TABLE t ALTER INDEX k INVISIBLE");

    assertThat(runRevert(planRevert("ALTER TABLE t DROP FOREIGN KEY k", database), false, database))
        .isNull();

    assertThat(readTable(database).getFirst().getLast()).contains("FOREIGN KEY", "INVISIBLE");
  }

  @Test
  void refusesToCreateATableInAGeneralTablespace(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLESPACE cold", "CREATE TABLE t (c INT) TABLESPACE cold");

    assertThat(planRevert("DROP TABLE t", database, "DROP TABLESPACE cold").conflicts())
        .singleElement()
        .asString()
        .contains("TABLESPACE `cold`");
  }

  @Test
  void refusesACheckWhoseNameOnlyALaterStatementFrees(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT, CONSTRAINT k CHECK (n > 0))", "CREATE TABLE u (n INT)");
    List<Revert.Change> changes =
        new ArrayList<>(planRevert("ALTER TABLE t DROP CHECK k", database).changes());
    changes.addAll(planRevert("ALTER TABLE u ADD CONSTRAINT k CHECK (n > 0)", database).changes());

    assertThat(runRevert(new Revert(changes, List.of(), List.of()), false, database))
        .contains("error 3822");
  }

  @Test
  void refusesToCreateAMergeTableWithoutItsMembers(FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE m (c INT) ENGINE MyISAM", "CREATE TABLE t (c INT) ENGINE MERGE UNION (m)");
    database.follow(Integer.MAX_VALUE);

    assertThat(planRevert("DROP TABLE t", database).conflicts())
        .singleElement()
        .asString()
        .contains("UNION=(`m`)");
  }

  @Test
  void textReturnsToTimeExactlyIfMysqlAcceptsIt(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (c TIME)");
    for (String text :
        List.of(
            "12:30",
            "-1:2:3.5",
            " 7:05",
            "10:59:59    ",
            "12:30.5",
            "3 04:05",
            "33 23:59:59.9",
            "837:59:59.9",
            "838:59:59",
            "123000",
            "5",
            "159.5",
            "12:60",
            "839:00",
            "838:59:59.9",
            "35 00:00",
            "61",
            "6000",
            "8390000",
            "12:30 pm",
            "noon")) {
      boolean isAccepted =
          catchThrowable(() -> database.execute("INSERT t VALUES ('" + text + "')")) == null;
      Revert revert =
          planRevert(
              "ALTER TABLE t MODIFY c VARCHAR(20)", database, "INSERT t VALUES ('" + text + "')");

      assertThat(runRevert(revert, true, database) == null).as(text).isEqualTo(isAccepted);
      database.execute("DROP TABLE t", "CREATE TABLE t (c TIME)");
      database.follow(Integer.MAX_VALUE);
    }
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
      quoteCharacter = '~',
      textBlock =
          """
          c TEXT                    | MODIFY c MEDIUMTEXT     | INSERT t VALUES (1, REPEAT('é', 40000)) | does not fit
          c VARBINARY(255)          | MODIFY c BLOB           | INSERT t VALUES (1, REPEAT('x', 256))   | does not fit
          c CHAR(9) CHARSET latin1  | MODIFY c CHAR(9)        | INSERT t VALUES (1, 'Ж')                | does not fit
          c POINT                   | MODIFY c GEOMETRY       | INSERT t VALUES (1, MULTIPOINT(POINT(1, 1))) | does not fit
          c TINYINT AS (n) STORED   | DROP c                  | INSERT t VALUES (128)                   | does not fit
          c DATE NOT NULL           | DROP c                  | INSERT t VALUES (1)                     | have no value
          c CHAR(9), UNIQUE (c(2))  | DROP KEY c              | INSERT t VALUES (1, 'abc'), (2, 'ABd')  | same value
          c CHAR(9) UNIQUE          | MODIFY c CHAR(9) BINARY | INSERT t VALUES (1, 'a'), (2, 'A')      | same value
          UNIQUE k ((ABS(n)))       | DROP KEY k              | INSERT t VALUES (1), (-1)               | same value
          CONSTRAINT k CHECK (n > 0) | DROP CHECK k, RENAME COLUMN n TO m | INSERT t VALUES (0)         | violates
          CONSTRAINT k CHECK (n > 0) | DROP CHECK k | CREATE TABLE u (n INT, CONSTRAINT k CHECK (n > 0)) | error 3822
          KEY k (n), CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id) | DROP FOREIGN KEY k | INSERT t VALUES (1) | violates
          KEY k (n), CONSTRAINT k FOREIGN KEY (n) REFERENCES p (id) | DROP FOREIGN KEY k | DROP TABLE p | error 1824
          c INT        | ADD UNIQUE (c)  | CREATE TABLE u (c INT, FOREIGN KEY (c) REFERENCES t (c))     | error 1553
          c INT UNIQUE | MODIFY c BIGINT | CREATE TABLE u (c BIGINT, FOREIGN KEY (c) REFERENCES t (c))  | error 3780
          c INT        | RENAME TO u     | CREATE VIEW t AS SELECT 1                                    | a view
          c INT UNIQUE | DROP KEY c      | ALTER TABLE t PARTITION BY HASH (n)                          | error 1503
          """)
  void revertThatMysqlWouldRejectIsRefusedBeforeItsFirstStatement(
      String elements, String clauses, String later, String reason, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE t (n INT, " + elements + ")");
    assertThat(runRevert(planRevert("ALTER TABLE t " + clauses, database), false, database))
        .isNull();
    assertThat(runRevert(planRevert("ALTER TABLE t " + clauses, database, later), false, database))
        .contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          c JSON, g INT AS (c->>'$.n') STORED        | DROP g               | '{"n": 1}'   | '{"n": null}'
          c JSON, g INT AS (c->>'$.n') STORED        | DROP g               | '{"n": "1"}' | '{"n": ""}'
          c INT, g INT AS (7 / c) STORED             | DROP g               | 2            | 0
          c INT, CONSTRAINT k CHECK (7 / c > 0)      | DROP CHECK k         | 2            | 0
          c TEXT, g DATE AS (CAST(c AS DATE)) STORED | DROP g               | '2027-01-02' | 'soon'
          c TEXT, KEY k ((CAST(c AS CHAR(4))))       | DROP KEY k           | 'four'       | 'longer'
          c JSON, KEY k ((CAST(c->'$.a' AS UNSIGNED ARRAY))) | DROP KEY k   | '{"a": [1]}' | '{"a": [1, "x"]}'
          c POINT                                    | MODIFY c BLOB        | POINT(1, 2)  | 'text'
          c GEOMETRY                                 | MODIFY c BLOB        | POINT(1, 2)  | ''
          c POINT                                    | MODIFY c BLOB        | POINT(1, 2)  | MULTIPOINT(POINT(1, 2))
          c POINT SRID 4326                          | MODIFY c BLOB        | ST_SRID(POINT(1, 2), 4326) | POINT(1, 2)
          c VARCHAR(9), KEY k ((c + 1))              | DROP KEY k           | '1'          | 'true'
          c DECIMAL(53,18)                           | MODIFY c JSON        | '9e34'       | '1e35'
          c DECIMAL(53,18)                           | MODIFY c DOUBLE      | 9e34         | -1e35
          c INT AUTO_INCREMENT KEY                   | MODIFY c INT         | 1            | 0
          c DATETIME                                 | MODIFY c DATETIME(6) | '2027-01-02 03:04:05.9' | '9999-12-31 23:59:59.999999'
          c DECIMAL(9,2), CHECK (c > 0)              | MODIFY c DECIMAL(12,3) | 0.011      | 0.001
          """)
  void rowForWhichAnExpressionOrRoundingFailsRefusesTheRevert(
      String elements,
      String clause,
      String validValue,
      String invalidValue,
      FollowedDatabase database)
      throws Exception {
    database.execute("CREATE TABLE t (" + elements + ")");
    database.follow(Integer.MAX_VALUE);
    String alter = "ALTER TABLE t " + clause;
    assertThat(
            runRevert(
                planRevert(alter, database, "INSERT t (c) VALUES (" + validValue + ")"),
                true,
                database))
        .isNull();
    assertThat(
            runRevert(
                planRevert(alter, database, "INSERT t (c) VALUES (" + invalidValue + ")"),
                true,
                database))
        .isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP KEY k, ROW_FORMAT = COMPACT", "MODIFY c VARCHAR(9), ROW_FORMAT = REDUNDANT"})
  void refusesAKeyThatIsTooLongForTheRowFormat(String clauses, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck("CREATE TABLE t (c VARCHAR(191), KEY k (c))");
    assertThat(runRevert(planRevert("ALTER TABLE t " + clauses, database), false, database))
        .isNull();
    database.executeAndCheck("ALTER TABLE t MODIFY c VARCHAR(192), ROW_FORMAT = DYNAMIC");
    assertThat(runRevert(planRevert("ALTER TABLE t " + clauses, database), false, database))
        .contains("error 1071");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME COLUMN id TO number", "RENAME TO u", "MODIFY id BIGINT"})
  void refusesASelfReferenceToARestoredName(String clause, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT UNIQUE, up INT, CONSTRAINT k FOREIGN KEY (up) REFERENCES t (id))");
    assertThat(
            runRevert(
                planRevert("ALTER TABLE t DROP FOREIGN KEY k, " + clause, database),
                false,
                database))
        .containsPattern("error (1215|1824)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | ADD fee INT            | TRIGGER x BEFORE INSERT ON t FOR EACH ROW SET @n = new.`FEE`
          true  | RENAME COLUMN c TO fee | TRIGGER x AFTER DELETE ON t FOR EACH ROW SET @n = OLD.fee
          true  | ADD fee INT            | VIEW x AS SELECT * FROM t
          true  | ADD fee INT            | VIEW x AS SELECT a.c FROM t a WHERE fee > 0
          true  | RENAME TO u            | VIEW x AS SELECT c FROM u
          true  | RENAME TO u            | VIEW x AS SELECT COUNT(*) FROM u
          true  | ADD fee INT            | TRIGGER x AFTER INSERT ON t FOR EACH ROW SET @n = (SELECT SUM(fee) FROM t)
          true  | ADD fee INT            | TRIGGER x AFTER INSERT ON log FOR EACH ROW UPDATE t SET fee = 1
          true  | ADD fee INT            | TRIGGER x AFTER INSERT ON log FOR EACH ROW INSERT t VALUES (1, 2, 3)
          true  | ADD fee INT            | VIEW x AS SELECT c FROM t WHERE c IN (SELECT 1 UNION SELECT 2) AND fee > 0
          false | ADD fee INT            | TRIGGER x AFTER INSERT ON log FOR EACH ROW INSERT t (c) VALUES (1)
          false | ADD fee INT            | VIEW x AS SELECT c FROM t
          false | RENAME TO u            | TRIGGER x BEFORE INSERT ON u FOR EACH ROW SET @n = NEW.c
          false | ADD fee INT            | TRIGGER x AFTER INSERT ON t FOR EACH ROW SET @n = NEW.fees
          false | ADD fee INT            | VIEW x AS SELECT fee FROM log
          """)
  void breakingALaterTriggerOrViewNeedsTheFlag(
      boolean isRefused, String clause, String object, FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (c INT, fees INT)", "CREATE TABLE log (fee INT)");
    Revert revert = planRevert("ALTER TABLE t " + clause, database, "CREATE " + object);
    if (isRefused) {
      // The last assertion verifies this refusal.
      assertThat(runRevert(revert, false, database, (_, _) -> {})).contains(" x uses");
    }
    assertThat(runRevert(revert, /* allowBreaking= */ isRefused, database)).isNull();
    Throwable failure =
        catchThrowable(() ->
            database.execute(
                "INSERT t (c) VALUES (1)",
                "INSERT log VALUES (1)",
                object.startsWith("VIEW") ? "TABLE x" : "DELETE FROM t"));
    assertThat(failure != null).as("the trigger or view fails").isEqualTo(isRefused);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void keepsTheValuesOfColumnsThatPassTheirNamesOn(String name, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT KEY, a INT, b INT)", "INSERT t VALUES (1, 10, 20)");
    String alter =
        "ALTER TABLE t RENAME COLUMN a TO " + name + ", RENAME COLUMN b TO a, ADD KEY k (id)";
    assertThatThrownBy(() ->
            RenameCheck.checkChange(
                database.session, database.history, new SchemaChange("", alter, null, List.of())))
        .hasMessageContaining("add FORCE");

    assertThat(
            runRevert(
                planRevert(alter + ", FORCE", database, "ALTER TABLE t ADD later INT"),
                false,
                database))
        .isNull();
    database.executeAndCheck("FLUSH TABLES", "ALTER TABLE t ADD last INT");
    assertThat(database.session.queryRows("SELECT a, b FROM t"))
        .containsExactly(List.of("10", "20"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP KEY a", "MODIFY c ENUM('é') CHARSET latin1"})
  void refusesAnUnobviousCopyOfAZeroDate(String clause, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (n INT, d DATE, c ENUM('é'), KEY a ((n + 1)), KEY b ((n + 2)))");
    Revert revert =
        planRevert("ALTER TABLE t " + clause, database, "INSERT IGNORE t (d) VALUES (0)");
    assertThat(runRevert(revert, false, database)).contains("cannot copy the zero");
  }

  @ParameterizedTest
  @CsvSource({
    "KEY (a), ADD n INT",
    "KEY (a), ALTER id SET DEFAULT 1",
    "FULLTEXT (title), ADD KEY k (id)"
  })
  void safeCutOverIsRevertedWithoutARebuild(String key, String clause, FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT KEY, a INT, b INT, title TEXT, " + key + ")",
        "INSERT t VALUES (1, 10, 20, '')",
        "ALTER TABLE t ADD earlier INT");
    Revert revert =
        planRevert(
            "ALTER TABLE t RENAME COLUMN a TO old, RENAME COLUMN b TO a, " + clause, database);
    assertThat(revert.changes().getFirst().statements().getFirst()).doesNotContain("FORCE");
    assertThat(runRevert(revert, false, database)).isNull();
    database.executeAndCheck("FLUSH TABLES", "ALTER TABLE t ADD last INT");
  }

  @Test
  void findsAnInstantRenameBesideAnAddedVirtualColumn(FollowedDatabase database) throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT KEY, n INT, KEY ((n + 1)))",
        "CREATE TABLE u (n INT, FOREIGN KEY (n) REFERENCES t (id))");
    String sql = "ALTER TABLE t RENAME COLUMN id TO k, ADD c INT, ADD v INT AS (n)";
    List<TableChange> tables =
        DdlResolver.parse(sql, DdlRules.OFFLINE)
            .resolve(database.history.getVersionsAt(database.history.knownIndex()), Instant.EPOCH);

    assertThatThrownBy(() ->
            RenameCheck.checkChange(
                database.session, database.history, new SchemaChange("", sql, "r2", tables)))
        .hasMessageContaining("breaks the foreign key");
  }

  @Test
  void findsTheHiddenChildOfAColumnWithItsOwnForeignKey(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE u (id INT KEY)",
        "CREATE TABLE t (id INT KEY, FOREIGN KEY (id) REFERENCES u (id))",
        "CREATE USER IF NOT EXISTS migrator",
        "GRANT SELECT, ALTER ON orders.* TO migrator");
    SchemaChange change =
        new SchemaChange(
            "", "ALTER TABLE t RENAME COLUMN id TO number, ADD n INT", null, List.of());
    try (MysqlSession session =
        new MysqlSession(() ->
            DriverManager.getConnection(
                "jdbc:mariadb://127.0.0.1:" + database.mysql.getPort() + "/orders",
                "migrator",
                ""))) {
      RenameCheck.checkChange(session, database.history, change);
      database.execute("CREATE TABLE other.c (n INT, FOREIGN KEY (n) REFERENCES orders.t (id))");
      assertThatThrownBy(() -> RenameCheck.checkChange(session, database.history, change))
          .hasMessageContaining("references t.id");
    }
  }

  @Test
  void refusesToCopyAZeroDateForARenamedImplicitPrimaryKey(FollowedDatabase database)
      throws Exception {
    database.executeAndCheck(
        "CREATE TABLE t (id INT NOT NULL UNIQUE, d DATE, c TEXT, FULLTEXT (c))",
        "INSERT IGNORE t VALUES (1, 0, '')");
    assertThat(
            runRevert(planRevert("ALTER TABLE t RENAME INDEX id TO k", database), false, database))
        .contains("cannot copy the zero");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sjis", "utf16", "swe7"})
  void restoresTheCharacterSetOfATableWithNumericExpressions(
      String charset, FollowedDatabase database) throws Exception {
    database.execute(
        "CREATE TABLE t (c INT, d DECIMAL(9,2), title VARCHAR(9), g INT AS (c DIV 2), KEY ((c + 1)), CHECK (c > 0), CHECK (d IS NULL OR d BETWEEN -1 AND 5.5 OR c NOT IN (1, 2))) CHARSET "
            + charset);
    database.follow(Integer.MAX_VALUE);
    List<List<String>> expected = readTable(database);

    assertThat(
            runRevert(
                planRevert("ALTER TABLE t CONVERT TO CHARSET utf8mb4", database), false, database))
        .isNull();

    // MySQL shows a character set that a statement has named, even if it is the table's.
    assertThat(
            readTable(database)
                .toString()
                .replaceAll(" CHARACTER SET " + charset + " COLLATE \\w+", ""))
        .isEqualTo(expected.toString());
  }

  @Test
  void refusesToGiveAReferencedColumnsNameToAnother(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (id INT PRIMARY KEY, c INT)");
    Revert revert =
        planRevert(
            "ALTER TABLE t DROP c, RENAME COLUMN id TO c",
            database,
            "CREATE TABLE u (n INT, FOREIGN KEY (n) REFERENCES t (c))");
    assertThat(runRevert(revert, false, database, CheckedRevert::assertBreaksForeignKey))
        .contains("adds or drops a column");
  }

  @Test
  void refusesToAddAColumnWithANondeterministicDefault(FollowedDatabase database) throws Exception {
    database.executeAndCheck("CREATE TABLE t (n INT, c CHAR(36) DEFAULT (UUID()))");
    assertThat(runRevert(planRevert("ALTER TABLE t DROP c", database), false, database))
        .contains("MySQL cannot add column t.c");
  }

  /** {@code -Dbinlog.statements=N} selects the seeds. */
  @Test
  void checkFindsEachValueThatASeededConversionRejects(FollowedDatabase database) throws Exception {
    List<String> failures = new ArrayList<>();
    int restoredCount = 0;
    int seedCount = Integer.getInteger("binlog.statements", 300);
    for (int seed = 0; seed < seedCount; seed++) {
      RandomValues values = new RandomValues(new Random(new Random(seed).nextLong()));
      String create = "CREATE TABLE t (c " + values.pickType().sql() + ")";
      String alter = "ALTER TABLE t MODIFY c " + values.pickType().sql() + " COMMENT 'changed'";
      Revert revert;
      String value;
      try {
        database.execute("DROP TABLE IF EXISTS t", create);
        database.follow(Integer.MAX_VALUE);
        revert = planRevert(alter, database);
        value = values.createValue(database.history.catalog().find("t").findColumn("c"));
        database.execute("INSERT IGNORE t VALUES (" + value + ")");
      } catch (SQLException | UnfollowableException _) {
        database.reset();
        continue;
      }
      try {
        restoredCount += runRevert(revert, true, database) == null ? 1 : 0;
      } catch (SQLException failure) {
        failures.add(
            "Seed %d: %s; %s; %.80s: %s"
                .formatted(seed, create, alter, value, failure.getMessage()));
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(restoredCount).isGreaterThan(seedCount / 4);
  }

  private static @Nullable String runRevert(
      Revert revert, boolean allowBreaking, FollowedDatabase database) throws Exception {
    return runRevert(revert, allowBreaking, database, CheckedRevert::assertMysqlRejects);
  }

  private static @Nullable String runRevert(
      Revert revert,
      boolean allowBreaking,
      FollowedDatabase database,
      CheckedRevert.RefusalVerifier verifier)
      throws Exception {
    return revert.conflicts().isEmpty()
        ? new CheckedRevert(database, revert, allowBreaking).runUnlessRefused(_ -> {}, verifier)
        : revert.conflicts().getFirst();
  }

  private static ValueCheck createCheck(Revert revert, FollowedDatabase database) {
    return new ValueCheck(
        database.history, RolloutArchive.EMPTY, revert.changes().getFirst().toSchemaChange("r2"));
  }

  private static Revert planRevert(String sql, FollowedDatabase database, String... laterStatements)
      throws Exception {
    RecordedRollout rollout = new RecordedRollout(database);
    rollout.execute(sql);
    database.execute(laterStatements);
    return rollout.planRevert();
  }

  /** A row has the characters that the definition does not show. */
  private static List<List<String>> readTable(FollowedDatabase database) throws SQLException {
    database.execute("DELETE FROM t", "INSERT IGNORE t (c) VALUES (2)");
    List<List<String>> rows = database.session.queryRows("SHOW CREATE TABLE t");
    rows.addAll(database.session.queryRows("SELECT * FROM t"));
    return rows;
  }
}
