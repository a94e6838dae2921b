package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Kafka broker and a distributed Connect worker on loopback, configured by docs/kafka.md. */
public final class ConnectCluster implements AutoCloseable {
  private static final Path HOME = Path.of(System.getProperty("schemalog.home"));
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path directory;
  private int restPort;
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(() -> processes.forEach(Process::destroyForcibly));
  private Process worker;

  /**
   * Starts the processes with their files in the new {@code directory}, and does not wait. The
   * worker also has the connector versions in {@code otherPlugins}.
   */
  public ConnectCluster(Path directory, Path... otherPlugins)
      throws IOException, InterruptedException {
    this.directory = Files.createDirectory(directory);
    int brokerPort = FreePorts.reservePorts(4);
    restPort = brokerPort + 2;
    Files.writeString(
        directory.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%3$s
        log.cleaner.dedupe.buffer.size=2097152
        broker.session.timeout.ms=60000
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
            .formatted(brokerPort, brokerPort + 1, directory.resolve("data")));
    Files.writeString(
        directory.resolve("worker.properties"),
        """
        bootstrap.servers=127.0.0.1:%d
        listeners=http://127.0.0.1:%d
        group.id=connect
        plugin.discovery=service_load
        scheduled.rebalance.max.delay.ms=0
        consumer.session.timeout.ms=10000
        config.storage.topic=connect-configs
        config.storage.replication.factor=1
        offset.storage.topic=connect-offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=connect-statuses
        status.storage.replication.factor=1
        status.storage.partitions=1
        """
                .formatted(brokerPort, restPort)
            + readDocumentedBlock("plugin.path=")
                .replace(
                    "plugin.path=",
                    Stream.of(otherPlugins)
                        .map(path -> path + ",")
                        .reduce("plugin.path=", String::concat))
                .replace("/opt/schemalog", HOME.resolve("kafka/target").toString()));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    String format = "kafka.tools.StorageTool format -t c2NoZW1hbG9nLWthZmthLQ -c broker.properties";
    assertThat(startJava("format", format).waitFor()).as("%s", readErrors()).isZero();
    startJava("broker", "kafka.Kafka broker.properties");
    startWorker();
  }

  public void startWorker() throws IOException {
    worker =
        startJava("worker", "org.apache.kafka.connect.cli.ConnectDistributed worker.properties");
  }

  /** Pauses the worker, starts another that gets all later requests, and returns the paused one. */
  Process pauseAndReplaceWorker() throws IOException {
    Process paused = worker;
    sendSignal(paused, "STOP");
    Path properties = directory.resolve("worker.properties");
    Files.writeString(
        properties,
        Files.readString(properties) + "listeners=http://127.0.0.1:" + ++restPort + "\n");
    startWorker();
    return paused;
  }

  /** Restarts the worker with {@code property}, a line that overrides the earlier ones. */
  void restartWorker(String property) throws IOException, InterruptedException {
    worker.destroy();
    worker.waitFor();
    Path properties = directory.resolve("worker.properties");
    Files.writeString(properties, Files.readString(properties) + property + "\n");
    startWorker();
  }

  static void sendSignal(Process process, String signal) {
    CommandResult.run(List.of("sh", "-c", "kill -" + signal + " " + process.pid()))
        .requireSuccess();
  }

  /** Waits until a task of {@code connector} has failed, and returns its stack trace. */
  public String waitUntilFailed(String connector) throws Exception {
    String path = "/connectors/" + connector + "/status";
    TestCluster.waitUntil(
        "a task of " + connector + " fails",
        () -> sendRequest("GET", path, "").body().contains("FAILED"));
    return callApi("GET", path).findPath("trace").asText();
  }

  public void killWorker() {
    worker.destroyForcibly().onExit().join();
  }

  /** Returns the manual's request for the source connector, for the cluster in {@code cluster}. */
  public static ObjectNode createSourceRequest(Path cluster) throws IOException {
    ObjectNode request = (ObjectNode) JSON.readTree(readDocumentedBlock("\"name\": \"source\""));
    request.withObject("config").put("cluster.directory", cluster.toString());
    return request;
  }

  /** Returns the manual's request for the sink, for the database of {@code target}. */
  public static ObjectNode createSinkRequest(Connection target) throws IOException, SQLException {
    ObjectNode request = (ObjectNode) JSON.readTree(readDocumentedBlock("\"name\": \"mirror\""));
    request.withObject("config").put("connection.url", target.getMetaData().getURL());
    return request;
  }

  public void createConnector(ObjectNode request, Map<String, String> overrides) throws Exception {
    HttpResponse<String> response = postConnector(request, overrides);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
  }

  public HttpResponse<String> postConnector(ObjectNode request, Map<String, String> overrides)
      throws Exception {
    overrides.forEach(request.withObject("config")::put);
    waitUntilHealthy();
    return sendRequest("POST", "/connectors", request.toString());
  }

  /** Sends a request without a body, and returns the response, which must be a success. */
  public JsonNode callApi(String method, String path) throws Exception {
    waitUntilHealthy();
    HttpResponse<String> response = sendRequest(method, path, "");
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 299);
    return JSON.readTree(response.body());
  }

  /** Waits until {@code sql} returns the same rows in both databases, and returns them. */
  public List<String> waitUntilMirrored(
      Connection source, String sourceSql, Connection target, String targetSql) throws Exception {
    List<String> expected = TestCluster.queryRows(source, sourceSql);
    waitUntilHealthy();
    try {
      TestCluster.waitUntil(
          "the mirror equals its source",
          () -> {
            assertThat(sendRequest("GET", "/connectors?expand=status", "").body())
                .doesNotContain("FAILED");
            return expected.equals(queryRowsOrError(target, targetSql));
          });
    } catch (AssertionError e) {
      System.err.println(e + "\n" + readErrors());
      assertThat(queryRowsOrError(target, targetSql)).isEqualTo(expected);
      throw e;
    }
    return expected;
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    http.close();
  }

  /** The sink creates tables and columns when their first record arrives. */
  private static List<String> queryRowsOrError(Connection connection, String sql) {
    try {
      return TestCluster.queryRows(connection, sql);
    } catch (SQLException e) {
      return List.of(e.toString());
    }
  }

  private void waitUntilHealthy() {
    TestCluster.waitUntil(
        "the worker is healthy",
        () -> {
          assertThat(worker.isAlive()).withFailMessage(this::readErrors).isTrue();
          try {
            return sendRequest("GET", "/health", "").statusCode() == 200;
          } catch (IOException _) {
            return false;
          }
        });
  }

  private HttpResponse<String> sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + restPort + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .timeout(Duration.ofMinutes(2))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private Process startJava(String name, String arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                HOME.resolve("kafka/test-runtime/target/lib/*").toString()));
    command.addAll(List.of(arguments.split(" ")));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLog(name).toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private Path getLog(String name) {
    return directory.resolve(name + ".log");
  }

  private String readErrors() {
    StringBuilder errors = new StringBuilder();
    for (String name : List.of("format", "broker", "worker")) {
      try {
        Files.readAllLines(getLog(name)).stream()
            .filter(line -> line.contains("ERROR") || line.contains("Exception"))
            .limit(30)
            .forEach(line -> errors.append(name).append(": ").append(line).append('\n'));
      } catch (IOException e) {
        errors.append(e).append('\n');
      }
    }
    return errors.toString();
  }

  private static String readDocumentedBlock(String content) throws IOException {
    return Pattern.compile("(?s)```\\w+\n(.*?)```")
        .matcher(Files.readString(HOME.resolve("docs/kafka.md")))
        .results()
        .map(block -> block.group(1))
        .filter(block -> block.contains(content))
        .findFirst()
        .orElseThrow();
  }
}
