package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.connectWithMariaDb;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static io.schemalog.acceptance.router.RouterFixtures.runMysqlClient;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified clients connect, and see what MySQL would show them. */
class ClientCompatibilityTest {
  private static final String CREATE_EVERY_TYPE =
      """
      CREATE TABLE every_type (id BIGINT UNSIGNED PRIMARY KEY, a TINYINT, b SMALLINT UNSIGNED,
        c MEDIUMINT, d INT NOT NULL, e DECIMAL(30,5), f FLOAT, g DOUBLE, h BIT(12), i CHAR(4),
        j VARCHAR(20), k TEXT, l BINARY(3), m VARBINARY(9), n BLOB, o DATE, p TIME(3),
        q DATETIME(6), r TIMESTAMP, s YEAR, t ENUM('x','yy'), u SET('x','yy'), v JSON, w BOOLEAN)
      """;
  private static final String INSERT_EVERY_TYPE =
      """
      INSERT INTO every_type VALUES (18446744073709551615, -128, 65535, -8388608, 7,
        -1234567890123456789012345.12345, 1.5, 1e-7, b'101000000001', 'ab', 'né😀', 'text', x'00ff',
        x'ff', x'80', '2027-02-28', '12:59:59.120', '2027-01-02 03:04:05.000006',
        '2027-01-02 03:04:05', 2027, 'yy', 'x,yy', '{"k": ["é", 1]}', 1)
      """;

  private static final String INSERT_NULLS = "INSERT INTO every_type (id, d) VALUES (1, 0)";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(2, 1, "transaction_mode=multi", "router_threads=2");
    cluster.execute("orders", CREATE_EVERY_TYPE, INSERT_EVERY_TYPE, INSERT_NULLS);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void theMysqlClientRunsASession() {
    String script =
        """
        CREATE TABLE note (id INT PRIMARY KEY, body VARCHAR(20));
        INSERT INTO note VALUES (1, 'one'), (2, NULL);
        SELECT * FROM note ORDER BY id;
        SHOW TABLES LIKE 'no_e';
        SHOW COLUMNS FROM note LIKE 'BODY';
        USE orders:1@replica
        SELECT DATABASE();
        """;
    assertThat(runMysqlClient(cluster, "orders", "--execute", script).requireSuccess().lines())
        .containsExactly(
            "1\tone", "2\tNULL", "note", "body\tvarchar(20)\tYES\t\tNULL\t", "orders:1@replica");
  }

  @Test
  void theMysqlClientIsToldWhyItCannotConnect() {
    assertThat(runMysqlClient(cluster, "--password=wrong", "--execute", "SELECT 1").errors())
        .contains("ERROR 1045");
    assertThat(runMysqlClient(cluster, "orders:2", "--execute", "SELECT 1").errors())
        .contains("ERROR 1049", "from 0 to 1");
  }

  @Test
  void aLatin1ConnectionIsRefusedTextThatItCannotRepresent() {
    CommandResult result =
        runMysqlClient(
            cluster, "--default-character-set=latin1", "--execute", "SELECT j FROM every_type");
    assertThat(result.errors()).contains("ERROR 1366", "U+1F600");
  }

  @Test
  void everyTypeHasTheValuesAndMetadataOfMysql(@TempDir Path directory) throws Exception {
    try (ReferenceMySql mysql = ReferenceMySql.start(directory);
        Connection loader = mysql.connectToEmptyDatabase()) {
      execute(loader, CREATE_EVERY_TYPE, INSERT_EVERY_TYPE, INSERT_NULLS);
      for (String option : List.of("useServerPrepStmts=false", "useServerPrepStmts=true")) {
        try (Connection reference = mysql.connect("orders", option);
            Connection connection = cluster.connect("orders", option)) {
          assertThat(describeRows(connection, "every_type"))
              .containsExactlyElementsOf(describeRows(reference, "every_type"));
          copyThroughParameters(reference);
          copyThroughParameters(connection);
          assertThat(describeRows(connection, "copy"))
              .containsExactlyElementsOf(describeRows(reference, "copy"));
        }
      }
    }
  }

  @Test
  void hikariPoolsConnectorJConnections() throws SQLException {
    cluster.execute(
        "orders", "CREATE TABLE upload (id BIGINT AUTO_INCREMENT PRIMARY KEY, content LONGBLOB)");
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(
        cluster.getJdbcUrl(0, "orders", "useServerPrepStmts=true", "cachePrepStmts=true"));
    config.setUsername(ClusterDirectory.APPLICATION_USER);
    config.setPassword(cluster.getPassword());
    config.setMaximumPoolSize(2);
    config.setAutoCommit(false);
    byte[] content = new byte[3_000_000];
    new Random(1).nextBytes(content);
    try (HikariDataSource pool = new HikariDataSource(config);
        Connection connection = pool.getConnection();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO upload (content) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
        PreparedStatement select =
            connection.prepareStatement("SELECT content FROM upload WHERE id = ?")) {
      insert.setBinaryStream(1, new ByteArrayInputStream(content));
      insert.execute();
      connection.commit();
      ResultSet keys = insert.getGeneratedKeys();
      assertThat(keys.next()).isTrue();
      connection.setReadOnly(true);
      select.setLong(1, keys.getLong(1));
      ResultSet rows = select.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(Arrays.mismatch(rows.getBytes(1), content)).isEqualTo(-1);
      assertThat(connection.isValid(10)).isTrue();
    }
  }

  @Test
  void mariaDbDriverRunsABatchInATransaction() throws SQLException {
    cluster.execute("orders", "CREATE TABLE batch (id INT PRIMARY KEY)");
    try (Connection connection = connectWithMariaDb(cluster, "useServerPrepStmts=true");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO batch VALUES (?)")) {
      connection.setAutoCommit(false);
      for (int id = 1; id <= 100; id++) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      insert.executeBatch();
      connection.commit();
    }
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*), SUM(id) FROM batch"))
        .containsExactly("100|5050");
  }

  @Test
  void aPartialFailureAcrossShardsIsNeverRetryable() throws SQLException {
    long first = findKey(cluster, 0, 0);
    cluster.execute(
        "orders",
        "CREATE TABLE bulk (id INT PRIMARY KEY)",
        "INSERT INTO bulk VALUES (" + first + ")");
    String insert = "INSERT INTO bulk VALUES (%d), (%d)".formatted(first, findKey(cluster, 1, 0));
    assertFails(SqlError.PARTIAL_FAILURE, () -> cluster.execute("orders", "BEGIN", insert));
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM bulk")).containsExactly("1");
    assertFails(SqlError.PARTIAL_FAILURE, () -> cluster.execute("orders", insert));
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM bulk")).containsExactly("2");
    assertFails(SqlError.DUPLICATE_ENTRY, () -> cluster.execute("orders", insert));
  }

  @Test
  @RequiresTool(ExternalTool.SYSBENCH)
  void sysbenchLoadsAndRuns() throws SQLException {
    runSysbench("prepare");
    assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM sbtest1")).containsExactly("1000");
    assertThat(runSysbench("run"))
        .containsPattern("queries: +500 ")
        .containsPattern("ignored errors: +0 ");
  }

  private static String runSysbench(String phase) {
    Address address = cluster.getDirectory().config().routers().getFirst().address();
    String command =
        "sysbench oltp_point_select --auto_inc=off --tables=3 --table-size=1000 --threads=4 --events=500 --mysql-db=orders --mysql-user=app --mysql-host=%s --mysql-port=%d --mysql-password=%s %s"
            .formatted(address.host(), address.port(), cluster.getPassword(), phase);
    return CommandResult.run(List.of(command.split(" ", -1))).requireSuccess();
  }

  private static void copyThroughParameters(Connection connection) throws SQLException {
    execute(
        connection,
        "DROP TABLE IF EXISTS copy",
        "CREATE TABLE copy LIKE every_type",
        "ALTER TABLE copy MODIFY s DATE");
    try (PreparedStatement select = connection.prepareStatement("SELECT * FROM every_type");
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO copy VALUES (?" + ", ?".repeat(23) + ")");
        ResultSet rows = select.executeQuery()) {
      while (rows.next()) {
        for (int column = 1; column <= 24; column++) {
          insert.setObject(column, rows.getObject(column));
        }
        insert.execute();
      }
    }
  }

  private static List<String> describeRows(Connection connection, String table)
      throws SQLException {
    List<String> descriptions = new ArrayList<>();
    for (String id : List.of("1", "18446744073709551615")) {
      try (PreparedStatement select =
              connection.prepareStatement("SELECT * FROM " + table + " WHERE id = " + id);
          ResultSet row = select.executeQuery()) {
        assertThat(row.next()).isTrue();
        ResultSetMetaData metadata = row.getMetaData();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
          descriptions.add(
              Arrays.deepToString(
                  new Object[] {
                    metadata.getTableName(column),
                    metadata.getColumnName(column),
                    metadata.getColumnTypeName(column),
                    metadata.getColumnClassName(column),
                    metadata.getPrecision(column),
                    metadata.getScale(column),
                    metadata.isNullable(column),
                    metadata.isSigned(column),
                    row.getObject(column),
                    row.getString(column)
                  }));
        }
      }
    }
    return descriptions;
  }
}
