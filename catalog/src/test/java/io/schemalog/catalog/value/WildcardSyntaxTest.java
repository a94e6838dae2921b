package io.schemalog.catalog.value;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

final class WildcardSyntaxTest {
  /** Each 'x' stands for a character outside the Basic Multilingual Plane. */
  @Property(tries = 5000)
  void likeAgreesWithARegularExpression(
      @ForAll @Chars({'a', 'b', 'x', '%', '_'}) @StringLength(max = 6) String patternTemplate,
      @ForAll @Chars({'a', 'b', 'A', 'x', '%'}) @StringLength(max = 6) String textTemplate) {
    String pattern = patternTemplate.replace("x", "😀");
    String text = textTemplate.replace("x", "😀");
    String regex = pattern.replace("%", ".*").replace('_', '.');
    assertThat(WildcardSyntax.LIKE.matches(pattern, text)).isEqualTo(text.matches(regex));
    assertThat(WildcardSyntax.LIKE_IGNORING_CASE.matches(pattern, text))
        .isEqualTo(text.matches("(?i)" + regex));
  }

  @Test
  void aBackslashEscapesInLikeButNotInAGlob() {
    assertThat(WildcardSyntax.LIKE.matches("a\\%\\_", "a%_")).isTrue();
    assertThat(WildcardSyntax.LIKE.matches("a\\%", "ab")).isFalse();
    assertThat(WildcardSyntax.LIKE.matches("a\\", "a\\")).isTrue();
    assertThat(WildcardSyntax.GLOB.matches("a\\*", "a\\b")).isTrue();
    assertThat(WildcardSyntax.GLOB.matches("a\\*", "a*")).isFalse();
  }
}
