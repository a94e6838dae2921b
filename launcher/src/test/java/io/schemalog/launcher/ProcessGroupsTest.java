package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The units of a packed machine keep running all its servers when servers move. */
final class ProcessGroupsTest {
  private static final List<String> HOSTS =
      List.of("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4");

  @TempDir private Path path;
  private ClusterDirectory directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void unitsCoverEveryServerOnceAfterMoves(int hostIndex) {
    String host = HOSTS.get(hostIndex);
    directory =
        ClusterInitializer.create(
            path,
            new ClusterLayout(
                7, 1, HOSTS, 13300, Settings.DEFAULTS.with("servers_per_process", "2")));
    List<NodeName> original = listServers(host);
    Set<NodeName> units =
        new TreeSet<>(original.stream().map(new ProcessGroups(directory)::getProcessName).toList());
    new ProcessGroups(directory).recordGroups(original);

    moveServer(original.getFirst(), new Address("127.0.0.5", 14000));
    assertThat(listStartedServers(units)).containsExactlyInAnyOrderElementsOf(listServers(host));

    NodeName added = listServers(HOSTS.get((hostIndex + 1) % HOSTS.size())).getFirst();
    moveServer(added, new Address(host, 14000));
    units.add(new ProcessGroups(directory).getProcessName(added));
    assertThat(listStartedServers(units)).containsExactlyInAnyOrderElementsOf(listServers(host));
  }

  @Test
  void fileOmitsTheProcessesOfOtherMachines() {
    String remoteHost = "192.0.2.1";
    directory =
        ClusterInitializer.create(
            path,
            new ClusterLayout(
                2,
                1,
                List.of("127.0.0.1", "127.0.0.2", remoteHost),
                13300,
                Settings.DEFAULTS.with("servers_per_process", "2")));

    new ProcessGroups(directory).recordGroups(NodeName.serversOf(0));

    assertThat(path.resolve("processes"))
        .content()
        .contains("127.0.0.1")
        .doesNotContain(remoteHost);
  }

  private List<NodeName> listStartedServers(Set<NodeName> units) {
    return units.stream()
        .flatMap(unit -> new ProcessGroups(directory).getNodesOfNamedProcess(unit).stream())
        .toList();
  }

  private void moveServer(NodeName server, Address address) {
    directory =
        ClusterInitializer.update(
            directory, directory.config().withNode(new NodeConfig(server, address, 1)));
  }

  private List<NodeName> listServers(String host) {
    return directory.config().servers().stream()
        .filter(server -> server.address().host().equals(host))
        .map(NodeConfig::name)
        .toList();
  }
}
