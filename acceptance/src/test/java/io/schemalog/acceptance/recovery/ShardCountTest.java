package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.CommandResult.runSchemalog;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster file that lacks the last shard is valid by itself. */
final class ShardCountTest {
  @Test
  void incompleteFileIsRefusedByCommandsAndIgnoredByRunningNodes(@TempDir Path temporary)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      Path file = ClusterDirectory.getClusterFile(cluster.getDirectory().path());
      String complete = Files.readString(file);
      Files.writeString(file, complete.replaceAll("(?m)^  shard1-.*\\n", ""));
      try {
        CommandResult backup = cluster.runCommand("backup", temporary.resolve("backup").toString());
        assertThat(backup.errors()).contains("lists 2 shards", "lists 1");
        assertThat(cluster.getDirectory().reloadConfig().shardCount()).isEqualTo(2);

        cluster.getNodes().kill(NodeName.server(0, 0));
        cluster.runCommand("cluster", "start", "shard0-a");
        Path log = cluster.getNodes().getLogFile(NodeName.server(0, 0));
        TestCluster.waitUntil(
            "the server refuses its data",
            () -> Files.readString(log).contains("belongs to a cluster of 2 shards"));
      } finally {
        Files.writeString(file, complete);
      }
    }
  }

  @Test
  void firstStartAfterAnUpgradeDoesNotRecordTheCountOfAnIncompleteFile() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.getNodes().killAll();
      List<Path> markers =
          NodeName.serversOf(0).stream()
              .map(server -> cluster.getDirectory().getDataDirectory(server).resolve("shards-2"))
              .toList();
      for (Path marker : markers) {
        Files.delete(marker);
      }
      Path file = ClusterDirectory.getClusterFile(cluster.getDirectory().path());
      String complete = Files.readString(file);
      Files.writeString(file, complete.replaceAll("(?m)^  shard1-.*\\n", ""));
      try {
        cluster.runCommand("cluster", "up").requireSuccess();
      } finally {
        Files.writeString(file, complete);
      }
      cluster.getNodes().killAll();

      cluster.runCommand("cluster", "up").requireSuccess();
      assertThat(markers).allMatch(Files::exists);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversRefuseAnIncompleteFileAtTheirFirstStart(boolean isRestored, @TempDir Path root)
      throws Exception {
    Path path = root.resolve("cluster");
    String clusterOption = "--cluster=" + path;
    String portOption = "--base-port=" + FreePorts.reservePorts(15);
    if (isRestored) {
      String backup = root.resolve("backup").toString();
      try (TestCluster original = TestCluster.start(2, 1)) {
        original.runCommand("backup", backup).requireSuccess();
      }
      runSchemalog("restore", backup, clusterOption, portOption).requireSuccess();
    } else {
      runSchemalog(
              "cluster",
              "init",
              "--hosts=127.0.0.1",
              "--shards=2",
              "--routers=1",
              clusterOption,
              portOption)
          .requireSuccess();
    }
    NodeName.serversOf(1)
        .forEach(server -> FileTrees.delete(ClusterDirectory.getDataDirectory(path, server)));
    Path file = ClusterDirectory.getClusterFile(path);
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^  shard1-.*\\n", ""));

    try {
      assertThat(runSchemalog("cluster", "up", clusterOption).errors())
          .contains("belongs to a cluster of 2 shards");
    } finally {
      new LocalCluster(ClusterDirectory.open(path)).killAll();
    }
  }
}
