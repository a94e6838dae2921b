package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LogSizeLimitTest {
  private static final int PRUNED_EXIT_STATUS = 3;

  @Test
  void prunesTheOldestSegmentsAndKeepsTheRows() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "log_size_limit=20MB")) {
      cluster.execute(
          "orders",
          "CREATE TABLE page (id INT PRIMARY KEY, revision INT, body MEDIUMTEXT)",
          "INSERT INTO page VALUES (1, 0, '" + "x".repeat(500_000) + "')");
      NodeName primary = cluster.findPrimary(0);
      DataFiles files = new DataFiles(cluster.getDirectory().path().resolve("data/" + primary));
      Path firstSegment = files.listSegments().getFirst();
      String start = "0:0:0";
      assertThat(readStream(cluster, start)).isZero();

      // Each update logs both images of the row: 1 MB.
      for (int count = 0; count < 50; count++) {
        cluster.execute("orders", "UPDATE page SET revision = revision + 1 WHERE id = 1");
      }
      TestCluster.waitUntil("the first segment is deleted", () -> !Files.exists(firstSegment));

      assertThat(readStream(cluster, start)).isEqualTo(PRUNED_EXIT_STATUS);
      assertThat(readStream(cluster, "earliest")).isZero();
      assertThat(cluster.queryRows("orders", "SELECT revision FROM page")).containsExactly("50");
    }
  }

  private static int readStream(TestCluster cluster, String from) {
    return cluster
        .runCommand("stream", "--from", from, "--until", "now", "--tables", "none")
        .exitStatus();
  }
}
