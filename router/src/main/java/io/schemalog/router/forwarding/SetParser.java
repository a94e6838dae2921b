package io.schemalog.router.forwarding;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Parses what follows the keyword SET, and leaves its expressions to MySQL. */
final class SetParser {
  private final ForwardingParser parser;

  /** One character for each byte. */
  private final String text;

  private final TokenCursor cursor;
  private final List<SetStatement.Assignment> assignments = new ArrayList<>();
  private final List<String> evaluatedAssignments = new ArrayList<>();
  private final List<String> expressions = new ArrayList<>();
  private int nextTransactionCount;

  SetParser(ForwardingParser parser, String text, TokenCursor cursor) {
    this.parser = parser;
    this.text = text;
    this.cursor = cursor;
  }

  SetStatement parseStatement() {
    boolean isSession = cursor.accept("SESSION", "TRANSACTION");
    boolean hasCharacteristics = isSession || cursor.accept("TRANSACTION");
    do {
      if (hasCharacteristics) {
        readCharacteristic();
        nextTransactionCount += isSession ? 0 : 1;
      } else {
        readAssignment();
      }
    } while (cursor.accept(","));
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    if (nextTransactionCount > 0 && nextTransactionCount < assignments.size()) {
      throw ForwardingParser.createRefusal(
          "Setting the next transaction's characteristics together with other variables");
    }
    return new SetStatement(
        List.copyOf(assignments),
        nextTransactionCount > 0,
        expressions.isEmpty()
            ? null
            : parser.analyzeAs(
                StatefulSql.Kind.EXPRESSIONS,
                "SET " + String.join(", ", evaluatedAssignments),
                "SELECT " + String.join(", ", expressions)));
  }

  private void readCharacteristic() {
    if (cursor.accept("ISOLATION", "LEVEL")) {
      String level = cursor.readToken().value();
      level += level.equalsIgnoreCase("SERIALIZABLE") ? "" : "-" + cursor.readToken().value();
      addLiteral(ReplayedSettings.ISOLATION, ReplayedSettings.quote(level));
    } else {
      cursor.expect("READ");
      addLiteral(ReplayedSettings.READ_ONLY, cursor.isAt("ONLY") ? "1" : "0");
      cursor.expectAny("ONLY", "WRITE");
    }
  }

  private void readAssignment() {
    boolean setsNames = cursor.accept("NAMES");
    if (setsNames || cursor.acceptCharacterSetKeyword()) {
      readCharacterSets(setsNames);
      return;
    }
    if (!cursor.isAt("@", "@") && cursor.accept("@")) {
      String name = StateUse.readVariableName(text, cursor);
      cursor.accept(":");
      cursor.expect("=");
      addEvaluation(name, readExpression(cursor.readToken()));
      return;
    }
    boolean isQualified = cursor.accept("@", "@");
    if (cursor.isAtAny(
        "GLOBAL", "PERSIST", "PERSIST_ONLY", "PASSWORD", "ROLE", "DEFAULT", "RESOURCE")) {
      throw ForwardingParser.createRefusal("SET " + cursor.readToken().value());
    }
    boolean hasScope = cursor.acceptAny("SESSION", "LOCAL");
    if (isQualified && hasScope) {
      cursor.expect(".");
    }
    String name = cursor.readToken().value().toLowerCase(Locale.ROOT);
    ReplayedSettings.checkVariable(name);
    // As in MySQL, these two apply to the next transaction only if @@ has no scope.
    if (isQualified
        && !hasScope
        && (name.equals(ReplayedSettings.ISOLATION) || name.equals(ReplayedSettings.READ_ONLY))) {
      nextTransactionCount++;
    }
    cursor.accept(":");
    cursor.expect("=");
    readValue(name);
  }

  private void readCharacterSets(boolean setsNames) {
    String name =
        cursor.accept("DEFAULT") ? "DEFAULT" : ReplayedSettings.quote(cursor.readToken().value());
    addLiteral(ReplayedSettings.CLIENT_CHARACTER_SET, name);
    addLiteral(ReplayedSettings.RESULT_CHARACTER_SET, name);
    if (!setsNames) {
      addExpression(ReplayedSettings.COLLATION, "@@collation_database");
    } else if (cursor.accept("COLLATE") && !cursor.accept("DEFAULT")) {
      addLiteral(ReplayedSettings.COLLATION, ReplayedSettings.quote(cursor.readToken().value()));
    } else {
      addLiteral(ReplayedSettings.CONNECTION_CHARACTER_SET, name);
    }
  }

  /** Returns the text from {@code first} to the end of the assignment. */
  private String readExpression(Token first) {
    Token last = first;
    for (int depth = first.matches("(") ? 1 : 0;
        depth > 0 || !(cursor.isAtEnd() || cursor.isAt(",")); ) {
      last = cursor.readToken();
      depth += last.matches("(") ? 1 : last.matches(")") ? -1 : 0;
    }
    return text.substring(first.start(), last.end());
  }

  private void readValue(String name) {
    Token first = cursor.readToken();
    if (first.matches("?") || !(cursor.isAtEnd() || cursor.isAt(","))) {
      addExpression(name, readExpression(first));
    } else if (first.kind() == Token.Kind.NUMBER
        || Stream.of("DEFAULT", "NULL", "TRUE", "FALSE").anyMatch(first::matches)) {
      addLiteral(name, first.value().toUpperCase(Locale.ROOT));
    } else if (first.kind() == Token.Kind.WORD
        || first.kind() == Token.Kind.STRING
        || first.kind() == Token.Kind.QUOTED_IDENTIFIER) {
      addLiteral(name, ReplayedSettings.quote(first.value()));
    } else {
      throw ForwardingParser.createRefusal(
          "The value " + text.substring(first.start(), first.end()) + " in SET");
    }
  }

  private void addExpression(String name, String expression) {
    String variable = "schemalog_value_" + assignments.size();
    assignments.add(new SetStatement.Assignment(name, variable, true));
    addEvaluation(variable, expression);
  }

  private void addEvaluation(String variable, String expression) {
    evaluatedAssignments.add("@`" + variable.replace("`", "``") + "` = " + expression);
    expressions.add(expression);
  }

  private void addLiteral(String name, String literal) {
    assignments.add(new SetStatement.Assignment(name, literal, false));
  }
}
