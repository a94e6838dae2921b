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
              "replica_preserve_commit_order", "ON",
              "sync_binlog", "1",
              "innodb_flush_log_at_trx_commit", "1"));

  public static final List<String> GLOBAL_PRIVILEGES =
      List.of("REPLICATION SLAVE", "REPLICATION CLIENT", "BACKUP_ADMIN", "XA_RECOVER_ADMIN");
  public static final List<String> DATABASE_PRIVILEGES = List.of("SELECT", "LOCK TABLES");

  private static final List<String> ROLLOUT_PRIVILEGES =
      List.of("ALTER", "CREATE", "DROP", "INDEX", "INSERT", "REFERENCES");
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

  private ServerRequirements() {}

  /** Returns what must be changed on the server, each as an instruction. */
  public static List<String> findProblems(MysqlSession session, String database)
      throws SQLException {
    Map<String, String> values = new HashMap<>();
    session
        .queryRows(
            "SHOW GLOBAL VARIABLES WHERE Variable_name IN ('version', '"
                + String.join("', '", SETTINGS.keySet())
                + "')")
        .forEach(row -> values.put(row.get(0), row.get(1)));
    if (!values.getOrDefault("version", "").startsWith("8.4.")) {
      return List.of("use MySQL 8.4 (the version is " + values.get("version") + ")");
    }
    List<String> problems = new ArrayList<>();
    SETTINGS.forEach((name, expected) -> {
      if (!expected.equals(values.get(name))) {
        problems.add("set " + name + "=" + expected + " (it is " + values.get(name) + ")");
      }
    });
    List<String> missingGrants = findMissingGrants(session, database, DATABASE_PRIVILEGES);
    problems.addAll(missingGrants.isEmpty() ? findFilters(session) : missingGrants);
    return problems;
  }

  /** Returns the GRANT statements that the account lacks for rollouts. */
  public static List<String> findRolloutGrants(MysqlSession session, String database)
      throws SQLException {
    return findMissingGrants(session, database, ROLLOUT_PRIVILEGES);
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
      } else if (session
          .queryValue("SELECT ? LIKE BINARY ?", database, pattern.replace("``", "`"))
          .equals("1")) {
        var _ =
            grant.group(1).equals("GRANT")
                ? missingOnDatabase.removeAll(privileges)
                : revoked.addAll(privileges);
      }
    }
    databasePrivileges.stream().filter(revoked::contains).forEach(missingOnDatabase::add);
    String account = session.queryValue("SELECT CURRENT_USER()");
    int separator = account.lastIndexOf('@');
    String grantee =
        " TO "
            + quote(account.substring(0, separator))
            + "@"
            + quote(account.substring(separator + 1));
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

  /** A filter drops changes and keeps their GTIDs, so nothing would show that they are missing. */
  private static List<String> findFilters(MysqlSession session) throws SQLException {
    List<String> problems = new ArrayList<>();
    try (Statement statement = session.getConnection().createStatement()) {
      addFilters(statement.executeQuery("SHOW REPLICA STATUS"), FILTER_COLUMNS, problems);
      addFilters(
          statement.executeQuery("SHOW BINARY LOG STATUS"),
          List.of("Binlog_Do_DB", "Binlog_Ignore_DB"),
          problems);
    }
    return problems;
  }

  private static void addFilters(ResultSet rows, List<String> columns, List<String> problems)
      throws SQLException {
    while (rows.next()) {
      for (String column : columns) {
        if (!rows.getString(column).isEmpty()) {
          problems.add(
              "remove the filter "
                  + column.toLowerCase(Locale.ROOT)
                  + "="
                  + rows.getString(column));
        }
      }
    }
  }

  private static String quote(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
