package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clusters and backups that {@code record-backup} saved from releases. */
final class StoredBackupTest {
  @TempDir private Path temporary;

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.1"})
  void opensDataDirectories(String version) throws Exception {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve(version + "-backup");
    try (TestCluster cluster = StoredRolloutTest.startRelease(release, temporary)) {
      assertIsWhole(cluster, release);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.1"})
  void restoresBackup(String version) throws Exception {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve(version + "-backup");
    Path target = temporary.resolve("cluster");
    ClusterConfig recorded = ClusterDirectory.open(release).config();
    ClusterInitializer.create(target, FreePorts.createLayout(2, 1, recorded.settings()));
    List<String> command = new ArrayList<>(JavaCommand.createSchemalogCommand());
    command.addAll(
        List.of("restore", release.resolve("backup").toString(), "--cluster", target.toString()));
    CommandResult.run(command).requireSuccess();

    try (TestCluster cluster =
        TestCluster.start(ClusterDirectory.open(target), System.getProperty("java.class.path"))) {
      assertIsWhole(cluster, release);
    }
  }

  private void assertIsWhole(TestCluster cluster, Path release) throws Exception {
    assertThat(
            cluster.getRollouts().listRollouts().stream()
                .skip(4)
                .map(rollout -> rollout.status().getLabel()))
        .containsExactly("done", "done", "done", "done", "paused", "queued");
    assertThat(cluster.runCommand("reader", "list").requireSuccess()).contains("ledger");
    Path checkpoint =
        Files.copy(release.resolve("stream-checkpoint.json"), temporary.resolve("reader.json"));
    assertThat(
            cluster
                .runCommand("stream", "--until", "now", "--checkpoint", checkpoint.toString())
                .requireSuccess()
                .lines())
        .singleElement()
        .asString()
        .contains("aliased", ":50");
    assertThat(cluster.queryRows("orders", "SELECT price, cost FROM aliased ORDER BY id"))
        .containsExactly("10|10", "30|30", "50|50");

    cluster.runCommand("reader", "forget", "ledger").requireSuccess();
    cluster.runCommand("rollout", "complete", "r5").requireSuccess();
    cluster.runCommand("rollout", "revert", "r6", "--duration", "0s", "--wait").requireSuccess();
    cluster.runCommand("rollout", "resume", "r9", "--wait").requireSuccess();
    cluster.getRollouts().waitForRollout("r10", _ -> {});

    assertThat(cluster.queryRows("orders", "SELECT cost FROM aliased WHERE id = 5"))
        .containsExactly("50");
    assertThat(cluster.queryRows("orders", "SELECT price FROM pruned ORDER BY id"))
        .containsExactly("10", "30");
    assertThat(cluster.queryRows("orders", "SELECT * FROM reverted ORDER BY id"))
        .containsExactly("1|10", "3|30");
    assertThat(cluster.queryRows("orders", "SELECT * FROM paused ORDER BY id"))
        .containsExactly("1|10|7|2", "3|30|7|2");
    assertThat(cluster.runCommand("schema", "diff", "--repair").requireSuccess())
        .contains("the same tables");
  }
}
