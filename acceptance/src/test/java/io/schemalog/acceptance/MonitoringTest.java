package io.schemalog.acceptance;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.catalog.SqlError;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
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
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metrics of a cluster, and the alert rules, dashboard and manual that name them. */
final class MonitoringTest {
  private static final Path DEPLOY = Path.of("../deploy");
  private static final Path ALERTS = DEPLOY.resolve("prometheus/schemalog-alerts.yml");
  private static final Path DASHBOARD = DEPLOY.resolve("grafana/schemalog.json");

  /** {@code MysqlStopTest} checks the metrics that only a cluster beside MySQL has. */
  private static final Pattern METRIC_NAME = Pattern.compile("schemalog_(?!mysql_)\\w+");

  private static TestCluster cluster;
  private static String targets;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(2, 1);
    targets = cluster.runCommand("cluster", "targets").requireSuccess();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void metricsFollowAnIncidentAndIncludeAllThatAreNamed() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE item (id INT PRIMARY KEY, code INT)",
        "CREATE TABLE other (id INT PRIMARY KEY, amount INT NOT NULL)",
        "INSERT INTO item VALUES (1, 1)",
        "INSERT INTO item VALUES (3, NULL)");
    assertThat(scrapeCluster())
        .contains(
            "schemalog_router_query_duration_seconds_bucket{kind=\"insert\",le=\"+Inf\"} 2",
            "schemalog_router_queries_total{kind=\"insert\"} 2.0");
    Map<String, String> failingStatements =
        Map.of(
            "no_such_table", "SELECT id FROM missing",
            "unknown_column", "SELECT missing FROM item WHERE id = 1",
            "no_default_for_column", "INSERT INTO other (id) VALUES (1)",
            "wrong_value_count", "INSERT INTO item VALUES (9)");
    for (Map.Entry<String, String> statement : failingStatements.entrySet()) {
      String series = "schemalog_router_errors_total{error=\"" + statement.getKey() + "\"} ";
      assertThat(scrapeCluster()).contains(series + "0.0");
      try (Connection connection =
          cluster.connect("orders", "useServerPrepStmts=true", "emulateUnsupportedPstmts=false")) {
        assertThatThrownBy(() -> connection.createStatement().execute(statement.getValue()))
            .isInstanceOf(SQLException.class);
        assertThatThrownBy(() -> connection.prepareStatement(statement.getValue()).execute())
            .isInstanceOf(SQLException.class);
      }
      assertThat(scrapeCluster()).contains(series + "2.0");
    }

    cluster.execute("orders:0", "ALTER TABLE other ADD note TEXT");
    cluster.runCommand(
        "rollout",
        "start",
        "--sql",
        "ALTER TABLE item MODIFY code INT NOT NULL",
        "--allow-breaking",
        "--duration",
        "1s",
        "--wait");
    waitForSamples(
        "schemalog_rollout_status{rollout=\"r3\",status=\"failed\"} 1.0",
        "schemalog_rollout_shards{rollout=\"r3\",state=\"saved\"} 1.0",
        "schemalog_rollout_shards{rollout=\"r3\",state=\"failed\"} 1.0",
        "schemalog_router_differing_tables 2.0",
        "schemalog_router_drifted_tables 1.0");

    ReaderOptions options = new ReaderOptions("billing").from(StartPoint.EARLIEST);
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(cluster.getDirectory().path(), options)) {
      waitUntil("the reader has events", () -> !reader.poll(Duration.ofSeconds(1)).isEmpty());
      waitForSamples("schemalog_stream_reader_connected{reader=\"billing\"} 1.0");
    }
    waitForSamples("schemalog_stream_reader_connected{reader=\"billing\"} 0.0");

    List<String> exported = findMetricNames(String.join("\n", scrapeCluster()));
    for (Path file : List.of(ALERTS, DASHBOARD, Path.of("../docs/monitoring.md"))) {
      assertThat(findMetricNames(Files.readString(file)))
          .as(file.toString())
          .isNotEmpty()
          .isSubsetOf(exported);
    }

    cluster.execute("orders", "UPDATE item SET code = 3 WHERE id = 3");
    cluster.execute("orders:1", "ALTER TABLE other ADD note TEXT");
    cluster.runCommand("rollout", "resume", "r3", "--wait").requireSuccess();
    waitForSamples("schemalog_rollouts_unfinished 0.0", "schemalog_router_differing_tables 0.0");
  }

  @Test
  void alertsNameOnlyErrorsThatExist() throws IOException {
    assertThat(
            Pattern.compile("error=~\"([^\"]+)\"")
                .matcher(Files.readString(ALERTS))
                .results()
                .flatMap(match -> Arrays.stream(match.group(1).split("\\|", -1))))
        .isNotEmpty()
        .isSubsetOf(
            Arrays.stream(SqlError.values())
                .map(error -> error.name().toLowerCase(Locale.ROOT))
                .toList());
  }

  @Test
  @RequiresTool(ExternalTool.PROMTOOL)
  void prometheusAcceptsTheConfigurationAndEveryQuery(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("prometheus");
    FileTrees.copy(DEPLOY.resolve("prometheus"), directory);
    Files.writeString(directory.resolve("schemalog-targets.json"), targets);
    Files.copy(
        ClusterDirectory.getSecretFile(cluster.getDirectory().path(), Credential.MONITOR),
        directory.resolve("monitor.secret"));
    runPromtool("check", "config", directory.resolve("prometheus.yml"));
    Path cases = Path.of("src/test/resources/monitoring/alerts-test.yml");
    assertThat(Pattern.compile("alert: (\\w+)").matcher(Files.readString(ALERTS)).results())
        .allSatisfy(alert -> assertThat(cases).content().contains('"' + alert.group(1) + '"'));
    runPromtool("test", "rules", Files.copy(cases, directory.resolve("alerts-test.yml")));

    StringBuilder rules = new StringBuilder("groups:\n- name: dashboard\n  rules:\n");
    List<JsonNode> queries = new ObjectMapper().readTree(DASHBOARD.toFile()).findValues("expr");
    assertThat(queries).isNotEmpty();
    for (int index = 0; index < queries.size(); index++) {
      String query = queries.get(index).toString().replace("$__rate_interval", "1m");
      rules.append("  - {record: query%d, expr: %s}\n".formatted(index, query));
    }
    runPromtool("check", "rules", Files.writeString(directory.resolve("dashboard.yml"), rules));
  }

  private static void runPromtool(String verb, String noun, Path file) {
    CommandResult.run(List.of("promtool", verb, noun, file.toString())).requireSuccess();
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  private static void waitForSamples(String... samples) {
    waitUntil(
        "the metrics include " + List.of(samples),
        () -> scrapeCluster().containsAll(List.of(samples)));
  }

  /** Returns the sample lines of all nodes, which it finds as Prometheus would. */
  private static List<String> scrapeCluster() throws IOException, InterruptedException {
    List<String> samples = new ArrayList<>();
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (JsonNode group : new ObjectMapper().readTree(targets)) {
        URI uri =
            URI.create(
                "%s://%s/metrics"
                    .formatted(
                        group.at("/labels/__scheme__").asText(), group.at("/targets/0").asText()));
        client
            .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
            .body()
            .filter(line -> !line.startsWith("#"))
            .forEach(samples::add);
      }
    }
    return samples;
  }
}
