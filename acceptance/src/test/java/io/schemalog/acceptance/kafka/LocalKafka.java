package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A broker and a distributed Connect worker from {@code KAFKA_HOME}, on loopback ports. */
final class LocalKafka implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path home = Path.of(System.getenv("KAFKA_HOME"));
  private final int port = FreePorts.reservePorts(3);
  private final HttpClient http = HttpClient.newHttpClient();
  private final Path directory;
  private final Process broker;
  private Process worker;

  LocalKafka(Path directory) throws Exception {
    this.directory = directory;
    Path config =
        Files.writeString(
            directory.resolve("broker.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%3$s/broker
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            """
                .formatted(port, port + 1, directory));
    Process format =
        start(
            "format",
            "kafka.tools.StorageTool",
            "format",
            "-t",
            "c2NoZW1hbG9nLXRlc3QtMQ",
            "-c",
            config.toString());
    assertThat(format.waitFor()).as(readLog("format")).isZero();
    broker = start("broker", "kafka.Kafka", config.toString());
    Files.writeString(
        directory.resolve("worker.properties"),
        """
        bootstrap.servers=127.0.0.1:%d
        listeners=http://127.0.0.1:%d
        plugin.path=%s/plugins,%s/kafka/target/plugins
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        group.id=workers
        config.storage.topic=configs
        offset.storage.topic=offsets
        status.storage.topic=statuses
        config.storage.replication.factor=1
        offset.storage.replication.factor=1
        status.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.partitions=1
        offset.flush.interval.ms=500
        scheduled.rebalance.max.delay.ms=0
        session.timeout.ms=6000
        heartbeat.interval.ms=500
        consumer.session.timeout.ms=6000
        consumer.heartbeat.interval.ms=500
        consumer.metadata.max.age.ms=1000
        """
            .formatted(port, port + 2, home, System.getProperty("schemalog.home")));
    startWorker();
  }

  void startWorker() throws IOException {
    worker =
        start(
            "worker",
            "org.apache.kafka.connect.cli.ConnectDistributed",
            directory + "/worker.properties");
  }

  void killWorker() {
    worker.destroyForcibly().onExit().join();
  }

  /** Creates or reconfigures a connector, once the worker serves. */
  void putConnector(String name, Map<String, String> config) {
    TestCluster.waitUntil(
        "connector " + name + " is configured",
        () -> {
          assertThat(worker.isAlive()).as(() -> readLog("worker")).isTrue();
          try {
            HttpResponse<String> response =
                send(
                    createRequest("connectors/" + name + "/config")
                        .PUT(
                            HttpRequest.BodyPublishers.ofString(
                                MAPPER.writeValueAsString(config))));
            assertThat(response.statusCode()).as(response.body()).isNotEqualTo(400);
            return response.statusCode() < 300;
          } catch (IOException e) {
            return false;
          }
        });
  }

  /** Returns the resource at {@code path} of the worker's REST API, or a missing node. */
  JsonNode getResource(String path) throws InterruptedException {
    try {
      return MAPPER.readTree(send(createRequest(path)).body());
    } catch (IOException e) {
      return MAPPER.missingNode();
    }
  }

  @Override
  public void close() {
    killWorker();
    broker.destroyForcibly().onExit().join();
    http.close();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + 2) + "/" + path))
        .timeout(Duration.ofSeconds(30))
        .header("Content-Type", "application/json");
  }

  private HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private String readLog(String name) {
    try {
      return Files.readString(directory.resolve(name + ".log"));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private Process start(String logName, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                home + "/libs/*"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(directory.resolve(logName + ".log").toFile()))
        .start();
  }
}
