package io.schemalog.router.forwarding;

import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a statement uses of its session's state. Immutable.
 *
 * @param variables the user variables that it names, in lower case
 * @param lockNames the first argument of each {@code GET_LOCK}
 * @param template null if no expression needs replacing
 * @param queryTemplate that of the query which stands for the statement in choosing its shard
 */
public record StateUse(
    Set<Trait> traits,
    Set<String> variables,
    Set<String> readVariables,
    Set<String> assignedVariables,
    List<LockName> lockNames,
    @Nullable TextTemplate template,
    @Nullable TextTemplate queryTemplate) {
  public static final StateUse NONE =
      new StateUse(Set.of(), Set.of(), Set.of(), Set.of(), List.of(), null, null);

  private static final Pattern UNQUOTED_VARIABLE = Pattern.compile("[\\w.$\\x80-\\xFF]+");
  private static final Pattern VALID_VARIABLE = Pattern.compile("[ -~]{0,63}[!-~]");

  private static final Set<String> LOCK_FUNCTIONS =
      Set.of("GET_LOCK", "IS_FREE_LOCK", "IS_USED_LOCK", "RELEASE_ALL_LOCKS", "RELEASE_LOCK");

  /** A construct that needs more than a pooled connection has. */
  public enum Trait {
    READS_INSERT_ID,
    /** It assigns a user variable or {@code LAST_INSERT_ID}, or counts the rows that it finds. */
    CHANGES_VALUES,
    COUNTS_ROWS,
    USES_NAMED_LOCKS
  }

  /** A string's value or a placeholder's index. Any other expression has neither. */
  public record LockName(@Nullable String value, int parameterIndex) {}

  StateUse withQueryTemplate(@Nullable TextTemplate added) {
    return new StateUse(
        traits, variables, readVariables, assignedVariables, lockNames, template, added);
  }

  public boolean has(Trait trait) {
    return traits.contains(trait);
  }

  /**
   * Scans {@code text}, which has one character for each byte.
   *
   * @param isRowInsert whether it is an INSERT of rows, where a number is never an ordinal
   */
  static StateUse scan(String text, SqlDialect dialect, boolean isRowInsert) {
    return new Scanner(text, new TokenCursor(text, dialect), isRowInsert).scanStatement();
  }

  /** Reads what follows the {@code @} of a user variable, and returns its name in lower case. */
  static String readVariableName(String text, TokenCursor cursor) {
    Token first = cursor.readToken();
    String name = first.value();
    Matcher unquoted = UNQUOTED_VARIABLE.matcher(text).region(first.start(), text.length());
    if (unquoted.lookingAt()) {
      name = unquoted.group();
      while (!cursor.isAtEnd() && cursor.peekToken(0).start() < unquoted.end()) {
        cursor.readToken();
      }
    }
    if (!VALID_VARIABLE.matcher(name).matches()) {
      throw ForwardingParser.createRefusal(
          "A user variable whose name is not 1 to 64 ASCII characters");
    }
    return name.toLowerCase(Locale.ROOT);
  }

  /** Reads {@code @@name} with any session scope, and returns the name in lower case. */
  static @Nullable String readSessionVariable(TokenCursor cursor) {
    if (!cursor.accept("@", "@")) {
      return null;
    }
    if (!cursor.accept("SESSION", ".")) {
      cursor.accept("LOCAL", ".");
    }
    return cursor.readToken().value().toLowerCase(Locale.ROOT);
  }

  private static final class Scanner {
    private final String text;
    private final TokenCursor cursor;
    private final boolean isRowInsert;
    private final Set<Trait> traits = EnumSet.noneOf(Trait.class);
    private final Set<String> variables = new LinkedHashSet<>();
    private final List<LockName> lockNames = new ArrayList<>();
    private final List<TextTemplate.Edit> edits = new ArrayList<>();

    /** The uses of user variables, by name. */
    private final Map<String, List<TextTemplate.Edit>> variableEdits = new HashMap<>();

    private final Set<String> readVariables = new HashSet<>();
    private final Set<String> assignedVariables = new HashSet<>();

    private int depth;
    private int parameterCount;

    Scanner(String text, TokenCursor cursor, boolean isRowInsert) {
      this.text = text;
      this.cursor = cursor;
      this.isRowInsert = isRowInsert;
    }

    StateUse scanStatement() {
      boolean isCall = cursor.isAt("CALL");
      boolean isSet = cursor.isAt("SET");
      boolean isInIntoList = false;
      for (Token previous = cursor.readToken();
          !cursor.isAtEnd();
          previous = cursor.peekToken(-1)) {
        Token token = cursor.peekToken(0);
        depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
        String systemVariable = readSessionVariable(cursor);
        if (systemVariable != null) {
          addValue(token, SessionValue.BY_VARIABLE.get(systemVariable));
        } else if (cursor.accept("@")) {
          String name = readVariableName(text, cursor);
          variables.add(name);
          boolean isTarget = isInIntoList || previous.matches("INTO");
          isInIntoList = isTarget && cursor.isAt(",");
          boolean isArgument =
              isCall
                  && depth == 1
                  && (previous.matches("(") || previous.matches(","))
                  && cursor.isAtAny(",", ")");
          boolean isAssigned =
              isTarget
                  || isArgument
                  || (isSet
                      && cursor.isAt("=")
                      && (previous.matches("SET") || previous.matches(",")))
                  || cursor.isAt(":", "=");
          (isAssigned ? assignedVariables : readVariables).add(name);
          if (isCall) {
            assignedVariables.add(name);
          }
          boolean allowsLiteral = isRowInsert || previous.matches("=");
          variableEdits
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .add(
                  createEdit(
                      token,
                      source ->
                          assignedVariables.contains(name)
                              ? source.findAlias(name)
                              : source.formatVariable(name, allowsLiteral)));
        } else if (cursor.readToken().matches("?")) {
          parameterCount++;
        } else if (token.matches("SQL_CALC_FOUND_ROWS")) {
          traits.addAll(List.of(Trait.COUNTS_ROWS, Trait.CHANGES_VALUES));
        } else if (token.kind() == Token.Kind.WORD && cursor.isAt("(") && !previous.matches(".")) {
          scanCall(token, token.value().toUpperCase(Locale.ROOT));
        }
      }
      if (!assignedVariables.isEmpty()) {
        traits.add(Trait.CHANGES_VALUES);
      }
      variableEdits.keySet().retainAll(readVariables);
      variableEdits.values().forEach(edits::addAll);
      return traits.isEmpty() && variables.isEmpty() && edits.isEmpty()
          ? NONE
          : new StateUse(
              traits,
              variables,
              readVariables,
              assignedVariables,
              lockNames,
              edits.isEmpty() ? null : new TextTemplate(text, cursor.getDialect(), edits),
              null);
    }

    private void scanCall(Token token, String name) {
      if (SessionValue.BY_FUNCTION.containsKey(name) && cursor.accept("(", ")")) {
        addValue(token, SessionValue.BY_FUNCTION.get(name));
      } else if (name.equals("LAST_INSERT_ID")) {
        traits.add(Trait.CHANGES_VALUES);
      } else if (name.equals("PS_CURRENT_THREAD_ID")) {
        throw ForwardingParser.createRefusal("The function " + name);
      } else if (LOCK_FUNCTIONS.contains(name)) {
        traits.add(Trait.USES_NAMED_LOCKS);
      }
      if (name.equals("GET_LOCK")) {
        Token argument = cursor.peekToken(1);
        boolean isAlone = cursor.peekToken(2).matches(",");
        lockNames.add(
            new LockName(
                isAlone && argument.kind() == Token.Kind.STRING ? argument.value() : null,
                isAlone && argument.matches("?") ? parameterCount : -1));
      } else if (name.equals("IS_USED_LOCK")) {
        translateOwner(token);
      }
    }

    /** Makes a lock of the session's own have the session's id. */
    private void translateOwner(Token token) {
      int index = cursor.getIndex();
      cursor.readParenthesizedTokens();
      int end = cursor.peekToken(-1).end();
      cursor.rewindTo(index);
      edits.add(new TextTemplate.Edit(token.start(), token.start(), _ -> "CAST(REGEXP_REPLACE("));
      edits.add(
          new TextTemplate.Edit(
              end,
              end,
              source ->
                  ", CONCAT('^', CONNECTION_ID(), '$'), %s) AS UNSIGNED)"
                      .formatted(source.formatValue(SessionValue.CONNECTION_ID))));
    }

    /** {@code LAST_INSERT_ID} can change during the statement, so MySQL gets it as state. */
    private void addValue(Token first, @Nullable SessionValue value) {
      if (value == SessionValue.LAST_INSERT_ID) {
        traits.add(Trait.READS_INSERT_ID);
      } else if (value != null) {
        edits.add(createEdit(first, source -> source.formatValue(value)));
      }
    }

    private TextTemplate.Edit createEdit(Token first, TextTemplate.Replacement replacement) {
      return new TextTemplate.Edit(first.start(), cursor.peekToken(-1).end(), replacement);
    }
  }
}
