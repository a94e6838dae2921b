package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.breaking.BreakingChange;
import io.schemalog.sql.breaking.BreakingChanges;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Breaking changes and differences. */
class ChangeAnalysisTest {
  private final TestSchema schema =
      new TestSchema(
          4,
          "CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9) NOT NULL DEFAULT '', e ENUM('x','y'), KEY (a))",
          "CREATE TABLE tagged (id INT PRIMARY KEY, s SET('x','y'))",
          """
          CREATE TABLE job (id INT AUTO_INCREMENT, day DATE, code CHAR(9) NOT NULL, tries INT DEFAULT 3,
            state VARCHAR(9) DEFAULT 'new', seen DATETIME DEFAULT NOW() ON UPDATE NOW(),
            PRIMARY KEY (id, day), UNIQUE by_code (id, code), UNIQUE implied (id, day, tries))\
          """,
          "CREATE TABLE offer (id INT PRIMARY KEY, price FLOAT(8,2), cost DOUBLE(8,0))",
          "CREATE TABLE u (id BIGINT PRIMARY KEY)",
          "CREATE TABLE v (id CHAR(2) PRIMARY KEY)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE w LIKE t",
        "ALTER TABLE t ADD c INT FIRST, ADD d INT NOT NULL DEFAULT 0, ADD KEY (b), DROP KEY a",
        "ALTER TABLE t MODIFY a BIGINT, MODIFY b TEXT NOT NULL DEFAULT ('')",
        "ALTER TABLE job MODIFY tries DECIMAL(14,2) DEFAULT 3, ALTER code SET DEFAULT 'x'",
        "ALTER TABLE job DROP KEY by_code, ADD UNIQUE renamed (code, id), DROP KEY implied",
        "ALTER TABLE job ADD UNIQUE (id, code, state), ADD token INT, ADD UNIQUE (id, token)",
        "ALTER TABLE t MODIFY a DECIMAL(12,2), MODIFY e ENUM('w','x','z','y')",
        "ALTER TABLE tagged MODIFY s SET('x','z','y')"
      })
  void expansionIsNotBreaking(String sql) {
    assertThat(BreakingChanges.find(schema.getTables(), schema.resolve(sql))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DROP TABLE t                         | DROP            | drops table t
          TRUNCATE t                           | TRUNCATE        | truncates table t
          RENAME TABLE t TO w                  | RENAME          | renames table t to w
          ALTER TABLE t DROP a, ADD a INT      | DROP            | drops column t.a
          ALTER TABLE t RENAME COLUMN a TO c   | RENAME          | renames column t.a to c
          ALTER TABLE t MODIFY a INT AFTER b   | REORDER         | b moves before a
          ALTER TABLE t MODIFY e ENUM('y','z','x') | REORDER     | labels of column t.e
          ALTER TABLE tagged MODIFY s SET('y','x') | REORDER     | labels of column tagged.s
          ALTER TABLE t MODIFY a INT UNSIGNED  | NARROWING       | from int to int unsigned
          ALTER TABLE t MODIFY a DECIMAL(11,2) | NARROWING       | from int to decimal(11,2)
          ALTER TABLE t MODIFY e ENUM('x')     | NARROWING       | t.e
          ALTER TABLE t MODIFY a INT NOT NULL  | NARROWING       | t.a to NOT NULL
          ALTER TABLE t ADD c INT NOT NULL     | REQUIRED_COLUMN | t.c
          ALTER TABLE t ALTER b DROP DEFAULT   | REQUIRED_COLUMN | t.b
          ALTER TABLE job MODIFY state VARCHAR(20)        | CHANGED_EFFECT | job.state from 'new' to NULL
          ALTER TABLE job ALTER state SET DEFAULT 'old'   | CHANGED_EFFECT | from 'new' to 'old'
          ALTER TABLE t ALTER a SET DEFAULT 1             | CHANGED_EFFECT | from NULL to '1'
          ALTER TABLE job MODIFY id INT DEFAULT 0         | CHANGED_EFFECT | from AUTO_INCREMENT to '0'
          ALTER TABLE job MODIFY seen DATETIME DEFAULT NOW() | CHANGED_EFFECT | removes ON UPDATE
          ALTER TABLE job MODIFY seen DATETIME ON UPDATE NOW() | CHANGED_EFFECT | CURRENT_TIMESTAMP to NULL
          CREATE UNIQUE INDEX by_state ON job (id, state) | CHANGED_EFFECT | adds the unique key by_state
          ALTER TABLE job ADD n INT DEFAULT 0, ADD UNIQUE by_n (id, n) | CHANGED_EFFECT | adds the unique key by_n
          ALTER TABLE job DROP KEY by_code, ADD UNIQUE by_code (id, code(4)) | CHANGED_EFFECT | adds the unique key by_code
          ALTER TABLE job DROP PRIMARY KEY, ADD PRIMARY KEY (id) | CHANGED_EFFECT | adds the unique key PRIMARY
          ALTER TABLE offer MODIFY price FLOAT            | CHANGED_EFFECT | removes the scale
          ALTER TABLE offer MODIFY price DOUBLE           | CHANGED_EFFECT | removes the scale
          ALTER TABLE offer MODIFY cost DOUBLE            | CHANGED_EFFECT | removes the scale
          DROP INDEX by_code ON job                       | CHANGED_EFFECT | unique key by_code
          ALTER TABLE job DROP KEY by_code, ADD KEY by_code (id, code) | CHANGED_EFFECT | unique key by_code
          ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, b) | CHANGED_EFFECT | unique key PRIMARY
          """)
  void namesBreakingChange(String sql, BreakingChange.Kind kind, String description) {
    assertThat(BreakingChanges.find(schema.getTables(), schema.resolve(sql)))
        .singleElement()
        .satisfies(
            change -> assertThat(change.kind()).isEqualTo(kind),
            change -> assertThat(change.description()).contains(description));
  }

  @Test
  void describesDifferences() {
    TableDefinition before = schema.getDefinition("t");
    schema.execute("ALTER TABLE t DROP e, CHANGE a c BIGINT, ADD d DATE, MODIFY id INT AFTER b");
    TableDefinition after = schema.getDefinition("t");
    assertThat(DefinitionDiff.describeById(before, after))
        .containsExactly(
            "- column `e` enum('x','y') DEFAULT NULL",
            "~ column name: `a` -> `c`",
            "~ column `c`: int DEFAULT NULL -> bigint DEFAULT NULL",
            "~ column `id`: moved AFTER `b`",
            "+ column `d` date DEFAULT NULL AFTER `id`",
            "- KEY `a` (`a`)",
            "+ KEY `a` (`c`)");
    assertThat(DefinitionDiff.describeByName(before, after))
        .contains("- column `a` int DEFAULT NULL", "+ column `c` bigint DEFAULT NULL FIRST");
    assertThat(DefinitionDiff.describeByName(after, after)).isEmpty();
  }
}
