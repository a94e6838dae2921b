package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSinkRequest;
import static io.schemalog.acceptance.kafka.ConnectCluster.createSourceRequest;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connector continues at the offsets that an earlier release's plugin has written. */
@RequiresTool({ExternalTool.MYSQL_8_4, ExternalTool.RELEASE_0_4_0, ExternalTool.RELEASE_0_4_1})
@Timeout(600)
final class KafkaUpgradeTest {
  private static final List<String> TABLES = List.of("fee", "code", "copied", "dropped", "staged");

  @TempDir static Path directory;
  @AutoClose private static ConnectCluster connect;
  @AutoClose private static ReferenceMySql mysql;

  private String name;
  private Path cluster;
  private Connection source;
  private Connection target;

  @BeforeAll
  static void startProcesses() throws Exception {
    connect =
        new ConnectCluster(
            directory.resolve("kafka"),
            getLauncher("PREVIOUS_SCHEMALOG").getParent().resolveSibling("plugins"),
            getLauncher("SCHEMALOG_0_4_1").getParent().resolveSibling("plugins"));
    mysql = ReferenceMySql.start(Files.createDirectory(directory.resolve("mysql")));
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (Files.exists(cluster)) {
      new LocalCluster(ClusterDirectory.open(cluster)).killAll();
    }
    for (var connector : connect.callApi("GET", "/connectors")) {
      connect.callApi("DELETE", "/connectors/" + connector.asText());
    }
  }

  @ParameterizedTest
  @CsvSource({"PREVIOUS_SCHEMALOG, 0.4.0", "SCHEMALOG_0_4_1, 0.4.1"})
  void whatTheEarlierReleaseHasSentIsKnown(String variable, String version) throws Exception {
    name = "v" + version.replace(".", "");
    cluster = directory.resolve(name);
    target = mysql.connectToEmptyDatabase();
    int port = FreePorts.reservePorts(12);
    runLauncher(variable, "up", "--shards=1", "--routers=1", "--base-port=" + port);
    String password = ClusterDirectory.open(cluster).getSecret(Credential.APPLICATION);
    source =
        DriverManager.getConnection(
            "jdbc:mysql://127.0.0.1:" + port + "/orders",
            ClusterDirectory.APPLICATION_USER,
            password);
    writeHistory(version);
    runLauncher(variable, "down");

    try (TestCluster upgraded =
        TestCluster.start(ClusterDirectory.open(cluster), System.getProperty("java.class.path"))) {
      source = upgraded.connect("orders");
      checkUpgradedConnector(version);
    }
  }

  private void writeHistory(String version) throws Exception {
    execute(
        "CREATE TABLE fee (id INT PRIMARY KEY, old INT); INSERT INTO fee VALUES (1, 3);"
            + "CREATE TABLE code (id INT PRIMARY KEY, code VARCHAR(2) NOT NULL DEFAULT '');"
            + "CREATE TABLE copied (id INT PRIMARY KEY); CREATE TABLE dropped LIKE copied;"
            + "INSERT INTO code VALUES (1, 'a'); INSERT INTO copied VALUES (1), (2);"
            + "INSERT INTO dropped VALUES (1)");
    createSource(Map.of("connector.plugin.version", version, "exactly.once.support", "requested"));
    connect.createConnector(
        createSinkRequest(target).put("name", name + "-sink"),
        Map.of(
            "topics",
            String.join(",", TABLES.stream().map((name + ".orders.")::concat).toList()),
            "collection.name.format",
            "${source.table}"));
    waitUntilMirrored("SELECT id FROM dropped");
    execute(
        "ALTER TABLE fee ADD fee INT NOT NULL DEFAULT 5, DROP old; DROP TABLE dropped;"
            + "ALTER TABLE code MODIFY code VARCHAR(9) NOT NULL DEFAULT '';"
            + "CREATE TABLE staged LIKE copied; INSERT INTO staged VALUES (1);"
            + "INSERT INTO fee (id) VALUES (2)");
    assertThat(waitUntilMirrored("SELECT id, fee FROM fee ORDER BY id"))
        .containsExactly("1|5", "2|5");
    assertThat(
            connect.callApi("GET", "/connectors/" + name + "/status").findValuesAsText("version"))
        .containsOnly(version);
    connect.callApi("PUT", "/connectors/" + name + "/stop");
    waitUntil(
        "the task has stopped",
        () -> connect.callApi("GET", "/connectors/" + name + "/status").get("tasks").isEmpty());
    connect.callApi("DELETE", "/connectors/" + name);
    execute("INSERT INTO copied VALUES (3)");
  }

  private void checkUpgradedConnector(String version) throws Exception {
    execute(target, "UPDATE code SET code = 'x'"); // No snapshot may restore it.
    createSource(Map.of());
    assertThat(waitUntilMirrored("SELECT id FROM copied ORDER BY id")).hasSize(3);

    execute(
        "CREATE TABLE _copied_new LIKE copied; INSERT INTO _copied_new VALUES (1), (2), (3);"
            + "DROP TABLE copied; RENAME TABLE _copied_new TO copied; ALTER TABLE fee ADD old INT");
    assertThat(waitUntilMirrored("SELECT old FROM fee")).containsOnly("null");
    if (version.equals("0.4.1")) {
      execute("TRUNCATE staged; INSERT INTO staged VALUES (2)");
      assertThat(waitUntilMirrored("SELECT id FROM staged")).containsExactly("2");
    }
    assertThat(queryRows(target, "SELECT code FROM code")).containsExactly("x");

    execute("INSERT INTO code VALUES (2, 'ab   ')");
    waitUntilFailed("varchar(2) would cut");
    execute("CREATE TABLE dropped (id INT PRIMARY KEY)");
    replaceSource(Map.of("accept.type.changes", "code"));
    waitUntilFailed("replaces the rows of table dropped");
    execute(
        "CREATE TABLE _copied_new LIKE copied; INSERT INTO _copied_new VALUES (1), (3);"
            + "RENAME TABLE copied TO _copied_old, _copied_new TO copied");
    replaceSource(Map.of("accept.ddl.changes", "dropped"));
    waitUntilFailed("3 rows sent, 2 in the table");
  }

  private void createSource(Map<String, String> overrides) throws Exception {
    Map<String, String> properties = new HashMap<>(overrides);
    properties.put("tables", String.join(",", TABLES));
    properties.put("topic.prefix", name);
    connect.createConnector(createSourceRequest(cluster).put("name", name), properties);
  }

  private void replaceSource(Map<String, String> overrides) throws Exception {
    connect.callApi("DELETE", "/connectors/" + name);
    createSource(overrides);
  }

  /** The status of a deleted connector's task can remain until its successor starts. */
  private void waitUntilFailed(String expected) {
    waitUntil(
        "the task fails with " + expected,
        () -> connect.callApi("GET", "/connectors?expand=status").toString().contains(expected));
  }

  private List<String> waitUntilMirrored(String sql) throws Exception {
    return connect.waitUntilMirrored(source, sql, target, sql);
  }

  private void execute(String statements) throws SQLException {
    execute(source, statements);
  }

  private static void execute(Connection connection, String statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements.split(";", -1)) {
        statement.execute(sql);
      }
    }
  }

  private void runLauncher(String variable, String... arguments) {
    List<String> command = new ArrayList<>(List.of(getLauncher(variable).toString(), "cluster"));
    command.addAll(List.of(arguments));
    command.add("--cluster=" + cluster);
    CommandResult.run(command).requireSuccess();
  }

  private static Path getLauncher(String variable) {
    return Path.of(requireNonNull(System.getenv(variable)));
  }
}
