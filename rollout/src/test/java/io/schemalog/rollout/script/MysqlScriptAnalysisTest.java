package io.schemalog.rollout.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.script.MigrationScript;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of what only MySQL's tables have. */
final class MysqlScriptAnalysisTest {
  private static final String SCHEMA =
      """
      CREATE TABLE p (id INT PRIMARY KEY);
      CREATE TABLE purchase (state ENUM('да'), tags SET('да')) COLLATE utf8mb4_unicode_520_ci;
      CREATE TABLE legacy (n INT) ENGINE=MyISAM;
      CREATE TABLE sale (n INT, at TIMESTAMP, day DATE AS (DATE(at)) STORED);
      CREATE TABLE payment (n INT, at TIMESTAMP, code TEXT AS (CONCAT(n)));
      CREATE TABLE t (a INT, b INT, n INT NOT NULL, g INT AS (a + 1) STORED, body TEXT, pid INT,
        location POINT, KEY (n), FULLTEXT words (body), CONSTRAINT c CHECK (a > 0) NOT ENFORCED,
        CONSTRAINT plain FOREIGN KEY (n) REFERENCES p (id),
        FOREIGN KEY (pid) REFERENCES p (id) ON DELETE CASCADE);
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE p ENGINE=BLACKHOLE                       | moves table p to ENGINE=BLACKHOLE
          ALTER TABLE legacy ENGINE=MEMORY                     | moves table legacy to ENGINE=MEMORY
          ALTER TABLE t MODIFY b INT AS (a * 2) STORED         | replaces the values of column t.b
          ALTER TABLE t MODIFY g INT AS (a * 2) STORED         | replaces the values of column t.g
          ALTER TABLE t MODIFY g INT                           | stops computing column t.g
          ALTER TABLE p MODIFY id INT AUTO_INCREMENT           | replaces 0 and NULL in column p.id
          ALTER TABLE t ALTER b SET INVISIBLE                  | hides column t.b
          ALTER TABLE t MODIFY location POINT SRID 4326        | SRID of column t.location
          ALTER TABLE t MODIFY location POLYGON                | geometry type
          ALTER TABLE t DROP FOREIGN KEY t_ibfk_1              | no longer cascade
          ALTER TABLE t ADD FOREIGN KEY (b) REFERENCES p (id)  | adds FOREIGN KEY (`b`)
          ALTER TABLE t ADD x INT, ADD FOREIGN KEY (x) REFERENCES p (id) ON DELETE SET NULL | adds FOREIGN KEY (`x`)
          ALTER TABLE t ADD CHECK (B > 0)                      | adds CHECK
          ALTER TABLE t ALTER CHECK c ENFORCED                 | adds CHECK
          ALTER TABLE t ADD x INT AS (b * 2) UNIQUE            | adds the unique key x
          DROP INDEX words ON t                                | FULLTEXT index words
          ALTER TABLE t RENAME COLUMN pid TO parent_id         | renames column
          RENAME TABLE t TO u                                  | renames table
          ALTER TABLE p REORGANIZE PARTITION a INTO (PARTITION a VALUES IN (1)) | by REORGANIZE PARTITION
          ALTER TABLE payment MODIFY at DATETIME               | converts column payment.at
          ALTER TABLE payment MODIFY n DECIMAL(20,2)           | computes column payment.code
          CREATE INDEX by_day ON payment ((DATE(at)))          | computes index by_day
          ALTER TABLE sale MODIFY n BIGINT                     | compute column sale.day again
          ALTER TABLE purchase MODIFY state ENUM('да') CHARSET latin1 | labels of column purchase.state
          ALTER TABLE purchase MODIFY tags SET('да') CHARSET latin2 | labels of column purchase.tags
          ALTER TABLE payment CHARACTER SET utf16              | computes the expressions of table payment
          ALTER TABLE sale ALGORITHM=COPY                      | compute column sale.day again
          """)
  void namesBreakingChange(String sql, String description) {
    assertThat(listBreakingNotes(sql)).singleElement().asString().contains(description);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE legacy ENGINE=InnoDB",
        "ALTER TABLE p REORGANIZE PARTITION a INTO (PARTITION a VALUES LESS THAN (1))",
        "ALTER TABLE p ADD PARTITION (PARTITION a VALUES IN (1))",
        "CREATE TABLE u (n INT) PARTITION BY LIST COLUMNS (n) SUBPARTITION BY LINEAR KEY ALGORITHM=2 (n) SUBPARTITIONS 2 (PARTITION a VALUES IN (1))",
        "ALTER TABLE sale ADD note TEXT, ADD KEY (day)",
        "ALTER TABLE payment MODIFY n BIGINT, MODIFY at TIMESTAMP(3)",
        "ALTER TABLE t MODIFY g INT GENERATED ALWAYS AS ((`a`+1)) STORED COMMENT 'next'",
        "ALTER TABLE t ADD x INT AS (a + 2) NOT NULL",
        "ALTER TABLE t MODIFY location GEOMETRY",
        "ALTER TABLE t DROP FOREIGN KEY plain, DROP CHECK c, RENAME INDEX words TO terms",
        "ALTER TABLE t ADD x INT CHECK (x > 0), ADD CHECK (b > 0) NOT ENFORCED",
        "ALTER TABLE t ADD x INT; ALTER TABLE t ADD FOREIGN KEY (x) REFERENCES p (id)",
        """
        CREATE TABLE tree (id INT PRIMARY KEY, n INT, FOREIGN KEY (n) REFERENCES tree (id));
        ALTER TABLE tree ADD FOREIGN KEY (id) REFERENCES p (id) ON DELETE CASCADE
        """
      })
  void expansionIsNotBreaking(String sql) {
    assertThat(listBreakingNotes(sql)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"AS SELECT * FROM other.p", "(SELECT * FROM p)", "(PARTITION a) TABLE p"})
  void findsAQueryAfterPartitioning(String query) {
    DdlResolver resolver =
        DdlResolver.parse(
            "CREATE TABLE u (id INT) PARTITION BY HASH (id) " + query, DdlRules.OFFLINE);

    assertThat(resolver.findUntrackedFeature("orders")).contains("CREATE TABLE ... SELECT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD at DATETIME AS (body) STORED; ALTER TABLE t MODIFY b BIGINT",
        "ADD at DATETIME AS (body->>'$.at'); ALTER TABLE t ADD KEY (at)",
        "ADD h INT AS (HOUR(body)) STORED; ALTER TABLE t MODIFY b BIGINT",
        "ADD KEY ((CAST(body AS DATETIME)))"
      })
  void computingATimeFromTextIsBreaking(String clauses) {
    assertThat(listBreakingNotes("ALTER TABLE t " + clauses))
        .anyMatch(note -> note.contains("the server's time zone"));
  }

  @Test
  void negationThatDependsOnTheFilesModeIsRefused() {
    String alter = "SET sql_mode = 'HIGH_NOT_PRECEDENCE'; ALTER TABLE p ADD x INT ";

    assertThat(listBreakingNotes(alter + "NOT NULL DEFAULT 0")).isEmpty();
    assertThatThrownBy(() -> listBreakingNotes(alter + "AS (NOT id BETWEEN 1 AND 5)"))
        .hasMessageContaining("remove the mode HIGH_NOT_PRECEDENCE");
  }

  @Test
  void dumpThatCreatesAChildBeforeItsParentIsRefused() {
    String dump =
        """
        /*!40014 SET @OLD_FOREIGN_KEY_CHECKS=@@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS=0 */;
        CREATE TABLE address (n INT, FOREIGN KEY (n) REFERENCES vendor (id));
        CREATE TABLE vendor (id INT PRIMARY KEY);
        """;
    assertThatThrownBy(() -> listBreakingNotes(dump))
        .hasMessageContainingAll("line 2", "create table vendor before");
  }

  private static List<String> listBreakingNotes(String sql) {
    InMemorySchema schema = new InMemorySchema(Map.of());
    ScriptAnalysis.analyze(MigrationScript.parse(SCHEMA), schema, DdlRules.OFFLINE, false);
    return ScriptAnalysis.analyze(MigrationScript.parse(sql), schema, DdlRules.OFFLINE, false)
        .listNotes(Integer.MAX_VALUE)
        .stream()
        .filter(note -> note.startsWith("breaking"))
        .toList();
  }
}
