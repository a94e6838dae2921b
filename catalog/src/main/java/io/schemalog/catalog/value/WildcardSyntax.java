package io.schemalog.catalog.value;

import java.util.function.IntUnaryOperator;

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
  private static final int COMPARISONS_PER_REPORT = 4096;

  /** Receives the work of a match as it proceeds, and may throw to end it. */
  public interface WorkConsumer {
    /** {@code backtrackedCount} is the length of the partial matches that were abandoned. */
    void accept(long comparisonCount, long backtrackedCount);
  }

  private final char anySequence;
  private final char anyCharacter;

  WildcardSyntax(char anySequence, char anyCharacter) {
    this.anySequence = anySequence;
    this.anyCharacter = anyCharacter;
  }

  /** Returns whether {@code pattern} matches all of {@code text}. */
  public boolean matches(String pattern, String text) {
    return matches(pattern, text, this::foldCase, (_, _) -> {});
  }

  /**
   * Like {@link #matches(String, String)}, where two code points match if {@code fold} maps them to
   * the same value.
   */
  public boolean matches(
      String pattern, String text, IntUnaryOperator fold, WorkConsumer workConsumer) {
    int comparisonCount = 0;
    long backtrackedCount = 0;
    int patternIndex = 0;
    int textIndex = 0;
    // Where to resume after a mismatch: the last sequence wildcard takes one more character.
    int resumePatternIndex = -1;
    int resumeTextIndex = 0;
    while (textIndex < text.length()) {
      if (++comparisonCount == COMPARISONS_PER_REPORT) {
        workConsumer.accept(comparisonCount, backtrackedCount);
        comparisonCount = 0;
        backtrackedCount = 0;
      }
      int symbol =
          patternIndex < pattern.length() ? pattern.codePointAt(patternIndex) : END_OF_PATTERN;
      boolean escaped = this != GLOB && symbol == '\\' && patternIndex + 1 < pattern.length();
      int literal = escaped ? pattern.codePointAt(patternIndex + 1) : symbol;
      int character = text.codePointAt(textIndex);
      if (symbol == anySequence) {
        resumePatternIndex = ++patternIndex;
        resumeTextIndex = textIndex;
        if (patternIndex == pattern.length()) {
          break;
        }
      } else if (symbol == anyCharacter
          || literal == character
          || (symbol != END_OF_PATTERN && fold.applyAsInt(literal) == fold.applyAsInt(character))) {
        patternIndex += (escaped ? 1 : 0) + Character.charCount(literal);
        textIndex += Character.charCount(character);
      } else if (resumePatternIndex >= 0) {
        backtrackedCount += textIndex - resumeTextIndex;
        resumeTextIndex += Character.charCount(text.codePointAt(resumeTextIndex));
        patternIndex = resumePatternIndex;
        textIndex = resumeTextIndex;
      } else {
        workConsumer.accept(comparisonCount, backtrackedCount);
        return false;
      }
    }
    workConsumer.accept(comparisonCount, backtrackedCount);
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
