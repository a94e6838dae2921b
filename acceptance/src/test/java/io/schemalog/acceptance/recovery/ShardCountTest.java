package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
