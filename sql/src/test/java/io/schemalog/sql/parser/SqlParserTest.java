package io.schemalog.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlParserTest {
  private static String normalizeSql(String sql) {
    return SqlParser.parseStatement(sql).toString().replaceAll("\\s+", " ");
  }

  @Test
  void executesVersionedCommentsUpToTheServerVersion() {
    assertThat(normalizeSql("SELECT a /*!50700 , b */ /*!90000 , c */ /*! , d */ FROM t # x"))
        .isEqualTo("SELECT a, b, d FROM t");
  }

  @Test
  void keepsCommentMarkersInsideLiterals() {
    assertThat(normalizeSql("SELECT '/* -- # */' FROM t; -- done"))
        .isEqualTo("SELECT '/* -- # */' FROM t");
  }

  @Test
  void readsDashesWithoutSpaceAsOperators() {
    assertThat(normalizeSql("SELECT a--1 FROM t")).isEqualTo("SELECT a - -1 FROM t");
  }

  @Test
  void namesTheTextAndLineOfAnError() {
    assertThatThrownBy(() -> SqlParser.parseStatement("SELECT a\nFROM t WHERE a = 3 3 AND b"))
        .hasMessageContaining("near '3 AND b' at line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1; SELECT 2",
        "SELECT 1 SELECT 2",
        "SELECT a FROM t // x",
        "SELECT a FROM t WHERE a == 1",
        "SELECT a[1] FROM t",
        "SELECT 'open",
        "SELECT 1 /* open",
        "SELECT 1 /*! open",
        "SELECT x'123'",
        "SELECT a FROM t)",
        "SELECT a FROM t WHERE",
        "SELEC 1"
      })
  void refusesInvalidSyntax(String sql) {
    assertThatThrownBy(() -> SqlParser.parseStatement(sql))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("error in your SQL syntax");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "NOT ", "- "})
  void refusesExcessiveNesting(String prefix) {
    assertThatThrownBy(() -> SqlParser.parseStatement("SELECT " + prefix.repeat(50_000) + "1"))
        .hasMessageContaining("limit of " + SqlParser.MAX_NESTING_DEPTH);
  }
}
