package io.schemalog.catalog.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Validates JSON text and rewrites it as MySQL prints it: members ordered by key length and then
 * bytes, the last of duplicate keys kept, and one space after each comma and colon. Arrays are
 * written as they are read, so that memory does not grow with the number of elements.
 */
final class JsonNormalizer {
  private static final int MAX_DEPTH = 100;

  /** A document is normalized in one step, which must end well within an election timeout. */
  private static final int MAX_VALUE_COUNT = 500_000;

  private static final int MAX_BUFFERED_MEMBERS = 100_000;
  private static final int MAX_INTEGER_LENGTH = 20;
  private static final String ESCAPE_LETTERS = "\"\\bfnrt/";
  private static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t/";
  private static final Pattern SCALAR =
      Pattern.compile("true|false|null|(-?(?:0|[1-9]\\d*+))((?:\\.\\d++)?(?:[eE][+-]?\\d++)?)");
  private static final Pattern HEX_DIGITS = Pattern.compile("\\p{XDigit}{4}");
  private static final Comparator<byte[]> KEY_ORDER =
      Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned);

  private final String text;
  private final CoercionTarget target;
  private final Matcher scalarMatcher;
  private final StringBuilder output = new StringBuilder();
  private int offset;
  private int valueCount;
  private int bufferedMemberCount;

  private JsonNormalizer(String text, CoercionTarget target) {
    this.text = text;
    this.target = target;
    this.scalarMatcher = SCALAR.matcher(text);
  }

  static String normalize(Object value, CoercionTarget target) {
    if (value instanceof byte[]) {
      throw target.createError(
          SqlError.INVALID_JSON_CHARSET, "Cannot create a JSON value from a binary string");
    }
    if (!(value instanceof String text)) {
      throw target.createError(SqlError.INVALID_JSON_TEXT, "Invalid JSON text: not a string");
    }
    JsonNormalizer normalizer = new JsonNormalizer(text, target);
    normalizer.copyValue(0);
    normalizer.skipWhitespace();
    if (normalizer.offset < text.length()) {
      throw normalizer.createError("the end of the document");
    }
    return normalizer.output.toString();
  }

  private void copyValue(int depth) {
    if (++valueCount > MAX_VALUE_COUNT) {
      throw target.createError(
          SqlError.LIMIT_EXCEEDED, "JSON has more than " + MAX_VALUE_COUNT + " values");
    }
    if (accept('"')) {
      output.append(quote(readString()));
    } else if (accept('[')) {
      copyArray(checkDepth(depth + 1));
    } else if (accept('{')) {
      copyObject(checkDepth(depth + 1));
    } else {
      output.append(readScalar());
    }
  }

  private int checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw target.createError(SqlError.JSON_TOO_DEEP, "JSON is nested deeper than " + MAX_DEPTH);
    }
    return depth;
  }

  private void copyArray(int depth) {
    output.append('[');
    if (!accept(']')) {
      copyValue(depth);
      while (accept(',')) {
        output.append(", ");
        copyValue(depth);
      }
      expect(']');
    }
    output.append(']');
  }

  /** Members are buffered until the object ends, because they must be sorted. */
  private void copyObject(int depth) {
    int outerMemberCount = bufferedMemberCount;
    int start = output.length();
    Map<byte[], String> members = new TreeMap<>(KEY_ORDER);
    if (!accept('}')) {
      do {
        if (++bufferedMemberCount > MAX_BUFFERED_MEMBERS) {
          throw target.createError(
              SqlError.LIMIT_EXCEEDED,
              "A JSON object and those around it have over " + MAX_BUFFERED_MEMBERS + " members");
        }
        expect('"');
        String key = readString();
        expect(':');
        output.append(quote(key)).append(": ");
        copyValue(depth);
        members.put(key.getBytes(UTF_8), output.substring(start));
        output.setLength(start);
      } while (accept(','));
      expect('}');
    }
    output.append('{').append(String.join(", ", members.values())).append('}');
    bufferedMemberCount = outerMemberCount;
  }

  private String readScalar() {
    Matcher matcher = scalarMatcher.region(offset, text.length());
    if (!matcher.lookingAt()) {
      throw createError("a value");
    }
    offset = matcher.end();
    String token = matcher.group();
    if (matcher.group(1) == null) {
      return token;
    }
    if (matcher.group(2).isEmpty() && token.length() <= MAX_INTEGER_LENGTH) {
      BigInteger integer = new BigInteger(token);
      if (integer.bitLength() <= (integer.signum() < 0 ? Long.SIZE - 1 : Long.SIZE)) {
        return integer.toString();
      }
    }
    double number = Double.parseDouble(token);
    if (Double.isInfinite(number)) {
      throw createError("a number in the range of DOUBLE");
    }
    String formatted = ValueText.format(number);
    return formatted.contains(".") || formatted.contains("e") ? formatted : formatted + ".0";
  }

  /** Reads the rest of a string whose opening quote is consumed. */
  private String readString() {
    StringBuilder content = new StringBuilder();
    for (char next = readCharacter(); next != '"'; next = readCharacter()) {
      content.append(next == '\\' ? readEscape() : next);
    }
    if (content.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw createError("a complete surrogate pair");
    }
    return content.toString();
  }

  private char readEscape() {
    char letter = readCharacter();
    if (letter == 'u' && HEX_DIGITS.matcher(text).region(offset, text.length()).lookingAt()) {
      offset += 4;
      return (char) HexFormat.fromHexDigits(text, offset - 4, offset);
    }
    int index = ESCAPE_LETTERS.indexOf(letter);
    if (index < 0) {
      throw createError("an escape sequence");
    }
    return ESCAPED_CHARACTERS.charAt(index);
  }

  private char readCharacter() {
    if (offset >= text.length() || text.charAt(offset) < ' ') {
      throw createError("a closing quotation mark");
    }
    return text.charAt(offset++);
  }

  private static String quote(String content) {
    StringBuilder quoted = new StringBuilder("\"");
    for (int index = 0; index < content.length(); index++) {
      char next = content.charAt(index);
      int escape = next == '/' ? -1 : ESCAPED_CHARACTERS.indexOf(next);
      if (escape >= 0) {
        quoted.append('\\').append(ESCAPE_LETTERS.charAt(escape));
      } else if (next < ' ') {
        quoted.append("\\u").append(HexFormat.of().toHexDigits(next));
      } else {
        quoted.append(next);
      }
    }
    return quoted.append('"').toString();
  }

  private void expect(char expected) {
    if (!accept(expected)) {
      throw createError("'" + expected + "'");
    }
  }

  private boolean accept(char expected) {
    skipWhitespace();
    boolean matches = offset < text.length() && text.charAt(offset) == expected;
    offset += matches ? 1 : 0;
    return matches;
  }

  private void skipWhitespace() {
    while (offset < text.length() && " \t\r\n".indexOf(text.charAt(offset)) >= 0) {
      offset++;
    }
  }

  private SqlException createError(String expected) {
    return target.createError(
        SqlError.INVALID_JSON_TEXT,
        "Invalid JSON text: expected " + expected + " at position " + offset);
  }
}
