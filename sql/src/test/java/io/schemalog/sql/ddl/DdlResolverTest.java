package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DdlResolverTest {
  private final TestSchema schema =
      new TestSchema(
          4,
          "CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(9), KEY ab (a, b))",
          "CREATE TABLE u LIKE t");

  @Test
  void acceptsSysbenchDdl() {
    schema.execute(
        """
        CREATE TABLE sbtest1(
          id INTEGER NOT NULL AUTO_INCREMENT,
          k INTEGER DEFAULT '0' NOT NULL,
          c CHAR(120) DEFAULT '' NOT NULL,
          PRIMARY KEY (id)
        ) /*! ENGINE = innodb */
        """);
    schema.execute("CREATE INDEX k_1 ON sbtest1(k)");
    assertThat(schema.showCreateTable("sbtest1"))
        .isEqualTo(
            """
            CREATE TABLE `sbtest1` (
              `id` int NOT NULL AUTO_INCREMENT,
              `k` int NOT NULL DEFAULT '0',
              `c` char(120) NOT NULL DEFAULT '',
              PRIMARY KEY (`id`),
              KEY `k_1` (`k`)
            ) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci\
            """);
  }

  @Test
  void columnIdsFollowRenamesAndAreNeverReused() {
    schema.execute("ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a, ADD c INT FIRST");
    schema.execute("ALTER TABLE t DROP c");
    schema.execute("ALTER TABLE t ADD c INT AFTER id");
    assertThat(schema.getDefinition("t").columns())
        .extracting(column -> column.name() + column.id())
        .containsExactly("id1", "c5", "b2", "a3");
  }

  @Test
  void freezesTheValuesOfAddedColumns() {
    TableChange change =
        schema
            .resolve(
                "ALTER TABLE t ADD c INT, ADD d DECIMAL(4,2) DEFAULT 1.5, ADD e CHAR(2) NOT NULL, ADD f DATETIME(2) DEFAULT NOW(2), ADD g DATE NOT NULL, ALTER a SET DEFAULT 9")
            .getFirst();
    assertThat(((TableChange.Alter) change).fillValues())
        .containsExactly(
            new FillValue(5, new BigDecimal("1.50")),
            new FillValue(6, ""),
            new FillValue(7, LocalDateTime.parse("2025-03-04T05:06:07.98")));
  }

  @Test
  void swapChangesOnlyTheFinalNames() {
    TableDefinition definition = schema.getDefinition("t");
    assertThat(schema.resolve("RENAME TABLE t TO hold, u TO t, hold TO u"))
        .containsExactly(
            new TableChange.Alter("t", 1, "u", definition, List.of()),
            new TableChange.Alter("u", 2, "t", definition, List.of()));
  }

  @Test
  void modifiedPrimaryKeyColumnStaysNotNull() {
    schema.execute("ALTER TABLE t MODIFY id BIGINT UNSIGNED");
    assertThat(schema.getDefinition("t").columns().getFirst())
        .isEqualTo(Column.of(1, "id", ColumnType.BIGINT.withUnsigned(true), false));
  }

  @Test
  void truncateReplacesTheTable() {
    assertThat(schema.resolve("TRUNCATE orders.t"))
        .containsExactly(new TableChange.Create("t", 1, schema.getDefinition("t")));
  }

  @Test
  void oneResolverServesShardsThatDiffer() {
    TestSchema other = new TestSchema(4, "CREATE TABLE t (id INT PRIMARY KEY)");
    String sql = "ALTER TABLE t ADD c INT";
    DdlResolver resolver = DdlResolver.parse(sql, DdlRules.forCluster(4));
    assertThat(resolver.resolve(schema.getTables(), TestSchema.NOW)).isEqualTo(schema.resolve(sql));
    assertThat(resolver.resolve(other.getTables(), TestSchema.NOW)).isEqualTo(other.resolve(sql));
    other.execute("ALTER TABLE t ADD x INT");
    other.execute("ALTER TABLE t DROP x");
    assertThat(resolver.resolve(other.getTables(), TestSchema.NOW)).isEqualTo(other.resolve(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t MODIFY a INT(11), ENGINE=InnoDB ROW_FORMAT=DYNAMIC, ALGORITHM=INSTANT",
        "ALTER TABLE t RENAME TO t",
        "CREATE TABLE IF NOT EXISTS t (x INT PRIMARY KEY)",
        "DROP TABLE IF EXISTS missing",
        "RENAME TABLE t TO hold, hold TO t"
      })
  void statementWithoutEffectHasNoChanges(String sql) {
    assertThat(schema.resolve(sql)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE t ADD c INT DROP a                         | 1064 | near 'DROP a'
          ALTER TABLE t ADD c INT DEFAULT 1 + 2                  | 1064 | near '+ 2'
          ALTER TABLE t ADD c VARCHAR                            | 1064 | VARCHAR
          ALTER TABLE t ADD rank INT                             | 1064 | reserved word
          ALTER TABLE T ADD c INT                                | 1146 | 'T'
          ALTER TABLE other.t ADD c INT                          | 1049 | other
          ALTER TABLE t ADD A INT                                | 1060 | 'A'
          ALTER TABLE t ADD c INT, MODIFY c BIGINT               | 1054 | 'c'
          ALTER TABLE t DROP a, ADD c INT AFTER a                | 1054 | 'a'
          ALTER TABLE t DROP INDEX missing                       | 1091 | missing
          ALTER TABLE t ADD c TINYINT DEFAULT 200                | 1067 | 'c'
          ALTER TABLE t ADD c DATE DEFAULT '0000-00-00'          | 1067 | 'c'
          ALTER TABLE t MODIFY id INT NULL                       | 1171 | 'id'
          ALTER TABLE t MODIFY b VARCHAR(769)                    | 1071 | 3072
          ALTER TABLE t ADD c VARCHAR(9000), ADD d VARCHAR(9000) | 1118 | 65535
          RENAME TABLE t TO hold, u TO t, hold TO t              | 1050 | 't'
          DROP TABLE t, missing                                  | 1051 | missing
          ALTER TABLE t DROP PRIMARY KEY                         | 1173 | primary key
          ALTER TABLE t ADD UNIQUE (a)                           | 1235 | sharding column 'id'
          ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a)    | 1235 | move rows
          ALTER TABLE t MODIFY id VARCHAR(20)                    | 1235 | move rows
          ALTER TABLE t DROP id, ADD id INT                      | 1235 | move rows
          ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES u (id)    | 1235 | foreign key
          ALTER TABLE t ADD c INT REFERENCES u (id)              | 1235 | foreign key
          ALTER TABLE t ADD CHECK (a > 0)                        | 1235 | CHECK
          ALTER TABLE t ADD c INT AS (a + 1)                     | 1235 | generated column
          ALTER TABLE t ADD c CHAR(36) DEFAULT (UUID())          | 1235 | default expression
          ALTER TABLE t ADD FULLTEXT (b)                         | 1235 | FULLTEXT
          ALTER TABLE t ADD c POINT                              | 1235 | spatial
          ALTER TABLE t ENGINE=MyISAM                            | 1235 | MyISAM
          ALTER TABLE t PARTITION BY HASH (id)                   | 1235 | partitioning
          CREATE TABLE v (id CHAR(3) CHARSET latin2 KEY)         | 1235 | latin2_general_ci
          CREATE TABLE v (id CHAR(3), PRIMARY KEY (id(2)))       | 1235 | prefix
          CREATE TABLE v AS SELECT * FROM t                      | 1235 | SELECT
          CREATE TEMPORARY TABLE v LIKE t                        | 1235 | temporary
          CREATE DEFINER=root TRIGGER x BEFORE INSERT ON t FOR EACH ROW BEGIN SET @a=1; END | 1235 | CREATE TRIGGER
          CREATE OR REPLACE VIEW v AS SELECT 1                   | 1235 | CREATE VIEW
          """)
  void refusesWithNumberAndCause(String sql, int number, String cause) {
    assertRefused(sql, number, cause);
  }

  @Test
  void enforcesLimits() {
    assertRefused("RENAME TABLE t TO " + "n".repeat(65), 1059, "64");
    assertRefused("ALTER TABLE t " + repeatClause("ADD KEY k%d (a)", 63), 1069, "64");
    assertRefused("ALTER TABLE t " + repeatClause("ADD c%d BIT", 1015), 1117, "1017");
    assertThat(schema.resolve("ALTER TABLE t " + repeatClause("ADD c%d BIT", 1014))).hasSize(1);
  }

  private void assertRefused(String sql, int number, String cause) {
    assertThatThrownBy(() -> schema.resolve(sql))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.error().number()).isEqualTo(number));
  }

  private static String repeatClause(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }
}
