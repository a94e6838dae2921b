package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SessionPair.executeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.protocol.cluster.NodeName;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers and tools get through a router what they get from MySQL itself. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class SessionDriversTest {
  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = new RoutedFleet(directory).withOptions("--set=query_executors=servers");
    SessionPair.startFleet(
        fleet,
        "CREATE TABLE item (seller_id INT, id INT, data BLOB, PRIMARY KEY (seller_id, id))",
        "CREATE TABLE currency (code CHAR(3) PRIMARY KEY)",
        "INSERT INTO currency VALUES ('EUR'), ('JPY'), ('USD')",
        "CREATE TABLE local_note (id INT PRIMARY KEY, note TEXT, data BLOB, added TIMESTAMP)",
        "INSERT INTO local_note VALUES (1, 'naïve; 😀', X'00FF275C', '2026-01-02 03:04:05')",
        """
        CREATE DEFINER = shop PROCEDURE list_codes(IN row_count INT, OUT total INT)
        BEGIN
          SELECT * FROM currency ORDER BY 1 LIMIT row_count;
          SELECT COUNT(*) INTO total FROM currency;
        END\
        """);
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({
    "PYMYSQL, python3, session.py, pymysql",
    "DJANGO, python3, session.py, MySQLdb",
    "NODE_MYSQL2, node, session.js,",
    "RAILS, ruby, session.rb,",
    "PHP, php, session.php,",
    "DBD_MARIADB, perl, session.pl,"
  })
  void scriptPrintsWhatItDoesOnMysql(
      ExternalTool tool, String program, String script, String module) throws Exception {
    tool.require();
    List<String> command = new ArrayList<>(List.of(program));
    command.add(Path.of(getClass().getResource("/drivers/" + script).toURI()).toString());
    if (module != null) {
      command.add(module);
    }
    String expected = run(command, "" + getTwinPort(), "twin", RoutedFleet.PASSWORD);
    assertThat(run(command, "" + fleet.getRouterPort(), "orders:0", RoutedFleet.PASSWORD))
        .contains("EUR")
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"useInformationSchema=true", "useInformationSchema=false"})
  void everyMetadataCallOfConnectorJSucceedsAsOnMysql(String option) throws Exception {
    try (Connection routed = fleet.connect("orders", option);
        Connection direct = SessionPair.connectDirectly(fleet, 0, "orders", option)) {
      assertThat(callAll(routed.getMetaData()))
          .hasSizeGreaterThan(20)
          .isEqualTo(callAll(direct.getMetaData()));
    }
  }

  /** Returns the number of rows or the error of each method that gives a result. */
  private static Map<String, String> callAll(DatabaseMetaData metadata) throws Exception {
    Map<String, String> outcomes = new TreeMap<>();
    for (Method method : DatabaseMetaData.class.getMethods()) {
      if (method.getReturnType() != ResultSet.class || method.getName().equals("getCatalogs")) {
        continue;
      }
      Class<?>[] types = method.getParameterTypes();
      Object[] arguments = new Object[types.length];
      for (int index = 0; index < types.length; index++) {
        if (types[index] == String.class) {
          arguments[index] = index % 3 == 0 ? "orders" : index % 3 == 2 ? "item" : null;
        } else if (types[index].isPrimitive()) {
          arguments[index] = types[index] == int.class ? (Object) 0 : (Object) false;
        }
      }
      try (ResultSet rows = (ResultSet) method.invoke(metadata, arguments)) {
        int rowCount = 0;
        while (rows.next()) {
          rowCount++;
        }
        outcomes.put(method.getName() + types.length, rowCount + " rows");
      } catch (InvocationTargetException e) {
        outcomes.put(method.getName() + types.length, e.getCause().toString());
      }
    }
    return outcomes;
  }

  @ParameterizedTest
  @ValueSource(strings = {"useServerPrepStmts=false", "useCursorFetch=true&defaultFetchSize=1"})
  void connectorJRunsBatchesAndStreams(String option) throws Exception {
    int seller = option.contains("Cursor") ? 1 : 2;
    try (Connection connection = fleet.connect("orders", "rewriteBatchedStatements=true", option);
        Statement batch = connection.createStatement();
        PreparedStatement update =
            connection.prepareStatement(
                "UPDATE item SET data = ? WHERE seller_id = ? AND id = ?")) {
      for (int id = 0; id < 6; id++) {
        batch.addBatch("INSERT INTO item VALUES (%d, %d, NULL)".formatted(seller, id));
        update.setBytes(1, new byte[] {';', '\'', (byte) 0xFF});
        update.setInt(2, seller);
        update.setInt(3, id * 2);
        update.addBatch();
      }
      assertThat(batch.executeBatch()).containsOnly(1);
      assertThat(update.executeBatch()).containsExactly(1, 1, 1, 0, 0, 0);
      try (Statement stream = connection.createStatement()) {
        stream.setFetchSize(option.contains("Cursor") ? 1 : Integer.MIN_VALUE);
        ResultSet rows =
            stream.executeQuery("SELECT COUNT(data) FROM item WHERE seller_id = " + seller);
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isEqualTo(3);
      }
    }
  }

  @Test
  void connectorJGetsAnOutputParameter() throws SQLException {
    try (Connection connection = fleet.connect("orders:1");
        CallableStatement call = connection.prepareCall("{CALL orders.list_codes(?, ?)}")) {
      call.setInt(1, 1);
      call.registerOutParameter(2, Types.INTEGER);
      assertThat(call.execute()).isTrue();
      assertThat(call.getInt(2)).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @RequiresTool(ExternalTool.MYSQL_CLIENT)
  @ValueSource(strings = {"--lock-tables", "--single-transaction"})
  void mysqldumpWritesWhatItDoesOnMysql(String option) {
    List<String> dump =
        List.of(
            "mysqldump",
            "--no-defaults",
            "--skip-comments",
            "--no-tablespaces",
            "--set-gtid-purged=OFF",
            "--routines",
            option);
    assertThat(runClient(dump, fleet.getRouterPort(), "orders:0"))
        .contains("naïve; 😀", "PROCEDURE `list_codes`")
        .isEqualTo(runClient(dump, fleet.shards.getFirst().getPrimary().getPort(), "orders"));
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_CLIENT)
  void mysqlClientRestoresADump() throws Exception {
    Path file = directory.resolve("dump.sql");
    runClient(
        List.of(
            "mysqldump",
            "--no-defaults",
            "--no-tablespaces",
            "--set-gtid-purged=OFF",
            "--result-file=" + file),
        fleet.getRouterPort(),
        "orders:0",
        "local_note");
    List<String> expected = fleet.queryDirectly(0, "CHECKSUM TABLE local_note");
    fleet.executeOnShard(0, "DELETE FROM local_note");

    assertThat(
            runClient(
                List.of(
                    "mysql",
                    "--no-defaults",
                    "--show-warnings",
                    "-e",
                    "source " + file + "; status; SELECT 1 / 0"),
                fleet.getRouterPort(),
                "orders:0"))
        .contains("Uptime", "Division by 0");
    assertThat(fleet.queryDirectly(0, "CHECKSUM TABLE local_note")).isEqualTo(expected);
  }

  @Test
  void accountLearnsNothingAboutATableThatItMayNotRead() throws Exception {
    fleet.executeDirectly(
        "REVOKE ALL ON orders.* FROM owner", "GRANT SELECT ON orders.currency TO owner");
    try (Connection connection = connectAsOwner(RoutedFleet.PASSWORD)) {
      assertThat(queryRows(connection, "SHOW TABLES")).containsExactly("currency");
      assertThat(
              queryRows(
                  connection,
                  "SELECT DISTINCT table_name FROM information_schema.columns WHERE table_schema = 'orders'"))
          .containsExactly("currency");
      for (String sql :
          List.of(
              "SHOW CREATE TABLE item",
              "DESCRIBE item",
              "SELECT * FROM item",
              "SELECT missing FROM item WHERE seller_id = 1",
              "SELECT * FROM missing",
              "SELECT * FROM item a, item b",
              "UPDATE item SET seller_id = 1",
              "INSERT INTO item (id) VALUES (1)",
              "DELETE FROM currency")) {
        assertThat(executeText(connection, sql)).as(sql).isEqualTo("error 1142");
      }
    }
  }

  @Test
  void lossOfItsServerEndsOnlyASessionWithAReservedConnection() throws Exception {
    try (Connection reserving = fleet.connect("orders:1");
        Connection other = fleet.connect("orders:1")) {
      assertThat(executeText(reserving, "CREATE TEMPORARY TABLE lost (id INT)"))
          .isEqualTo("count 0");
      assertThat(executeText(other, "SET @kept = 'value'")).isEqualTo("count 0");
      NodeName.serversOf(1).forEach(fleet.getNodes()::kill);
      fleet.getNodes().startAll();
      fleet.getNodes().waitUntilServing(Duration.ofMinutes(2));
      assertThat(executeText(reserving, "SELECT * FROM lost")).startsWith("error 1152");
      assertThat(queryRows(other, "SELECT DISTINCT @kept FROM currency")).containsExactly("value");
    }
  }

  @Test
  void passwordIsRotatedWithoutAFailedQuery() throws Exception {
    Path file = directory.resolve("mysql.yaml");
    String original = Files.readString(file);
    String account = "{name: owner, password_file: shop.secret}";
    Files.writeString(directory.resolve("new.secret"), "new secret");
    try (Connection early = connectAsOwner(RoutedFleet.PASSWORD)) {
      fleet.executeDirectly("ALTER USER owner IDENTIFIED BY 'new secret' RETAIN CURRENT PASSWORD");
      applyFile(
          original.replace(
              account,
              "{name: owner, password_file: new.secret, former_password_file: shop.secret}"));
      for (String password : List.of(RoutedFleet.PASSWORD, "new secret")) {
        try (Connection connection = connectAsOwner(password)) {
          assertThat(queryRows(connection, "SELECT code FROM currency")).hasSize(3);
        }
      }

      applyFile(original.replace(account, "{name: owner, password_file: new.secret}"));
      fleet.executeDirectly("ALTER USER owner DISCARD OLD PASSWORD");
      assertThatThrownBy(() -> connectAsOwner(RoutedFleet.PASSWORD))
          .hasMessageContaining("Access denied");
      // Other settings need a new connection to MySQL.
      assertThat(executeText(early, "SET time_zone = '+09:00'")).isEqualTo("count 0");
      assertThat(queryRows(early, "SELECT code FROM currency")).hasSize(3);
    } finally {
      fleet.executeDirectly("ALTER USER owner IDENTIFIED BY '" + RoutedFleet.PASSWORD + "'");
      applyFile(original);
    }
  }

  private static void applyFile(String text) throws Exception {
    Path file = Files.writeString(directory.resolve("mysql.yaml"), text);
    fleet.runCommand("cluster", "up", "--mysql=" + file).requireSuccess();
  }

  private static Connection connectAsOwner(String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:%d/orders".formatted(fleet.getRouterPort()), "owner", password);
  }

  private static int getTwinPort() {
    return fleet.shards.get(1).getPrimary().getPort();
  }

  private static String runClient(List<String> command, int port, String... arguments) {
    return run(
        Stream.concat(
                command.stream(),
                Stream.of(
                    "-h127.0.0.1",
                    "-P" + port,
                    "-ushop",
                    "-p" + RoutedFleet.PASSWORD,
                    "--get-server-public-key"))
            .toList(),
        arguments);
  }

  private static String run(List<String> command, String... arguments) {
    return CommandResult.run(Stream.concat(command.stream(), Arrays.stream(arguments)).toList())
        .requireSuccess();
  }
}
