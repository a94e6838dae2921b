package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One MySQL shard, and the cluster that follows it, as an operator's commands see them. */
final class FollowedShard implements AutoCloseable {
  /** An expression whose time grows with the column {@code weight}. */
  static final String SLOW_HASH =
      ExternalTool.findServerVersion().hasClassicHashes()
          ? "MD5(REPEAT('x', weight))"
          : "SHA2(REPEAT('x', weight), 256)";

  private static final ObjectMapper JSON = new ObjectMapper();

  final ReplicaSet mysql;
  final Path cluster;
  private final Path directory;

  /** Starts MySQL with the table {@code shop.item}, and not yet the cluster. */
  FollowedShard(Path directory, String... mysqlOptions) throws Exception {
    this.directory = directory;
    this.cluster = directory.resolve("cluster");
    this.mysql = new ReplicaSet(directory, mysqlOptions);
    try {
      mysql.start("shop");
      execute("CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20))");
      mysql.waitForReplicas();
    } catch (Exception e) {
      mysql.close();
      throw e;
    }
  }

  /** Runs {@code cluster up --mysql}, with the files that an editor on Windows saves. */
  CommandResult runClusterUp(String password) throws IOException {
    Files.writeString(directory.resolve("mysql.secret"), password + "\r\n");
    Path file =
        Files.writeString(
            directory.resolve("mysql.yaml"),
            "\uFEFFdatabase: shop\r\nuser: schemalog\r\npassword_file: mysql.secret\r\nshards:\r\n  - "
                + mysql.getAddresses()
                + "\r\n");
    List<String> arguments = new ArrayList<>(List.of("cluster", "up", "--mysql", file.toString()));
    if (Files.notExists(cluster)) {
      arguments.addAll(List.of("--routers", "1", "--base-port", "" + FreePorts.reservePorts(9)));
    }
    return run(arguments.toArray(String[]::new));
  }

  void startCluster() throws IOException {
    assertThat(runClusterUp(ReplicaSet.PASSWORD).requireSuccess()).contains("Following 1 MySQL");
  }

  LocalCluster getNodes() {
    return new LocalCluster(ClusterDirectory.open(cluster));
  }

  CommandResult run(String... arguments) {
    return CommandResult.runSchemalog(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.toString()))
            .toArray(String[]::new));
  }

  List<JsonNode> runForJson(String... arguments) {
    return run(arguments).requireSuccess().lines().map(FollowedShard::parseJson).toList();
  }

  static void grantRollouts(ReplicaSet mysql) throws SQLException {
    mysql
        .getPrimary()
        .execute(
            "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON shop.* TO schemalog",
            "GRANT SESSION_VARIABLES_ADMIN ON *.* TO schemalog",
            "GRANT ALL ON schemalog_scratch.* TO schemalog");
  }

  /**
   * Returns MySQL's own text of each table, without its tablespace and the order of its indexes.
   */
  static Map<String, String> readDefinitions(LocalMysql server) throws SQLException {
    Map<String, String> definitions = new TreeMap<>();
    try (MysqlSession session = new MysqlSession(server)) {
      for (List<String> row : session.queryRows("SHOW TABLES FROM shop")) {
        String text =
            session.queryRows("SHOW CREATE TABLE shop." + row.getFirst()).getFirst().get(1);
        definitions.put(
            row.getFirst(),
            text.lines()
                .map(line -> line.replaceFirst(",$|/\\*!50100 TABLESPACE \\S+ \\*/ ", ""))
                .sorted(Comparator.comparing(line -> line.startsWith("  `") ? "" : line))
                .collect(Collectors.joining("\n")));
      }
    }
    return definitions;
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(deadline.hasPassed()).as("timed out").isFalse();
      Futures.sleep(Duration.ofMillis(20));
    }
  }

  /** Executes {@code statements} in one session on the primary, and returns the last GTID. */
  String execute(String... statements) throws SQLException {
    GtidSet before = ReplicaSet.queryExecutedSet(mysql.getPrimary());
    mysql
        .getPrimary()
        .execute(
            Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
    return ReplicaSet.queryExecutedSet(mysql.getPrimary())
        .subtract(before)
        .toString()
        .replaceFirst(":\\d+-(\\d+)$", ":$1");
  }

  /**
   * Returns a session that owns a GTID on the primary, as a committing transaction does. No
   * snapshot gets its position until the session commits or ends.
   */
  MysqlSession startUnfinishedCommit() throws SQLException {
    MysqlSession session = new MysqlSession(mysql.getPrimary());
    session.execute("SET gtid_next = '" + UUID.randomUUID() + ":1'");
    session.execute("BEGIN");
    return session;
  }

  void executeOnReplicas(String... statements) throws SQLException {
    for (LocalMysql replica : mysql.getReplicas()) {
      replica.execute(statements);
    }
  }

  SourceStatus getStatus() {
    return getStatus(cluster, 0);
  }

  static SourceStatus getStatus(Path cluster, int shard) {
    try (NettyEventLoop loop =
        NettyEventLoop.start(ClusterDirectory.open(cluster), Credential.ADMIN, "test")) {
      return new ControlClient(loop)
          .callLeader(shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
          .status();
    }
  }

  void waitUntilSaved() throws SQLException {
    GtidSet executed = ReplicaSet.queryExecutedSet(mysql.getPrimary());
    waitForStatus(status ->
        status.state() == SourceStatus.State.FOLLOWING
            && GtidSet.parse(status.savedGtids()).containsAll(executed));
  }

  /** Returns the cause. */
  String waitUntilStopped() {
    return waitForStatus(status -> status.state() == SourceStatus.State.STOPPED).problem();
  }

  SourceStatus waitForStatus(Predicate<SourceStatus> condition) {
    Deadline deadline = Deadline.after(Duration.ofSeconds(90));
    while (true) {
      SourceStatus status = getStatus();
      if (condition.test(status)) {
        return status;
      }
      assertThat(deadline.hasPassed()).as("timed out at %s", status).isFalse();
      Futures.sleep(Duration.ofMillis(100));
    }
  }

  /** Returns the new row of each retained event, as JSON. */
  List<String> readRows() {
    return parseRows(run("stream", "--from", "earliest", "--until", "now").requireSuccess());
  }

  /** Like {@link #readRows} for a stream that must fail with {@code expectedCause} at its end. */
  List<String> readIncompleteRows(String expectedCause) {
    CommandResult result = run("stream", "--from", "earliest", "--until", "now");
    assertThat(result.errors()).contains("the stream of shard 0 is incomplete", expectedCause);
    assertThat(result.exitStatus()).isOne();
    return parseRows(result.output());
  }

  private static List<String> parseRows(String output) {
    return output
        .lines()
        .map(FollowedShard::parseJson)
        .filter(event -> event.hasNonNull("after"))
        .map(event -> event.get("after").toString())
        .toList();
  }

  @Override
  public void close() {
    mysql.close();
    if (Files.exists(cluster)) {
      getNodes().killAll();
    }
  }

  private static JsonNode parseJson(String line) {
    try {
      return JSON.readTree(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
