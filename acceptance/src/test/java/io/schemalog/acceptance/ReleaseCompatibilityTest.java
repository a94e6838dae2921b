package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the cluster file, data directories and stream checkpoint that {@code record-release} saved
 * from each release. A failure means that an upgrade would lose data: fix the code, not the files.
 */
class ReleaseCompatibilityTest {
  static final Path RELEASES =
      Path.of(System.getProperty("schemalog.home"), "acceptance/src/test/resources/releases");

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.4.1"})
  void opensFilesOfRelease(String version, @TempDir Path temporary) throws Exception {
    Path release = RELEASES.resolve(version);
    try (TestCluster cluster =
        TestCluster.start(
            restoreCluster(release, temporary.resolve("cluster")),
            System.getProperty("java.class.path"))) {
      String history =
          cluster.runCommand("history", "--shard", "0", "--json").requireSuccess()
              + cluster.runCommand("history", "--shard", "1", "--json").requireSuccess();
      assertSameObjects(history, release.resolve("expected-history.jsonl"));

      Path checkpoint =
          Files.copy(release.resolve("stream-checkpoint.json"), temporary.resolve("reader.json"));
      String events =
          cluster
              .runCommand("stream", "--until", "now", "--checkpoint", checkpoint.toString())
              .requireSuccess();
      assertSameObjects(events, release.resolve("expected-events.jsonl"));

      String rollout = Files.readString(release.resolve("paused-rollout.txt")).strip();
      cluster.runCommand("rollout", "resume", rollout, "--wait").requireSuccess();

      // Look-ups by key find their rows only if the shard hash is unchanged.
      List<String> invoices = new ArrayList<>();
      for (int id = 1; id <= 6; id++) {
        invoices.addAll(cluster.queryRows("orders", "SELECT * FROM invoice WHERE id = " + id));
      }
      assertThat(invoices)
          .containsExactly(
              "1|paid|1.50|7", "3|none|3.50|7", "4|none|4.50|7", "5|none|5.50|7", "6|none|6.50|7");
      assertThat(
              cluster.queryRows(
                  "orders",
                  """
                  SELECT a, b, c, d, e, f, i, j, k, l, n, o, p FROM sample
                  WHERE name = 'Zoë' AND g = 0x00ff AND h = 0x01 AND m = 2024
                  """))
          .containsExactly(
              "18446744073709551615|1.5|-2.25|257|abc|注文|2024-02-29|-838:59:58.125"
                  + "|2024-02-29 12:00:00.000001|2024-02-29 12:00:00|y|x,y|{\"a\": [1, null]}");
    }
  }

  /** Gives the release's cluster id, settings and data new credentials and free ports. */
  static ClusterDirectory restoreCluster(Path release, Path target) throws IOException {
    ClusterConfig recorded = ClusterDirectory.open(release).config();
    ClusterDirectory created =
        ClusterInitializer.create(
            target,
            FreePorts.createLayout(
                recorded.shardCount(), recorded.routerCount(), recorded.settings()));
    FileTrees.delete(target.resolve("data"));
    FileTrees.copy(release.resolve("data"), target.resolve("data"));
    return ClusterInitializer.update(
        created,
        new ClusterConfig(recorded.clusterId(), recorded.settings(), created.config().nodes()));
  }

  /** Shards interleave in any order, and each object holds its position. */
  private static void assertSameObjects(String actualLines, Path expectedFile) throws IOException {
    List<JsonNode> expected = parseObjects(Files.readString(expectedFile));
    List<JsonNode> actual = parseObjects(actualLines);
    assertThat(actual).isNotEmpty().hasSameSizeAs(expected);
    for (JsonNode object : expected) {
      assertThat(actual).as("extensions of %s", object).anyMatch(each -> isExtension(each, object));
    }
  }

  /** Returns whether {@code actual} equals {@code expected}, apart from added fields. */
  private static boolean isExtension(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      return actual.isObject()
          && expected.properties().stream()
              .allMatch(field ->
                  field.getKey().matches("before|after|key")
                      ? field.getValue().equals(actual.get(field.getKey()))
                      : isExtension(actual.path(field.getKey()), field.getValue()));
    }
    if (expected.isArray()) {
      return actual.isArray()
          && actual.size() == expected.size()
          && IntStream.range(0, expected.size())
              .allMatch(index -> isExtension(actual.get(index), expected.get(index)));
    }
    return expected.equals(actual);
  }

  /** Omits {@code ts_ms}, the time at which a reader printed the event. */
  private static List<JsonNode> parseObjects(String lines) throws IOException {
    List<JsonNode> objects = new ArrayList<>();
    for (String line : lines.lines().toList()) {
      objects.add(new ObjectMapper().readValue(line, ObjectNode.class).without("ts_ms"));
    }
    return objects;
  }
}
