package io.schemalog.sql.script;

import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.Token.Kind;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows a script's SET statements, with the user variables in which dumps save and restore
 * settings. A value that it cannot compute is unknown, represented as null. Confined to one thread.
 */
final class ScriptSession {
  /** Bounds what repeated CONCAT and REPLACE calls can build. No setting is this long. */
  private static final int MAX_VALUE_LENGTH = 4096;

  private static final String CLIENT_CHARACTER_SET = "character_set_client";

  /**
   * {@code isLiteral} is false for {@code DEFAULT} and for an expression, such as a saved value.
   */
  private record Assignment(
      String name, boolean isGlobal, @Nullable String value, boolean isLiteral) {
    Assignment(String name, boolean isGlobal, @Nullable String value) {
      this(name, isGlobal, value, false);
    }
  }

  private final Map<String, String> userVariables = new HashMap<>();
  private SessionSettings settings = SessionSettings.DEFAULT;

  SessionSettings getSettings() {
    return settings;
  }

  /** Applies {@code statement}, if it assigns variables. */
  void apply(ScriptStatement statement) {
    if (statement.name().equals("SET")) {
      applySet(statement);
    } else if (statement.name().matches("SELECT|DO|CALL|WITH")) {
      String text = statement.sql().toLowerCase(Locale.ROOT);
      userVariables.keySet().removeIf(name -> text.contains(name.substring(1)));
    }
  }

  private void applySet(ScriptStatement statement) {
    TokenCursor cursor = new TokenCursor(statement.sql());
    cursor.expect("SET");
    // MySQL evaluates every value before it assigns any.
    List<Assignment> assignments = new ArrayList<>();
    boolean isGlobal = false;
    do {
      // A scope keyword also applies to the later assignments that have none.
      isGlobal =
          cursor.acceptAny("GLOBAL", "PERSIST", "PERSIST_ONLY")
              || (!cursor.acceptAny("SESSION", "LOCAL") && isGlobal);
      if (cursor.isAt("TRANSACTION")) {
        return;
      }
      readAssignment(cursor, isGlobal, assignments);
    } while (cursor.accept(","));
    for (Assignment assignment : assignments) {
      if (assignment.name().startsWith("@")) {
        userVariables.compute(assignment.name(), (_, _) -> assignment.value());
      } else if (assignment.isGlobal()) {
        SessionSettings.checkGlobalAssignment(assignment.name());
      } else {
        settings =
            settings.with(
                assignment.name(), assignment.value(), statement.line(), assignment.isLiteral());
      }
    }
  }

  private void readAssignment(TokenCursor cursor, boolean isGlobal, List<Assignment> assignments) {
    boolean isNames = cursor.accept("NAMES");
    if (isNames || cursor.acceptCharacterSetKeyword()) {
      String name = cursor.readToken().value();
      if (cursor.accept("COLLATE")) {
        cursor.readToken();
      }
      String value = name.equalsIgnoreCase("DEFAULT") ? SessionSettings.UTF8MB4 : name;
      assignments.add(new Assignment(CLIENT_CHARACTER_SET, false, value));
      assignments.add(
          new Assignment(
              SessionSettings.CONNECTION_CHARACTER_SET,
              false,
              isNames ? value : SessionSettings.UTF8MB4));
      return;
    }
    boolean hasGlobalScope = isGlobal;
    String name;
    if (cursor.accept("@", "@")) {
      hasGlobalScope = readScope(cursor);
      name = readName(cursor);
    } else {
      name = (cursor.accept("@") ? "@" : "") + readName(cursor);
    }
    cursor.accept(":");
    cursor.expect("=");
    boolean isLiteral = !cursor.isAtAny("DEFAULT", "@", "(") && !cursor.peekToken(1).matches("(");
    String value = cursor.accept("DEFAULT") ? SessionSettings.getDefault(name) : readValue(cursor);
    assignments.add(new Assignment(name, hasGlobalScope, value, isLiteral));
  }

  /** Reads the scope after {@code @@}, if there is one, and returns whether it is global. */
  private static boolean readScope(TokenCursor cursor) {
    if (!cursor.peekToken(1).matches(".")) {
      return false;
    }
    boolean isSession = cursor.isAtAny("SESSION", "LOCAL");
    cursor.readToken();
    cursor.expect(".");
    return !isSession;
  }

  private static String readName(TokenCursor cursor) {
    StringBuilder name = new StringBuilder(cursor.readToken().value());
    while (cursor.accept(".")) {
      name.append('.').append(cursor.readToken().value());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  /** Reads up to the next comma or closing parenthesis that is not nested. */
  private @Nullable String readValue(TokenCursor cursor) {
    String value = readOperand(cursor);
    for (int depth = 0; !cursor.isAtEnd() && (depth > 0 || !cursor.isAtAny(",", ")")); ) {
      Token token = cursor.readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      value = null;
    }
    return value == null || value.length() > MAX_VALUE_LENGTH ? null : value;
  }

  private @Nullable String readOperand(TokenCursor cursor) {
    if (cursor.accept("@", "@")) {
      boolean isGlobal = readScope(cursor);
      String name = readName(cursor);
      return isGlobal ? SessionSettings.getDefault(name) : settings.getValue(name);
    }
    if (cursor.accept("@")) {
      return userVariables.get("@" + readName(cursor));
    }
    if (cursor.isAt("(")) {
      return readCall("", cursor);
    }
    Token token = cursor.readToken();
    if (token.kind() == Kind.WORD && cursor.isAt("(")) {
      return readCall(token.value().toUpperCase(Locale.ROOT), cursor);
    }
    boolean isPlain =
        switch (token.kind()) {
          case STRING, NUMBER, QUOTED_IDENTIFIER -> true;
          case WORD -> !token.matches("NULL");
          case HEX_DIGITS, BINARY_DIGITS, SYMBOL, END -> false;
        };
    return isPlain ? token.value() : null;
  }

  /** {@code function} is empty for plain parentheses. */
  private @Nullable String readCall(String function, TokenCursor cursor) {
    cursor.expect("(");
    cursor.accept("SELECT");
    List<@Nullable String> values = new ArrayList<>();
    while (!cursor.accept(")")) {
      values.add(readValue(cursor));
      cursor.accept(",");
    }
    if (function.matches("|IFNULL|COALESCE") && !values.isEmpty()) {
      return values.getFirst();
    }
    List<String> known = values.stream().filter(Objects::nonNull).toList();
    if (known.size() < values.size()) {
      return null;
    }
    if (function.equals("REPLACE") && known.size() == 3) {
      return known.get(1).isEmpty()
          ? known.getFirst()
          : known.getFirst().replace(known.get(1), known.get(2));
    }
    return function.equals("CONCAT") ? String.join("", known) : null;
  }
}
