package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.parser.DatabaseReferences;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the statements of a MySQL account. It forwards only those for which it can list the tables
 * and the session's state that they use. Immutable.
 *
 * @param foldsTableNames whether MySQL has a nonzero {@code lower_case_table_names}
 */
public record ForwardingParser(
    String database, SqlDialect dialect, CharacterSet characterSet, boolean foldsTableNames) {
  /** The databases that every MySQL server has, and which any session may read. */
  private static final Set<String> SYSTEM_DATABASES =
      Set.of("information_schema", "mysql", "performance_schema", "sys");

  /** The first words after {@code SHOW [EXTENDED] [FULL]} that are followed by FROM and a table. */
  private static final String[] TABLE_SHOWS = {"COLUMNS", "FIELDS", "INDEX", "INDEXES", "KEYS"};

  /** Those that any shard can answer. */
  private static final String[] SERVER_SHOWS = {
    "CHARACTER", "CHARSET", "COLLATION", "ENGINES", "GRANTS", "PLUGINS", "PRIVILEGES", "VARIABLES"
  };

  /** Of the others, the router answers some, and the rest describe a pooled connection. */
  private static final String[] OTHER_SHOWS = {
    "BINARY",
    "CHARACTER",
    "CHARSET",
    "COLLATION",
    "CREATE",
    "ENGINE",
    "ENGINES",
    "EVENTS",
    "FUNCTION",
    "GRANTS",
    "OPEN",
    "PLUGINS",
    "PRIVILEGES",
    "PROCEDURE",
    "PROCESSLIST",
    "REPLICA",
    "REPLICAS",
    "STORAGE",
    "TABLE",
    "TABLES",
    "TRIGGERS"
  };

  /** Throws error 1064 for a syntax error, and 1235 for what routers cannot forward. */
  public ClientStatement parseStatement(byte[] sql) {
    String text = characterSet.decodeLeniently(sql, 0, sql.length);
    DmlStatement statement = DmlParser.parse(text, dialect, foldsTableNames);
    if (statement != null) {
      return classifyDml(sql, text, statement);
    }
    if (!text.isBlank() && dialect.createLexer(text).readToken().kind() == Token.Kind.END) {
      return new ClientStatement.Empty();
    }
    ClientStatement stateful = new StatefulParser(this, sql).parseStatement();
    if (stateful != null) {
      return stateful;
    }
    TokenCursor cursor = new TokenCursor(text, dialect);
    if (cursor.isAtAny("CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE")) {
      return TableDdl.parse(text, cursor);
    }
    ClientStatement other =
        cursor.isAtAny("SAVEPOINT", "RELEASE", "ROLLBACK")
            ? parseSavepoint(cursor)
            : parseShow(sql, cursor);
    return other != null ? other : new ClientStatement.Control(text);
  }

  public StatementDigest createDigest(byte[] sql, int offset, int length) {
    return StatementDigest.of(sql, offset, length, characterSet::decodeLeniently, dialect);
  }

  /** Returns null unless {@code sql} is DDL on one of a session's {@code temporaryTables}. */
  public @Nullable StatefulSql parseTemporaryChange(byte[] sql, Set<String> temporaryTables) {
    return new StatefulParser(this, sql).parseChange(temporaryTables);
  }

  /** Returns the tables of {@code sql} that could be temporary ones, if it is DDL. */
  public List<String> listChangedTables(byte[] sql) {
    Token first = dialect.createLexer(new String(sql, ISO_8859_1)).readToken();
    return Stream.of("ALTER", "CREATE", "DROP", "TRUNCATE").anyMatch(first::matches)
        ? new StatefulParser(this, sql).listChangedTables()
        : List.of();
  }

  /** Returns the tables and conditions of {@code sql}, which must be a query or a write. */
  public ForwardedSql analyze(byte[] sql) {
    return createSql(parseDml(sql));
  }

  /**
   * Returns the statement {@code text}, which uses the tables and routines of {@code query}. Both
   * have one character for each byte.
   */
  StatefulSql analyzeAs(StatefulSql.Kind kind, String text, String query) {
    DmlStatement statement = parseDml(query.getBytes(ISO_8859_1));
    return new StatefulSql(
        kind,
        createSql(statement),
        text.getBytes(ISO_8859_1),
        StateUse.scan(text, dialect, /* isRowInsert= */ false)
            .withQueryTemplate(
                statement.tables().isEmpty()
                    ? null
                    : StateUse.scan(query, dialect, /* isRowInsert= */ false).template()),
        listRoutines(statement),
        List.of());
  }

  private DmlStatement parseDml(byte[] sql) {
    return requireNonNull(
        DmlParser.parse(
            characterSet.decodeLeniently(sql, 0, sql.length), dialect, foldsTableNames));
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

  /** Returns error 1235 for {@code subject}. */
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

  private ClientStatement classifyDml(byte[] sql, String text, DmlStatement statement) {
    ForwardedSql forwarded = createSql(statement);
    List<String> routines = listRoutines(statement);
    if (routines.isEmpty()
        && statement.listConnectionFunctions().isEmpty()
        && !statement.hasFeature(DmlStatement.Feature.SYSTEM_VARIABLE)
        && !statement.hasFeature(DmlStatement.Feature.USER_VARIABLE)
        && !statement.hasFeature(DmlStatement.Feature.CALC_FOUND_ROWS)) {
      return forwarded;
    }
    ClientStatement local = parseLocalSelect(text);
    if (local != null) {
      return local;
    }
    boolean isRowInsert =
        statement.syntax() instanceof Statement.Insert insert
            && insert.query() == null
            && statement.tables().size() == 1;
    StateUse use = StateUse.scan(new String(sql, ISO_8859_1), dialect, isRowInsert);
    return routines.isEmpty() && use.equals(StateUse.NONE)
        ? forwarded
        : new StatefulSql(StatefulSql.Kind.PLAIN, forwarded, sql, use, routines, List.of());
  }

  private List<String> listRoutines(DmlStatement statement) {
    return statement.listStoredFunctions().stream().map(this::removeDatabase).toList();
  }

  /** Returns {@code routine} without its qualifier, if that is the routed database. */
  String removeDatabase(String routine) {
    return routine.regionMatches(true, 0, database + ".", 0, database.length() + 1)
        ? routine.substring(database.length() + 1)
        : routine;
  }

  private ForwardedSql createSql(DmlStatement statement) {
    List<TableName> tables = statement.tables();
    boolean readsMetadata =
        !tables.isEmpty()
            && !statement.isWrite()
            && tables.stream()
                .allMatch(table ->
                    table.database() != null
                        && SYSTEM_DATABASES.contains(table.database().toLowerCase(Locale.ROOT)));
    if (!readsMetadata) {
      tables.forEach(this::checkDatabase);
    }
    return ForwardedSql.ofStatement(statement, readsMetadata);
  }

  void checkDatabase(TableName table) {
    if (table.database() != null && !table.database().equals(foldName(database))) {
      throw createRefusal(
          "Table '%s.%s', which is outside the database '%s',"
              .formatted(table.database(), table.name(), database));
    }
  }

  private @Nullable ClientStatement parseLocalSelect(String text) {
    TokenCursor cursor = new TokenCursor(text, dialect);
    List<String> labels = new ArrayList<>();
    List<SessionValue> values = new ArrayList<>();
    for (String separator = "SELECT"; cursor.accept(separator); separator = ",") {
      Token first = cursor.peekToken(0);
      String variable = StateUse.readSessionVariable(cursor);
      SessionValue value = variable == null ? null : SessionValue.BY_VARIABLE.get(variable);
      if (variable == null
          && first.kind() == Token.Kind.WORD
          && cursor.accept(first.value(), "(", ")")) {
        value = SessionValue.BY_FUNCTION.get(first.value().toUpperCase(Locale.ROOT));
      }
      if (value == null || value == SessionValue.WAIT_TIMEOUT) {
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

  private @Nullable ClientStatement parseShow(byte[] sql, TokenCursor cursor) {
    String table = null;
    boolean showsSessionVariables = false;
    boolean describesServer = false;
    if (cursor.acceptAny("DESCRIBE", "DESC", "EXPLAIN")
        || cursor.accept("SHOW", "CREATE", "TABLE")) {
      table = cursor.readTableName().name();
    } else if (cursor.accept("SHOW")) {
      cursor.accept("EXTENDED");
      boolean isGlobal = cursor.accept("GLOBAL");
      cursor.acceptAny("FULL", "SESSION");
      describesServer = cursor.isAtAny(SERVER_SHOWS);
      if (cursor.acceptAny(TABLE_SHOWS)) {
        cursor.expectAny("FROM", "IN");
        table = cursor.readTableName().name();
      } else if (cursor.accept("VARIABLES")) {
        showsSessionVariables = !isGlobal;
      } else if (cursor.accept("STATUS")) {
        if (!isGlobal) {
          throw createRefusal(
              "SHOW STATUS without GLOBAL, which would describe a shared connection,");
        }
      } else if (!cursor.acceptAny(OTHER_SHOWS)) {
        return null;
      }
    } else {
      return null;
    }
    checkShownDatabases(sql);
    int parameterCount = 0;
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      boolean isCall = token.kind() != Token.Kind.SYMBOL && cursor.isAt("(") && !isOperator(token);
      if (isCall || token.matches("SELECT") || token.matches("TABLE") || token.matches("@")) {
        throw createRefusal("A subquery, function or variable in SHOW");
      }
      parameterCount += token.matches("?") ? 1 : 0;
    }
    ForwardedSql show =
        describesServer
            ? ForwardedSql.ofOpaque(PlanKind.SELECT, parameterCount)
            : ForwardedSql.ofShow(table == null ? null : foldName(table), parameterCount);
    return showsSessionVariables
        ? StatefulSql.of(StatefulSql.Kind.SHOW_VARIABLES, show, sql)
        : show;
  }

  /** A name with a target, as in {@code orders:3}, is replaced when the statement is sent. */
  private void checkShownDatabases(byte[] sql) {
    List<Token> tokens =
        DatabaseReferences.readTokens(characterSet.decodeLeniently(sql, 0, sql.length), dialect);
    for (DatabaseReferences.Reference reference : DatabaseReferences.find(tokens)) {
      String name = tokens.get(reference.index()).value();
      if (!name.matches("(?i)" + Pattern.quote(database) + "([:@].*)?")
          && !SYSTEM_DATABASES.contains(name.toLowerCase(Locale.ROOT))) {
        throw createRefusal(
            "Describing the database '%s', instead of '%s',".formatted(name, database));
      }
    }
  }

  private static boolean isOperator(Token token) {
    return Stream.of("IN", "AND", "OR", "NOT", "WHERE").anyMatch(token::matches);
  }

  public String foldName(String name) {
    return foldsTableNames ? TableName.foldCase(name) : name;
  }
}
