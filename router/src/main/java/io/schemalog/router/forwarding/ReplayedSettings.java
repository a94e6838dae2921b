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
  public static final String SERVER_CHARACTER_SET = "character_set_server";

  static final String CLIENT_CHARACTER_SET = "character_set_client";
  static final String CONNECTION_CHARACTER_SET = "character_set_connection";
  static final String RESULT_CHARACTER_SET = "character_set_results";
  static final String COLLATION = "collation_connection";

  private static final String SQL_MODE = "sql_mode";
  private static final String AUTO_IS_NULL = "sql_auto_is_null";

  private static final Set<String> CHARACTER_SET_VARIABLES =
      Set.of(CLIENT_CHARACTER_SET, CONNECTION_CHARACTER_SET, RESULT_CHARACTER_SET, COLLATION);

  private static final Set<String> OTHER_REPLAYED_VARIABLES =
      Set.of(
          SQL_MODE,
          ISOLATION,
          "block_encryption_mode",
          "cte_max_recursion_depth",
          "default_week_format",
          "div_precision_increment",
          "foreign_key_checks",
          "group_concat_max_len",
          "information_schema_stats_expiry",
          "innodb_lock_wait_timeout",
          "join_buffer_size",
          "lc_messages",
          "lc_time_names",
          "lock_wait_timeout",
          "max_execution_time",
          "max_sort_length",
          "optimizer_switch",
          "sort_buffer_size",
          "sql_notes",
          "sql_safe_updates",
          "sql_select_limit",
          "time_zone",
          "unique_checks");

  /**
   * The session keeps the first two. The others concern the client's own connection, which the
   * router never closes as idle, or statements that it refuses.
   */
  private static final Set<String> UNREPLAYED_VARIABLES =
      Set.of(
          AUTOCOMMIT,
          READ_ONLY,
          AUTO_IS_NULL,
          SERVER_CHARACTER_SET,
          "collation_server",
          "default_storage_engine",
          "interactive_timeout",
          "net_read_timeout",
          "net_write_timeout",
          "wait_timeout");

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
    if (!isReplayed(name) && !UNREPLAYED_VARIABLES.contains(name)) {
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
    return value == null ? "NULL" : value.matches("\\d{1,20}") ? value : quote(value);
  }

  private static boolean isReplayed(String name) {
    return CHARACTER_SET_VARIABLES.contains(name) || OTHER_REPLAYED_VARIABLES.contains(name);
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
      if (name.equals(AUTO_IS_NULL) && assignment.getFlag(false)) {
        throw ForwardingParser.createRefusal("sql_auto_is_null = 1");
      } else if (name.equals(SQL_MODE)) {
        if (!isDefault && !assignment.value().startsWith("'") && !assignment.value().equals("0")) {
          throw ForwardingParser.createRefusal("A numeric sql_mode");
        }
        literals.put(name, isDefault ? quote(defaults.sqlMode()) : assignment.value());
      } else if (CHARACTER_SET_VARIABLES.contains(name)) {
        if (Character.isDigit(assignment.value().charAt(0))) {
          throw ForwardingParser.createRefusal("A numeric " + name);
        }
        if (name.equals(COLLATION) || name.equals(CONNECTION_CHARACTER_SET)) {
          literals.keySet().removeAll(Set.of(COLLATION, CONNECTION_CHARACTER_SET));
        }
        literals.put(name, assignment.value());
      } else if (isDefault) {
        literals.remove(name);
      } else if (name.equals(ISOLATION)) {
        if (!ISOLATION_LEVELS.contains(assignment.getWord())) {
          throw assignment.createValueError();
        }
        literals.put(name, quote(assignment.getWord()));
      } else if (isReplayed(name)) {
        literals.put(name, assignment.value());
      }
    }
    ReplayedSettings applied = new ReplayedSettings(login, defaults, literals);
    if (applied.syntaxModes.contains("HIGH_NOT_PRECEDENCE")) {
      throw ForwardingParser.createRefusal("The sql_mode HIGH_NOT_PRECEDENCE");
    }
    return applied;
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
