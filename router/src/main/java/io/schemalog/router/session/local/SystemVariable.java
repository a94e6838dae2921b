package io.schemalog.router.session.local;

import io.schemalog.catalog.Collation;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.mysql.server.ServerLimits;
import io.schemalog.sql.parser.KnownCollations;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A system variable that drivers read or set.
 *
 * @param normalizer returns the value to store, or null to refuse it
 * @param acceptedValues describes what {@code normalizer} accepts, for the error message
 */
public record SystemVariable(
    Object defaultValue, Function<String, @Nullable Object> normalizer, String acceptedValues) {
  /** Every variable, by name. A value is accepted only if the cluster then behaves as it says. */
  public static final SortedMap<String, SystemVariable> ALL = declareVariables();

  private static SortedMap<String, SystemVariable> declareVariables() {
    SortedMap<String, SystemVariable> all = new TreeMap<>();
    all.put(SessionVariables.AUTOCOMMIT, createFlag(1));
    all.put(SessionVariables.READ_ONLY, createFlag(0));
    all.put(SessionVariables.SELECT_LIMIT, createCount(Long.MAX_VALUE));
    // READ-UNCOMMITTED permits dirty reads but promises none, so READ-COMMITTED satisfies it.
    all.put(
        SessionVariables.ISOLATION,
        createChoice("REPEATABLE-READ", "READ-COMMITTED", "READ-UNCOMMITTED"));
    for (String name : SessionVariables.CHARACTER_SETS) {
      all.put(name, new SystemVariable("utf8mb4", SystemVariable::normalizeCharacterSet, "a name"));
    }
    // The connection's collation decides only comparisons that involve no column.
    all.put(
        SessionVariables.COLLATION,
        new SystemVariable(
            Collation.SERVER_DEFAULT.name(), SystemVariable::normalizeCollation, "a name"));
    all.put(
        SessionVariables.SQL_MODE,
        new SystemVariable(
            SqlMode.DEFAULT,
            SqlMode::normalize,
            "a strict subset of " + List.of(SqlMode.values())));
    all.put(SessionVariables.NEEDS_GENERATED_KEYS, createFlag(1));
    // These two are only the defaults of CREATE DATABASE, which is refused.
    all.put(
        "character_set_server",
        new SystemVariable("utf8mb4", SystemVariable::normalizeCharacterSet, "a name"));
    all.put(
        "collation_server",
        new SystemVariable(
            Collation.SERVER_DEFAULT.name(), SystemVariable::normalizeCollation, "a name"));
    all.put("time_zone", createChoice("+00:00", "UTC", "SYSTEM", "+0:00", "-00:00", "GMT"));
    // These permit the server to skip a check or to drop a slow client; it does neither.
    for (String name : List.of("foreign_key_checks", "unique_checks", "sql_notes")) {
      all.put(name, createFlag(1));
    }
    for (String name :
        List.of("wait_timeout", "interactive_timeout", "net_read_timeout", "net_write_timeout")) {
      all.put(name, createCount(31_536_000));
    }
    for (String name :
        List.of("performance_schema", "read_only", "sql_auto_is_null", "sql_safe_updates")) {
      all.put(
          name,
          new SystemVariable(
              0L, text -> text.matches("(?i)0|OFF") ? Long.valueOf(0) : null, "OFF"));
    }
    Map.<String, Object>ofEntries(
            Map.entry("auto_increment_increment", 1L),
            Map.entry("character_set_database", "utf8mb4"),
            Map.entry("collation_database", Collation.SERVER_DEFAULT.name()),
            Map.entry("default_storage_engine", "InnoDB"),
            Map.entry("init_connect", ""),
            Map.entry("license", "See LICENSE"),
            Map.entry("lower_case_table_names", 0L),
            Map.entry("max_allowed_packet", (long) ServerLimits.DEFAULT.maxPacketLength()),
            Map.entry("max_connections", (long) ServerLimits.DEFAULT.maxConnections()),
            Map.entry("max_execution_time", 0L),
            Map.entry("net_buffer_length", 16_384L),
            Map.entry("socket", ""),
            Map.entry("system_time_zone", "UTC"),
            Map.entry("version", MysqlServer.VERSION),
            Map.entry("version_comment", "Schemalog"))
        .forEach((name, value) -> all.put(name, createConstant(value)));
    return Collections.unmodifiableSortedMap(all);
  }

  /** Returns {@code value} as SHOW VARIABLES prints it. */
  public String formatValue(@Nullable Object value) {
    if (Set.of("ON or OFF", "OFF").contains(acceptedValues)) {
      return Objects.equals(value, 1L) ? "ON" : "OFF";
    }
    return Objects.toString(value, "");
  }

  private static SystemVariable createConstant(Object value) {
    return new SystemVariable(
        value, text -> text.equalsIgnoreCase(value.toString()) ? value : null, "'" + value + "'");
  }

  private static SystemVariable createChoice(String... choices) {
    List<String> accepted = List.of(choices);
    return new SystemVariable(
        accepted.getFirst(),
        text -> accepted.stream().filter(text::equalsIgnoreCase).findFirst().orElse(null),
        "one of " + accepted);
  }

  private static SystemVariable createFlag(long defaultValue) {
    Map<String, Long> values = Map.of("0", 0L, "OFF", 0L, "1", 1L, "ON", 1L);
    return new SystemVariable(
        defaultValue, text -> values.get(text.toUpperCase(Locale.ROOT)), "ON or OFF");
  }

  private static SystemVariable createCount(long defaultValue) {
    return new SystemVariable(
        defaultValue,
        text ->
            text.matches("\\d{1,20}")
                ? new BigInteger(text).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue()
                : null,
        "a non-negative integer");
  }

  private static String normalizeCharacterSet(String name) {
    return CharacterSet.forName(name).getName();
  }

  private static String normalizeCollation(String name) {
    Collation collation = KnownCollations.getCollation(name);
    var _ = CharacterSet.forName(collation.charset());
    return collation.name();
  }
}
