package io.schemalog.router.session.local;

import io.schemalog.plan.Refusals;
import io.schemalog.router.session.local.SessionStatement.Assignment;
import io.schemalog.sql.parser.KnownCollations;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the text of one {@link SessionStatement}. */
public final class SessionStatementParser {
  /** MySQL's limit on a label that it derives from an expression's text. */
  private static final int MAX_LABEL_LENGTH = 255;

  /** Statements of MySQL that are refused by name rather than as a syntax error. */
  private static final Set<String> UNSUPPORTED_KEYWORDS =
      Set.of(
          "ANALYZE",
          "CALL",
          "CHECK",
          "CHECKSUM",
          "DEALLOCATE",
          "DO",
          "EXECUTE",
          "EXPLAIN",
          "FLUSH",
          "GRANT",
          "HANDLER",
          "KILL",
          "LOAD",
          "LOCK",
          "OPTIMIZE",
          "PREPARE",
          "RELEASE",
          "REPAIR",
          "RESET",
          "REVOKE",
          "SAVEPOINT",
          "TABLE",
          "UNLOCK",
          "VALUES",
          "XA");

  private final String sql;
  private final TokenCursor cursor;
  private final String database;
  private final ScalarExpressionParser expressions;
  private int nextTransactionAssignmentCount;

  public SessionStatementParser(String sql, String database) {
    this.database = database;
    this.sql = sql;
    this.cursor = new TokenCursor(sql);
    this.expressions = new ScalarExpressionParser(cursor);
  }

  public SessionStatement parseStatement() {
    SessionStatement statement = readStatement();
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    return statement;
  }

  /** Returns the number of placeholders in the parsed statement. */
  public int getParameterCount() {
    return expressions.getParameterCount();
  }

  private SessionStatement readStatement() {
    if (cursor.accept("SELECT")) {
      return readSelect();
    }
    if (cursor.accept("SET")) {
      return readSet();
    }
    if (cursor.accept("SHOW")) {
      return new ShowParser(cursor).readShow(database);
    }
    if (cursor.acceptAny("DESCRIBE", "DESC")) {
      return new SessionStatement.ShowColumns(cursor.readTableName(), false, _ -> true);
    }
    if (cursor.accept("USE")) {
      // A target such as orders:17@replica needs no backticks.
      StringBuilder name = new StringBuilder(cursor.readToken().value());
      while (!cursor.isAtEnd()) {
        name.append(cursor.readToken().value());
      }
      return new SessionStatement.Use(name.toString());
    }
    if (cursor.accept("START", "TRANSACTION")) {
      return new SessionStatement.Begin(readAccessMode());
    }
    if (cursor.isAtAny("BEGIN", "COMMIT", "ROLLBACK")) {
      return readTransactionControl();
    }
    if (cursor.accept("KILL", "QUERY")) {
      return new SessionStatement.KillQuery(
          cursor.readInteger().min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
    }
    String keyword = cursor.peekToken(0).value().toUpperCase(Locale.ROOT);
    throw UNSUPPORTED_KEYWORDS.contains(keyword)
        ? Refusals.create(keyword)
        : cursor.createError("unknown statement");
  }

  private SessionStatement readTransactionControl() {
    Token keyword = cursor.readToken();
    cursor.accept("WORK");
    if (cursor.isAtAny("TO", "AND", "RELEASE")) {
      throw Refusals.create(keyword.value() + " " + cursor.peekToken(0).value());
    }
    if (keyword.matches("BEGIN")) {
      return new SessionStatement.Begin(null);
    }
    return keyword.matches("COMMIT")
        ? new SessionStatement.Commit()
        : new SessionStatement.Rollback();
  }

  private @Nullable Boolean readAccessMode() {
    if (cursor.isAt("WITH")) {
      throw Refusals.create("WITH CONSISTENT SNAPSHOT");
    }
    if (!cursor.accept("READ")) {
      return null;
    }
    boolean readOnly = cursor.isAt("ONLY");
    cursor.expectAny("ONLY", "WRITE");
    return readOnly;
  }

  private SessionStatement readSelect() {
    List<String> labels = new ArrayList<>();
    List<ScalarExpression> values = new ArrayList<>();
    do {
      Token first = cursor.peekToken(0);
      values.add(expressions.readExpression());
      labels.add(readLabel(first));
    } while (cursor.accept(","));
    cursor.accept("FROM", "DUAL");
    boolean hasRow = !cursor.accept("LIMIT") || cursor.readSmallInteger() > 0;
    return new SessionStatement.SelectValues(labels, values, hasRow);
  }

  private String readLabel(Token first) {
    if (cursor.accept("AS") || cursor.isAtIdentifier()) {
      return cursor.readOptionName();
    }
    Token last = cursor.peekToken(-1);
    String text =
        first.equals(last) && first.kind() == Kind.STRING
            ? first.value()
            : sql.substring(first.start(), last.end());
    return text.substring(0, Math.min(text.length(), MAX_LABEL_LENGTH));
  }

  private SessionStatement readSet() {
    if (cursor.accept("TRANSACTION")) {
      return new SessionStatement.SetNextTransaction(cursor.readList(this::readCharacteristic));
    }
    if (cursor.accept("SESSION", "TRANSACTION")) {
      return new SessionStatement.SetVariables(cursor.readList(this::readCharacteristic));
    }
    List<Assignment> assignments =
        cursor.readList(this::readAssignments).stream().flatMap(List::stream).toList();
    if (nextTransactionAssignmentCount == 0) {
      return new SessionStatement.SetVariables(assignments);
    }
    if (nextTransactionAssignmentCount < assignments.size()) {
      throw Refusals.create(
          "setting the next transaction's characteristics together with other variables");
    }
    return new SessionStatement.SetNextTransaction(assignments);
  }

  private Assignment readCharacteristic() {
    if (cursor.accept("ISOLATION", "LEVEL")) {
      String level = cursor.readToken().value();
      if (!level.equalsIgnoreCase("SERIALIZABLE")) {
        level += "-" + cursor.readToken().value();
      }
      return new Assignment(SessionVariables.ISOLATION, ScalarExpression.ofConstant(level));
    }
    Boolean readOnly = readAccessMode();
    if (readOnly == null) {
      throw cursor.createError("expected ISOLATION LEVEL, READ ONLY or READ WRITE");
    }
    return new Assignment(
        SessionVariables.READ_ONLY, ScalarExpression.ofConstant(readOnly ? 1L : 0L));
  }

  private List<Assignment> readAssignments() {
    boolean setsNames = cursor.accept("NAMES");
    if (setsNames || cursor.acceptCharacterSetKeyword()) {
      ScalarExpression name = readValue();
      List<Assignment> assignments = new ArrayList<>();
      SessionVariables.CHARACTER_SETS.forEach(
          variable -> assignments.add(new Assignment(variable, name)));
      if (!setsNames) {
        // As in MySQL, SET CHARACTER SET selects the database's collation.
        assignments.add(new Assignment(SessionVariables.COLLATION, null));
      } else if (name != null && cursor.accept("COLLATE") && !cursor.accept("DEFAULT")) {
        String collation = cursor.readOptionName();
        assignments.add(
            new Assignment(
                SessionVariables.COLLATION,
                scope ->
                    KnownCollations.getCollation(collation, String.valueOf(name.evaluate(scope)))
                        .name()));
      }
      return assignments;
    }
    String name;
    if (cursor.isAt("@")) {
      // As in MySQL, these two apply to the next transaction only if no scope is given.
      if (cursor.isAt("@", "@", SessionVariables.ISOLATION)
          || cursor.isAt("@", "@", SessionVariables.READ_ONLY)) {
        nextTransactionAssignmentCount++;
      }
      name = expressions.readVariableName();
    } else {
      boolean global = cursor.acceptAny("GLOBAL", "PERSIST", "PERSIST_ONLY");
      cursor.acceptAny("SESSION", "LOCAL");
      name = (global ? SessionVariables.GLOBAL_PREFIX : "") + cursor.readToken().value();
    }
    cursor.accept(":");
    cursor.expect("=");
    return List.of(new Assignment(name.toLowerCase(Locale.ROOT), readValue()));
  }

  private @Nullable ScalarExpression readValue() {
    if (cursor.accept("DEFAULT")) {
      return null;
    }
    boolean bareWord =
        (cursor.isAt(Kind.WORD) || cursor.isAt(Kind.QUOTED_IDENTIFIER))
            && !cursor.isAtAny("NULL", "TRUE", "FALSE")
            && !cursor.peekToken(1).matches("(");
    return bareWord
        ? ScalarExpression.ofConstant(cursor.readToken().value())
        : expressions.readExpression();
  }
}
