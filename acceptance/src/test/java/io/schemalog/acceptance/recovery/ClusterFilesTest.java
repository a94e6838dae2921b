package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands in directories with another owner, linked servers, or an interrupted creation. */
final class ClusterFilesTest {
  private static final int SERVICE_UID = 54321;
  private static final NodeName SERVER = NodeName.server(0, 0);

  @TempDir private Path temporary;

  @Test
  void restoreAndReplaceByRootKeepTheOwner() throws Exception {
    assumeTrue(
        CommandResult.run(List.of("chown", String.valueOf(SERVICE_UID), temporary.toString()))
                .exitStatus()
            == 0,
        "chown is permitted");
    try (TestCluster cluster = createStoppedClusterWithBackup()) {
      Path directory = cluster.getDirectory().path();
      CommandResult.run(List.of("chown", "-R", String.valueOf(SERVICE_UID), directory.toString()))
          .requireSuccess();

      restoreAndReplace(cluster);
      cluster.getNodes().stopAll();

      assertThat(
              CommandResult.run(List.of("find", directory.toString(), "-uid", "0"))
                  .requireSuccess())
          .isEmpty();
    }
  }

  @Test
  void restoreAndReplaceKeepALinkedServerOnItsDisk() throws Exception {
    try (TestCluster cluster = createStoppedClusterWithBackup()) {
      Path link = cluster.getDirectory().getDataDirectory(SERVER);
      Path disk = temporary.resolve("disk");
      FileTrees.copy(link, disk);
      FileTrees.delete(link);
      Files.createSymbolicLink(link, disk);

      restoreAndReplace(cluster);

      assertThat(link).isSymbolicLink();
      assertThat(disk.resolve("member")).exists();
      assertThat(disk.resolve("before-restore-1/member")).exists();
      assertThat(disk.resolve("replaced-1/member")).exists();

      cluster.getNodes().kill(SERVER);
      Files.createFile(disk.resolve("restore-unfinished"));
      assertThat(cluster.runCommand("cluster", "start", SERVER.toString()).errors())
          .contains("was interrupted; repeat it");

      cluster.getNodes().killAll();
      FileTrees.delete(disk);
      assertThat(cluster.runCommand("restore", temporary.resolve("backup").toString()).errors())
          .contains("link to no directory");
      assertThat(link).isSymbolicLink();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client.cnf", "ca.pem"})
  void failedInitCanBeRepeated(String blockedFile) throws IOException {
    Path directory = temporary.resolve("cluster");
    Files.createDirectories(directory.resolve(blockedFile).resolve("entry"));
    assertThat(runInit(directory).exitStatus()).isNotZero();
    FileTrees.delete(directory.resolve(blockedFile));
    runInit(directory).requireSuccess();

    // The state just before the last write.
    Files.delete(directory.resolve("cluster.yaml"));
    runInit(directory).requireSuccess();
    assertThat(directory.resolve("data/shard0-c/new-log")).exists();

    Files.delete(directory.resolve("cluster.yaml"));
    Path data = Files.createFile(directory.resolve("data/shard0-c/checkpoint"));
    assertThat(runInit(directory).errors()).contains("already exists");
    assertThat(data).exists();
  }

  @Test
  void replacementBeforeTheFirstStartNeedsConfirmation() throws Exception {
    try (TestMachines machines = new TestMachines(temporary)) {
      String last = TestMachines.HOSTS.getLast();
      for (String host : TestMachines.HOSTS.subList(0, 2)) {
        machines.runCommand(host, "cluster up --host " + host).requireSuccess();
      }
      TestCluster.waitUntil(
          "both peers answer",
          () ->
              machines
                  .runCommand(last, "status")
                  .output()
                  .matches("(?s)(.*shard0-[ab] +\\S+ +recovering){2}.*"));
      FileTrees.delete(machines.getPath(last).resolve("data"));

      assertThat(machines.runCommand(last, "cluster replace shard0-c").errors())
          .contains("nothing was changed", "--new-shard");
      machines.runCommand(last, "cluster replace shard0-c --new-shard").requireSuccess();
      machines.runCommand(last, "cluster wait --timeout 1m").requireSuccess();
      assertThat(machines.runCommand(last, "cluster replace shard0-c --new-shard").errors())
          .contains("wait for their first start");
    }
  }

  @Test
  void restoreLeavesNoDataInADirectoryThatHasNeverRun() throws Exception {
    try (var _ = createStoppedClusterWithBackup()) {
      Path directory = temporary.resolve("cluster");
      runInit(directory).requireSuccess();

      CommandResult.runSchemalog(
              "restore", temporary.resolve("backup").toString(), "--cluster=" + directory)
          .requireSuccess();

      // Such data would also make the repetition of an interrupted restore fail.
      assertThat(directory.resolve("data.before-restore-1")).doesNotExist();
    }
  }

  private static CommandResult runInit(Path directory) {
    return CommandResult.runSchemalog(
        "cluster", "init", "--hosts=db1,db2,db3", "--shards=1", "--cluster=" + directory);
  }

  private TestCluster createStoppedClusterWithBackup() throws Exception {
    TestCluster cluster = TestCluster.start(1, 1);
    try {
      cluster.execute(
          "orders", "CREATE TABLE item (id INT PRIMARY KEY)", "INSERT INTO item VALUES (1)");
      cluster.runCommand("backup", temporary.resolve("backup").toString()).requireSuccess();
      cluster.execute("orders", "INSERT INTO item VALUES (2)");
    } finally {
      cluster.getNodes().killAll();
    }
    return cluster;
  }

  private void restoreAndReplace(TestCluster cluster) throws Exception {
    cluster.runCommand("restore", temporary.resolve("backup").toString()).requireSuccess();
    cluster.runCommand("cluster", "up").requireSuccess();
    cluster.runCommand("cluster", "replace", SERVER.toString()).requireSuccess();
    cluster.runCommand("cluster", "wait").requireSuccess();
    assertThat(cluster.queryRows("orders", "SELECT id FROM item")).containsExactly("1");
  }
}
