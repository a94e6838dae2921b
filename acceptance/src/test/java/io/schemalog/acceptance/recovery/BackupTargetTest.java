package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.CommandResult.runSchemalog;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups into unusual directories, and repeated or concurrent commands on their restores. */
final class BackupTargetTest {
  @TempDir private static Path root;
  private static Path backup;

  @BeforeAll
  static void takeBackupThroughSymbolicLink() throws Exception {
    backup = root.resolve("volume");
    Files.writeString(
        Files.createDirectories(backup.resolve("lost+found")).resolve("#12"), "inode");
    Path link = Files.createSymbolicLink(root.resolve("latest"), backup);
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      cluster.execute(
          "orders", "CREATE TABLE item (id INT PRIMARY KEY)", "INSERT INTO item VALUES (1)");
      cluster.runCommand("backup", link.toString()).requireSuccess();
      cluster.runCommand("backup", root.resolve("plain").toString()).requireSuccess();
    }
  }

  @Test
  void backupThroughSymbolicLinkRestoresItsRows() throws Exception {
    assertThat(backup.resolve("manifest"))
        .content()
        .contains("shard0/checkpoint")
        .doesNotContain("lost+found");
    try (TestCluster restored = startCluster(restoreElsewhere(backup, "linked"))) {
      assertThat(restored.queryRows("orders", "SELECT id FROM item")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"file .*", ".*/checkpoint", ".*log"})
  void manifestThatOmitsFilesIsRefused(String omittedLines, @TempDir Path directory)
      throws Exception {
    Path copy = directory.resolve("copy");
    FileTrees.copy(root.resolve("plain"), copy);
    String body =
        Files.readString(copy.resolve("manifest"))
            .replaceAll("(?m)^(end .*|" + omittedLines + ")\n", "");
    byte[] checksum = MessageDigest.getInstance("SHA-256").digest(body.getBytes(UTF_8));
    Files.writeString(
        copy.resolve("manifest"), body + "end " + HexFormat.of().formatHex(checksum) + "\n");
    Path target = directory.resolve("target");
    assertThat(
            List.of(
                runSchemalog("backup", "--verify", copy.toString()),
                runSchemalog("restore", copy.toString(), "--cluster", target.toString())))
        .allMatch(result -> result.exitStatus() == 1 && result.errors().contains("is incomplete"));
    assertThat(target).doesNotExist();
  }

  @Test
  void twoRestoresOfARestoredClustersBackupShareNoPosition() throws Exception {
    try (TestCluster cluster = startCluster(restoreElsewhere(root.resolve("plain"), "nested"))) {
      String nested = root.resolve("nested-backup").toString();
      cluster.runCommand("backup", nested).requireSuccess();
      List<String> positions = new ArrayList<>();
      for (int count = 0; count < 2; count++) {
        cluster.getNodes().killAll();
        cluster.runCommand("restore", nested).requireSuccess();
        cluster.getNodes().startAll();
        cluster.waitUntilServing();
        cluster.execute("orders", "INSERT INTO item VALUES (%d)".formatted(10 + count));
        positions.add(
            cluster
                .getControl()
                .callLeader(
                    0, new ControlRequest.DescribeTables(List.of()), ControlResponse.Tables.class)
                .position()
                .toString());
      }
      assertThat(
              cluster
                  .runCommand("stream", "--until", "now", "--from", positions.getFirst())
                  .exitStatus())
          .isEqualTo(4);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "restore BACKUP",
        "cluster up",
        "cluster start shard0-a",
        "cluster replace shard0-a",
        "cluster down"
      })
  void commandWaitsForTheLockOfItsDirectory(String arguments) throws Exception {
    Path directory = restoreElsewhere(root.resolve("plain"), arguments.replace(' ', '-'));
    String clusterFile = Files.readString(directory.resolve("cluster.yaml"));
    Path lockFile = Files.createDirectories(directory.resolve("run")).resolve("command.lock");
    Path output = directory.resolve("output");
    LocalCluster nodes = new LocalCluster(ClusterDirectory.open(directory));
    String line =
        arguments.replace("BACKUP", root.resolve("plain").toString()) + " --cluster " + directory;
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      Process command;
      try (var _ = channel.lock()) {
        command =
            new ProcessBuilder(JavaCommand.createSchemalogCommand(line.split(" ", -1)))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        waitUntil(
            "the command waits or ends",
            () -> !command.isAlive() || Files.readString(output).contains("another command"));
        assertThat(command.isAlive()).isTrue();
        assertThat(nodes.hasProcesses()).isFalse();
        assertThat(directory.resolve("cluster.yaml")).hasContent(clusterFile);
        // The holder's change must survive the waiting command.
        Files.writeString(
            directory.resolve("cluster.yaml"),
            clusterFile.replace("settings:\n", "settings:\n  log_retention: 77h\n"));
      }
      assertThat(command.waitFor()).as(Files.readString(output)).isZero();
      assertThat(directory.resolve("cluster.yaml")).content().contains("log_retention: 77h");
    } finally {
      nodes.killAll();
    }
  }

  @Test
  void commandsOfACopyOnTheSamePortsDoNotReachTheOriginal() throws Exception {
    try (TestCluster original = TestCluster.start(1, 1)) {
      original.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
      String source = root.resolve("original-backup").toString();
      String copy = "--cluster=" + root.resolve("copy");
      original.runCommand("backup", source).requireSuccess();
      runSchemalog("restore", source, copy).requireSuccess();
      CommandResult drop =
          runSchemalog(
              "rollout",
              "start",
              "--sql=DROP TABLE item",
              "--allow-breaking",
              "--duration=0s",
              "--wait",
              copy);
      assertThat(original.queryRows("orders", "SHOW TABLES")).containsExactly("item");
      assertThat(drop.errors()).contains("different ADMIN secret");
    }
  }

  @Test
  void lockFileCanBeOpenedByTheDirectorysOwnerWhoeverCreatedIt() throws IOException {
    Path run = restoreElsewhere(root.resolve("plain"), "owner").resolve("run");
    assertThat(Files.getPosixFilePermissions(run))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(Files.getPosixFilePermissions(run.resolve("command.lock")))
        .isEqualTo(PosixFilePermissions.fromString("rw-rw-rw-"));
  }

  @Test
  void twoCopiesOnOtherPortsHaveDifferentAdminSecrets() {
    assertThat(
            Stream.of("first", "second")
                .map(name ->
                    ClusterDirectory.open(restoreElsewhere(root.resolve("plain"), name))
                        .getSecret(Credential.ADMIN)))
        .doesNotHaveDuplicates();
  }

  /** Releases 0.4.0 and 0.4.1 can leave this file in a server's directory. */
  @Test
  void restoreMarkerOfAnEarlierReleaseIsIgnored() throws Exception {
    try (TestCluster cluster = startCluster(restoreElsewhere(root.resolve("plain"), "marked"))) {
      cluster.execute("orders", "INSERT INTO item VALUES (2)");
      cluster.getNodes().killAll();
      for (NodeName server : NodeName.serversOf(0)) {
        Path data = cluster.getDirectory().getDataDirectory(server);
        Files.createFile(data.resolve("restored-3-1-1000001-0-1800000000000-0-0"));
      }
      cluster.getNodes().startAll();
      cluster.waitUntilServing();
      assertThat(cluster.queryRows("orders", "SELECT id FROM item ORDER BY id"))
          .containsExactly("1", "2");
    }
  }

  @Test
  void diskFromBeforeTheFirstStartOfARestoreCatchesUp() throws Exception {
    Path directory = restoreElsewhere(root.resolve("plain"), "rolled-back");
    DataFiles data = new DataFiles(directory.resolve("data/shard0-a"));
    data.copyTo(directory.resolve("old"));
    try (TestCluster cluster = startCluster(directory)) {
      cluster.execute("orders", "INSERT INTO item VALUES (2)");
      cluster.getNodes().killAll();
      data.deleteAll();
      Files.move(directory.resolve("old"), data.directory());
      cluster.getNodes().startAll();
      cluster.waitUntilServing();
      assertThat(cluster.queryRows("orders", "SELECT id FROM item")).containsExactly("1", "2");
    }
  }

  private static Path restoreElsewhere(Path source, String name) {
    Path target = root.resolve(name);
    runSchemalog(
            "restore",
            source.toString(),
            "--cluster",
            target.toString(),
            "--base-port",
            Integer.toString(FreePorts.reservePorts(9)))
        .requireSuccess();
    return target;
  }

  private static TestCluster startCluster(Path directory) {
    return TestCluster.start(
        ClusterDirectory.open(directory), System.getProperty("java.class.path"));
  }
}
