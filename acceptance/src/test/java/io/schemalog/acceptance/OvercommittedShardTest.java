package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens shards that release 0.2.0 could not start again, which {@code record-overcommitted} saved:
 * on a heap of 64 MB, 20,000 rows have gained a default of 4,000 characters.
 */
class OvercommittedShardTest {
  private static final Path RECORDINGS =
      Path.of(System.getProperty("schemalog.home"), "acceptance/src/test/resources/overcommitted");

  @ParameterizedTest
  @CsvSource({"rekeying, 64MB", "checkpoint, 128MB"})
  void startsWithAllRowsAndRecoversByDroppingTheColumn(
      String recording, String serverHeap, @TempDir Path temporary) throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            restoreCluster(recording, serverHeap, temporary),
            System.getProperty("java.class.path"))) {
      String countRows = "SELECT COUNT(*) FROM item WHERE n = id";
      assertThat(cluster.queryRows("orders", countRows + " AND body = '" + "x".repeat(4000) + "'"))
          .containsExactly("20000");
      assertThat(cluster.getNodes().getLogFile(cluster.findPrimary(0)))
          .content()
          .contains("server_heap");
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> cluster.execute("orders", "INSERT INTO item (id, n) VALUES (0, 0)"))
          .satisfies(error -> assertThat(error.getErrorCode()).isEqualTo(1114));
      cluster.execute(
          "orders",
          "DELETE FROM item WHERE id <= 100",
          "ALTER TABLE item DROP body",
          "INSERT INTO item VALUES (0, 0)");
      assertThat(cluster.queryRows("orders", countRows)).containsExactly("19901");
      cluster.getNodes().requireRunning(NodeName.serversOf(0));
    }
  }

  @Test
  void serverWhoseRowsExceedItsHeapNamesTheSetting(@TempDir Path temporary) throws IOException {
    ClusterDirectory directory = restoreCluster("checkpoint", "64MB", temporary);
    CommandResult result =
        CommandResult.runSchemalog("cluster", "up", "--cluster", directory.path().toString());
    CommandResult.runSchemalog("cluster", "down", "--cluster", directory.path().toString())
        .requireSuccess();
    assertThat(result.errors()).contains("no row is lost. Raise server_heap");
    assertThat(Path.of(result.errors().replaceFirst("(?s).*; see ", "").strip()))
        .content()
        .doesNotContain("OutOfMemoryError");
  }

  @Test
  void packedServersWhoseRowsTogetherExceedTheHeapNameTheSetting() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(2, 1, "servers_per_process=2", "server_heap=512MB")) {
      cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY, body MEDIUMTEXT)");
      String body = "x".repeat(200_000);
      for (int firstId = 0; firstId < 1700; firstId += 50) {
        cluster.execute(
            "orders",
            IntStream.range(firstId, firstId + 50)
                .mapToObj(id -> "INSERT INTO item VALUES (" + id + ", '" + body + "')")
                .toArray(String[]::new));
      }
      cluster.getNodes().killAll();

      assertThat(cluster.runCommand("cluster", "up", "--set", "server_heap=64MB").errors())
          .contains("no row is lost. Raise server_heap");
    }
  }

  private static ClusterDirectory restoreCluster(
      String recording, String serverHeap, Path temporary) throws IOException {
    Path extracted = temporary.resolve("recording");
    try (ZipInputStream zip =
        new ZipInputStream(Files.newInputStream(RECORDINGS.resolve(recording + ".zip")))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = extracted.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
    ClusterConfig recorded = ClusterDirectory.open(extracted).config();
    Settings settings = recorded.settings().with("server_heap", serverHeap);
    Path target = temporary.resolve("cluster");
    ClusterDirectory created =
        ClusterInitializer.create(target, FreePorts.createLayout(1, 1, settings));
    FileTrees.delete(target.resolve("data"));
    Files.move(extracted.resolve("data"), target.resolve("data"));
    return ClusterInitializer.update(
        created, new ClusterConfig(recorded.clusterId(), settings, created.config().nodes()));
  }
}
