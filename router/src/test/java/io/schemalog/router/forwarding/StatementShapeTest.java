package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.mysql.server.CharacterSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StatementShapeTest {
  @Test
  void replacesPlainIntegersAndStrings() {
    StatementShape shape = extract("SELECT `a 1` FROM t2 WHERE k=007 AND v IN ('é 1 ?', '')");
    assertThat(shape.text()).isEqualTo("SELECT `a 1` FROM t2 WHERE k=? AND v IN (?, ?)");
    assertThat(shape.arguments()).containsExactly(7L, "é 1 ?", "");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1.5", ".5", "1e+5", "0x1F", "x'0a'", "N'a'", "t.5", "5a", "9223372036854775808"})
  void keepsOtherLiterals(String text) {
    assertThat(extract("k = " + text).text()).isEqualTo("k = " + text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a''b'", "'a\\'", "\"a\"", "'a", "`a``b`", "?", "@a", "1 # 2", "1 -- 2", "/*!1*/"
      })
  void hasNoShapeWhereTheLexerIsNeeded(String text) {
    assertThat(extract("k = " + text)).isNull();
  }

  private static StatementShape extract(String sql) {
    return StatementShape.extract(sql.getBytes(UTF_8), CharacterSet.UTF8MB4);
  }
}
