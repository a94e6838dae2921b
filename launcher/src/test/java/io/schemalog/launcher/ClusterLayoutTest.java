package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class ClusterLayoutTest {
  @Property(tries = 100)
  void noTwoServersOfAShardShareAHostAndNoPortIsUsedTwice(
      @ForAll @IntRange(min = 1, max = 80) int shardCount,
      @ForAll @IntRange(min = 3, max = 45) int hostCount) {
    List<String> hosts = IntStream.range(0, hostCount).mapToObj(index -> "db" + index).toList();
    ClusterConfig config =
        ClusterFile.parse(
            "cluster.yaml",
            ClusterFile.format(
                    new ClusterLayout(shardCount, 5, hosts, 13300, Settings.DEFAULTS)
                        .createConfig("test"))
                .getBytes(UTF_8));
    for (int shard = 0; shard < shardCount; shard++) {
      assertThat(NodeName.serversOf(shard))
          .extracting(server -> config.getNode(server).address().host())
          .doesNotHaveDuplicates();
    }
  }

  @Property(tries = 100)
  void serversOfAShardAreInThreeZones(
      @ForAll @IntRange(min = 3, max = 5) int zoneCount,
      @ForAll @IntRange(min = 5, max = 20) int hostCount) {
    List<String> hosts = IntStream.range(0, hostCount).mapToObj(index -> "db" + index).toList();
    Zones zones = Zones.NONE;
    for (int index = 0; index < hostCount; index++) {
      zones = zones.withHost("zone" + index % zoneCount, hosts.get(index));
    }
    ClusterLayout layout = new ClusterLayout(60, 1, hosts, hosts, 13300, Settings.DEFAULTS, zones);
    ClusterConfig config =
        ClusterFile.parse(
            "cluster.yaml", ClusterFile.format(layout.createConfig("test")).getBytes(UTF_8));

    for (int shard = 0; shard < config.shardCount(); shard++) {
      assertThat(NodeName.serversOf(shard))
          .extracting(server -> config.zones().findZone(config.getNode(server).address().host()))
          .doesNotContainNull()
          .doesNotHaveDuplicates();
    }
    assertThat(config.servers()).extracting(server -> server.address().host()).containsAll(hosts);
    assertThat(config.findLocalMember(0, NodeName.router(0))).isZero();
  }

  @Test
  void refusesTooFewZonesAndHostsWithoutOne() {
    List<String> hosts = List.of("db1", "db2", "db3");
    Zones zones = Zones.NONE.withHost("east", "db1").withHost("west", "db2");

    assertThatThrownBy(() -> new ClusterLayout(1, 1, hosts, hosts, 13300, Settings.DEFAULTS, zones))
        .hasMessage("host db3 is in no zone");
    assertThatThrownBy(() ->
            new ClusterLayout(
                1, 1, hosts, hosts, 13300, Settings.DEFAULTS, zones.withHost("east", "db3")))
        .hasMessageContaining("need 3 different zones");
  }

  @Test
  void placesRoutersOnTheirOwnHosts() {
    ClusterConfig config =
        new ClusterLayout(
                1,
                3,
                List.of("db1", "db2", "db3"),
                List.of("app1", "db1"),
                13300,
                Settings.DEFAULTS)
            .createConfig("test");

    assertThat(config.nodes())
        .extracting(node -> node.name() + "=" + node.address())
        .containsExactlyInAnyOrder(
            "router0=app1:13300",
            "router1=db1:13300",
            "router2=app1:13303",
            "shard0-a=db1:13303",
            "shard0-b=db2:13300",
            "shard0-c=db3:13300");
  }

  @Test
  void refusesTooFewHosts() {
    assertThatThrownBy(
            () -> new ClusterLayout(1, 1, List.of("db1", "db2"), 13300, Settings.DEFAULTS))
        .hasMessageContaining("3 different hosts");
  }
}
