package io.schemalog.sql.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The session variables that earlier statements of a script have changed, and that can matter to
 * DDL.
 *
 * @param changed by lower-case name
 */
public record SessionSettings(Map<String, Setting> changed) {
  public static final SessionSettings DEFAULT = new SessionSettings(Map.of());

  static final String UTF8MB4 = "utf8mb4";
  static final String CONNECTION_CHARACTER_SET = "character_set_connection";
  static final String SQL_MODE = "sql_mode";
  static final String FOREIGN_KEY_CHECKS = "foreign_key_checks";

  /** The variables of a MySQL server that decide which definition or values a statement leaves. */
  public static final List<String> SERVER_VARIABLE_NAMES =
      List.of(
          "time_zone",
          SQL_MODE,
          "explicit_defaults_for_timestamp",
          "default_collation_for_utf8mb4",
          "default_storage_engine",
          "sql_generate_invisible_primary_key");

  private static final int MAX_CHANGED_COUNT = 100;

  private static final Map<String, String> DEFAULT_VALUES =
      Map.ofEntries(
          Map.entry(
              SQL_MODE,
              "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,"
                  + "ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"),
          Map.entry("time_zone", "SYSTEM"),
          Map.entry("timestamp", "0"),
          Map.entry("explicit_defaults_for_timestamp", "1"),
          Map.entry("sql_generate_invisible_primary_key", "0"),
          Map.entry("default_storage_engine", "InnoDB"),
          Map.entry("character_set_client", UTF8MB4),
          Map.entry(CONNECTION_CHARACTER_SET, UTF8MB4),
          Map.entry("character_set_server", UTF8MB4),
          Map.entry("collation_connection", "utf8mb4_0900_ai_ci"),
          Map.entry("collation_server", "utf8mb4_0900_ai_ci"),
          Map.entry("default_collation_for_utf8mb4", "utf8mb4_0900_ai_ci"));

  /** Variables that change neither the definition nor the rows that successful DDL leaves. */
  private static final Pattern IRRELEVANT_NAMES =
      Pattern.compile(
          """
          .*_timeout|.*_size|innodb_.*|optimizer_.*|session_track_.*|binlog_.*|wsrep_.*|gtid_.*
          |max_.*|net_.*|pseudo_.*|original_.*|immediate_.*|transaction_isolation|tx_isolation
          |autocommit|unique_checks|check_constraint_checks|sql_notes|note_verbosity
          |sql_warnings|sql_log_bin|sql_log_off|sql_safe_updates|sql_big_selects|sql_select_limit
          |sql_auto_is_null|sql_quote_show_create|sql_require_primary_key|old_alter_table
          |group_concat_max_len|auto_increment_increment|auto_increment_offset|insert_id
          |last_insert_id|character_set_results|character_set_database|collation_database
          |default_tmp_storage_engine|lc_messages|lc_time_names|log_bin_trust_function_creators
          |information_schema_stats_expiry|long_query_time|profiling|default_table_encryption
          """,
          Pattern.COMMENTS);

  /**
   * A variable's value.
   *
   * @param value null if the script computes it in a way that is not followed
   * @param line the line of the SET statement
   */
  public record Setting(@Nullable String value, int line) {}

  public SessionSettings {
    changed = Map.copyOf(changed);
  }

  static @Nullable String getDefault(String name) {
    return DEFAULT_VALUES.get(name);
  }

  /** A global value applies to the sessions of later files. */
  static void checkGlobalAssignment(String name) {
    if (DEFAULT_VALUES.containsKey(name)) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Schemalog does not support SET GLOBAL " + name + "; set it for the session instead");
    }
  }

  @Nullable String getValue(String name) {
    Setting setting = changed.get(name);
    return setting == null ? getDefault(name) : setting.value();
  }

  /** Returns the values that override those of a MySQL server, by variable name. */
  public Map<String, String> mapMysqlAssignments() {
    Map<String, String> assignments = new HashMap<>();
    changed.forEach((name, setting) -> {
      if ((SERVER_VARIABLE_NAMES.contains(name) || name.equals(FOREIGN_KEY_CHECKS))
          && setting.value() != null) {
        assignments.put(name, setting.value());
      }
    });
    return assignments;
  }

  /** A default value is kept only if {@code isLiteral}, since a MySQL server may have another. */
  SessionSettings with(String name, @Nullable String value, int line, boolean isLiteral) {
    // One unknown variable refuses all DDL, so a script cannot make the map large to any purpose.
    if (IRRELEVANT_NAMES.matcher(name).matches()
        || (changed.size() > MAX_CHANGED_COUNT && !DEFAULT_VALUES.containsKey(name))) {
      return this;
    }
    if (name.equals("collation_connection")) {
      return with(
          CONNECTION_CHARACTER_SET,
          value == null ? null : value.replaceFirst("_.*", ""),
          line,
          isLiteral);
    }
    Map<String, Setting> updated = new HashMap<>(changed);
    if (name.equals(FOREIGN_KEY_CHECKS)) {
      // A value that is not followed, as when a dump restores it, turns the checks on.
      updated.compute(
          name,
          (_, _) ->
              value != null && value.matches("(?i)0|off|false") ? new Setting("0", line) : null);
    } else if (value != null
        && value.equalsIgnoreCase(getDefault(name))
        && !(isLiteral && SERVER_VARIABLE_NAMES.contains(name))) {
      updated.remove(name);
    } else {
      updated.put(name, new Setting(value, line));
    }
    return new SessionSettings(updated);
  }

  /** Returns the modes in upper case, or nothing if they are unknown. */
  List<String> listSqlModes() {
    String modes = getValue(SQL_MODE);
    return modes == null ? List.of() : List.of(modes.toUpperCase(Locale.ROOT).split(",", -1));
  }

  /** Returns whether {@code mode} is on, also as a part of {@code ANSI}. */
  boolean hasSqlMode(String mode) {
    List<String> modes = listSqlModes();
    List<String> ansiModes = List.of("ANSI_QUOTES", "REAL_AS_FLOAT", "PIPES_AS_CONCAT");
    return modes.contains(mode) || (modes.contains("ANSI") && ansiModes.contains(mode));
  }
}
