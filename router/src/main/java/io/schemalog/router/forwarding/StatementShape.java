package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.server.CharacterSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text with placeholders instead of its plain integers and strings.
 *
 * @param text has one character for each byte
 * @param arguments the values of those literals, as the parser reads them
 */
public record StatementShape(String text, Object[] arguments) {
  private static final int MAX_DIGIT_COUNT = 18;

  /**
   * Returns null if {@code sql} has a comment, a placeholder, a variable, or anything whose reading
   * depends on {@code sql_mode}.
   */
  public static @Nullable StatementShape extract(byte[] sql, CharacterSet characterSet) {
    byte[] shape = new byte[sql.length];
    int length = 0;
    List<Object> arguments = new ArrayList<>();
    for (int start = 0, end; start < sql.length; start = end) {
      byte first = sql[start];
      end = start + 1;
      Object value = null;
      if (isWordByte(first)) {
        while (end < sql.length && isWordByte(sql[end])) {
          end++;
        }
        value = readInteger(sql, start, end);
      } else if (first == '\'' || first == '`') {
        while (end < sql.length && sql[end] != first && sql[end] != '\\') {
          end++;
        }
        if (end == sql.length || sql[end++] != first || (end < sql.length && sql[end] == first)) {
          return null;
        }
        // A word directly before a string is its prefix, as in x'0a'.
        if (first == '\'' && (start == 0 || !isWordByte(sql[start - 1]))) {
          value = characterSet.decodeLeniently(sql, start + 1, end - start - 2);
        }
      } else if (isUnsupported(first, end < sql.length ? sql[end] : 0)) {
        return null;
      }
      if (value == null) {
        System.arraycopy(sql, start, shape, length, end - start);
        length += end - start;
      } else {
        arguments.add(value);
        shape[length++] = '?';
      }
    }
    return new StatementShape(new String(shape, 0, length, ISO_8859_1), arguments.toArray());
  }

  /** Includes the dot, so that no part of a decimal or of a qualified name is an integer. */
  private static boolean isWordByte(byte value) {
    return value < 0
        || (value >= 'a' && value <= 'z')
        || (value >= 'A' && value <= 'Z')
        || (value >= '0' && value <= '9')
        || value == '_'
        || value == '$'
        || value == '.';
  }

  private static boolean isUnsupported(byte value, byte next) {
    return switch (value) {
      case '"', '\\', '?', '@', '#' -> true;
      case '/' -> next == '*';
      case '-' -> next == '-';
      default -> false;
    };
  }

  private static @Nullable Long readInteger(byte[] sql, int start, int end) {
    boolean mayBeExponent =
        start > 1
            && (sql[start - 2] | 0x20) == 'e'
            && (sql[start - 1] == '+' || sql[start - 1] == '-');
    if (end - start > MAX_DIGIT_COUNT || mayBeExponent) {
      return null;
    }
    long value = 0;
    for (int index = start; index < end; index++) {
      if (sql[index] < '0' || sql[index] > '9') {
        return null;
      }
      value = value * 10 + (sql[index] - '0');
    }
    return value;
  }
}
