package io.schemalog.sql.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.sql.ddl.render.ColumnsTable;
import io.schemalog.sql.replay.SchemaReplay;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What SET and the other statements around a file's DDL mean for it. */
class SessionSettingsTest {
  private static final String CREATE_TABLE = "CREATE TABLE t (id INT PRIMARY KEY, c DATETIME);\n";

  private static List<String> replayColumns(String... scripts) {
    SchemaReplay replay = new SchemaReplay();
    for (String script : scripts) {
      replay.applyScript(MigrationScript.parse(script));
    }
    return ColumnsTable.format(replay.getTables()).replace('\t', ' ').lines().skip(1).toList();
  }

  @Test
  void honoursNoBackslashEscapesUntilTheModeIsRestored() {
    String script =
        """
        SET @old = @@sql_mode, sql_mode = CONCAT(@@sql_mode, ',NO_BACKSLASH_ESCAPES');
        CREATE TABLE t (a CHAR(9) DEFAULT 'C:\\new', b CHAR(9) DEFAULT 'D:\\');
        SET sql_mode = @old;
        ALTER TABLE t ADD c CHAR(9) DEFAULT 'it\\'s';
        """;
    // The output escapes a backslash, as mysql --batch does.
    assertThat(replayColumns(script))
        .containsExactly(
            "t 1 a char(9) YES C:\\\\new", "t 2 b char(9) YES D:\\\\", "t 3 c char(9) YES it's");
    assertThat(MigrationScript.parse(script).requireOnlyTableDdl().getFirst().sql())
        .contains("'C:\\\\new'", "'D:\\\\'");
  }

  @Test
  void honoursAnsiModeForOneFile() {
    assertThat(
            replayColumns(
                "/*!40101 SET SQL_MODE='ansi' */; CREATE TABLE \"t\" (\"a`\"\"b;\" REAL);",
                "ALTER TABLE t ADD c REAL COMMENT \"text\";"))
        .containsExactly("t 1 a`\"b; float YES \\N", "t 2 c double YES \\N");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          time_zone='+02:00'; ALTER TABLE t ADD ends TIMESTAMP DEFAULT '2030-01-01 12:00:00'
          @@session.time_zone:='CET'; ALTER TABLE t ADD ends TIMESTAMP(3) DEFAULT 20300101120000
          time_zone=(SELECT z FROM zones); ALTER TABLE t ALTER c SET DEFAULT '2030-01-01'
          explicit_defaults_for_timestamp=0; ALTER TABLE t ADD seen TIMESTAMP
          explicit_defaults_for_timestamp=OFF; CREATE TABLE u (a TIMESTAMP NOT NULL) DEFAULT CHARSET=latin1
          explicit_defaults_for_timestamp=0; ALTER TABLE t ADD a TIMESTAMP DEFAULT NOW()
          NAMES latin1; ALTER TABLE t ADD a CHAR(9) DEFAULT 'é'
          CHARACTER SET cp1251; ALTER TABLE t ADD é INT
          collation_connection=latin1_bin; ALTER TABLE t ADD a CHAR(9) DEFAULT 'ж'
          NAMES utf8; ALTER TABLE t ADD a CHAR(9) DEFAULT '😀'
          sql_mode=@never_set; ALTER TABLE t ADD a INT
          sql_mode=1436549152; ALTER TABLE t ADD a INT
          sql_mode='TIME_TRUNCATE_FRACTIONAL'; ALTER TABLE t ADD a TIME DEFAULT '01:02:03.9'
          default_collation_for_utf8mb4=utf8mb4_general_ci; CREATE TABLE u (a TEXT) CHARSET utf8mb4
          sql_generate_invisible_primary_key=ON; CREATE TABLE u (a INT)
          unheard_of=1; DROP TABLE t
          """)
  void refusesByLineWhatASettingWouldChange(String assignment, String ddl) {
    String script = CREATE_TABLE + "SET " + assignment + ";\n" + ddl;
    assertThatThrownBy(() -> replayColumns(script)).hasMessageStartingWith("line 3: line 2 sets");
    assertThatThrownBy(() -> MigrationScript.parse(script).requireOnlyTableDdl())
        .hasMessageStartingWith("line 3: line 2 sets");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          time_zone='+02:00'; ALTER TABLE t MODIFY c TIMESTAMP NULL
          time_zone='+02:00'; ALTER TABLE t ADD a DATETIME DEFAULT CURRENT_TIMESTAMP
          timestamp=1000000000; ALTER TABLE t ADD a TIMESTAMP DEFAULT NOW()
          sql_mode='PAD_CHAR_TO_FULL_LENGTH'; ALTER TABLE t MODIFY c TEXT
          default_storage_engine=MyISAM; CREATE TABLE u (a INT PRIMARY KEY)
          """)
  void onlyARolloutRefusesWhatWouldChangeRowsOrEngines(String assignment, String ddl) {
    String script = CREATE_TABLE + "SET " + assignment + ";\n" + ddl;
    assertThat(replayColumns(script)).isNotEmpty();
    assertThatThrownBy(() -> MigrationScript.parse(script).requireOnlyTableDdl())
        .hasMessageStartingWith("line 3: line 2 sets");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          TIME_ZONE='+00:00'; ALTER TABLE t ADD a TIMESTAMP DEFAULT '2030-01-01 12:00:00'
          time_zone='+02:00'; ALTER TABLE t ADD a DATETIME DEFAULT '2030-01-01 12:00:00'
          time_zone='+02:00', time_zone=DEFAULT; ALTER TABLE t MODIFY c TIMESTAMP NULL
          explicit_defaults_for_timestamp=0; ALTER TABLE t ADD a TIMESTAMP NULL DEFAULT NULL
          explicit_defaults_for_timestamp=0; ALTER TABLE t ADD a TIMESTAMP NOT NULL DEFAULT NOW()
          NAMES latin1 COLLATE latin1_bin; ALTER TABLE t ADD a INT -- é
          NAMES 'utf8'; ALTER TABLE t ADD a CHAR(9) DEFAULT 'é'
          sql_mode=(SELECT REPLACE(@@sql_mode, 'NO_ZERO_DATE', '')); ALTER TABLE t ADD a INT
          @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ 'a:1-5', @@SESSION.SQL_LOG_BIN=0; DROP TABLE t
          @n = (SELECT COUNT(*) + 1 FROM t WHERE id IN (1, 2)), lock_wait_timeout = 5; DROP TABLE t
          SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; DROP TABLE t
          """)
  void acceptsWhatASettingLeavesAlone(String assignment, String ddl) {
    String script = CREATE_TABLE + "SET " + assignment + ";\n" + ddl;
    assertThat(replayColumns(script)).isEqualTo(replayColumns(CREATE_TABLE + ddl));
    assertThat(MigrationScript.parse(script).requireOnlyTableDdl()).hasSize(2);
  }

  @Test
  void refusesGlobalSettingsAndAccountChanges() {
    assertThatThrownBy(() -> replayColumns("\nSET GLOBAL max_connections=9, time_zone='+02:00';"))
        .hasMessageStartingWith("line 2: Schemalog does not support SET GLOBAL time_zone");
    assertThatThrownBy(() -> MigrationScript.parse("SET PASSWORD = 'x';").requireOnlyTableDdl())
        .hasMessageStartingWith("line 1: SET PASSWORD is not table DDL");
  }

  @Test
  void forgetsAUserVariableThatAQueryAssigns() {
    assertThatThrownBy(() ->
            replayColumns("SET @m=''; SELECT 'ANSI' INTO @m; SET sql_mode=@m;\n" + CREATE_TABLE))
        .hasMessageStartingWith("line 2: line 1 sets sql_mode to a computed value");
  }

  @Test
  void replayKeepsDatabasesApart() {
    assertThatThrownBy(() -> replayColumns("USE a; CREATE TABLE t (x INT);\nDROP TABLE b.t;"))
        .hasMessageStartingWith("line 2: table 't' is in database 'b'");
    assertThat(replayColumns("CREATE TABLE a.t (x INT); DROP SCHEMA a; CREATE TABLE b.u (y INT);"))
        .containsExactly("u 1 y int YES \\N");
    assertThat(
            replayColumns(
                "CREATE DATABASE a; CREATE DATABASE b CHARSET binary; CREATE TABLE a.t (x TEXT);"))
        .containsExactly("t 1 x text YES \\N");
  }

  @Test
  void replayRefusesCallsThatMayRunDdl() {
    String procedures =
        """
        CREATE PROCEDURE fill() INSERT INTO t VALUES (1, NULL);
        CREATE PROCEDURE widen() ALTER TABLE t ADD a INT;
        """;
    assertThat(replayColumns(CREATE_TABLE + procedures + "CALL fill();")).hasSize(2);
    for (String call : List.of("CALL widen()", "CALL undefined", "EXECUTE prepared")) {
      assertThatThrownBy(() -> replayColumns(CREATE_TABLE + procedures + call))
          .hasMessageStartingWith("line 4: ")
          .hasMessageContaining("may run DDL");
    }
  }
}
