package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.WildcardSyntax;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.router.forwarding.ClientStatement.SessionValue;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the statements of a MySQL account. It forwards only those whose tables it can list, and
 * which leave no state on a pooled connection. Immutable.
 *
 * @param foldsTableNames whether MySQL has a nonzero {@code lower_case_table_names}
 */
public record ForwardingParser(
    String database, SqlDialect dialect, CharacterSet characterSet, boolean foldsTableNames) {
  private static final Map<String, SessionValue> SESSION_FUNCTIONS =
      Map.of(
          "CONNECTION_ID", SessionValue.CONNECTION_ID,
          "LAST_INSERT_ID", SessionValue.LAST_INSERT_ID,
          "ROW_COUNT", SessionValue.ROW_COUNT);

  private static final Map<String, SessionValue> SESSION_VARIABLES =
      Map.of(
          "autocommit", SessionValue.AUTOCOMMIT,
          "identity", SessionValue.LAST_INSERT_ID,
          "last_insert_id", SessionValue.LAST_INSERT_ID,
          "pseudo_thread_id", SessionValue.CONNECTION_ID,
          "transaction_read_only", SessionValue.READ_ONLY,
          "warning_count", SessionValue.WARNING_COUNT);

  private static final int MAX_NAME_LENGTH = 64;
  private static final Set<String> MODE_VARIABLES =
      Set.of(ReplayedSettings.AUTOCOMMIT, ReplayedSettings.READ_ONLY);

  /** The first words after {@code SHOW [EXTENDED] [FULL]} that are followed by FROM and a table. */
  private static final String[] TABLE_SHOWS = {"COLUMNS", "FIELDS", "INDEX", "INDEXES", "KEYS"};

  private static final String[] OTHER_SHOWS = {
    "CHARACTER", "CHARSET", "COLLATION", "ENGINES", "GRANTS", "TABLE", "TABLES", "TRIGGERS"
  };

  /** Throws error 1064 for a syntax error, and 1235 for what routers cannot forward. */
  public ClientStatement parseStatement(byte[] sql) {
    String text = characterSet.decodeLeniently(sql, 0, sql.length);
    DmlStatement statement = DmlParser.parse(text, dialect, foldsTableNames);
    if (statement != null) {
      return checkDml(text, statement);
    }
    if (!text.isBlank() && dialect.createLexer(text).readToken().kind() == Token.Kind.END) {
      return new ClientStatement.Empty();
    }
    TokenCursor cursor = new TokenCursor(text, dialect);
    if (cursor.accept("SET")) {
      return new SetParser(text, cursor).parseStatement();
    }
    if (cursor.isAtAny("CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE")) {
      return TableDdl.parse(text, cursor);
    }
    ClientStatement other =
        cursor.isAtAny("SAVEPOINT", "RELEASE", "ROLLBACK")
            ? parseSavepoint(cursor)
            : parseShow(cursor);
    return other != null ? other : new ClientStatement.Control(text);
  }

  private static @Nullable ClientStatement parseSavepoint(TokenCursor cursor) {
    ClientStatement.Savepoint.Action action;
    if (cursor.accept("SAVEPOINT")) {
      action = ClientStatement.Savepoint.Action.CREATE;
    } else if (cursor.accept("RELEASE", "SAVEPOINT")) {
      action = ClientStatement.Savepoint.Action.RELEASE;
    } else if (cursor.accept("ROLLBACK", "TO") || cursor.accept("ROLLBACK", "WORK", "TO")) {
      action = ClientStatement.Savepoint.Action.ROLL_BACK;
      cursor.accept("SAVEPOINT");
    } else {
      return null;
    }
    String name = cursor.readIdentifier();
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    return new ClientStatement.Savepoint(action, name);
  }

  /**
   * Returns the refusal of {@code subject}, which would need one MySQL connection for a session.
   */
  public static SqlException createRefusal(String subject) {
    return new SqlException(
        SqlError.NOT_SUPPORTED, subject + " is not supported through a router on MySQL");
  }

  /**
   * Returns the names before the last FROM of {@code sql}, which its executions with any literals
   * share, or null if it has no wildcard there.
   */
  public @Nullable String findWildcardShape(byte[] sql) {
    SqlLexer lexer = dialect.createLexer(characterSet.decodeLeniently(sql, 0, sql.length));
    StringBuilder shape = new StringBuilder();
    int length = 0;
    for (Token token = lexer.readToken();
        token.kind() != Token.Kind.END;
        token = lexer.readToken()) {
      length = token.matches("FROM") || token.matches("TABLE") ? shape.length() : length;
      boolean isName =
          token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.QUOTED_IDENTIFIER;
      if (token.matches("*") || (isName && !token.matches("NULL"))) {
        shape.append(token.value()).append(' ');
      }
    }
    shape.setLength(length);
    return shape.isEmpty() || shape.indexOf("*") >= 0 ? shape.toString() : null;
  }

  private ClientStatement checkDml(String text, DmlStatement statement) {
    List<String> connectionFunctions = statement.listConnectionFunctions();
    boolean readsTransactionMode = false;
    if (!connectionFunctions.isEmpty()
        || statement.hasFeature(DmlStatement.Feature.SYSTEM_VARIABLE)) {
      ClientStatement local = parseLocalSelect(text);
      if (local != null) {
        return local;
      }
      if (!connectionFunctions.isEmpty()) {
        String name = connectionFunctions.getFirst();
        throw createRefusal(
            "The function "
                + name
                + (SESSION_FUNCTIONS.containsKey(name)
                    ? ", other than alone in a SELECT and without an argument,"
                    : ""));
      }
      readsTransactionMode = checkVariables(text);
    }
    if (!statement.listStoredFunctions().isEmpty()) {
      throw createRefusal("The stored function " + statement.listStoredFunctions().getFirst());
    }
    refuseFeature(statement, DmlStatement.Feature.INTO, "SELECT ... INTO");
    refuseFeature(statement, DmlStatement.Feature.USER_VARIABLE, "A user variable");
    List<TableName> tables = statement.tables();
    boolean readsMetadata =
        !tables.isEmpty()
            && !statement.isWrite()
            && tables.stream()
                .allMatch(table -> "information_schema".equalsIgnoreCase(table.database()));
    for (TableName table : readsMetadata ? List.<TableName>of() : tables) {
      if (table.database() != null && !table.database().equals(foldName(database))) {
        throw createRefusal(
            "Table '%s.%s', which is outside the database '%s',"
                .formatted(table.database(), table.name(), database));
      }
    }
    return ForwardedSql.ofStatement(statement, readsMetadata, readsTransactionMode);
  }

  private static void refuseFeature(
      DmlStatement statement, DmlStatement.Feature feature, String subject) {
    if (statement.hasFeature(feature)) {
      throw createRefusal(subject);
    }
  }

  /** Refuses the variables that only the router knows, and returns whether it reads a mode. */
  private boolean checkVariables(String text) {
    TokenCursor cursor = new TokenCursor(text, dialect);
    boolean readsTransactionMode = false;
    while (!cursor.isAtEnd()) {
      String name = readSessionVariable(cursor);
      if (name == null) {
        cursor.readToken();
      } else if (MODE_VARIABLES.contains(name)) {
        readsTransactionMode = true;
      } else if (SESSION_VARIABLES.containsKey(name) || name.equals("error_count")) {
        throw createRefusal("@@" + name + ", other than alone in a SELECT,");
      }
    }
    return readsTransactionMode;
  }

  private static @Nullable String readSessionVariable(TokenCursor cursor) {
    if (cursor.isAt("@", "@", "GLOBAL", ".") || !cursor.accept("@", "@")) {
      return null;
    }
    if (!cursor.accept("SESSION", ".")) {
      cursor.accept("LOCAL", ".");
    }
    return cursor.readToken().value().toLowerCase(Locale.ROOT);
  }

  private @Nullable ClientStatement parseLocalSelect(String text) {
    TokenCursor cursor = new TokenCursor(text, dialect);
    List<String> labels = new ArrayList<>();
    List<SessionValue> values = new ArrayList<>();
    for (String separator = "SELECT"; cursor.accept(separator); separator = ",") {
      Token first = cursor.peekToken(0);
      String variable = readSessionVariable(cursor);
      SessionValue value = variable == null ? null : SESSION_VARIABLES.get(variable);
      if (variable == null
          && first.kind() == Token.Kind.WORD
          && cursor.accept(first.value(), "(", ")")) {
        value = SESSION_FUNCTIONS.get(first.value().toUpperCase(Locale.ROOT));
      }
      if (value == null) {
        return null;
      }
      values.add(value);
      String written = text.substring(first.start(), cursor.peekToken(-1).end());
      labels.add(
          cursor.accept("AS") || cursor.isAtIdentifier() ? cursor.readOptionName() : written);
    }
    cursor.accept("FROM", "DUAL");
    return cursor.isAtEnd() && !values.isEmpty()
        ? new ClientStatement.LocalSelect(labels, values)
        : null;
  }

  private @Nullable ForwardedSql parseShow(TokenCursor cursor) {
    String table = null;
    boolean readsTransactionMode = false;
    if (cursor.acceptAny("DESCRIBE", "DESC", "EXPLAIN")
        || cursor.accept("SHOW", "CREATE", "TABLE")) {
      table = cursor.readTableName().name();
    } else if (cursor.accept("SHOW")) {
      cursor.accept("EXTENDED");
      boolean isGlobal = cursor.accept("GLOBAL");
      cursor.acceptAny("FULL", "SESSION");
      if (cursor.acceptAny(TABLE_SHOWS)) {
        cursor.expectAny("FROM", "IN");
        table = cursor.readTableName().name();
      } else if (cursor.accept("VARIABLES")) {
        readsTransactionMode = !isGlobal && mayListMode(cursor);
      } else if (!cursor.acceptAny(OTHER_SHOWS)) {
        return null;
      }
    } else {
      return null;
    }
    int parameterCount = 0;
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      boolean isCall = token.kind() != Token.Kind.SYMBOL && cursor.isAt("(") && !isOperator(token);
      if (isCall || token.matches("SELECT") || token.matches("TABLE") || token.matches("@")) {
        throw createRefusal("A subquery, function or variable in SHOW");
      }
      parameterCount += token.matches("?") ? 1 : 0;
    }
    return ForwardedSql.ofShow(
        table == null ? null : foldName(table), parameterCount, readsTransactionMode);
  }

  /** Returns false only if the filter of a SHOW VARIABLES excludes both {@link #MODE_VARIABLES}. */
  private static boolean mayListMode(TokenCursor cursor) {
    boolean hasPattern = false;
    for (int distance = 0; cursor.peekToken(distance).kind() != Token.Kind.END; distance++) {
      Token token = cursor.peekToken(distance);
      if (token.kind() == Token.Kind.STRING && token.value().length() <= MAX_NAME_LENGTH) {
        hasPattern = true;
        if (MODE_VARIABLES.stream()
            .anyMatch(
                name -> WildcardSyntax.LIKE_IGNORING_CASE.matches(token.value().strip(), name))) {
          return true;
        }
      } else if (Stream.of("LIKE", "WHERE", "Variable_name", "=", "IN", "OR", "(", ",", ")")
          .noneMatch(token::matches)) {
        return true;
      }
    }
    return !hasPattern;
  }

  private static boolean isOperator(Token token) {
    return Stream.of("IN", "AND", "OR", "NOT", "WHERE").anyMatch(token::matches);
  }

  private String foldName(String name) {
    return foldsTableNames ? TableName.foldCase(name) : name;
  }
}
