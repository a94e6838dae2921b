package io.schemalog.cli.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Recognizes the statements of triggers and stored functions, which the general query log shows as
 * if the client had sent them.
 */
final class ProgramStatements {
  /** A longer statement is a client's. */
  private static final int MAX_STATEMENT_BYTES = 1 << 16;

  /**
   * The text before each semicolon, reversed, since a keyword such as THEN may precede a statement.
   */
  private final NavigableSet<String> reversedParts = new TreeSet<>();

  ProgramStatements(Stream<String> bodies) {
    bodies
        .flatMap(body -> Stream.of(body.split(";", -1)))
        .map(ProgramStatements::reverseText)
        .forEach(reversedParts::add);
  }

  boolean contains(byte[] sql) {
    if (reversedParts.isEmpty() || sql.length > MAX_STATEMENT_BYTES) {
      return false;
    }
    String text = new String(sql, UTF_8);
    String reversed = reverseText(text.substring(text.lastIndexOf(';') + 1));
    String part = reversedParts.ceiling(reversed);
    return !reversed.isEmpty() && part != null && part.startsWith(reversed);
  }

  /** Omits whitespace, and the escapes that {@code information_schema} drops from a body. */
  private static String reverseText(String text) {
    StringBuilder reversed = new StringBuilder(text.length());
    for (int index = text.length() - 1; index >= 0; index--) {
      char unit = text.charAt(index);
      if (unit > ' ' && unit != '\'' && unit != '\\') {
        reversed.append(unit);
      }
    }
    return reversed.toString();
  }
}
