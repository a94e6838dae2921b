package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads the status page in a real browser. */
@RequiresTool(ExternalTool.CHROMIUM)
final class StatusPageTest {
  @Test
  void showsVersionsRolloutsAndHistoryAndKeepsUsersTextAsText(@TempDir Path profile)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      cluster.execute("orders", "CREATE TABLE invoice (id INT PRIMARY KEY)");
      cluster
          .runCommand(
              "rollout",
              "start",
              "--sql",
              "ALTER TABLE invoice ADD `<b>note</b>` TEXT",
              "--duration",
              "0s",
              "--pause-after",
              "1",
              "--wait")
          .requireSuccess();
      NodeName replica = cluster.findReplicas(1).getFirst();
      cluster.getNodes().kill(replica);

      List<String> command =
          new ArrayList<>(
              List.of(
                  "chromium",
                  "--headless",
                  "--disable-gpu",
                  "--disable-quic",
                  "--no-first-run",
                  "--disable-background-networking",
                  "--disable-component-update",
                  "--disable-sync",
                  "--user-data-dir=" + profile,
                  "--virtual-time-budget=2000",
                  "--dump-dom",
                  "http://"
                      + cluster.getDirectory().config().routers().getFirst().httpAddress()
                      + "/"));
      if (System.getProperty("user.name").equals("root")) {
        command.add(1, "--no-sandbox");
      }
      assertThat(CommandResult.run(command).requireSuccess())
          .contains("2 shards, 5 of 6 servers up, 1 tables differ")
          .contains(
              "class=\"version-0\" title=\"shard 0\"", "class=\"version-1\" title=\"shard 1\"")
          .contains(
              "<td>paused</td>",
              "<td>1/2</td>",
              "<td>" + replica + "</td><td>down</td>",
              "History of invoice on shard 0")
          .contains("&lt;b&gt;note&lt;/b&gt;")
          .doesNotContain("<b>");
    }
  }
}
