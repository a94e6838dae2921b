package io.schemalog.acceptance.limits;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The errors that a valid statement may get: those in the tables of limits and of errors. */
final class DocumentedErrors {
  private static final Set<Integer> NUMBERS = new TreeSet<>();

  static {
    addNumbers("limits.md", "(?<![\\d,])\\b([139]\\d{3})\\b(?=[^|]*\\|$)");
    addNumbers("sql.md", "^\\| (\\d{4}) \\| `\\w{5}` \\|");
    // A limit has this number too, but otherwise it means that the statement is not valid.
    NUMBERS.remove(1064);
  }

  private DocumentedErrors() {}

  static boolean contains(SQLException error) {
    return NUMBERS.contains(error.getErrorCode());
  }

  private static void addNumbers(String page, String regex) {
    try {
      for (String line :
          Files.readAllLines(Path.of(System.getProperty("schemalog.home"), "docs", page))) {
        Pattern.compile(regex)
            .matcher(line)
            .results()
            .forEach(match -> NUMBERS.add(Integer.parseInt(match.group(1))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
