package io.schemalog.plan;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Conversions and comparisons between the Java classes of SQL numbers. */
final class Numbers {
  private static final int MAX_PARSED_LENGTH = 100;
  private static final int MAX_PARSED_SCALE = 400;

  private Numbers() {}

  /** Returns the number that is all of {@code text}, or null if it is not one. */
  static @Nullable BigDecimal parse(String text) {
    if (text.length() > MAX_PARSED_LENGTH || !text.chars().allMatch(character -> character < 128)) {
      return null;
    }
    try {
      BigDecimal number = new BigDecimal(text.trim());
      return Math.abs((long) number.scale()) <= MAX_PARSED_SCALE ? number : null;
    } catch (NumberFormatException notANumber) {
      return null;
    }
  }

  static boolean isApproximate(Object number) {
    return number instanceof Double || number instanceof Float;
  }

  static BigDecimal toDecimal(Number number) {
    return switch (number) {
      case BigDecimal decimal -> decimal;
      case BigInteger integer -> new BigDecimal(integer);
      case Long integer -> BigDecimal.valueOf(integer);
      default -> BigDecimal.valueOf(number.doubleValue());
    };
  }

  /** Compares as doubles if either number is approximate, and exactly otherwise. */
  static int compare(Number left, Number right) {
    if (left instanceof Long first && right instanceof Long second) {
      return Long.compare(first, second);
    }
    if (isApproximate(left) || isApproximate(right)) {
      // Adding zero turns -0.0 into 0.0.
      return Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
    }
    return toDecimal(left).compareTo(toDecimal(right));
  }
}
