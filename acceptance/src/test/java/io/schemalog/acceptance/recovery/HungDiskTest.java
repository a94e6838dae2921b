package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands on a shard whose replicas answer while a preloaded library blocks their syncs. */
@RequiresTool(ExternalTool.C_COMPILER)
final class HungDiskTest {
  @Test
  void restartStopsNoServerAndWaitFailsOnceNoWriteCommits(@TempDir Path temporary)
      throws Exception {
    Path library = temporary.resolve("hung_sync.so");
    CommandResult.run(
            List.of(
                "cc",
                "-shared",
                "-fPIC",
                "-o",
                library.toString(),
                "src/test/resources/faults/hung_sync.c"))
        .requireSuccess();
    try (TestCluster cluster = TestCluster.start(1, 1, "query_timeout=3s", "rebalance_delay=0s")) {
      try {
        cluster.getNodes().killAll();
        List<String> command = new ArrayList<>(List.of("env", "LD_PRELOAD=" + library));
        command.addAll(cluster.createCommand("cluster", "up"));
        CommandResult.run(command).requireSuccess();
        cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
        List<NodeName> replicas = cluster.findReplicas(0);

        blockSyncs(cluster, replicas.getFirst());
        cluster.execute("orders", "INSERT INTO item VALUES (1)");
        Futures.sleep(Duration.ofSeconds(2));
        cluster.runCommand("cluster", "wait").requireSuccess();
        List<Optional<ProcessHandle>> processes = listServerProcesses(cluster);
        assertThat(cluster.runCommand("cluster", "restart", "--timeout", "2s").errors())
            .contains("the disk of " + replicas.getFirst());
        assertThat(listServerProcesses(cluster)).isEqualTo(processes);

        blockSyncs(cluster, replicas.getLast());
        assertThatThrownBy(() -> cluster.execute("orders", "INSERT INTO item VALUES (2)"))
            .isInstanceOf(SQLException.class);
        assertThat(cluster.runCommand("cluster", "wait", "--timeout", "2s").errors())
            .contains("shard 0 does not commit its writes");
      } finally {
        cluster.getNodes().killAll();
      }
    }
  }

  private static void blockSyncs(TestCluster cluster, NodeName server) throws IOException {
    Files.createDirectories(cluster.getDirectory().path().resolve("hang/" + server));
  }

  private static List<Optional<ProcessHandle>> listServerProcesses(TestCluster cluster) {
    return NodeName.serversOf(0).stream().map(cluster.getNodes()::findProcess).toList();
  }
}
