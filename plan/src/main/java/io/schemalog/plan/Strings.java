package io.schemalog.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.collation.Collator;
import io.schemalog.catalog.value.CharacterSets;
import io.schemalog.catalog.value.EncodedText;
import io.schemalog.catalog.value.WildcardSyntax;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Operations on character strings in a collation, and on binary strings. */
public final class Strings {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Strings() {}

  /** Returns the range as a string if it is valid UTF-8, and otherwise a copy of its bytes. */
  public static Object decodeIfUtf8(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    return Arrays.equals(text.getBytes(UTF_8), copy) ? text : copy;
  }

  /** Returns whether {@code value} is a character string or a binary string. */
  static boolean isString(Object value) {
    return value instanceof String || value instanceof EncodedText || isBinary(value);
  }

  static boolean isBinary(Object value) {
    return value instanceof byte[] || value instanceof BinaryLiteral;
  }

  /** Compares two values for which {@link #isString} is true. */
  static int compare(Object left, Object right, Collation collation) {
    Collator collator = collation.findCollator();
    if (Collator.CODE_POINT.equals(collator)
        && (isBinary(left) || isBinary(right) || collation.equals(Collation.BINARY))) {
      return Arrays.compareUnsigned(findBytes(left), findBytes(right));
    }
    String first = convertToText(left, collation);
    String second = convertToText(right, collation);
    // Identical strings are equal even in a collation that is not implemented.
    return collator == null && first.equals(second)
        ? 0
        : getCollator(collation).compare(first, second);
  }

  /** Returns the bytes of a string or a binary string, or null for any other value. */
  static byte @Nullable [] findBytes(Object value) {
    return switch (value) {
      case String text -> text.getBytes(UTF_8);
      case byte[] bytes -> bytes;
      case BinaryLiteral literal -> literal.bytes();
      case EncodedText literal -> literal.bytes();
      default -> null;
    };
  }

  /** Returns {@code value} as text in the character set of {@code collation}, if it is any. */
  static @Nullable String findText(Object value, Collation collation) {
    if (value instanceof String || value instanceof EncodedText) {
      String text = value.toString();
      return collation.isUtf8mb4() || CharacterSets.canEncode(text, collation.charset())
          ? text
          : null;
    }
    byte[] bytes = findBytes(value);
    return bytes == null ? null : CharacterSets.decode(bytes, collation.charset());
  }

  /** {@code workConsumer} is told how many characters are compared. */
  static boolean matchesLike(
      Object text, Object pattern, Collation collation, WildcardSyntax.WorkConsumer workConsumer) {
    if (!isString(text) || !isString(pattern) || collation.equals(Collation.BINARY)) {
      throw Refusals.create("LIKE on anything but character strings");
    }
    return WildcardSyntax.LIKE.matches(
        convertToText(pattern, collation),
        convertToText(text, collation),
        getCollator(collation)::foldForLike,
        workConsumer);
  }

  /**
   * Returns the collator that compares {@code value} with other text, or null unless it is a {@link
   * String} that is valid in an implemented text {@code collation}.
   */
  static @Nullable Collator findTextCollator(Object value, Collation collation) {
    return value instanceof String
            && !collation.equals(Collation.BINARY)
            && collation.findCollator() != null
            && findText(value, collation) != null
        ? collation.findCollator()
        : null;
  }

  static String convertToText(Object value, Collation collation) {
    String text = findText(value, collation);
    if (text != null) {
      return text;
    }
    throw isBinary(value)
        ? new SqlException(
            SqlError.CANNOT_CONVERT_STRING,
            "Cannot convert string from binary to " + collation.charset())
        : new SqlException(
            SqlError.ILLEGAL_COLLATION_MIX,
            "Illegal mix of collations: a string has characters that %s cannot represent"
                .formatted(collation.name()));
  }

  private static Collator getCollator(Collation collation) {
    Collator collator = collation.findCollator();
    if (collator == null) {
      throw Refusals.create(
          collation.equals(CollationRules.INTRODUCED)
              ? "comparing two constant strings in a statement with a character set introducer"
              : "comparing strings in the collation " + collation.name());
    }
    return collator;
  }
}
