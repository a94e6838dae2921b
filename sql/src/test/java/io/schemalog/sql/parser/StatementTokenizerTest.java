package io.schemalog.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTokenizerTest {
  private static String joinValues(String sql) {
    return StatementTokenizer.tokenizeStatement(sql, SqlDialect.DEFAULT).stream()
        .map(Token::value)
        .collect(Collectors.joining(" "))
        .strip();
  }

  @Test
  void executesVersionedCommentsUpToTheServerVersion() {
    assertThat(joinValues("a /*!50700 b */ /*!90000 c */ /*! d*/ /*!100100 e */ /*M!1 f */ g # h"))
        .isEqualTo("a b d g");
  }

  @Test
  void keepsCommentMarkersInsideLiterals() {
    assertThat(joinValues("'/* -- # */' `;`; -- done")).isEqualTo("/* -- # */ ;");
  }

  @Test
  void readsDashesWithoutSpaceAsOperators() {
    assertThat(joinValues("a--1")).isEqualTo("a - - 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          1st          | WORD              | 1st
          1e3          | NUMBER            | 1e3
          .5e-3        | NUMBER            | .5e-3
          0x1F         | HEX_DIGITS        | 1F
          0x1G         | WORD              | 0x1G
          b'101'       | BINARY_DIGITS     | 101
          N'it''s'     | STRING            | it's
          "a\\"b\\%"   | STRING            | a"b\\%
          `a``b\\`     | QUOTED_IDENTIFIER | a`b\\
          """)
  void readsOneToken(String sql, Token.Kind kind, String value) {
    assertThat(StatementTokenizer.tokenizeStatement(sql, SqlDialect.DEFAULT).getFirst())
        .isEqualTo(new Token(kind, value, 0, sql.length()));
  }

  @Test
  void namesTheTextAndLineOfAnError() {
    assertThatThrownBy(() -> joinValues("a\nb 'open"))
        .hasMessageContaining("near ''open' at line 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a; b", "'open\\", "a /* open", "a /*! open", "x'123'", "a)"})
  void refusesInvalidSyntax(String sql) {
    assertThatThrownBy(() -> joinValues(sql)).hasMessageContaining("error in your SQL syntax");
  }

  @Test
  void refusesTooManyTokens() {
    assertThatThrownBy(() -> joinValues(",".repeat(StatementTokenizer.MAX_TOKEN_COUNT + 1)))
        .hasMessageContaining("limit of " + StatementTokenizer.MAX_TOKEN_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "NOT ", "- "})
  void refusesExcessiveNesting(String prefix) {
    assertThatThrownBy(() -> joinValues(prefix.repeat(50_000) + "1"))
        .hasMessageContaining("limit of " + StatementTokenizer.MAX_NESTING_DEPTH);
  }
}
