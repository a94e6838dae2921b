package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.sql.ddl.syntax.GenerationSpellings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first expression of each case is as release 0.4.0 recorded it. */
final class GenerationSpellingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '~',
      textBlock =
          """
          concat(`t`.`a`,`b`); concat(`a`,`b`); false; true
          concat(_a,_utf8mb4'x' _utf8mb4'y'); concat(`_a`,_utf8mb4'xy'); false; true
          concat(`a`,_utf8mb4'é'); concat(`a`,_utf8mb3'é'); false; true
          `a` || `b`; concat(`a`,`b`); true; true
          `a` || `b`; concat(`a`,`b`); false; false
          concat(`a`,_utf8mb4'é'); concat(`a`,_latin1'é'); false; false
          hex(_utf8mb4'x'); hex(_utf16'x'); false; false
          concat(`a`,_utf8mb4'x'); concat(`a`,_utf8mb4'X'); false; false
          """)
  void ignoresOnlyTheSpelling(
      String first, String second, boolean pipesAsConcat, boolean expected) {
    assertThat(
            GenerationSpellings.areEquivalent(
                formatClause(first), formatClause(second), pipesAsConcat))
        .isEqualTo(expected);
  }

  private static String formatClause(String expression) {
    return "GENERATED ALWAYS AS (" + expression + ") VIRTUAL";
  }
}
