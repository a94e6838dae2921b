package io.schemalog.catalog.value;

/**
 * The syntaxes of patterns with two wildcards, for any sequence and for any one code point.
 * Matching backtracks only to the last sequence wildcard, so unlike a regular expression it takes
 * at most quadratic time. It allocates nothing.
 */
public enum WildcardSyntax {
  /** SQL's {@code %} and {@code _}; a backslash makes the next character literal. */
  LIKE('%', '_'),
  LIKE_IGNORING_CASE('%', '_'),
  /** {@code *} and {@code ?}, without an escape character. */
  GLOB('*', '?');

  private static final int END_OF_PATTERN = -1;

  private final char anySequence;
  private final char anyCharacter;

  WildcardSyntax(char anySequence, char anyCharacter) {
    this.anySequence = anySequence;
    this.anyCharacter = anyCharacter;
  }

  /** Returns whether {@code pattern} matches all of {@code text}. */
  public boolean matches(String pattern, String text) {
    int patternIndex = 0;
    int textIndex = 0;
    // Where to resume after a mismatch: the last sequence wildcard takes one more character.
    int resumePatternIndex = -1;
    int resumeTextIndex = 0;
    while (textIndex < text.length()) {
      int symbol =
          patternIndex < pattern.length() ? pattern.codePointAt(patternIndex) : END_OF_PATTERN;
      boolean escaped = this != GLOB && symbol == '\\' && patternIndex + 1 < pattern.length();
      int literal = escaped ? pattern.codePointAt(patternIndex + 1) : symbol;
      int character = text.codePointAt(textIndex);
      if (symbol == anySequence) {
        resumePatternIndex = ++patternIndex;
        resumeTextIndex = textIndex;
        if (patternIndex == pattern.length()) {
          return true;
        }
      } else if (symbol == anyCharacter || foldCase(literal) == foldCase(character)) {
        patternIndex += (escaped ? 1 : 0) + Character.charCount(literal);
        textIndex += Character.charCount(character);
      } else if (resumePatternIndex >= 0) {
        resumeTextIndex += Character.charCount(text.codePointAt(resumeTextIndex));
        patternIndex = resumePatternIndex;
        textIndex = resumeTextIndex;
      } else {
        return false;
      }
    }
    while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == anySequence) {
      patternIndex++;
    }
    return patternIndex == pattern.length();
  }

  private int foldCase(int codePoint) {
    return this == LIKE_IGNORING_CASE
        ? Character.toLowerCase(Character.toUpperCase(codePoint))
        : codePoint;
  }
}
