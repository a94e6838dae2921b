package io.schemalog.router.session;

import java.util.function.Predicate;

/** A LIKE pattern. Unlike a regular expression, it matches in at most quadratic time. */
record LikePattern(String pattern, boolean ignoreCase) implements Predicate<String> {
  @Override
  public boolean test(String text) {
    int patternIndex = 0;
    int textIndex = 0;
    // Where to resume after a mismatch: the latest % takes one more character.
    int resumePatternIndex = -1;
    int resumeTextIndex = 0;
    while (textIndex < text.length()) {
      int width = matchCharacter(patternIndex, text, textIndex);
      if (pattern.startsWith("%", patternIndex)) {
        resumePatternIndex = ++patternIndex;
        resumeTextIndex = textIndex;
      } else if (width > 0) {
        patternIndex += width;
        textIndex++;
      } else if (resumePatternIndex >= 0) {
        patternIndex = resumePatternIndex;
        textIndex = ++resumeTextIndex;
      } else {
        return false;
      }
    }
    return pattern.chars().skip(patternIndex).allMatch(character -> character == '%');
  }

  /** Returns how many characters of the pattern match one character of the text, or 0. */
  private int matchCharacter(int patternIndex, String text, int textIndex) {
    if (pattern.startsWith("_", patternIndex)) {
      return 1;
    }
    int width =
        pattern.startsWith("\\", patternIndex) && patternIndex + 1 < pattern.length() ? 2 : 1;
    return pattern.regionMatches(ignoreCase, patternIndex + width - 1, text, textIndex, 1)
        ? width
        : 0;
  }
}
