package io.schemalog.mysqlquery.pool;

import io.schemalog.mysqlquery.connection.MysqlChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Shows one server's {@code information_schema} as if a shard's database had the name that clients
 * use, and were the only one besides MySQL's own. Owned by the event loop.
 */
final class SystemTables {
  private static final String COLUMN_QUERY =
      """
      SELECT CAST(table_name AS BINARY) AS table_name, CAST(column_name AS BINARY) AS column_name
      FROM information_schema.columns WHERE table_schema = 'information_schema'
      ORDER BY ordinal_position LIMIT 100000\
      """;

  private Map<String, List<String>> columnsByTable = Map.of();
  private boolean isOutdated = true;

  /**
   * Reads the columns, which differ between releases, before any later reply of {@code channel}.
   */
  void loadIfNeeded(MysqlChannel channel, ShardDatabase database) {
    if (!isOutdated || database.isPlain()) {
      return;
    }
    channel.sendQuery(
        COLUMN_QUERY,
        reply -> {
          if (reply.findFailure() != null) {
            channel.close(reply.findFailure());
            return;
          }
          isOutdated = false;
          columnsByTable = new HashMap<>();
          for (Map<String, String> row : reply.decodeRows()) {
            columnsByTable
                .computeIfAbsent(
                    toUpperCase(row.getOrDefault("table_name", "")), _ -> new ArrayList<>())
                .add(row.getOrDefault("column_name", ""));
          }
        });
  }

  /** Called when the server may have restarted. */
  void markOutdated() {
    isOutdated = true;
  }

  /** Returns the derived table that replaces {@code table}, or null if that names no database. */
  @Nullable String formatView(String table, ShardDatabase database) {
    List<String> columns = columnsByTable.getOrDefault(toUpperCase(table), List.of());
    // MySQL merges the derived table, and finds its rows by the index of this column.
    String owner = columns.stream().filter(SystemTables::namesDatabase).findFirst().orElse(null);
    return owner == null
        ? null
        : "(SELECT %s FROM information_schema.%s WHERE %s IN ('%s', 'information_schema', 'mysql', 'performance_schema', 'sys'))"
            .formatted(
                columns.stream()
                    .map(column ->
                        namesDatabase(column)
                            ? "IF(%1$s = '%2$s', '%3$s', %1$s) AS %1$s"
                                .formatted(column, database.name, database.clientName)
                            : "`" + column + "`")
                    .collect(Collectors.joining(", ")),
                toUpperCase(table),
                owner,
                database.name);
  }

  /**
   * Returns a client's query for {@code SHOW FUNCTION STATUS} or its like, which lists all
   * databases.
   */
  static String formatRoutineStatus(String type, String whereClause) {
    return """
    SELECT * FROM (SELECT routine_schema AS Db, routine_name AS Name, routine_type AS Type,
      definer AS Definer, last_altered AS Modified, created AS Created,
      security_type AS Security_type, routine_comment AS Comment,
      character_set_client AS character_set_client, collation_connection AS collation_connection,
      database_collation AS `Database Collation`
      FROM information_schema.routines WHERE routine_type = '%s') AS routines %s ORDER BY 1, 2\
    """
        .formatted(type, whereClause);
  }

  /** Returns the query that gives {@code SHOW CREATE DATABASE} with the clients' name. */
  static String formatDatabaseCreation(ShardDatabase database, boolean isConditional) {
    return """
    SELECT '%1$s' AS `Database`, CONCAT('CREATE DATABASE %2$s`%1$s` /*!40100 DEFAULT CHARACTER SET ',
      default_character_set_name, ' COLLATE ', default_collation_name,
      ' */ /*!80016 DEFAULT ENCRYPTION=''', LEFT(default_encryption, 1), ''' */') AS `Create Database`
    FROM information_schema.schemata WHERE schema_name = '%3$s' LIMIT 1\
    """
        .formatted(
            database.clientName, isConditional ? "/*!32312 IF NOT EXISTS*/ " : "", database.name);
  }

  private static boolean namesDatabase(String column) {
    return column.endsWith("_SCHEMA") || column.equals("SCHEMA_NAME");
  }

  private static String toUpperCase(String name) {
    return name.toUpperCase(Locale.ROOT);
  }
}
