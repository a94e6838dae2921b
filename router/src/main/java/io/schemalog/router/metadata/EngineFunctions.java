package io.schemalog.router.metadata;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.h2.value.Value;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueVarcharIgnoreCase;
import org.jspecify.annotations.Nullable;

/**
 * The string functions for which H2 differs from MySQL, or has no bound on time or memory. Public
 * because H2 calls them by reflection.
 */
public final class EngineFunctions {
  /** The method for each SQL function. H2 knows a function as {@link #toEngineName} names it. */
  static final Map<String, String> METHOD_NAMES =
      Map.of(
          "CONCAT", "concatenate",
          "CONCAT_WS", "concatenateWithSeparator",
          "REPLACE", "replaceAll",
          "SUBSTRING", "extractSubstring",
          "SUBSTRING_INDEX", "extractUpToDelimiter",
          "LOCATE", "findPosition",
          "LIKE", "matchesPattern",
          "WEIGHT_STRING", "computeWeights");

  private static final int MAX_TEXT_LENGTH = 65_536;
  private static final int MAX_PATTERN_LENGTH = 1024;

  private EngineFunctions() {}

  static String toEngineName(String function) {
    return "MYSQL_" + function;
  }

  public static @Nullable String concatenate(@Nullable Value... values) {
    @Nullable String[] parts = new String[values.length];
    for (int index = 0; index < parts.length; index++) {
      Value value = values[index];
      parts[index] =
          value instanceof ValueBoolean
              ? Integer.toString(value.getInt())
              : value == null ? null : value.getString();
    }
    return Arrays.asList(parts).contains(null) ? null : concatenateWithSeparator("", parts);
  }

  public static @Nullable String concatenateWithSeparator(
      @Nullable String separator, @Nullable String... parts) {
    if (separator == null) {
      return null;
    }
    List<String> present = Arrays.stream(parts).filter(Objects::nonNull).toList();
    checkLength(
        present.stream().mapToLong(part -> (long) part.length() + separator.length()).sum(),
        MAX_TEXT_LENGTH);
    return String.join(separator, present);
  }

  public static @Nullable String replaceAll(
      @Nullable String text, @Nullable String target, @Nullable String replacement) {
    if (text == null || target == null || replacement == null) {
      return null;
    }
    return target.isEmpty() ? text : concatenateWithSeparator(replacement, split(text, target));
  }

  public static @Nullable String extractSubstring(@Nullable String text, @Nullable Long position) {
    return extractSubstring(text, position, Long.MAX_VALUE);
  }

  /** {@code position} counts from 1, or from the end if it is negative. */
  public static @Nullable String extractSubstring(
      @Nullable String text, @Nullable Long position, @Nullable Long length) {
    if (text == null || position == null || length == null) {
      return null;
    }
    int characterCount = text.codePointCount(0, text.length());
    long start = position > 0 ? position - 1 : characterCount + position;
    if (start < 0 || start >= characterCount || length <= 0) {
      return "";
    }
    int offset = text.offsetByCodePoints(0, (int) start);
    return text.substring(
        offset, text.offsetByCodePoints(offset, (int) Math.min(length, characterCount - start)));
  }

  public static @Nullable String extractUpToDelimiter(
      @Nullable String text, @Nullable String delimiter, @Nullable Integer count) {
    if (text == null || delimiter == null || count == null) {
      return null;
    }
    List<String> parts = delimiter.isEmpty() ? List.of() : List.of(split(text, delimiter));
    return String.join(
        delimiter,
        count >= 0
            ? parts.subList(0, Math.min(count, parts.size()))
            : parts.subList(Math.max(parts.size() + count, 0), parts.size()));
  }

  public static @Nullable Integer findPosition(@Nullable Value needle, @Nullable Value haystack) {
    String target = needle == null ? null : needle.getString();
    String text = haystack == null ? null : haystack.getString();
    if (target == null || text == null) {
      return null;
    }
    checkLength(target.length(), MAX_PATTERN_LENGTH);
    if (ignoresCase(needle, haystack)) {
      text = text.toLowerCase(Locale.ROOT);
      target = target.toLowerCase(Locale.ROOT);
    }
    int offset = text.indexOf(target);
    return offset < 0 ? 0 : text.codePointCount(0, offset) + 1;
  }

  /** Returns bytes whose order is that of {@code text} in {@code collation}. */
  public static byte @Nullable [] computeWeights(@Nullable String text, String collation) {
    if (text == null) {
      return null;
    }
    checkLength(text.length(), MAX_TEXT_LENGTH);
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    ByteWriter weights = new ByteWriter();
    getCollator(collation).writeKey(utf8, 0, utf8.length, Integer.MAX_VALUE, weights);
    return weights.toByteArray();
  }

  /**
   * H2's own LIKE backtracks exponentially in the number of wildcards. If {@code collation} is
   * null, the operands' types decide whether case is ignored.
   */
  public static @Nullable Boolean matchesPattern(
      @Nullable Value left, @Nullable Value right, @Nullable String collation) {
    String text = left == null ? null : left.getString();
    String pattern = right == null ? null : right.getString();
    if (text == null || pattern == null) {
      return null;
    }
    checkLength(pattern.length(), MAX_PATTERN_LENGTH);
    if (collation != null) {
      return WildcardSyntax.LIKE.matches(
          pattern, text, getCollator(collation)::foldForLike, (_, _) -> {});
    }
    return (ignoresCase(left, right) ? WildcardSyntax.LIKE_IGNORING_CASE : WildcardSyntax.LIKE)
        .matches(pattern, text);
  }

  private static Collator getCollator(String collation) {
    return Objects.requireNonNull(Collator.find(collation));
  }

  private static boolean ignoresCase(@Nullable Value left, @Nullable Value right) {
    return left instanceof ValueVarcharIgnoreCase || right instanceof ValueVarcharIgnoreCase;
  }

  private static String[] split(String text, String delimiter) {
    checkLength(text.length(), MAX_TEXT_LENGTH);
    checkLength(delimiter.length(), MAX_PATTERN_LENGTH);
    return text.split(Pattern.quote(delimiter), -1);
  }

  private static void checkLength(long length, int limit) {
    if (length > limit) {
      throw new SqlException(
          SqlError.LIMIT_EXCEEDED,
          "A string in the information_schema query exceeds the limit of %d characters"
              .formatted(limit));
    }
  }
}
