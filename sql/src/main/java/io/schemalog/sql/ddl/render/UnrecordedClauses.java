package io.schemalog.sql.ddl.render;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Copies what no definition has, such as {@code USING BTREE} or partitions, from MySQL's {@code
 * SHOW CREATE TABLE} into generated DDL. Its maps have the SQL by the names of {@link
 * DefinitionParts}.
 */
public final class UnrecordedClauses {
  private static final List<String[]> ELEMENT_CLAUSES =
      Stream.of(
              "USING BTREE",
              "USING HASH",
              "STORAGE DISK",
              "STORAGE MEMORY",
              "COLUMN_FORMAT FIXED",
              "COLUMN_FORMAT DYNAMIC",
              "NOT SECONDARY",
              "ON DELETE RESTRICT",
              "ON UPDATE RESTRICT",
              "ON DELETE SET DEFAULT",
              "ON UPDATE SET DEFAULT")
          .map(clause -> clause.split(" "))
          .toList();

  /** A {@code part} of a statement, which takes more clauses at {@code endOffset}. */
  private record Element(String part, String unrecordedSql, int endOffset) {}

  private UnrecordedClauses() {}

  public static Map<String, String> readClauses(String shownSql) {
    Map<String, String> clauses = new HashMap<>();
    listElements(shownSql).forEach(element -> clauses.put(element.part(), element.unrecordedSql()));
    clauses.values().removeIf(String::isEmpty);
    return clauses;
  }

  /** Adds {@code clauses} to the parts that the generated {@code statement} defines. */
  public static String addClauses(String statement, Map<String, String> clauses) {
    StringBuilder sql = new StringBuilder(statement);
    for (Element element :
        clauses.isEmpty() ? List.<Element>of() : listElements(statement).reversed()) {
      if (!clauses.getOrDefault(element.part(), "").isEmpty()) {
        sql.insert(element.endOffset(), " " + clauses.get(element.part()));
      }
    }
    return sql.toString();
  }

  /**
   * Returns whether {@code tableOptions} need a privilege that rollouts do not require, to be used
   * or checked.
   */
  public static boolean needsPrivilege(String tableOptions) {
    TokenCursor cursor = new TokenCursor(tableOptions);
    while (!cursor.isAtEnd() && !cursor.isAt("UNION", "=") && !cursor.isAt("DIRECTORY", "=")) {
      if (cursor.readToken().matches("TABLESPACE")) {
        cursor.accept("=");
        if (!cursor.readToken().value().startsWith("innodb_")) {
          return true;
        }
      }
    }
    return !cursor.isAtEnd();
  }

  private static List<Element> listElements(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    if (cursor.accept("ALTER", "TABLE")) {
      cursor.readTableName();
      return cursor.readList(() -> readElement(cursor));
    } else if (!cursor.accept("CREATE", "TABLE")) {
      return List.of();
    }
    cursor.readTableName();
    List<Element> elements =
        new ArrayList<>(cursor.readParenthesizedList(() -> readElement(cursor)));
    elements.add(new Element(DefinitionParts.WHOLE_TABLE, readTableOptions(cursor), sql.length()));
    return elements;
  }

  private static Element readElement(TokenCursor cursor) {
    String part = readPartName(cursor);
    List<Token> unrecorded = new ArrayList<>();
    int endOffset = 0;
    boolean isInPosition = false;
    while (!cursor.isAtEnd() && !cursor.isAtAny(",", ")")) {
      isInPosition |= cursor.isAtAny("FIRST", "AFTER");
      unrecorded.addAll(peekClause(cursor));
      Token last = cursor.readTerm().getLast();
      endOffset = isInPosition ? endOffset : last.end();
    }
    return new Element(part, cursor.formatTokens(unrecorded), endOffset);
  }

  /** Returns the tokens of the clause that starts at {@code cursor}, or none. */
  static List<Token> peekClause(TokenCursor cursor) {
    int tokenCount =
        ELEMENT_CLAUSES.stream().filter(cursor::isAt).mapToInt(words -> words.length).sum();
    int valueDistance = cursor.peekToken(1).matches("=") ? 2 : 1;
    if (cursor.isAtAny("KEY_BLOCK_SIZE", "ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE")
        && List.of(Token.Kind.NUMBER, Token.Kind.STRING)
            .contains(cursor.peekToken(valueDistance).kind())) {
      tokenCount = valueDistance + 1;
    }
    return IntStream.range(0, tokenCount).mapToObj(cursor::peekToken).toList();
  }

  /** Returns the empty string for a clause that defines no column, index or foreign key. */
  private static String readPartName(TokenCursor cursor) {
    if (cursor.accept("CHANGE", "COLUMN")) {
      cursor.readIdentifier();
    } else if (cursor.accept("ADD")) {
      cursor.accept("COLUMN");
    }
    cursor.acceptAny("UNIQUE", "FULLTEXT", "SPATIAL");
    if (cursor.accept("PRIMARY", "KEY")) {
      return "index PRIMARY";
    } else if (cursor.accept("KEY")) {
      return "index " + cursor.readIdentifier();
    } else if (cursor.accept("CONSTRAINT")) {
      String name = cursor.readIdentifier();
      return cursor.isAt("FOREIGN") ? "foreign key " + name : "";
    }
    return cursor.isAt(Token.Kind.QUOTED_IDENTIFIER) ? "column " + cursor.readIdentifier() : "";
  }

  /** Reads the end of a CREATE TABLE, and returns the options that no definition has. */
  static String readTableOptions(TokenCursor cursor) {
    List<Token> unrecorded = new ArrayList<>();
    while (!cursor.isAtEnd() && !cursor.isAtAny("AS", "SELECT", "IGNORE", "REPLACE", "START")) {
      if (cursor.isAt("=", "DEFAULT") || cursor.isAt("ROW_FORMAT", "DEFAULT")) {
        unrecorded.addAll(List.of(cursor.readToken(), cursor.readToken()));
      } else if (!skipRecordedOption(cursor) && !cursor.accept(",")) {
        unrecorded.addAll(cursor.readTerm());
      }
    }
    return cursor.formatTokens(unrecorded);
  }

  private static boolean skipRecordedOption(TokenCursor cursor) {
    int startIndex = cursor.getIndex();
    cursor.accept("DEFAULT");
    if (cursor.acceptCharacterSetKeyword()
        || cursor.acceptAny("COLLATE", "ENGINE", "AUTO_INCREMENT", "COMMENT")) {
      cursor.accept("=");
      cursor.readToken();
      return true;
    }
    cursor.rewindTo(startIndex);
    return false;
  }
}
