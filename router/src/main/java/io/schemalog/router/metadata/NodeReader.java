package io.schemalog.router.metadata;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.Refusals;
import io.schemalog.router.metadata.Node.Kind;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Groups a query's tokens into {@link Node}s. It accepts a closed set of keywords and operators,
 * none of which writes or recurses, and takes every other word for a name.
 */
final class NodeReader {
  /** H2's planning time doubles with each nested query, so a deeper one would only time out. */
  private static final int MAX_QUERY_DEPTH = 10;

  private static final int MAX_NESTING_DEPTH = 32;

  private static final Set<String> KEYWORDS =
      Set.of(
          """
          SELECT DISTINCT ALL FROM DUAL WHERE GROUP BY HAVING ORDER ASC DESC LIMIT OFFSET UNION AS
          JOIN INNER LEFT RIGHT OUTER CROSS ON USING AND OR NOT IS NULL TRUE FALSE IN BETWEEN EXISTS
          WHEN THEN ELSE LIKE SEPARATOR BINARY UNSIGNED INTEGER CHAR\
          """
              .split("\\s+"));

  /** Each operator with its spelling for H2, longer ones before their prefixes. */
  private static final List<Map.Entry<String, String>> OPERATORS =
      List.of(
          Map.entry("<=>", "IS NOT DISTINCT FROM"),
          Map.entry("<>", "<>"),
          Map.entry("!=", "<>"),
          Map.entry("<=", "<="),
          Map.entry(">=", ">="),
          Map.entry("&&", "AND"));

  private static final String SINGLE_CHARACTER_OPERATORS = "=<>+-*%,";

  private final String sql;
  private final TokenCursor cursor;
  private int parameterCount;
  private int nestingDepth;

  NodeReader(String sql) {
    this.sql = sql;
    this.cursor = new TokenCursor(sql);
  }

  static SqlException createRefusal(String feature) {
    return Refusals.create(feature + " in an information_schema query");
  }

  List<Node> readQuery() {
    List<Node> nodes = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      nodes.add(readNode());
    }
    if (countQueryDepth(nodes) - 1 > MAX_QUERY_DEPTH) {
      throw createNestingError();
    }
    return nodes;
  }

  private static int countQueryDepth(List<Node> nodes) {
    int depth = 0;
    boolean isQuery = false;
    for (Node node : nodes) {
      depth = Math.max(depth, countQueryDepth(node.children()));
      isQuery |= node.isKeyword("SELECT") || node.isKeyword("UNION");
    }
    return isQuery ? depth + 1 : depth;
  }

  private static SqlException createNestingError() {
    return new SqlException(
        SqlError.LIMIT_EXCEEDED,
        "An information_schema query can nest %d expressions and %d subqueries"
            .formatted(MAX_NESTING_DEPTH, MAX_QUERY_DEPTH));
  }

  int getParameterCount() {
    return parameterCount;
  }

  /** Represents {@code x COLLATE name} as a call with those two children. */
  private Node readNode() {
    Node node = readPrimary();
    if (!cursor.accept("COLLATE")) {
      return node;
    }
    Token name = cursor.readToken();
    List<Node> children = List.of(node, createLeaf(Kind.STRING, name.value(), name));
    return new Node(Kind.CALL, "COLLATE", children, node.start(), name.end());
  }

  private Node readPrimary() {
    Token token = cursor.readToken();
    return switch (token.kind()) {
      case WORD -> readWord(token);
      case QUOTED_IDENTIFIER -> readName(token);
      case STRING -> createLeaf(Kind.STRING, token.value(), token);
      case NUMBER -> readNumber(token);
      case SYMBOL -> readSymbol(token);
      case HEX_DIGITS, BINARY_DIGITS, END -> throw createRefusal("a binary literal");
    };
  }

  /** An exponent would make H2 compute with a number of that many digits. */
  private Node readNumber(Token token) {
    if (!token.value().matches("[\\d.]{1,65}")) {
      throw createRefusal("the number " + token.value());
    }
    return createLeaf(Kind.NUMBER, token.value(), token);
  }

  private Node readWord(Token token) {
    String word = token.value().toUpperCase(Locale.ROOT);
    if (word.equals("SELECT")
        && sql.substring(token.end(), cursor.peekToken(0).start())
            .stripLeading()
            .startsWith("/*+")) {
      throw createRefusal("an optimizer hint");
    }
    if (word.equals("CASE")) {
      return readEnclosed(Kind.CASE, word, token, "END");
    }
    if (word.matches("_UTF8(MB[34])?") && cursor.isAt(Token.Kind.STRING)) {
      return createLeaf(Kind.STRING, cursor.readString(), token);
    }
    boolean isKeyword = KEYWORDS.contains(word);
    if ((!isKeyword || word.equals("LEFT") || word.equals("RIGHT")) && cursor.accept("(")) {
      return readEnclosed(Kind.CALL, word, token, ")");
    }
    if (isKeyword) {
      return createLeaf(Kind.KEYWORD, word, token);
    }
    if ((ReservedWords.isReserved(word) || word.equals("ESCAPE")) && !cursor.isAt(".")) {
      throw createRefusal(word);
    }
    return readName(token);
  }

  private Node readName(Token first) {
    List<Node> qualifiers = new ArrayList<>();
    Token last = first;
    while (cursor.accept(".")) {
      qualifiers.add(createLeaf(Kind.NAME, last.value(), last));
      last = cursor.readToken();
    }
    // H2 would take a quoted name before a parenthesis for a function.
    if (cursor.isAt("(")) {
      throw createRefusal("the function " + last.value());
    }
    return new Node(Kind.NAME, last.value(), qualifiers, first.start(), last.end());
  }

  private Node readSymbol(Token token) {
    if (token.matches("(")) {
      return readEnclosed(Kind.GROUP, "", token, ")");
    }
    if (token.matches("?")) {
      return createLeaf(Kind.PARAMETER, Integer.toString(parameterCount++), token);
    }
    for (Map.Entry<String, String> operator : OPERATORS) {
      if (sql.startsWith(operator.getKey(), token.start())) {
        for (int index = 1; index < operator.getKey().length(); index++) {
          cursor.readToken();
        }
        return createLeaf(Kind.KEYWORD, operator.getValue(), token);
      }
    }
    if (!SINGLE_CHARACTER_OPERATORS.contains(token.value())) {
      throw createRefusal("'" + token.value() + "'");
    }
    return createLeaf(Kind.KEYWORD, token.value(), token);
  }

  private Node readEnclosed(Kind kind, String text, Token first, String terminator) {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw createNestingError();
    }
    List<Node> children = new ArrayList<>();
    while (!cursor.accept(terminator)) {
      children.add(readNode());
    }
    nestingDepth--;
    return new Node(kind, text, children, first.start(), cursor.peekToken(-1).end());
  }

  private Node createLeaf(Kind kind, String text, Token first) {
    return new Node(kind, text, List.of(), first.start(), cursor.peekToken(-1).end());
  }
}
