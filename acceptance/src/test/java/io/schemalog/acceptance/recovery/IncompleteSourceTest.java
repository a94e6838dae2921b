package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.TestMachines.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.protocol.cluster.NodeName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server of release 0.4.0 does not repair a missing log segment. */
@RequiresTool(ExternalTool.RELEASE_0_4_0)
final class IncompleteSourceTest {
  @Test
  void backupHasTheEntriesThatItsSourceLacks(@TempDir Path root) throws Exception {
    try (TestMachines machines = new TestMachines(root)) {
      HOSTS.forEach(machines::usePreviousRelease);
      machines.copyTemplate("upgraded");
      machines.startAndWait();
      machines.execute("CREATE TABLE item (id INT PRIMARY KEY)");
      // Each new term begins a segment.
      for (String server : List.of("shard0-b", "shard0-a")) {
        waitUntil(
            server + " is promoted",
            () -> machines.runCommand("upgraded", "replica promote " + server).exitStatus() == 0);
      }
      NodeName source = NodeName.server(0, NodeName.getStreamMember(0));
      String host = HOSTS.get(source.member());
      machines.getNodes(host).stop(source);
      Path segment =
          new DataFiles(machines.getPath(host).resolve("data/" + source)).listSegments().getFirst();
      Files.delete(segment);
      machines.startAndWait();

      machines.runCommand("upgraded", "backup " + root.resolve("backup")).requireSuccess();

      assertThat(root.resolve("backup/shard0").resolve(segment.getFileName())).exists();
    }
  }
}
