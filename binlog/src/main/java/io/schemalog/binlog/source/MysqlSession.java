package io.schemalog.binlog.source;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.MysqlVersion;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A connection whose results do not depend on the server's defaults for sessions. */
public final class MysqlSession implements AutoCloseable {
  private static final String SETTINGS =
      """
      SET NAMES utf8mb4, SESSION sql_mode = '', time_zone = '+00:00', autocommit = 1,
        sql_quote_show_create = 1, show_gipk_in_create_table_and_information_schema = 1,
        sql_select_limit = 18446744073709551615, sql_big_selects = 1, max_execution_time = 0,
        sql_buffer_result = 0, transaction_isolation = 'REPEATABLE-READ'\
      """;

  private static final int NOT_SUPPORTED_YET = 1235;

  private final Connection connection;
  private final MysqlVersion version;

  /** Refuses a server of an unsupported product or release, with an error number as MySQL's. */
  public MysqlSession(MysqlConnector connector) throws SQLException {
    connection = connector.connect();
    try {
      String versionText = connection.getMetaData().getDatabaseProductVersion();
      String refusal = MysqlVersion.findRefusal(versionText);
      if (refusal != null) {
        throw new SQLException(refusal, "42000", NOT_SUPPORTED_YET);
      }
      version = MysqlVersion.parse(versionText);
      execute(
          SETTINGS
              + (version.mayCrashInParallelIndexBuild()
                  ? ", innodb_parallel_read_threads = 1"
                  : ""));
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  public Connection getConnection() {
    return connection;
  }

  public MysqlVersion getVersion() {
    return version;
  }

  /** Returns the columns of {@code SHOW BINARY LOG STATUS}. */
  public List<String> queryLogStatus() throws SQLException {
    return queryRows(version.getLogStatusStatement()).stream()
        .findFirst()
        .orElseThrow(() -> new SQLException("log_bin is OFF"));
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Returns each row as text, with NULL as the empty string. */
  public List<List<String>> queryRows(String sql, String... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      ResultSet result = statement.executeQuery();
      int columnCount = requireNonNull(result.getMetaData()).getColumnCount();
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>(columnCount);
        for (int column = 1; column <= columnCount; column++) {
          String value = result.getString(column);
          row.add(value == null ? "" : value);
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /** Returns each row by the labels of its columns, without its NULL values. */
  public List<Map<String, String>> queryLabeledRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery(sql);
      ResultSetMetaData columns = requireNonNull(result.getMetaData());
      List<Map<String, String>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new HashMap<>());
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          if (result.getString(column) != null) {
            rows.getLast().put(columns.getColumnLabel(column), result.getString(column));
          }
        }
      }
      return rows;
    }
  }

  /** Returns the first column of the first row. */
  public String queryValue(String sql, String... parameters) throws SQLException {
    return queryRows(sql, parameters).getFirst().getFirst();
  }

  public GtidSet queryExecutedSet() throws SQLException {
    return GtidSet.parse(queryValue("SELECT @@GLOBAL.gtid_executed"));
  }

  /**
   * Also returns the transactions that are committing. A semi-synchronous one is in the binary log,
   * and is sent to replicas, before it is in {@code gtid_executed}.
   */
  public GtidSet queryExecutedAndOwnedSet() throws SQLException {
    String owned = queryValue("SELECT @@GLOBAL.gtid_owned").replaceAll("#\\d+", "");
    return GtidSet.parse(owned + "," + queryExecutedSet());
  }

  public GtidSet queryPurgedSet() throws SQLException {
    return GtidSet.parse(queryValue("SELECT @@GLOBAL.gtid_purged"));
  }

  public long queryStatus(String name) throws SQLException {
    return Long.parseLong(queryRows("SHOW GLOBAL STATUS LIKE ?", name).getFirst().get(1));
  }

  /** Returns the epoch second of the server's start. */
  public long queryStartSecond() throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      String epochSecond = queryValue("SELECT UNIX_TIMESTAMP()");
      long uptimeSeconds = queryStatus("Uptime");
      if (attemptCount == 3 || epochSecond.equals(queryValue("SELECT UNIX_TIMESTAMP()"))) {
        return Long.parseLong(epochSecond) - uptimeSeconds;
      }
    }
  }

  /** Closes the connection from any thread, without reading the rest of a result. */
  public void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // The connection has failed already.
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
