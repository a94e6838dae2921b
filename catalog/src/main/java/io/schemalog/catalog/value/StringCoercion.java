package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TypeKind;
import java.util.Arrays;
import java.util.HexFormat;

/** Coercion to character and binary strings. Text is held as Unicode whatever its character set. */
final class StringCoercion {

  private StringCoercion() {}

  static String toText(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    String text = decode(value, target);
    Collation collation = requireNonNull(type.collation());
    if (!collation.isUtf8mb4() && !CharacterSets.canEncode(text, collation.charset())) {
      throw target.createIncorrectValueError(SqlError.INCORRECT_VALUE, "string", text);
    }
    if (type.kind() == TypeKind.CHAR) {
      text = ValueText.stripTrailingSpaces(text);
    }
    long excess = countExcess(text, type);
    if (excess <= 0) {
      return text;
    }
    if (excess > text.length() || !text.substring(text.length() - (int) excess).matches("\\s*")) {
      throw target.createTooLongError();
    }
    return text.substring(0, text.length() - (int) excess);
  }

  static byte[] toBytes(Object value, CoercionTarget target) {
    ColumnType type = target.type();
    byte[] bytes = getBytes(value);
    if (bytes.length > type.maxByteLength()) {
      throw target.createTooLongError();
    }
    return type.kind() == TypeKind.BINARY ? Arrays.copyOf(bytes, type.length()) : bytes;
  }

  static byte[] getBytes(Object value) {
    return value instanceof byte[] bytes ? bytes : ValueText.format(value).getBytes(UTF_8);
  }

  /** Returns {@code value} as text. A binary string is read in the column's character set. */
  private static String decode(Object value, CoercionTarget target) {
    if (!(value instanceof byte[] bytes)) {
      return ValueText.format(value);
    }
    String text = CharacterSets.decode(bytes, requireNonNull(target.type().collation()).charset());
    if (text == null) {
      String prefix =
          HexFormat.of()
              .withPrefix("\\x")
              .withUpperCase()
              .formatHex(bytes, 0, Math.min(bytes.length, 16));
      throw target.createIncorrectValueError(SqlError.INCORRECT_VALUE, "string", prefix);
    }
    return text;
  }

  /**
   * Returns how many trailing whitespace characters {@code text} would have to lose to fit {@code
   * type}.
   */
  private static long countExcess(String text, ColumnType type) {
    if (!type.kind().isLargeObject()) {
      return text.length() <= type.length()
          ? 0
          : text.codePointCount(0, text.length()) - type.length();
    }
    if (text.length() * 4L <= type.maxByteLength()) {
      return 0;
    }
    String charset = requireNonNull(type.collation()).charset();
    return Math.ceilDiv(
        CharacterSets.encode(text, charset).length - type.maxByteLength(),
        CharacterSets.encode(" ", charset).length);
  }
}
