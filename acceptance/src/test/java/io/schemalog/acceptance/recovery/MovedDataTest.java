package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FileTrees;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedDataTest {
  @Test
  void routerKeepsRunningWhenAllDirectoriesOfAShardAreCopied(@TempDir Path root) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      cluster.execute(
          "orders", "CREATE TABLE item (id INT PRIMARY KEY)", "INSERT INTO item VALUES (1)");
      NodeName.serversOf(0).forEach(cluster.getNodes()::kill);
      for (NodeName server : NodeName.serversOf(0)) {
        Path data = cluster.getDirectory().getDataDirectory(server);
        Path copy = root.resolve(server.toString());
        FileTrees.copy(data, copy);
        FileTrees.delete(data);
        FileTrees.copy(copy, data);
      }

      cluster.getNodes().startNodes(NodeName.serversOf(0), _ -> {});
      cluster.waitUntilServing();

      assertThat(cluster.queryRows("orders", "SELECT id FROM item")).containsExactly("1");
    }
  }
}
