package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.sql.parser.SqlDialect;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The variables of a session that are replayed on pooled connections. They always include {@code
 * sql_mode}, so that every server reads a statement as the router has. Immutable.
 */
public final class ReplayedSettings {
  public static final String AUTOCOMMIT = "autocommit";
  public static final String READ_ONLY = "transaction_read_only";
  public static final String ISOLATION = "transaction_isolation";
  public static final String WAIT_TIMEOUT = "wait_timeout";
  public static final Set<String> INSERT_ID_VARIABLES = Set.of("identity", "last_insert_id");
  public static final String SERVER_CHARACTER_SET = "character_set_server";

  static final String CLIENT_CHARACTER_SET = "character_set_client";
  static final String CONNECTION_CHARACTER_SET = "character_set_connection";
  static final String RESULT_CHARACTER_SET = "character_set_results";
  static final String COLLATION = "collation_connection";

  private static final String SQL_MODE = "sql_mode";
  private static final String OPTIMIZER_SWITCH = "optimizer_switch";

  private static final Set<String> CHARACTER_SET_VARIABLES =
      Set.of(CLIENT_CHARACTER_SET, CONNECTION_CHARACTER_SET, RESULT_CHARACTER_SET, COLLATION);

  /**
   * The variables that a statement consumes or that collect state, so that no replay is equivalent,
   * and those on which the guard, the confirmations or the binary log's readers rely.
   */
  private static final Pattern REFUSED_VARIABLE =
      Pattern.compile(
          """
          binlog_.*|character_set_database|collation_database|debug.*|gtid_next.*\
          |immediate_server_version|insert_id|optimizer_trace.*|original_.*|profiling.*|pseudo_.*\
          |rand_seed.|resultset_metadata|session_track_.*|show_.*|timestamp|.*\\W.*\
          """);

  /** The variables that can only keep the value that every connection has. */
  private static final Map<String, Set<String>> FIXED_VALUES =
      Map.of(
          "completion_type", Set.of("0", "NO_CHAIN"),
          "sql_auto_is_null", Set.of("0", "OFF", "FALSE"),
          "sql_log_bin", Set.of("1", "ON", "TRUE"),
          "sql_quote_show_create", Set.of("1", "ON", "TRUE"));

  /** The variables that the session keeps, besides {@link #INSERT_ID_VARIABLES}. */
  private static final Set<String> LOCAL_VARIABLES = Set.of(AUTOCOMMIT, READ_ONLY, WAIT_TIMEOUT);

  /** For a variable, the one whose assigned value its own assignment replaces. */
  private static final Map<String, String> OVERRIDDEN_VARIABLES =
      Map.of(
          COLLATION,
          CONNECTION_CHARACTER_SET,
          CONNECTION_CHARACTER_SET,
          COLLATION,
          SERVER_CHARACTER_SET,
          "collation_server",
          "collation_server",
          SERVER_CHARACTER_SET,
          "max_join_size",
          "sql_big_selects");

  private static final Set<String> ISOLATION_LEVELS =
      Set.of("READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE");

  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\w ,.:+/=-]{0,2048}");

  /**
   * What a session has from its handshake.
   *
   * @param countsFoundRows whether UPDATE reports the rows it matched rather than those it changed
   */
  public record Login(
      String database, String account, boolean countsFoundRows, Collation collation) {}

  private final Login login;
  private final ServerDefaults defaults;
  private final SortedMap<String, String> literalsByName;
  private final Set<String> syntaxModes = new HashSet<>();
  private final byte[] encoding;
  private final ForwardingParser parser;

  private ReplayedSettings(
      Login login, ServerDefaults defaults, SortedMap<String, String> literalsByName) {
    this.login = login;
    this.defaults = defaults;
    this.literalsByName = literalsByName;
    List<String> modes = List.of(getText(SQL_MODE).toUpperCase(Locale.ROOT).split(" *, *", -1));
    ConnectionSettings.SYNTAX_MODES.stream().filter(modes::contains).forEach(syntaxModes::add);
    if (modes.contains("ANSI")) {
      syntaxModes.addAll(List.of("ANSI_QUOTES", "PIPES_AS_CONCAT"));
    }
    List<String> assignments =
        literalsByName.entrySet().stream()
            .map(entry -> entry.getKey() + " = " + entry.getValue())
            .toList();
    this.encoding =
        new ConnectionSettings(login.account(), login.countsFoundRows(), assignments, syntaxModes)
            .encode();
    CharacterSet characterSet = findCharacterSet(CLIENT_CHARACTER_SET);
    this.parser =
        new ForwardingParser(
            login.database(),
            new SqlDialect(
                syntaxModes.contains("ANSI_QUOTES"),
                syntaxModes.contains("NO_BACKSLASH_ESCAPES"),
                /* realAsFloat= */ false,
                syntaxModes.contains("PIPES_AS_CONCAT"),
                syntaxModes.contains("HIGH_NOT_PRECEDENCE"),
                characterSet.getName()),
            characterSet,
            defaults.foldsTableNames());
  }

  /** Returns the settings of a new session. */
  public static ReplayedSettings create(Login login, ServerDefaults defaults) {
    SortedMap<String, String> literals = new TreeMap<>();
    literals.put(CLIENT_CHARACTER_SET, quote(login.collation().charset()));
    literals.put(RESULT_CHARACTER_SET, quote(login.collation().charset()));
    literals.put(COLLATION, quote(login.collation().name()));
    literals.put(SQL_MODE, quote(defaults.sqlMode()));
    return new ReplayedSettings(login, defaults, literals);
  }

  /** Throws error 1235 unless a session may set the variable {@code name}. */
  static void checkVariable(String name) {
    if (REFUSED_VARIABLE.matcher(name).matches()) {
      throw ForwardingParser.createRefusal("Setting the variable '" + name + "'");
    }
  }

  /** Returns a string literal that every {@code sql_mode} reads alike, or throws error 1231. */
  static String quote(String text) {
    if (!PLAIN_TEXT.matcher(text).matches()) {
      throw new SqlException(
          SqlError.WRONG_VALUE_FOR_VARIABLE,
          "No variable can be set to the value of '" + text + "'");
    }
    return "'" + text + "'";
  }

  /** Returns the literal of a value in a text result. */
  static String formatValue(@Nullable String value) {
    return value == null
        ? "NULL"
        : value.matches("-?\\d{1,20}(\\.\\d{1,30})?") ? value : quote(value);
  }

  /** Returns the {@code plan} of a request. */
  public byte[] getEncoding() {
    return encoding;
  }

  /** Returns the assignment that gives other settings this isolation level. */
  public SetStatement.Assignment getIsolation() {
    return new SetStatement.Assignment(
        ISOLATION, literalsByName.getOrDefault(ISOLATION, "DEFAULT"), false);
  }

  public ForwardingParser getParser() {
    return parser;
  }

  public CharacterSet getResultCharacterSet() {
    return findCharacterSet(RESULT_CHARACTER_SET);
  }

  /**
   * Applies literal {@code assignments}, whose values {@link #createReadBack} must then confirm.
   */
  public ReplayedSettings apply(List<SetStatement.Assignment> assignments) {
    SortedMap<String, String> literals = new TreeMap<>(literalsByName);
    for (SetStatement.Assignment assignment : assignments) {
      String name = assignment.name();
      boolean isDefault = assignment.value().equals("DEFAULT");
      literals.remove(OVERRIDDEN_VARIABLES.getOrDefault(name, ""));
      if (LOCAL_VARIABLES.contains(name) || INSERT_ID_VARIABLES.contains(name)) {
        continue;
      }
      if (FIXED_VALUES.containsKey(name)) {
        if (!isDefault && !FIXED_VALUES.get(name).contains(assignment.getWord())) {
          throw ForwardingParser.createRefusal(name + " = " + assignment.value());
        }
      } else if (name.equals(SQL_MODE)) {
        if (!isDefault && !assignment.value().startsWith("'") && !assignment.value().equals("0")) {
          throw ForwardingParser.createRefusal("A numeric sql_mode");
        }
        literals.put(name, isDefault ? quote(defaults.sqlMode()) : assignment.value());
      } else if (CHARACTER_SET_VARIABLES.contains(name)) {
        if (Character.isDigit(assignment.value().charAt(0))) {
          throw ForwardingParser.createRefusal("A numeric " + name);
        }
        literals.put(name, assignment.value());
      } else if (isDefault) {
        literals.remove(name);
      } else if (name.equals(ISOLATION)) {
        if (!ISOLATION_LEVELS.contains(assignment.getWord())) {
          throw assignment.createValueError();
        }
        literals.put(name, quote(assignment.getWord()));
      } else if (name.equals(OPTIMIZER_SWITCH) && literals.containsKey(name)) {
        literals.put(name, mergeFlags(literals.get(name), assignment.value()));
      } else {
        literals.put(name, assignment.value());
      }
    }
    ReplayedSettings applied = new ReplayedSettings(login, defaults, literals);
    if (applied.syntaxModes.contains("HIGH_NOT_PRECEDENCE")) {
      throw ForwardingParser.createRefusal("The sql_mode HIGH_NOT_PRECEDENCE");
    }
    return applied;
  }

  /** Adopts a value that MySQL has reported, or throws what the session's own SET would. */
  public ReplayedSettings withReportedValue(String name, String value) {
    checkVariable(name);
    String literal =
        formatValue(name.equals(RESULT_CHARACTER_SET) && value.isEmpty() ? null : value);
    ReplayedSettings applied = apply(List.of(new SetStatement.Assignment(name, literal, false)));
    // MySQL restores that one after a stored program, with its collation.
    return name.equals(CONNECTION_CHARACTER_SET)
        ? this
        : applied.withConfirmedValues(List.of(), List.of());
  }

  /** Returns these settings with {@code transaction_read_only}, for MySQL to enforce it. */
  public ReplayedSettings withReadOnly() {
    SortedMap<String, String> literals = new TreeMap<>(literalsByName);
    literals.put(READ_ONLY, "1");
    return new ReplayedSettings(login, defaults, literals);
  }

  /** An assignment of {@code optimizer_switch} keeps the flags that it does not name. */
  private static String mergeFlags(String former, String assigned) {
    SortedMap<String, String> flags = new TreeMap<>();
    for (String flag : (former + "," + assigned).replaceAll("[' ]", "").split(",", -1)) {
      if (flag.equalsIgnoreCase("default")) {
        return assigned;
      }
      flags.put(flag.split("=", -1)[0].toLowerCase(Locale.ROOT), flag);
    }
    return quote(String.join(",", flags.values()));
  }

  /**
   * Returns the variables whose values are not those of {@code previous}, and need MySQL's check.
   */
  public List<String> listUnconfirmed(ReplayedSettings previous) {
    return literalsByName.keySet().stream()
        .filter(name ->
            !name.equals(ISOLATION) && !getLiteral(name).equals(previous.literalsByName.get(name)))
        .map(name -> name.equals(CONNECTION_CHARACTER_SET) ? COLLATION : name)
        .toList();
  }

  /** Returns a SELECT of the variables {@code names}, for {@link #withConfirmedValues}. */
  public static String createReadBack(List<String> names) {
    return names.stream()
        .collect(Collectors.joining(", @@session.", "SELECT @@session.", " LIMIT 1"));
  }

  /** Adopts MySQL's own spelling of each value, so that equal sessions share their connections. */
  public ReplayedSettings withConfirmedValues(List<String> names, List<@Nullable String> values) {
    SortedMap<String, String> literals = new TreeMap<>(literalsByName);
    literals.remove(CONNECTION_CHARACTER_SET);
    for (int index = 0; index < names.size(); index++) {
      literals.put(names.get(index), formatValue(values.get(index)));
    }
    ReplayedSettings confirmed = new ReplayedSettings(login, defaults, literals);
    confirmed.checkLiteralCharacterSet();
    return confirmed;
  }

  /** A conversion of string literals could change the value that selects a shard. */
  private void checkLiteralCharacterSet() {
    String collation = getText(COLLATION);
    if (!collation.startsWith("utf8mb4_")
        && !collation.startsWith(getText(CLIENT_CHARACTER_SET) + "_")) {
      throw ForwardingParser.createRefusal(
          "The collation_connection %s with the character_set_client %s"
              .formatted(collation, getText(CLIENT_CHARACTER_SET)));
    }
  }

  /** Throws error 1115 for an unsupported name. Any other literal is yet to be confirmed. */
  private CharacterSet findCharacterSet(String variable) {
    return getLiteral(variable).startsWith("'")
        ? CharacterSet.forName(getText(variable))
        : CharacterSet.UTF8MB4;
  }

  private String getLiteral(String name) {
    return requireNonNull(literalsByName.get(name));
  }

  private String getText(String name) {
    return getLiteral(name).replace("'", "");
  }
}
