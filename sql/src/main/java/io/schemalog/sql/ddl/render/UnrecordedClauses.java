package io.schemalog.sql.ddl.render;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies what no definition has, such as {@code USING BTREE} or partitions, from MySQL's {@code
 * SHOW CREATE TABLE} into generated DDL. Its maps have the SQL by the names of {@link
 * DefinitionParts}.
 */
public final class UnrecordedClauses {
  /** A clause of {@code tokenCount} tokens. */
  private record Form(int tokenCount, List<String> firstWords) {}

  private static final List<Form> ELEMENT_CLAUSES =
      List.of(
          new Form(2, List.of("USING")),
          new Form(2, List.of("STORAGE")),
          new Form(2, List.of("COLUMN_FORMAT")),
          new Form(2, List.of("NOT", "SECONDARY")),
          new Form(2, List.of("ENGINE_ATTRIBUTE")),
          new Form(2, List.of("SECONDARY_ENGINE_ATTRIBUTE")),
          new Form(3, List.of("KEY_BLOCK_SIZE")),
          new Form(3, List.of("ON", "DELETE", "RESTRICT")),
          new Form(3, List.of("ON", "UPDATE", "RESTRICT")),
          new Form(4, List.of("ON", "DELETE", "SET", "DEFAULT")),
          new Form(4, List.of("ON", "UPDATE", "SET", "DEFAULT")));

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
      if (clauses.containsKey(element.part())) {
        sql.insert(element.endOffset(), " " + clauses.get(element.part()));
      }
    }
    return sql.toString();
  }

  /**
   * Returns whether {@code tableOptions} need a privilege that rollouts do not require, to be used
   * or checked.
   */
  static boolean needsPrivilege(String tableOptions) {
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
      for (Form form : ELEMENT_CLAUSES) {
        if (cursor.isAt(form.firstWords().toArray(String[]::new))) {
          for (int distance = 0; distance < form.tokenCount(); distance++) {
            unrecorded.add(cursor.peekToken(distance));
          }
        }
      }
      Token last = cursor.readTerm().getLast();
      endOffset = isInPosition ? endOffset : last.end();
    }
    return new Element(part, cursor.formatTokens(unrecorded), endOffset);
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

  private static String readTableOptions(TokenCursor cursor) {
    List<Token> unrecorded = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      if (cursor.accept("DEFAULT", "CHARSET", "=")
          || cursor.accept("COLLATE", "=")
          || cursor.accept("ENGINE", "=")
          || cursor.accept("AUTO_INCREMENT", "=")
          || cursor.accept("COMMENT", "=")) {
        cursor.readToken();
      } else {
        unrecorded.addAll(cursor.readTerm());
      }
    }
    return cursor.formatTokens(unrecorded);
  }
}
