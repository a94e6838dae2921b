package io.schemalog.router.session.local;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.value.ValueText;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.sql.parser.KnownCollations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One session's system and user variables. Immutable, so a SET that fails changes nothing. */
public final class SessionVariables {
  static final String GLOBAL_PREFIX = "global.";
  static final String AUTOCOMMIT = "autocommit";
  public static final String READ_ONLY = "transaction_read_only";
  static final String ISOLATION = "transaction_isolation";
  static final String SELECT_LIMIT = "sql_select_limit";
  static final String SQL_MODE = "sql_mode";
  static final String NEEDS_GENERATED_KEYS = "needs_generated_keys";
  static final String COLLATION = "collation_connection";

  private static final String STATEMENT_CHARACTER_SET = "character_set_client";
  private static final String CONNECTION_CHARACTER_SET = "character_set_connection";
  private static final String RESULT_CHARACTER_SET = "character_set_results";
  static final List<String> CHARACTER_SETS =
      List.of(STATEMENT_CHARACTER_SET, CONNECTION_CHARACTER_SET, RESULT_CHARACTER_SET);

  private static final int MAX_VARIABLE_COUNT = 128;
  private static final int MAX_USER_VARIABLE_LENGTH = 1024;

  private final Map<String, @Nullable Object> assigned;

  // Every query reads these, so they are looked up once.
  private final boolean autocommit;
  private final boolean readOnly;
  private final long selectLimit;
  private final boolean readCommitted;
  private final boolean needsGeneratedKeys;
  private final boolean storesZeroKey;
  private final boolean pipesConcatenate;
  private final boolean allowsDivisionByZero;
  private final Collation collation;

  private SessionVariables(Map<String, @Nullable Object> assigned) {
    this.assigned = assigned;
    this.collation = new Collation(String.valueOf(get(COLLATION)).intern());
    this.autocommit = getNumber(AUTOCOMMIT) == 1;
    this.readOnly = getNumber(READ_ONLY) == 1;
    this.selectLimit = getNumber(SELECT_LIMIT);
    this.readCommitted = !"REPEATABLE-READ".equals(get(ISOLATION));
    this.needsGeneratedKeys = getNumber(NEEDS_GENERATED_KEYS) == 1;
    this.storesZeroKey = hasMode(SqlMode.NO_AUTO_VALUE_ON_ZERO);
    this.pipesConcatenate = hasMode(SqlMode.PIPES_AS_CONCAT);
    this.allowsDivisionByZero = !hasMode(SqlMode.ERROR_FOR_DIVISION_BY_ZERO);
  }

  /** Returns the variables of a new connection. */
  static SessionVariables create(CharacterSet characterSet, Collation collation) {
    Map<String, @Nullable Object> assigned = new HashMap<>();
    CHARACTER_SETS.forEach(name -> assigned.put(name, characterSet.getName()));
    assigned.put(COLLATION, collation.name());
    return new SessionVariables(assigned);
  }

  /** Returns a value, or throws error 1193. A user variable that was never set is NULL. */
  public @Nullable Object get(String name) {
    if (name.startsWith(GLOBAL_PREFIX)) {
      return getDeclaration(name.substring(GLOBAL_PREFIX.length())).defaultValue();
    }
    return assigned.containsKey(name) || name.startsWith("@")
        ? assigned.get(name)
        : getDeclaration(name).defaultValue();
  }

  /** Returns these variables with {@code assignments} applied in order. */
  public SessionVariables apply(
      List<SessionStatement.Assignment> assignments, ScalarExpression.Scope scope) {
    Map<String, @Nullable Object> updated = new HashMap<>(assigned);
    for (SessionStatement.Assignment assignment : assignments) {
      String name = assignment.name();
      if (name.startsWith(GLOBAL_PREFIX)) {
        throw new SqlException(
            SqlError.PRIVILEGE_REQUIRED, "Global variables cannot be set; edit the cluster file");
      }
      ScalarExpression expression = assignment.value();
      Object value =
          expression == null ? getDeclaration(name).defaultValue() : expression.evaluate(scope);
      updated.put(name, expression == null ? value : normalize(name, value));
      if (name.equals(CONNECTION_CHARACTER_SET)) {
        updated.put(COLLATION, KnownCollations.getDefaultCollation(String.valueOf(value)).name());
      }
      if (updated.size() > MAX_VARIABLE_COUNT) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED, "A session can set " + MAX_VARIABLE_COUNT + " variables");
      }
    }
    return new SessionVariables(updated);
  }

  public boolean isAutocommit() {
    return autocommit;
  }

  boolean isReadOnly() {
    return readOnly;
  }

  boolean isReadCommitted() {
    return readCommitted;
  }

  public boolean needsGeneratedKeys() {
    return needsGeneratedKeys;
  }

  public boolean storesZeroKey() {
    return storesZeroKey;
  }

  public boolean allowsDivisionByZero() {
    return allowsDivisionByZero;
  }

  public boolean doPipesConcatenate() {
    return pipesConcatenate;
  }

  public Collation getCollation() {
    return collation;
  }

  public long getSelectLimit() {
    return selectLimit;
  }

  CharacterSet getStatementCharacterSet() {
    return CharacterSet.forName(String.valueOf(get(STATEMENT_CHARACTER_SET)));
  }

  /** NULL asks for results as they are stored, which is UTF-8. */
  CharacterSet getResultCharacterSet() {
    return get(RESULT_CHARACTER_SET) instanceof String name
        ? CharacterSet.forName(name)
        : CharacterSet.UTF8MB4;
  }

  private boolean hasMode(SqlMode mode) {
    return String.valueOf(get(SQL_MODE)).contains(mode.name());
  }

  private long getNumber(String name) {
    return (Long) requireNonNull(get(name));
  }

  private static @Nullable Object normalize(String name, @Nullable Object value) {
    String text = value == null ? "NULL" : ValueText.format(value);
    if (name.startsWith("@")) {
      if (name.length() + text.length() > MAX_USER_VARIABLE_LENGTH) {
        throw new SqlException(
            SqlError.LIMIT_EXCEEDED,
            "A user variable can hold " + MAX_USER_VARIABLE_LENGTH + " characters");
      }
      return value;
    }
    if (value == null && name.equals(RESULT_CHARACTER_SET)) {
      return null;
    }
    SystemVariable variable = getDeclaration(name);
    Object normalized = variable.normalizer().apply(text);
    if (normalized == null) {
      throw new SqlException(
          SqlError.WRONG_VALUE_FOR_VARIABLE,
          "Variable '%s' can't be set to the value of '%s': expected %s"
              .formatted(name, text, variable.acceptedValues()));
    }
    return normalized;
  }

  private static SystemVariable getDeclaration(String name) {
    SystemVariable variable = SystemVariable.ALL.get(name);
    if (variable == null) {
      throw new SqlException(
          SqlError.UNKNOWN_SYSTEM_VARIABLE, "Unknown system variable '" + name + "'");
    }
    return variable;
  }
}
