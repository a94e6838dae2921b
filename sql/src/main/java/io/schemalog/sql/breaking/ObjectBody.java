package io.schemalog.sql.breaking;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The words and symbols of a stored object's body, in lower case and without quotes. Strings count
 * too, since a routine can execute them, and MySQL shows a body without its escapes.
 */
public final class ObjectBody {
  private static final Set<String> INSERT_KEYWORDS =
      Set.of("insert", "replace", "into", "ignore", "low_priority", "high_priority", "delayed");
  private static final Set<String> ROW_KEYWORDS =
      Set.of("values", "value", "select", "table", "with");

  private final List<String> tokens;
  private final Set<String> distinctTokens;

  public ObjectBody(String text) {
    tokens = splitTokens(text);
    distinctTokens = new HashSet<>(tokens);
  }

  public boolean containsName(String name) {
    List<String> parts = splitTokens(name);
    return distinctTokens.containsAll(parts) && Collections.indexOfSubList(tokens, parts) >= 0;
  }

  /** Returns whether a statement may assign the columns of {@code table} by their positions. */
  boolean usesPositions(String table) {
    List<String> name = splitTokens(table);
    boolean assignsRows =
        Stream.of("insert", "replace", "into", "union").anyMatch(tokens::contains);
    for (int index = 0; index + name.size() <= tokens.size(); index++) {
      if (tokens.subList(index, index + name.size()).equals(name)
          && (isInsertWithoutColumns(index, index + name.size())
              || (assignsRows && followsWildcard(index)))) {
        return true;
      }
    }
    return false;
  }

  private boolean isInsertWithoutColumns(int startIndex, int endIndex) {
    int keywordIndex = startIndex - (getToken(startIndex - 1).equals(".") ? 3 : 1);
    int rowIndex = endIndex + (getToken(endIndex).equals("(") ? 1 : 0);
    return INSERT_KEYWORDS.contains(getToken(keywordIndex))
        && ROW_KEYWORDS.contains(getToken(rowIndex))
        && (rowIndex == endIndex || !getToken(rowIndex).equals("value"));
  }

  /** Returns whether the statement selects {@code *}, outside EXISTS, before {@code endIndex}. */
  private boolean followsWildcard(int endIndex) {
    for (int index = endIndex - 1; index >= 0 && !tokens.get(index).equals(";"); index--) {
      if (tokens.get(index).equals("*")
          && Set.of("select", "distinct", "all", ".").contains(getToken(index - 1))) {
        return !getToken(index - 3).equals("exists");
      } else if (tokens.get(index).equals("select")) {
        return false;
      }
    }
    return false;
  }

  private String getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : "";
  }

  private static List<String> splitTokens(String text) {
    List<String> tokens = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (char unit : (text.toLowerCase(Locale.ROOT) + " ").toCharArray()) {
      if (Character.isLetterOrDigit(unit) || unit == '_' || unit == '$' || unit > Byte.MAX_VALUE) {
        word.append(unit);
        continue;
      }
      if (!word.isEmpty()) {
        tokens.add(word.toString());
        word.setLength(0);
      }
      if (!Character.isWhitespace(unit) && "`\"'".indexOf(unit) < 0) {
        tokens.add(String.valueOf(unit));
      }
    }
    return tokens;
  }
}
