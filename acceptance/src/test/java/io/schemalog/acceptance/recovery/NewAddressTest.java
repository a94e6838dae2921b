package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code cluster replace --address}, while the peers and the router keep running. */
final class NewAddressTest {
  /** The kernel of a paused process keeps its connections open, so no timeout of TCP ends them. */
  @Test
  void routerReachesTheReplacementWhileTheOldProcessKeepsItsSockets() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "query_timeout=30s")) {
      cluster.execute(
          "orders", "CREATE TABLE note (id INT PRIMARY KEY)", "INSERT INTO note VALUES (1)");
      NodeName server = cluster.findPrimary(0);
      ProcessHandle oldProcess = cluster.getNodes().findProcess(server).orElseThrow();
      try {
        cluster.getNodes().pause(server);
        // Without its pid file, the command cannot kill the process, as on another machine.
        Files.delete(cluster.getDirectory().path().resolve("run").resolve(server + ".pid"));
        int port = FreePorts.createLayout(1, 1, Settings.DEFAULTS).basePort();
        cluster
            .runCommand("cluster", "replace", server.toString(), "--address", "127.0.0.1:" + port)
            .requireSuccess();
        waitUntil(
            "the replacement has recovered",
            () -> {
              ControlResponse.Status status =
                  cluster.getControl().getStatuses(List.of(server)).get(server);
              return status != null && status.role() != ServerRole.RECOVERING;
            });
        cluster.getControl().callLeader(0, new ControlRequest.TransferLeadership(server.member()));
        waitUntil("the replacement is the primary", () -> cluster.findPrimary(0).equals(server));

        cluster.execute("orders", "INSERT INTO note VALUES (2)");
        assertThat(cluster.queryRows("orders", "SELECT id FROM note ORDER BY id"))
            .containsExactly("1", "2");
        assertThat(oldProcess.isAlive()).isTrue();
      } finally {
        oldProcess.destroyForcibly();
      }
    }
  }
}
