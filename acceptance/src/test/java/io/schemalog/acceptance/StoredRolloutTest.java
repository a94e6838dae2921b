package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rollouts that {@code record-rollouts} saved from releases 0.2.0 and 0.4.1, and the one of
 * 0.1.0.
 */
final class StoredRolloutTest {
  private static final Properties IDS = new Properties();

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path temporary) throws IOException {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve("0.2.0-rollouts");
    IDS.putAll(readIds(release));
    cluster = startRelease(release, temporary);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void revertsRolloutWhoseHistoryIsRetained() throws SQLException {
    runCommand("revert", "plain").requireSuccess();
    runCommand("revert", "existing").requireSuccess();

    assertThat(cluster.queryRows("orders", "SELECT price FROM plain ORDER BY id"))
        .containsExactly("10", "30");
    assertThat(readRows("plain")).containsExactly("1|10", "3|30");
    assertThat(cluster.queryRows("orders:0", "SHOW TABLES LIKE 'existing'")).isEmpty();
    assertThat(cluster.queryRows("orders:1", "SELECT * FROM existing")).containsExactly("3");
  }

  @Test
  void refusesRevertAfterLaterChange() throws SQLException {
    assertRefused(runCommand("revert", "swapped"), "RENAME COLUMN price TO draft");
    assertThat(readRows("swapped")).containsExactly("1|10|null", "3|30|null");
  }

  @Test
  void refusesRevertOfPrunedRollout() throws SQLException {
    assertRefused(runCommand("revert", "pruned"), "started before release 0.3.0");
    assertThat(readRows("pruned")).containsExactly("1|10|null", "3|30|null");
  }

  @Test
  void unfinishedRevertByNameMustBeRepeated() throws SQLException {
    assertRefused(runCommand("resume", "revert"), "repeat 'rollout revert'");
    cluster.runCommand("rollout", "cancel", IDS.getProperty("revert")).requireSuccess();

    runCommand("revert", "reverting").requireSuccess();

    assertThat(readRows("reverting")).containsExactly("1|10", "3|30");
  }

  @Test
  void resumedRolloutKeepsItsDefaultCollation() throws SQLException {
    runCommand("resume", "canary").requireSuccess();

    assertThat(cluster.queryRows("orders:1", "SHOW CREATE TABLE canary"))
        .singleElement()
        .asString()
        .contains("utf8mb4_0900_bin");
  }

  @Test
  void statementThatWasQueuedAtTheUpgradeNeverRuns() throws SQLException {
    runCommand("resume", "blocker").requireSuccess();
    TestCluster.waitUntil(
        "the statement has ended",
        () ->
            cluster.getRollouts().listRollouts().stream()
                .anyMatch(rollout ->
                    rollout.summary().equals("DROP TABLE blocked") && rollout.status().isFinal()));

    assertThat(readRows("blocked")).containsExactly("1|10|null", "3|30|null");
  }

  @Test
  void revertsCanaryOfFirstRelease(@TempDir Path temporary) throws Exception {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve("0.1.0");
    String id = Files.readString(release.resolve("paused-rollout.txt")).strip();
    try (TestCluster first = startRelease(release, temporary)) {
      first.runCommand("rollout", "revert", id, "--wait").requireSuccess();

      assertThat(first.queryRows("orders:0", "SELECT * FROM invoice WHERE id = 1"))
          .containsExactly("1|paid|1.50");
    }
  }

  @Test
  void continuesAndRevertsRolloutsOfRelease041(@TempDir Path temporary) throws Exception {
    Path release = ReleaseCompatibilityTest.RELEASES.resolve("0.4.1-rollouts");
    Properties ids = readIds(release);
    try (TestCluster upgraded = startRelease(release, temporary)) {
      for (String name : List.of("pruned", "plain", "existing")) {
        upgraded
            .runCommand(
                "rollout",
                "revert",
                ids.getProperty(name),
                "--duration",
                "0s",
                "--wait",
                "--allow-breaking")
            .requireSuccess();
      }
      assertRefused(
          upgraded.runCommand("rollout", "revert", ids.getProperty("swapped"), "--allow-breaking"),
          "RENAME COLUMN price TO draft");
      for (String name : List.of("canary", "blocker")) {
        upgraded.runCommand("rollout", "resume", ids.getProperty(name), "--wait").requireSuccess();
      }

      assertThat(upgraded.runCommand("rollout", "show", ids.getProperty("revert")).requireSuccess())
          .contains("paused");
      for (String table : List.of("pruned", "plain")) {
        assertThat(upgraded.queryRows("orders", "SELECT * FROM " + table + " ORDER BY price"))
            .containsExactly("1|10", "3|30");
      }
      assertThat(upgraded.queryRows("orders:0", "SHOW TABLES LIKE 'existing'")).isEmpty();
      assertThat(upgraded.queryRows("orders:1", "SELECT * FROM existing")).containsExactly("3");
      assertThat(upgraded.queryRows("orders", "SELECT COUNT(*) FROM canary")).containsExactly("0");
      assertThat(upgraded.queryRows("orders", "SELECT * FROM blocked ORDER BY id"))
          .containsExactly("1|10|null", "3|30|null");
    }
  }

  private static Properties readIds(Path release) throws IOException {
    Properties ids = new Properties();
    try (Reader reader = Files.newBufferedReader(release.resolve("ids.properties"))) {
      ids.load(reader);
    }
    return ids;
  }

  static TestCluster startRelease(Path release, Path temporary) throws IOException {
    return TestCluster.start(
        ReleaseCompatibilityTest.restoreCluster(release, temporary.resolve("cluster")),
        System.getProperty("java.class.path"));
  }

  private static CommandResult runCommand(String command, String rolloutName) {
    return cluster.runCommand("rollout", command, IDS.getProperty(rolloutName), "--wait");
  }

  private static void assertRefused(CommandResult result, String reason) {
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errors()).contains(reason);
  }

  private static List<String> readRows(String table) throws SQLException {
    return cluster.queryRows("orders", "SELECT * FROM " + table + " ORDER BY id");
  }
}
