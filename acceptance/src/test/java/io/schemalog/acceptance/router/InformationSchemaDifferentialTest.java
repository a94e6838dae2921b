package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.connectWithMariaDb;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the labels and values of metadata queries with those of MySQL 8.4. */
@RequiresTool(ExternalTool.MYSQL_8_4)
class InformationSchemaDifferentialTest {
  private static final String[] TABLES = {
    """
    CREATE TABLE order_item (
      id BIGINT UNSIGNED AUTO_INCREMENT, Line SMALLINT NOT NULL DEFAULT 1, paid BOOL, t TINYINT,
      m MEDIUMINT, mu MEDIUMINT UNSIGNED, i INT UNSIGNED ZEROFILL, b BIGINT, bits BIT(5) DEFAULT 3,
      price DECIMAL(10,2) DEFAULT 1.5 COMMENT 'Net, it''s in €', f FLOAT, d DOUBLE, fd FLOAT(7,3),
      code CHAR(3) CHARSET latin1, name VARCHAR(40) NOT NULL DEFAULT '', body TEXT, big LONGTEXT,
      wide TEXT CHARSET utf16, bin BINARY(4), vb VARBINARY(9) DEFAULT 'ab', raw MEDIUMBLOB,
      day DATE DEFAULT '2001-02-03', at TIME(3), y YEAR, doc JSON,
      made DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6), seen TIMESTAMP NULL,
      state ENUM('new','Shipped') DEFAULT 'new', flags SET('a','bcd'),
      PRIMARY KEY (id, Line), KEY by_name (name(5) , day DESC) COMMENT 'c', UNIQUE KEY u (b, id))
    COLLATE utf8mb4_0900_bin COMMENT 'Items'\
    """,
    "CREATE TABLE Order_Item (id INT PRIMARY KEY, value INT) COLLATE utf8mb4_0900_bin",
    "CREATE TABLE orderXitem (k VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_0900_bin"
  };

  /** Statistics and times, which are NULL on a cluster, and privileges, of which it has fewer. */
  private static final Set<String> IGNORED_LABELS =
      Set.of(
          """
          TABLE_ROWS ROWS AVG_ROW_LENGTH DATA_LENGTH MAX_DATA_LENGTH INDEX_LENGTH DATA_FREE
          AUTO_INCREMENT CREATE_TIME UPDATE_TIME CARDINALITY PRIVILEGES\
          """
              .split("\\s+"));

  private interface MetadataCall {
    ResultSet apply(DatabaseMetaData metadata) throws SQLException;
  }

  private static final String DATABASE = "orders";
  private static final String TABLE = "order_item";
  private static final Map<String, MetadataCall> CALLS =
      Map.ofEntries(
          Map.entry("schemas", DatabaseMetaData::getSchemas),
          Map.entry("tableTypes", DatabaseMetaData::getTableTypes),
          Map.entry("tables", m -> m.getTables(DATABASE, null, "%", new String[] {"TABLE"})),
          Map.entry("views", m -> m.getTables(DATABASE, null, "%", new String[] {"VIEW"})),
          Map.entry("pattern", m -> m.getTables(null, null, "order\\_i%", null)),
          Map.entry("columns", m -> m.getColumns(DATABASE, null, TABLE, "%")),
          Map.entry("column", m -> m.getColumns(DATABASE, null, "%", "LIN_")),
          Map.entry("primaryKeys", m -> m.getPrimaryKeys(DATABASE, null, TABLE)),
          Map.entry("indexes", m -> m.getIndexInfo(DATABASE, null, TABLE, false, true)),
          Map.entry("uniqueIndexes", m -> m.getIndexInfo(DATABASE, null, TABLE, true, true)),
          Map.entry("importedKeys", m -> m.getImportedKeys(DATABASE, null, TABLE)),
          Map.entry("exportedKeys", m -> m.getExportedKeys(DATABASE, null, TABLE)),
          Map.entry(
              "cross", m -> m.getCrossReference(DATABASE, null, TABLE, DATABASE, null, TABLE)),
          Map.entry("rowId", m -> m.getBestRowIdentifier(DATABASE, null, TABLE, 0, true)),
          Map.entry("versionColumns", m -> m.getVersionColumns(DATABASE, null, TABLE)),
          Map.entry("procedures", m -> m.getProcedures(DATABASE, null, "%")),
          Map.entry("functions", m -> m.getFunctions(DATABASE, null, "%")),
          Map.entry("procedureColumns", m -> m.getProcedureColumns(DATABASE, null, "%", "%")),
          Map.entry("functionColumns", m -> m.getFunctionColumns(DATABASE, null, "%", "%")),
          Map.entry("columnPrivileges", m -> m.getColumnPrivileges(DATABASE, null, TABLE, "%")),
          Map.entry("tablePrivileges", m -> m.getTablePrivileges(DATABASE, null, TABLE)),
          Map.entry("types", m -> m.getUDTs(DATABASE, null, "%", null)),
          Map.entry("superTables", m -> m.getSuperTables(DATABASE, null, TABLE)));

  private static TestCluster cluster;
  private static ReferenceMySql mysql;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(2, 1);
    cluster.execute(DATABASE, TABLES);
    mysql = ReferenceMySql.start(directory);
    try (Connection connection = mysql.connectToEmptyDatabase()) {
      execute(connection, TABLES);
    }
  }

  @AfterAll
  static void stopServers() throws IOException {
    mysql.close();
    cluster.close();
  }

  /** In each query, {@code ~} stands for {@code information_schema.}. */
  static Stream<String> listQueries() {
    return """
    SELECT * FROM ~columns WHERE table_schema = DATABASE() ORDER BY table_name, ordinal_position
    SELECT * FROM ~TABLES WHERE TABLE_SCHEMA = 'orders' ORDER BY TABLE_NAME DESC
    SELECT * FROM ~statistics WHERE table_schema = 'orders' ORDER BY 3, index_name, seq_in_index
    SELECT * FROM ~key_column_usage WHERE table_schema = 'orders' ORDER BY 6, 3, 8
    SELECT * FROM ~table_constraints WHERE table_schema = 'orders' ORDER BY 5, 3
    SELECT schema_name FROM ~schemata WHERE schema_name = 'orders'
    SELECT * FROM ~views WHERE table_schema = 'orders'
    SELECT * FROM ~triggers WHERE trigger_schema = 'orders'
    SELECT * FROM ~check_constraints WHERE constraint_schema = 'orders'
    SELECT word FROM ~keywords WHERE reserved AND word LIKE 'sel%'
    SELECT table_name, table_name AS table_name, t.`Engine` 'e' FROM ~tables t WHERE table_name = 'Order_Item'
    SELECT COUNT(*), count( * )+1, 'x', NULL FROM ~tables WHERE table_name = 'ORDER_ITEM'
    SELECT table_name FROM ~tables WHERE table_name LIKE 'order_item' ORDER BY 1
    SELECT table_name FROM ~tables WHERE table_name IN ('orderXitem', 'Order_Item', 'no') ORDER BY 1
    SELECT table_name FROM ~tables WHERE table_schema = 'orders' AND table_name > 'order' AND table_name NOT LIKE '%X%'
    SELECT column_name FROM ~columns WHERE table_name = "order_item" AND column_name IN ('line', 'PAID') ORDER BY 1
    SELECT column_name FROM ~columns WHERE table_name = 'order_item' AND is_nullable = 'no' ORDER BY column_name
    SELECT COUNT(*) FROM ~columns WHERE table_name = 'order_item' AND data_type = 'BIGINT'
    SELECT COUNT(*) FROM ~columns WHERE table_name = 'order_item' AND LOWER(column_name) = 'LINE'
    SELECT column_name, is_nullable = 'YES', column_default <=> NULL FROM ~columns WHERE BINARY table_name = 'Order_Item' ORDER BY 1
    SELECT CONCAT(column_name, ':', column_default) c, CONCAT_WS('-', data_type, numeric_scale) FROM ~columns WHERE table_name = 'order_item' ORDER BY ordinal_position LIMIT 1, 3
    SELECT SUBSTRING_INDEX(column_type, '(', 1), SUBSTR(column_type, -3), REPLACE(column_name, 'i', 'II'), LOCATE('L', column_name), INSTR(column_type, 'I') FROM ~columns WHERE table_name = 'order_item' ORDER BY ordinal_position
    SELECT index_name, GROUP_CONCAT(column_name ORDER BY seq_in_index SEPARATOR '+') AS parts FROM ~statistics WHERE table_name = 'order_item' GROUP BY index_name HAVING COUNT(*) > 1 ORDER BY 1
    SELECT table_name, COUNT(*) n, SUM(is_nullable = 'NO'), MAX(ordinal_position) FROM ~columns WHERE table_schema = 'orders' GROUP BY table_name HAVING n < 9 ORDER BY n
    SELECT t.table_name, c.column_name FROM ~tables t LEFT JOIN ~columns c ON c.table_name = t.table_name AND c.column_name = 'value' WHERE t.table_schema = 'orders' ORDER BY 1
    SELECT k.column_name FROM ~table_constraints c JOIN ~key_column_usage k USING (constraint_name, table_schema, table_name) WHERE c.table_name = 'order_item' AND constraint_type = 'UNIQUE' ORDER BY 1
    SELECT EXISTS (SELECT 1 FROM ~tables WHERE table_name = 'orderXitem') AS present
    SELECT (SELECT COUNT(*) FROM ~columns c WHERE c.table_name = t.table_name) n FROM ~tables t WHERE table_schema = 'orders' ORDER BY n
    SELECT name FROM (SELECT table_name AS name FROM ~tables WHERE table_schema = 'orders') x WHERE name LIKE 'O%'
    SELECT column_name FROM ~columns WHERE (table_name, LOWER(column_name)) IN (('Order_Item', 'id'))
    SELECT table_name FROM ~tables WHERE table_name = 'a'' OR ''1''=''1' OR table_name = '\\\\'
    SELECT table_name FROM ~tables WHERE table_name COLLATE utf8mb3_general_ci = 'ORDER_ITEM' ORDER BY 1
    SELECT IFNULL(column_default, 0), COALESCE(numeric_scale, ''), IF(numeric_scale, '007', 1 = 1), CASE data_type WHEN 'int' THEN -1 ELSE column_type END FROM ~columns WHERE table_name = 'order_item' ORDER BY ordinal_position
    SELECT table_name FROM ~tables WHERE table_name LIKE CONCAT('Order', '%') ORDER BY 1
    SELECT table_name FROM ~tables WHERE table_name = LOWER('Order_Item') OR table_name = UPPER('orderXitem')
    SELECT table_name FROM ~tables WHERE table_name IN ('Order_Item ', 'no') OR table_name = 'orderXitem  ' ORDER BY 1
    SELECT column_name FROM ~columns WHERE table_name = 'order_item ' AND (column_name = 'LINE ' OR data_type = 'json ') ORDER BY 1
    SELECT column_name FROM ~columns WHERE table_name = 'order_item' AND column_name = 'líne'
    SELECT table_comment = 'ÍTEMS ', table_comment LIKE 'ít%', engine IN ('ínnodb', NULL) FROM ~tables WHERE table_name = 'order_item'
    SELECT 'a' = 'Á', 'a' = 'a ', 'a' < 'B', 'ß' <=> 'ss', 'a' NOT IN ('A', 'b'), 'B' BETWEEN 'a' AND 'c', 'é' LIKE 'E' FROM ~schemata LIMIT 1
    SELECT column_name FROM ~columns WHERE table_name = 'Order_Item' AND IF(is_nullable = 'YES', 'Y', 'N') = 'y'
    SELECT column_name, CASE data_type WHEN 'int' THEN 'Number' END kind FROM ~columns WHERE table_name = 'Order_Item' HAVING kind IN ('NUMBER') ORDER BY 1
    SELECT INFORMATION_SCHEMA.STATISTICS.COLUMN_NAME FROM INFORMATION_SCHEMA.STATISTICS WHERE INFORMATION_SCHEMA.STATISTICS.TABLE_NAME = 'Order_Item'
    SELECT t.table_name, c.character_set_name FROM ~tables t JOIN ~collation_character_set_applicability c ON c.collation_name = t.table_collation WHERE t.table_schema = 'orders' ORDER BY 1
    SELECT CHARACTER_SET_NAME, IS_DEFAULT FROM ~collations WHERE collation_name = 'latin1_swedish_ci'
    SELECT default_collate_name, maxlen FROM ~character_sets WHERE character_set_name = 'UTF8MB4'
    SELECT CAST(is_nullable = 'NO' AS CHAR), LENGTH(1 = 2), UPPER(TRUE), CONCAT_WS('-', 1 < 2, NULL, 3), LEFT(column_name, 1 + 1) FROM ~columns WHERE table_name = 'Order_Item' ORDER BY ordinal_position
    SELECT table_name, column_name, ordinal_position FROM ~table_constraints t LEFT JOIN ~key_column_usage k USING(constraint_name,table_schema,table_name) WHERE t.constraint_type='PRIMARY KEY' AND table_name != 'x' AND t.table_schema = 'orders' ORDER BY ordinal_position, table_name
    SELECT UPPER(table_name) table_name, COUNT(view_definition) FROM ~views RIGHT JOIN ~tables AS t USING (table_name, table_schema) WHERE table_schema = 'orders' AND t.table_name LIKE 'o%' GROUP BY t.table_name ORDER BY table_name
    SELECT table_name FROM ~tables LEFT JOIN ~views USING (table_schema, table_name) WHERE table_schema = 'orders' UNION SELECT table_name FROM ~tables JOIN ~columns c USING (table_schema, table_name) WHERE table_schema = 'orders' ORDER BY 1
    SELECT missing FROM ~tables
    SELECT table_name FROM ~tables, ~columns
    SHOW INDEX FROM order_item
    SHOW KEYS IN order_item FROM orders WHERE Key_name = 'primary'
    SHOW INDEX FROM missing
    SHOW TABLE STATUS LIKE 'order\\_%'
    SHOW FULL FIELDS FROM `order_item` WHERE field = 'line'
    SHOW FULL TABLES WHERE Table_type = 'BASE TABLE'
    """
        .replace("~", "information_schema.")
        .lines();
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void queryGivesTheSameResult(String sql) throws SQLException {
    try (Connection expected = mysql.connect(DATABASE, "");
        Connection actual = cluster.connect(DATABASE, "useServerPrepStmts=true")) {
      List<String> expectedRows = runQuery(expected, sql, false);
      assertThat(runQuery(actual, sql, false)).isEqualTo(expectedRows);
      assertThat(runQuery(actual, sql, true)).isEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void driverMetadataIsTheSame(String driver) throws SQLException {
    String mysqlUrl;
    try (Connection connection = mysql.connect(DATABASE, "")) {
      mysqlUrl = connection.getMetaData().getURL().replace(":mysql:", ":" + driver + ":");
    }
    try (Connection expected =
            DriverManager.getConnection(mysqlUrl.replace("sslMode=DISABLED", ""), "root", "");
        Connection actual =
            driver.equals("mysql") ? cluster.connect(DATABASE) : connectWithMariaDb(cluster)) {
      SoftAssertions softly = new SoftAssertions();
      for (Map.Entry<String, MetadataCall> call : CALLS.entrySet()) {
        softly
            .assertThat(formatResult(call.getValue().apply(actual.getMetaData())))
            .as(call.getKey())
            .containsExactlyElementsOf(formatResult(call.getValue().apply(expected.getMetaData())));
      }
      softly.assertAll();
      assertThat(actual.getMetaData().getSQLKeywords())
          .isEqualTo(expected.getMetaData().getSQLKeywords());
    }
  }

  private static List<String> runQuery(Connection connection, String sql, boolean isPrepared) {
    try (Statement statement = connection.createStatement()) {
      return formatResult(
          isPrepared
              ? connection.prepareStatement(sql).executeQuery()
              : statement.executeQuery(sql));
    } catch (SQLException e) {
      return List.of("error " + e.getErrorCode());
    }
  }

  /** Returns the labels, and then each row. */
  private static List<String> formatResult(ResultSet results) throws SQLException {
    try (results) {
      List<String> labels = new ArrayList<>();
      for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
        labels.add(results.getMetaData().getColumnLabel(column));
      }
      List<String> lines = new ArrayList<>(List.of(labels.toString()));
      while (results.next()) {
        List<String> values = new ArrayList<>();
        for (String label : labels) {
          boolean isIgnored = IGNORED_LABELS.stream().anyMatch(label::equalsIgnoreCase);
          values.add(isIgnored ? "" : results.getString(values.size() + 1));
        }
        lines.add(values.toString());
      }
      return lines;
    }
  }
}
