package io.schemalog.catalog.collation;

import org.jspecify.annotations.Nullable;

/** Iterates over the weights of a string. MySQL's supported collations have no contractions. */
final class WeightCursor {
  /** Less than every weight. */
  static final int END = -1;

  private final @Nullable CodePointMap weights;
  private final String text;
  private int textIndex;
  private int codePoint;
  private int run;
  private int weightIndex;
  private int weightCount;

  /** Starts at {@code textIndex}. Without {@code weights}, each code point is its own weight. */
  WeightCursor(@Nullable CodePointMap weights, String text, int textIndex) {
    this.weights = weights;
    this.text = text;
    this.textIndex = textIndex;
  }

  /** Returns the next weight, or {@link #END} from then on. */
  int readWeight() {
    while (weights == null || weightIndex == weightCount) {
      if (textIndex == text.length()) {
        return END;
      }
      codePoint = text.codePointAt(textIndex);
      textIndex += Character.charCount(codePoint);
      if (weights == null) {
        return codePoint;
      }
      run = weights.findRun(codePoint);
      weightCount = weights.countUnits(run);
      weightIndex = 0;
    }
    return weights.getUnit(run, codePoint, weightIndex++);
  }
}
