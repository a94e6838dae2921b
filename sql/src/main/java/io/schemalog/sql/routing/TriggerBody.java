package io.schemalog.sql.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Functions;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * What the body of a trigger does beside its control flow.
 *
 * @param statements its statements and subqueries, with {@code NEW} and {@code OLD} in upper case
 * @param assignedColumns the columns of {@code NEW} that it may assign
 * @param variables its local variables, which hide columns of the same name
 * @param functions those that it calls anywhere, in upper case
 */
public record TriggerBody(
    List<DmlStatement> statements,
    List<String> assignedColumns,
    List<String> variables,
    Set<String> functions) {
  static final List<String> ROW_NAMES = List.of("NEW", "OLD");

  private static final Set<String> STATEMENT_KEYWORDS =
      Set.of("SELECT", "TABLE", "INSERT", "REPLACE", "UPDATE", "DELETE", "WITH");

  /** Throws a {@link SqlException} if the body uses a routine or the connection's state. */
  public static TriggerBody parse(String body, SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(body);
    List<Token> tokens = new ArrayList<>();
    do {
      tokens.add(lexer.readToken());
    } while (tokens.getLast().kind() != Kind.END);
    if (tokens.stream().anyMatch(token -> token.matches("@"))) {
      throw createEscape("it uses a variable of the connection");
    }
    TriggerBody parsed =
        new TriggerBody(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new HashSet<>());
    for (int index = 0; index < tokens.size() - 1; index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(index + 1);
      if (!isName(token)) {
        continue;
      }
      String word = token.value().toUpperCase(Locale.ROOT);
      boolean isQualified = index > 0 && tokens.get(index - 1).matches(".");
      boolean isKeyword = token.kind() == Kind.WORD && !isQualified;
      if (isKeyword && next.matches("(") && Functions.isBuiltIn(word)) {
        checkBuiltIn(word);
        parsed.functions.add(word);
      } else if (isKeyword && STATEMENT_KEYWORDS.contains(word)) {
        int endIndex = findStatementEnd(tokens, index);
        parsed.statements.add(parseStatement(body, tokens.subList(index, endIndex), dialect));
        parsed.functions.addAll(parsed.statements.getLast().functions());
        index = endIndex - 1;
      } else if (isKeyword && word.equals("CALL")) {
        throw createRoutineEscape(next.value());
      } else if (isKeyword && word.equals("DECLARE")) {
        int nameIndex = index - 1;
        do {
          nameIndex += 2;
          parsed.variables.add(tokens.get(nameIndex).value());
        } while (nameIndex + 2 < tokens.size() && tokens.get(nameIndex + 1).matches(","));
      } else if (next.matches("(") && !(isKeyword && ReservedWords.isReserved(word))) {
        throw createRoutineEscape(token.value());
      } else if (isQualified && isAssigned(tokens, index)) {
        parsed.assignedColumns.add(token.value());
      }
    }
    return parsed;
  }

  /** Returns the body of the {@code CREATE TRIGGER} that MySQL shows as {@code statement}. */
  public static String removeHeader(String statement, SqlDialect dialect) {
    SqlLexer lexer = dialect.createLexer(statement);
    for (Token token = lexer.readToken(); token.kind() != Kind.END; token = lexer.readToken()) {
      if (token.matches("EACH")) {
        return statement.substring(lexer.readToken().end());
      }
    }
    throw createEscape("its definition has no FOR EACH ROW");
  }

  static SqlException createEscape(String reason) {
    return new SqlException(SqlError.NOT_SUPPORTED, reason);
  }

  private static SqlException createRoutineEscape(String name) {
    return createEscape("it calls " + name + ", which may use other tables");
  }

  private static void checkBuiltIn(String function) {
    if (Functions.usesConnectionState(function)) {
      throw createEscape("it calls " + function + ", which depends on the connection");
    }
  }

  /** Returns the index of the semicolon or enclosing parenthesis after {@code startIndex}. */
  private static int findStatementEnd(List<Token> tokens, int startIndex) {
    int index = startIndex;
    for (int depth = 0; index < tokens.size() - 1; index++) {
      Token token = tokens.get(index);
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth < 0 || token.matches(";")) {
        break;
      }
    }
    return index;
  }

  private static DmlStatement parseStatement(String body, List<Token> tokens, SqlDialect dialect) {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      String word = token.value().toUpperCase(Locale.ROOT);
      boolean isRow = isName(token) && ROW_NAMES.contains(word);
      if (isRow && (index + 1 == tokens.size() || !tokens.get(index + 1).matches("."))) {
        throw createEscape("it has a column or an alias named " + word);
      }
      if (index > 0 && tokens.get(index - 1).end() < token.start()) {
        sql.append(' ');
      }
      sql.append(isRow ? word : body.substring(token.start(), token.end()));
    }
    DmlStatement statement = DmlParser.parse(sql.toString(), dialect, /* foldsTableNames= */ false);
    if (statement == null) {
      throw createEscape("it has a statement of an unknown kind");
    }
    if (!statement.listStoredFunctions().isEmpty()) {
      throw createRoutineEscape(statement.listStoredFunctions().getFirst());
    }
    statement.listConnectionFunctions().forEach(TriggerBody::checkBuiltIn);
    return statement;
  }

  private static boolean isName(Token token) {
    return token.kind() == Kind.WORD || token.kind() == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns whether the column of {@code NEW.column} at {@code index} is a target of SET. */
  private static boolean isAssigned(List<Token> tokens, int index) {
    Token before = tokens.get(Math.max(0, index - 3));
    Token after = tokens.get(index + 1);
    return (before.matches("SET") || before.matches(","))
        && (after.matches("=") || after.matches(":"));
  }
}
