package io.schemalog.acceptance.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.workload.faults.PartitionableNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary that commands still reach, but its peers do not. */
class IsolatedPrimaryTest {
  private static final List<NodeName> SERVERS = NodeName.serversOf(0);

  private PartitionableNetwork network;
  private LocalCluster launcher;
  private NettyEventLoop loop;
  private ControlClient control;

  @BeforeEach
  void startServers(@TempDir Path root) throws IOException {
    ClusterDirectory directory =
        ClusterInitializer.create(root, FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    network = new PartitionableNetwork(directory);
    launcher = new LocalCluster(directory);
    SERVERS.forEach(launcher::start);
    loop = NettyEventLoop.start(directory, Credential.ADMIN, "test");
    control = new ControlClient(loop);
  }

  @AfterEach
  void stopServers() throws IOException {
    launcher.killAll();
    loop.close();
    network.close();
  }

  @Test
  void changeLoggedByIsolatedPrimaryIsNeverSaved() throws Exception {
    ShardDdl ddl = new ShardDdl(control);
    TestCluster.waitUntil(
        "the shard serves",
        () ->
            findServers(ServerRole.REPLICA).size() == 2
                && findServers(ServerRole.PRIMARY).size() == 1);
    ddl.apply(List.of(ddl.resolve("create", "CREATE TABLE parcel (id INT PRIMARY KEY)")));
    SchemaChange lost = ddl.resolve("lost", "ALTER TABLE parcel ADD lost INT");
    NodeName isolated = findServers(ServerRole.PRIMARY).getFirst();

    for (NodeName peer : SERVERS) {
      network.block(isolated.toString(), peer.toString());
      network.block(peer.toString(), isolated.toString());
    }
    assertThat(control.call(isolated, ControlRequest.ApplySchemaChanges.of(0, List.of(lost))))
        .isInstanceOf(ControlResponse.NotLeader.class);
    assertThat(containsText(isolated, lost.ddl()))
        .as("the isolated primary logged the change")
        .isTrue();
    assertThat(ddl.getHistory(isolated, "parcel")).hasSize(1);
    assertThat(ddl.apply(List.of(ddl.resolve("kept", "ALTER TABLE parcel ADD kept INT"))))
        .singleElement()
        .isInstanceOf(ChangeOutcome.Saved.class);

    network.heal(0, false);
    TestCluster.waitUntil(
        "all servers have a second change",
        () -> SERVERS.stream().allMatch(server -> ddl.getHistory(server, "parcel").size() >= 2));
    List<HistoryItem> history = ddl.getHistory(isolated, "parcel");
    assertThat(history)
        .extracting(HistoryItem::ddl)
        .containsExactly(
            "CREATE TABLE parcel (id INT PRIMARY KEY)", "ALTER TABLE parcel ADD kept INT");
    assertThat(SERVERS).allMatch(server -> ddl.getHistory(server, "parcel").equals(history));
    assertThat(ddl.getStatus("lost")).isEqualTo(new ChangeOutcome.Absent());
  }

  private List<NodeName> findServers(ServerRole role) {
    return control.getStatuses(SERVERS).entrySet().stream()
        .filter(entry -> entry.getValue().role() == role)
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean containsText(NodeName server, String text) throws IOException {
    try (Stream<Path> files = Files.walk(launcher.getDirectory().getDataDirectory(server))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (new String(Files.readAllBytes(file), ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }
}
