package io.schemalog.protocol.stream;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * Selects tables by name. In a glob, {@code *} matches any sequence of characters and {@code ?} any
 * one character. Matching is case-sensitive, as table names are.
 */
public record TableFilter(List<String> globs) {
  public static final int MAX_GLOB_COUNT = 10_000;
  public static final int MAX_GLOB_LENGTH = 256;
  public static final TableFilter ALL = new TableFilter(List.of("*"));

  public TableFilter {
    if (globs.isEmpty() || globs.size() > MAX_GLOB_COUNT) {
      throw new IllegalArgumentException(
          "a table filter needs 1 to " + MAX_GLOB_COUNT + " globs, found " + globs.size());
    }
    for (String glob : globs) {
      if (glob.isEmpty() || glob.length() > MAX_GLOB_LENGTH) {
        throw new IllegalArgumentException(
            "a table glob needs 1 to " + MAX_GLOB_LENGTH + " characters, found '" + glob + "'");
      }
    }
    globs = List.copyOf(globs);
  }

  public boolean matches(String table) {
    for (String glob : globs) {
      if (matchesGlob(glob, table)) {
        return true;
      }
    }
    return false;
  }

  /** Backtracks only to the last star, so the cost is quadratic at worst, unlike a regex's. */
  private static boolean matchesGlob(String glob, String name) {
    int globIndex = 0;
    int nameIndex = 0;
    int starIndex = -1;
    int starEnd = 0;
    while (nameIndex < name.length()) {
      int symbol = globIndex < glob.length() ? glob.charAt(globIndex) : -1;
      if (symbol == '*') {
        starIndex = globIndex++;
        starEnd = nameIndex;
        if (globIndex == glob.length()) {
          return true;
        }
      } else if (symbol == '?' || symbol == name.charAt(nameIndex)) {
        globIndex++;
        nameIndex++;
      } else if (starIndex >= 0) {
        globIndex = starIndex + 1;
        nameIndex = ++starEnd;
      } else {
        return false;
      }
    }
    while (globIndex < glob.length() && glob.charAt(globIndex) == '*') {
      globIndex++;
    }
    return globIndex == glob.length();
  }

  void encode(ByteWriter writer) {
    writer.writeList(globs, (glob, output) -> output.writeString(glob));
  }

  static TableFilter decode(ByteReader reader) {
    return new TableFilter(reader.readList(ByteReader::readString));
  }
}
