package io.schemalog.sql.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationScriptTest {
  private static final String DUMP =
      """
      /*M!999999\\- enable the sandbox mode */
      -- it's a dump; really
      /*!40101 SET NAMES utf8mb4 */;
      DROP TABLE IF EXISTS `a;b`;
      CREATE TABLE t (
        id INT COMMENT 'x;y' # z;
      ) /*!50100 ENGINE=InnoDB */;;
      LOCK TABLES t WRITE;
      /*!40000 ALTER TABLE t DISABLE KEYS */;
      UNLOCK TABLES;
      /*!50001 TRUNCATE t */
      """;

  private static List<String> listLinesAndNames(MigrationScript script) {
    return script.statements().stream()
        .map(statement -> statement.line() + " " + statement.name())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void splitsDumpWithAnyLineEnding(String lineEnding) {
    MigrationScript script = MigrationScript.parse("\uFEFF" + DUMP.replace("\n", lineEnding));
    assertThat(script.requireOnlyTableDdl())
        .extracting(statement -> statement.line() + " " + statement.sql())
        .containsExactly(
            "4 DROP TABLE IF EXISTS `a;b`",
            "5 CREATE TABLE t (\n  id INT COMMENT 'x;y' # z;\n) /*!50100 ENGINE=InnoDB */",
            "11 /*!50001 TRUNCATE t */");
    assertThat(script.describeSkippedStatements())
        .hasValue("1 DISABLE KEYS, 1 LOCK TABLES, 1 SET, 1 UNLOCK TABLES");
  }

  @ParameterizedTest
  @ValueSource(strings = {"$$", "//", ";;", "|"})
  void followsDelimiterCommands(String delimiter) {
    String text =
        """
        use orders
        delimiter %1$s
        CREATE PROCEDURE p() BEGIN DROP TABLE t; SELECT '%1$s'; END%1$s
        /*!50003 CREATE*/ /*!50017 DEFINER=`a`@`b`*/ /*!50003 TRIGGER x BEFORE INSERT ON t FOR EACH ROW BEGIN SET @a=1; END */%1$s
        DELIMITER ;
        DROP TABLE t;
        """
            .formatted(delimiter);
    assertThat(listLinesAndNames(MigrationScript.parse(text)))
        .containsExactly("1 USE", "3 CREATE PROCEDURE", "4 CREATE TRIGGER", "6 DROP TABLE");
  }

  @Test
  void rolloutRefusesOtherStatementsByNameAndLine() {
    assertThatThrownBy(() ->
            MigrationScript.parse("DROP TABLE t;\n\nINSERT INTO u VALUES (1);")
                .requireOnlyTableDdl())
        .hasMessageStartingWith("line 3: INSERT is not table DDL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CRAETE TABLE t (a INT)",
        "CREATE TABEL t (a INT)",
        "CREATE\u00a0TABLE t",
        "SELECT 'open",
        "SET NAMES utf8\nALTER TABLE t DROP a",
        "INSERT INTO t VALUES (1)\nDROP TABLE t"
      })
  void neverSkipsMalformedStatements(String statement) {
    assertThatThrownBy(() -> MigrationScript.parse("DROP TABLE t;\n" + statement))
        .hasMessageStartingWith("line 2: ");
  }

  @Test
  void refusesInvalidUtf8OnlyWhereItMatters(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("migration.sql");
    Files.writeString(file, "-- é\nINSERT INTO t VALUES ('é');\nDROP TABLE t;", ISO_8859_1);
    assertThat(listLinesAndNames(MigrationScript.readFile(file)))
        .containsExactly("2 INSERT", "3 DROP TABLE");
    Files.writeString(file, "ALTER TABLE t COMMENT 'é';", ISO_8859_1);
    assertThatThrownBy(() -> MigrationScript.readFile(file)).hasMessageContaining("UTF-8");
    Files.writeString(file, "DROP TABLE t;", UTF_16);
    assertThatThrownBy(() -> MigrationScript.readFile(file)).hasMessageContaining("UTF-8");
  }
}
