package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.MysqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The settings and privileges that following a MySQL server requires; see docs/mysql.md. */
public final class ServerRequirements {
  private static final Map<String, String> SETTINGS =
      new TreeMap<>(
          Map.of(
              "log_bin", "ON",
              "gtid_mode", "ON",
              "binlog_format", "ROW",
              "binlog_row_image", "FULL",
              "binlog_row_metadata", "FULL",
              "log_replica_updates", "ON",
              "replica_preserve_commit_order", "ON"));

  private static final Map<String, String> DURABILITY_SETTINGS =
      new TreeMap<>(Map.of("sync_binlog", "1", "innodb_flush_log_at_trx_commit", "1"));

  /** With other values, a replica keeps the GTID of a change that has failed on it. */
  private static final Map<String, String> APPLIER_SETTINGS =
      new TreeMap<>(Map.of("replica_skip_errors", "OFF", "replica_exec_mode", "STRICT"));

  /** Those that decide whether a replica has, and keeps, the transactions that it reports. */
  static final List<String> REPLICA_SETTING_NAMES =
      Stream.concat(DURABILITY_SETTINGS.keySet().stream(), APPLIER_SETTINGS.keySet().stream())
          .toList();

  public static final List<String> GLOBAL_PRIVILEGES =
      List.of("REPLICATION SLAVE", "REPLICATION CLIENT", "BACKUP_ADMIN", "XA_RECOVER_ADMIN");
  public static final List<String> DATABASE_PRIVILEGES = List.of("SELECT", "LOCK TABLES");

  /** Global privileges, without which MySQL hides views, triggers, events and routines. */
  public static final List<String> OBJECT_PRIVILEGES =
      List.of("SHOW VIEW", "TRIGGER", "EVENT", "SHOW_ROUTINE");

  private static final List<String> ROLLOUT_PRIVILEGES =
      List.of("ALTER", "CREATE", "DROP", "INDEX", "INSERT", "REFERENCES");
  private static final List<String> COPY_PRIVILEGES =
      List.of(
          "ALTER",
          "CREATE",
          "DELETE",
          "DROP",
          "INDEX",
          "INSERT",
          "LOCK TABLES",
          "SELECT",
          "UPDATE");

  private static final Pattern GRANT =
      Pattern.compile("(GRANT|REVOKE) ([A-Z_, ]+) ON (?:\\*|[`\"](.+)[`\"])\\.\\* (?:TO|FROM) .*");

  private static final List<String> FILTER_COLUMNS =
      List.of(
          "Replicate_Do_DB",
          "Replicate_Ignore_DB",
          "Replicate_Do_Table",
          "Replicate_Ignore_Table",
          "Replicate_Wild_Do_Table",
          "Replicate_Wild_Ignore_Table",
          "Replicate_Rewrite_DB");

  private static final Pattern LIKE_ELEMENT = Pattern.compile("\\\\?(.)");
  private static final String FILTER_PREFIX = "remove the filter ";

  private ServerRequirements() {}

  /** Returns what must be changed on the server for either role, each as an instruction. */
  public static List<String> findProblems(MysqlSession session, String database)
      throws SQLException {
    return findProblems(session, database, APPLIER_SETTINGS);
  }

  private static List<String> findProblems(
      MysqlSession session, String database, Map<String, String> roleSettings) throws SQLException {
    Map<String, String> settings = new TreeMap<>(SETTINGS);
    settings.putAll(DURABILITY_SETTINGS);
    settings.putAll(roleSettings);
    Map<String, String> values = new HashMap<>();
    session
        .queryRows(
            "SHOW GLOBAL VARIABLES WHERE Variable_name IN ('group_replication_group_name', '"
                + String.join("', '", settings.keySet())
                + "')")
        .forEach(row -> values.put(row.get(0), row.get(1)));
    List<String> problems = new ArrayList<>();
    if (!values.getOrDefault("group_replication_group_name", "").isEmpty()) {
      problems.add(
          "Group Replication is not supported; use asynchronous or semi-synchronous replication, without group_replication_group_name");
    }
    addWrongSettings(settings, values, problems);
    List<String> missingGrants = findMissingGrants(session, database, DATABASE_PRIVILEGES);
    problems.addAll(missingGrants);
    if (missingGrants.stream().noneMatch(grant -> grant.contains("REPLICATION CLIENT"))) {
      problems.addAll(findFilters(session));
    }
    return problems;
  }

  /** Returns what must be changed on the server before it is followed as the primary. */
  public static List<String> findPrimaryProblems(MysqlSession session, String database)
      throws SQLException {
    return findProblems(session, database, Map.of());
  }

  /**
   * Adds an instruction for each wrong one of the {@code values} of {@link #REPLICA_SETTING_NAMES}.
   */
  static void addReplicaSettings(Map<String, String> values, List<String> problems) {
    addWrongSettings(DURABILITY_SETTINGS, values, problems);
    addWrongSettings(APPLIER_SETTINGS, values, problems);
  }

  /** Adds an instruction for each filter in the current row of {@code SHOW REPLICA STATUS}. */
  static void addChannelFilters(ResultSet channel, List<String> problems) throws SQLException {
    addFilters(channel, FILTER_COLUMNS, problems);
  }

  private static void addWrongSettings(
      Map<String, String> settings, Map<String, String> values, List<String> problems) {
    settings.forEach((name, expected) -> {
      if (!expected.equals(values.get(name))) {
        problems.add("set " + name + "=" + expected + " (it is " + values.get(name) + ")");
      }
    });
  }

  /** Returns the GRANT statements that the account lacks for rollouts. */
  public static List<String> findRolloutGrants(MysqlSession session, String database)
      throws SQLException {
    return findMissingGrants(session, database, ROLLOUT_PRIVILEGES);
  }

  /**
   * Returns the GRANT statements that the account lacks to see the triggers of {@code database}.
   */
  public static List<String> findTriggerGrants(MysqlSession session, String database)
      throws SQLException {
    return findMissingGrants(session, database, List.of("TRIGGER"));
  }

  /**
   * Returns the GRANT statements that the account lacks to read all stored objects, given that it
   * cannot read a view in each of {@code unreadableDatabases}.
   */
  public static List<String> findObjectGrants(MysqlSession session, Set<String> unreadableDatabases)
      throws SQLException {
    Set<String> granted = new HashSet<>();
    Set<String> revoked = new HashSet<>();
    for (List<String> row : session.queryRows("SHOW GRANTS")) {
      Matcher grant = GRANT.matcher(row.getFirst());
      if (grant.matches() && (grant.group(3) == null || grant.group(1).equals("REVOKE"))) {
        (grant.group(3) == null ? granted : revoked)
            .addAll(List.of(grant.group(2).split(", ?", -1)));
      }
    }
    if (granted.contains("SELECT")) {
      granted.add("SHOW_ROUTINE");
    }
    granted.removeAll(revoked);
    List<String> missing =
        OBJECT_PRIVILEGES.stream().filter(name -> !granted.contains(name)).toList();
    String grantee = formatGrantee(session);
    return missing.isEmpty()
        ? unreadableDatabases.stream()
            .map(name -> "GRANT SELECT ON " + quote(name) + ".*" + grantee)
            .toList()
        : List.of("GRANT " + String.join(", ", missing) + " ON *.*" + grantee);
  }

  private static String formatGrantee(MysqlSession session) throws SQLException {
    String account = session.queryValue("SELECT CURRENT_USER()");
    int separator = account.lastIndexOf('@');
    return " TO "
        + quote(account.substring(0, separator))
        + "@"
        + quote(account.substring(separator + 1));
  }

  /** Returns the GRANT statements that the account lacks for a copy in {@code copyDatabases}. */
  public static List<String> findCopyGrants(MysqlSession session, List<String> copyDatabases)
      throws SQLException {
    List<String> grants = new ArrayList<>();
    for (String database : copyDatabases) {
      if (!findMissingGrants(session, database, COPY_PRIVILEGES).isEmpty()) {
        grants.add("GRANT ALL ON " + quote(database) + ".*" + formatGrantee(session));
      }
    }
    if (!hasGlobalPrivilege(session, "PROCESS")) {
      grants.add("GRANT PROCESS ON *.*" + formatGrantee(session));
    }
    return grants;
  }

  /** Returns what the account needs to create a trigger in {@code database}, as instructions. */
  public static List<String> findTriggerCreationProblems(MysqlSession session, String database)
      throws SQLException {
    List<String> problems = new ArrayList<>(findTriggerGrants(session, database));
    if (!session.queryValue("SELECT @@GLOBAL.log_bin_trust_function_creators").equals("1")
        && !hasGlobalPrivilege(session, "SUPER")) {
      problems.add("log_bin_trust_function_creators=ON on every MySQL server");
    }
    return problems;
  }

  private static boolean hasGlobalPrivilege(MysqlSession session, String privilege)
      throws SQLException {
    return session.queryRows("SHOW GRANTS").stream()
        .map(row -> GRANT.matcher(row.getFirst()))
        .anyMatch(grant ->
            grant.matches()
                && grant.group(3) == null
                && List.of(grant.group(2).split(", ?", -1)).contains(privilege));
  }

  private static List<String> findMissingGrants(
      MysqlSession session, String database, List<String> databasePrivileges) throws SQLException {
    List<String> missingGlobal = new ArrayList<>(GLOBAL_PRIVILEGES);
    List<String> missingOnDatabase = new ArrayList<>(databasePrivileges);
    Set<String> revoked = new HashSet<>();
    // This includes the privileges of the account's default roles.
    for (List<String> row : session.queryRows("SHOW GRANTS")) {
      Matcher grant = GRANT.matcher(row.getFirst());
      if (!grant.matches()) {
        continue;
      }
      String pattern = grant.group(3);
      List<String> privileges =
          grant.group(2).equals("ALL PRIVILEGES")
              ? databasePrivileges
              : List.of(grant.group(2).split(", ?", -1));
      if (pattern == null) {
        missingGlobal.removeAll(privileges);
        missingOnDatabase.removeAll(privileges);
      } else if (matchesGrant(database, pattern.replace("``", "`"))) {
        var _ =
            grant.group(1).equals("GRANT")
                ? missingOnDatabase.removeAll(privileges)
                : revoked.addAll(privileges);
      }
    }
    databasePrivileges.stream().filter(revoked::contains).forEach(missingOnDatabase::add);
    String grantee = formatGrantee(session);
    List<String> grants = new ArrayList<>();
    if (!missingGlobal.isEmpty()) {
      grants.add("GRANT " + String.join(", ", missingGlobal) + " ON *.*" + grantee);
    }
    if (!missingOnDatabase.isEmpty()) {
      grants.add(
          "GRANT "
              + String.join(", ", missingOnDatabase)
              + " ON "
              + quote(database)
              + ".*"
              + grantee);
    }
    return grants;
  }

  /** A grant's {@code pattern} has the wildcards and the escape character of LIKE. */
  private static boolean matchesGrant(String database, String pattern) {
    return database.matches(
        LIKE_ELEMENT
            .matcher(pattern)
            .results()
            .map(element ->
                switch (element.group()) {
                  case "%" -> ".*";
                  case "_" -> ".";
                  default -> Pattern.quote(element.group(1));
                })
            .collect(Collectors.joining()));
  }

  /** A filter drops changes and keeps their GTIDs, so nothing would show that they are missing. */
  private static List<String> findFilters(MysqlSession session) throws SQLException {
    List<String> problems = new ArrayList<>();
    try (Statement statement = session.getConnection().createStatement()) {
      for (ResultSet channel = statement.executeQuery("SHOW REPLICA STATUS"); channel.next(); ) {
        addChannelFilters(channel, problems);
      }
      String logStatus = session.getVersion().getLogStatusStatement();
      for (ResultSet log = statement.executeQuery(logStatus); log.next(); ) {
        addFilters(log, List.of("Binlog_Do_DB", "Binlog_Ignore_DB"), problems);
      }
    }
    return problems;
  }

  private static void addFilters(ResultSet row, List<String> columns, List<String> problems)
      throws SQLException {
    for (String column : columns) {
      if (!row.getString(column).isEmpty()) {
        problems.add(FILTER_PREFIX + column.toLowerCase(Locale.ROOT) + "=" + row.getString(column));
      }
    }
  }

  private static String quote(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
