package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The processes of a new packed cluster. */
final class ProcessLayoutTest {
  @ParameterizedTest
  @CsvSource({"1, 64, 3, 1", "1, 16, 12, 4", "12, 64, 12, 4", "3, 256, 3, 1"})
  void packsShardsOnFewSetsOfThreeProcesses(
      int hostCount, int serversPerProcess, int expectedProcessCount, int expectedSetCount) {
    boolean isLocal = hostCount == 1;
    ClusterConfig config =
        new ClusterLayout(
                isLocal ? 64 : 256,
                1,
                isLocal
                    ? ClusterLayout.LOOPBACK
                    : IntStream.range(0, hostCount).mapToObj(index -> "db" + index).toList(),
                13300,
                Settings.DEFAULTS.with("servers_per_process", Integer.toString(serversPerProcess)))
            .createConfig("test");

    List<List<NodeName>> processes =
        config.servers().stream()
            .map(server -> config.getProcesses().getNodesOfProcess(server.name()))
            .distinct()
            .toList();
    assertThat(processes).hasSize(expectedProcessCount);
    for (List<NodeName> process : processes) {
      assertThat(process.stream().map(NodeName::shard).distinct()).hasSize(serversPerProcess);
      assertThat(process.stream().map(node -> config.getNode(node).address().host()).distinct())
          .hasSize(1);
    }
    assertThat(
            IntStream.range(0, config.shardCount())
                .mapToObj(shard ->
                    NodeName.serversOf(shard).stream()
                        .map(config.getProcesses()::getFirstNode)
                        .collect(Collectors.toSet()))
                .distinct())
        .hasSize(expectedSetCount);
  }
}
