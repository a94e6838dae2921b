package io.schemalog.sql.parser;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Finds the tokens of any statement that name a database. The first of two parts is a database
 * where a table or routine is expected, and a table in an expression. Where neither is evident it
 * counts as a database, so that replacing it can cause an error and never another result.
 */
public final class DatabaseReferences {
  private static final Set<String> TABLE_SHOWS =
      Set.of("COLUMNS", "FIELDS", "INDEX", "INDEXES", "KEYS");

  /** What a database's name belongs to. */
  public enum Role {
    /** It stands alone, as in {@code SHOW TABLES FROM name}. */
    DATABASE,
    /** It qualifies a table or routine. */
    OBJECT,
    /** It is the first of three parts. */
    COLUMN
  }

  /** {@code index} is that of the token with the database's name. */
  public record Reference(int index, Role role) {}

  /** The statement, or one pair of parentheses. */
  private static final class Scope {
    boolean expectsTable;
    boolean isQuery;

    /** Whether a comma is followed by a table. */
    boolean isInTableList;
  }

  private final List<Token> tokens;
  private final List<Reference> references = new ArrayList<>();
  private final Deque<Scope> outerScopes = new ArrayDeque<>();
  private Scope scope = new Scope();
  private boolean isDefinition;

  private DatabaseReferences(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns the tokens of {@code sql}, without the last one of kind {@code END}. */
  public static List<Token> readTokens(String sql, SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(sql);
    List<Token> tokens = new ArrayList<>();
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      tokens.add(token);
    }
    return tokens;
  }

  public static List<Reference> find(List<Token> tokens) {
    DatabaseReferences finder = new DatabaseReferences(tokens);
    finder.scanStatement();
    return finder.references;
  }

  /** Returns {@code ddl} with its tables of {@code database} unqualified. */
  public static String removeQualifiers(String ddl, String database) {
    List<Token> tokens = readTokens(ddl, SqlDialect.DEFAULT);
    StringBuilder text = new StringBuilder(ddl);
    for (Reference reference : find(tokens).reversed()) {
      Token name = tokens.get(reference.index);
      if (reference.role != Role.DATABASE && name.value().equals(database)) {
        // After a dot, a reserved word needs no quotes.
        Token table = tokens.get(reference.index + 2);
        text.replace(name.start(), table.end(), "`" + table.value().replace("`", "``") + "`");
      }
    }
    return text.toString();
  }

  private void scanStatement() {
    scope.expectsTable = true;
    scope.isQuery = true;
    isDefinition = matches(0, "CREATE") || matches(0, "ALTER");
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (matches(index - 1, ".") || matches(index - 1, "@")) {
        continue;
      }
      if (isName(index) && matches(index + 1, ".") && isName(index + 2)) {
        if (matches(index + 3, ".")) {
          references.add(new Reference(index, Role.COLUMN));
        } else if (scope.expectsTable
            || matches(index + 3, "(")
            || matches(index - 1, "REFERENCES")
            || (isDefinition && matches(index - 1, "LIKE") && matches(index - 2, "("))) {
          references.add(new Reference(index, Role.OBJECT));
        }
      } else if (token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.SYMBOL) {
        scanKeyword(index, token.value().toUpperCase(Locale.ROOT));
      }
    }
    if (matches(0, "SHOW")) {
      scanShow();
    }
  }

  private void scanKeyword(int index, String keyword) {
    switch (keyword) {
      case "(" -> {
        boolean nestsTables = scope.expectsTable && scope.isInTableList && !isNameEnd(index - 1);
        outerScopes.push(scope);
        scope = new Scope();
        setTableList(nestsTables);
      }
      case ")" -> scope = outerScopes.isEmpty() ? scope : outerScopes.pop();
      case "," -> scope.expectsTable |= scope.isInTableList;
      case "SELECT" -> {
        isDefinition = false;
        scope.isQuery = true;
        setTableList(false);
      }
      case "WHERE", "SET", "HAVING", "VALUES", "BY" -> {
        // An index hint can be FOR ORDER BY, and a definition has clauses in any order.
        if (!isDefinition && !(keyword.equals("BY") && matches(index - 2, "FOR"))) {
          setTableList(false);
        }
      }
      case "ON" -> scope.expectsTable &= isDefinition || matches(0, "DROP");
      case "UPDATE" -> {
        if (!isDefinition) {
          setTableList(!matches(index - 1, "KEY"));
        }
      }
      case "FROM", "DELETE" -> {
        // FROM is also a part of some functions' arguments.
        if (scope.isQuery && !isDefinition) {
          setTableList(true);
        }
      }
      case "JOIN", "STRAIGHT_JOIN" -> scope.expectsTable |= scope.isInTableList;
      case "TABLE" -> scope.expectsTable = true;
      case "OF" -> scope.expectsTable |= matches(index - 1, "SHARE");
      default -> {}
    }
  }

  private void setTableList(boolean isInside) {
    scope.isInTableList = isInside;
    scope.expectsTable = isInside;
  }

  private void scanShow() {
    if (matches(2, "EVENTS")) {
      // SHOW BINLOG EVENTS IN names a file.
      return;
    }
    boolean awaitsTable = false;
    for (int index = 1; index < tokens.size() && !matches(index, "WHERE"); index++) {
      awaitsTable |=
          index <= 3
              && tokens.get(index).kind() == Token.Kind.WORD
              && !matches(index - 1, "FROM")
              && !matches(index - 1, "IN")
              && TABLE_SHOWS.contains(tokens.get(index).value().toUpperCase(Locale.ROOT));
      if (matches(index - 1, "FROM") || matches(index - 1, "IN")) {
        if (!awaitsTable && isName(index)) {
          references.add(new Reference(index, Role.DATABASE));
        }
        awaitsTable = false;
      }
    }
    if (matches(1, "CREATE") && (matches(2, "DATABASE") || matches(2, "SCHEMA"))) {
      references.add(
          new Reference(tokens.size() - (matches(tokens.size() - 1, ";") ? 2 : 1), Role.DATABASE));
    }
  }

  /**
   * Returns whether the token ends the name of a table or function, or is a keyword before columns.
   */
  private boolean isNameEnd(int index) {
    return isName(index)
        && !matches(index, "FROM")
        && !matches(index, "JOIN")
        && !matches(index, "STRAIGHT_JOIN")
        && !matches(index, "UPDATE")
        && !matches(index, "IGNORE")
        && !matches(index, "LOW_PRIORITY")
        && !matches(index, "USING")
        && !matches(index, "OJ");
  }

  private boolean isName(int index) {
    return index >= 0
        && index < tokens.size()
        && (tokens.get(index).kind() == Token.Kind.WORD
            || tokens.get(index).kind() == Token.Kind.QUOTED_IDENTIFIER);
  }

  private boolean matches(int index, String keywordOrSymbol) {
    return index >= 0 && index < tokens.size() && tokens.get(index).matches(keywordOrSymbol);
  }
}
