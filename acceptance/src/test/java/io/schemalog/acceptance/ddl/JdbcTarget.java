package io.schemalog.acceptance.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.sql.ddl.render.ColumnDescription;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** MySQL or a cluster, through one JDBC connection. */
record JdbcTarget(Connection connection) implements DdlTarget {
  @Override
  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  @Override
  public Map<String, TableState> readTables() throws SQLException {
    Map<String, TableState> tables = new TreeMap<>();
    for (List<String> table : queryRows("SHOW TABLES")) {
      String name = table.getFirst();
      List<ColumnDescription> columns =
          queryRows("SHOW FULL COLUMNS FROM " + name).stream().map(JdbcTarget::toColumn).toList();
      List<String> rows =
          queryRows("SELECT * FROM " + name).stream().map(List::toString).sorted().toList();
      String createTable = queryRows("SHOW CREATE TABLE " + name).getFirst().get(1);
      tables.put(name, new TableState(createTable, columns, rows));
    }
    return tables;
  }

  private static ColumnDescription toColumn(List<String> row) {
    return new ColumnDescription(
        row.get(0),
        row.get(1),
        row.get(2),
        row.get(3),
        row.get(4),
        row.get(5),
        // MySQL keeps reporting DEFAULT_GENERATED after DROP DEFAULT.
        row.get(5) == null ? row.get(6).replace("DEFAULT_GENERATED", "").strip() : row.get(6),
        row.get(8));
  }

  /** Reads the bytes that the server sent, so that the driver converts nothing. */
  List<List<String>> queryRows(String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          byte[] bytes = result.getBytes(index);
          row.add(bytes == null ? null : new String(bytes, UTF_8));
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
