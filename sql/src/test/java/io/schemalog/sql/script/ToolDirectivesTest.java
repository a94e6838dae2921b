package io.schemalog.sql.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of migration tools, in which UP stands for a statement and DOWN for its undo. */
class ToolDirectivesTest {
  private static final String UP = "CREATE INDEX i ON t (a)";

  static Stream<String> listFiles() {
    return Stream.of(
        "-- +goose Up\nUP;\n\n-- +goose Down\nDOWN;",
        "-- +goose NO TRANSACTION\n-- +goose up\n-- +goose StatementBegin\nUP\n-- +goose StatementEnd\n--+goose down\nit's DOWN",
        "-- +migrate Down\nDOWN;\n-- +migrate Up notransaction\nUP;",
        "-- migrate:up transaction:false\nUP\n-- migrate:down\nDOWN",
        "--// add an index\nUP;\n--//@UNDO\nDOWN;",
        "-- // add an index\n-- @DELIMITER $\nUP$\n-- //@UNDO\nDOWN$",
        "# --- !Ups\nUP;\n# --- !Downs\nDOWN;",
        "UP;\n---- create above / drop below ----\nDOWN;",
        "-- Up Migration\nUP;\n-- Down Migration\nDOWN;",
        "-- ==== Up ====\nUP;\n-- ==== Rollback ====\nDOWN;",
        "-- atlas:txtar\n-- migration.sql --\nUP;\n-- down.sql --\nDOWN;",
        "--liquibase formatted sql\n--changeset labels:1 dbms:h2,mysql\n--comment: it's new\nUP;\n--rollback DOWN;\n"
            + "/* liquibase rollback\nDOWN;\n*/",
        "UP;--> statement-breakpoint\n--> statement-breakpoint",
        "-- Rollback\nUP;",
        "UP;\n-- Rollback:\n-- DOWN;",
        "UP;\n-- Rollback:\n/*\nDOWN;\n*/");
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void runsOnlyTheForwardMigrationOnItsOwnLine(String file) {
    long line = file.substring(0, file.indexOf("UP")).chars().filter(c -> c == '\n').count() + 1;
    for (String variant : List.of(file, "\uFEFF" + file.replace("\n", " \r\n"))) {
      assertThat(parse(variant).requireOnlyTableDdl())
          .extracting(statement -> statement.line() + " " + statement.sql())
          .containsExactly(line + " " + UP);
    }
  }

  @Test
  void readsConcatenatedFilesAndCountsTheirDownSections() {
    MigrationScript script = parse("-- +goose Up\nUP;\n-- +goose Down\nDOWN;\n".repeat(2));

    assertThat(script.requireOnlyTableDdl())
        .extracting(ScriptStatement::line)
        .containsExactly(2, 6);
    assertThat(script.describeSkippedStatements()).hasValue("2 down section");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UP;\n-- Rollback\nDOWN;",
        "UP;\n# @down\nDOWN;",
        "--liquibase formatted sql\n--changeset ann:1 dbms:oracle\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 dbms:!mysql\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 ignore:true\nUP;",
        "--liquibase formatted sql\n--precondition-sql-check expectedResult:0 SELECT 1\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 context:test\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 contextFilter:\"!prod\"\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 runOnChange:true labels:a\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 ignore:\"true\"\nUP;",
        "--liquibase formatted sql\n--changeset ann:1 dbms:all,!mysql\nUP;",
        "--liquibase formatted sql\n--ignoreLines:1\nUP;",
        "-- !Ups\nALTER TABLE t COMMENT '${owner}';",
        "-- +goose ENVSUB ON\nALTER TABLE t COMMENT '${OWNER}';"
      })
  void refusesByLineWhatOnlyTheToolCanDecide(String file) {
    assertThatThrownBy(() -> parse(file)).hasMessageStartingWith("line 2: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Returns",
        "--rollback none",
        "--changeset ann:2",
        "-- +goose Down",
        "-- // note",
        "-- @DELIMITER $",
        "text--> statement-breakpoint"
      })
  void keepsLinesInsideALiteral(String line) {
    String sql = "ALTER TABLE t /* it's */ COMMENT 'it\\'s \"\n" + line + "\nend'";
    for (String header : List.of("", "--liquibase formatted sql\n--comment: it's new\n")) {
      assertThat(
              MigrationScript.parse(header + sql + ";\n-- +goose Down\nDROP TABLE t;")
                  .requireOnlyTableDdl())
          .extracting(ScriptStatement::sql)
          .containsExactly(sql);
    }
  }

  @Test
  void backslashBeforeAClosingQuoteHidesNoDownSection() {
    String rest = "'NO_BACKSLASH_ESCAPES';\nALTER TABLE t COMMENT 'C:\\';\n-- +goose Down\nDOWN;";
    assertThat(parse("SET sql_mode = " + rest).requireOnlyTableDdl()).hasSize(1);
    assertThatThrownBy(() -> parse("SET sql_mode =\n" + rest)).hasMessageStartingWith("line 4: ");
  }

  @Test
  void unescapesSemicolonsOnlyInAPlayEvolution() {
    String sql = "ALTER TABLE t COMMENT 'a;; b'";
    assertThat(parse(sql).getTableDdl().getFirst().sql()).isEqualTo(sql);
    assertThat(parse("-- !Ups\n" + sql).getTableDdl().getFirst().sql()).endsWith("'a; b'");
  }

  private static MigrationScript parse(String file) {
    return MigrationScript.parse(file.replace("UP", UP).replace("DOWN", "DROP INDEX i ON t"));
  }
}
