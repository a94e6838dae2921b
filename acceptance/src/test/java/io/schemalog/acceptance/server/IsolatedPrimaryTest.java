package io.schemalog.acceptance.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each server has its own cluster file, which routes its peers through relays. */
class IsolatedPrimaryTest {
  private static final List<NodeName> SERVERS = NodeName.serversOf(0);

  private record Link(NodeName from, NodeName to, TcpRelay relay) {}

  private final List<Link> links = new ArrayList<>();
  private final List<LocalCluster> launchers = new ArrayList<>();
  private NettyEventLoop loop;
  private ControlClient control;

  @BeforeEach
  void startServers(@TempDir Path root) throws IOException {
    ClusterDirectory shared =
        ClusterInitializer.create(
            root.resolve("shared"), FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    for (NodeName server : SERVERS) {
      ClusterConfig config = shared.config();
      for (NodeName peer : SERVERS) {
        if (!peer.equals(server)) {
          TcpRelay relay = new TcpRelay(config.getNode(peer).address());
          links.add(new Link(server, peer, relay));
          config = config.withNode(new NodeConfig(peer, relay.getAddress(), 0));
        }
      }
      Path own = root.resolve(server.toString());
      FileTrees.copy(shared.path(), own);
      launchers.add(
          new LocalCluster(ClusterInitializer.update(ClusterDirectory.open(own), config)));
      launchers.getLast().start(server);
    }
    loop = NettyEventLoop.start(shared, Credential.ADMIN, "test");
    control = new ControlClient(loop);
  }

  @AfterEach
  void stopServers() throws IOException {
    launchers.forEach(LocalCluster::killAll);
    loop.close();
    for (Link link : links) {
      link.relay().close();
    }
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

    setConnected(isolated, false);
    assertThat(control.call(isolated, ControlRequest.ApplySchemaChanges.of(0, List.of(lost))))
        .isInstanceOf(ControlResponse.NotPrimary.class);
    assertThat(containsText(isolated, lost.ddl()))
        .as("the isolated primary logged the change")
        .isTrue();
    assertThat(ddl.getHistory(isolated, "parcel")).hasSize(1);
    assertThat(ddl.apply(List.of(ddl.resolve("kept", "ALTER TABLE parcel ADD kept INT"))))
        .singleElement()
        .isInstanceOf(ChangeOutcome.Saved.class);

    setConnected(isolated, true);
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

  private void setConnected(NodeName server, boolean connected) throws IOException {
    for (Link link : links) {
      if (link.from().equals(server) || link.to().equals(server)) {
        link.relay().setConnected(connected);
      }
    }
  }

  private boolean containsText(NodeName server, String text) throws IOException {
    try (Stream<Path> files =
        Files.walk(launchers.get(server.member()).getDirectory().getDataDirectory(server))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (new String(Files.readAllBytes(file), ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }
}
