package io.schemalog.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.registry.Registry;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.RegistryEntry;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The records that the stream credential can write. */
final class RegistryTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1, 1);

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start(CLUSTER.getDirectory(), Credential.STREAM, "test");

  private final LeaderClient leader = new LeaderClient(loop, 0);

  @Test
  void onlyTheFirstOfTwoWritesAtOneVersionSucceedsAndItSurvivesAFailover() {
    Registry registry = new Registry(leader, "contended");
    var write =
        new ConnectorRequest.WriteRegistry("contended", 0, 7, createUpdates("a", 1, 1), false);
    ConnectorResponse written = leader.sendRequest(write, ConnectorResponse.class).join();

    assertThat(registry.write(0, createUpdates("b", 1, 1)).join()).isEmpty();
    var failed = CLUSTER.findPrimary(0);
    CLUSTER.getNodes().kill(failed);
    assertThat(leader.sendRequest(write, ConnectorResponse.class).join()).isEqualTo(written);
    assertThat(registry.readAfter(0).join().values()).containsOnlyKeys("a0");
    CLUSTER.getNodes().startNodes(List.of(failed), _ -> {});
    CLUSTER.waitUntilServing();
  }

  @Test
  void registryHasOnlyItsOwnRecordsOnAnyNumberOfPages() {
    Registry registry = new Registry(leader, "paged");
    long version = registry.write(0, createUpdates("rollout/", 100, 10_000)).join().orElseThrow();
    new Registry(leader, "paged/rollout").write(0, createUpdates("b", 1, 1)).join();
    registry.write(version, createUpdates("c", 1, 1)).join();

    assertThat(registry.readAfter(0).join().values()).hasSize(101);
    assertThat(registry.readAfter(version).join().values()).containsOnlyKeys("c0");
    assertThat(new Registry(leader, "").readAfter(0).join().values()).isEmpty();
    assertThatThrownBy(new Registry(leader, "paged\0").readAfter(0)::join)
        .hasMessageContaining("NUL");
  }

  @Test
  void writeBeyondTheServersShareOfMemoryIsRefusedUntilARegistryIsDeleted() throws Exception {
    Registry full = new Registry(leader, "full");
    byte[] value = new byte[1 << 20];
    List<RegistryEntry> updates =
        IntStream.range(0, 1024).mapToObj(index -> new RegistryEntry("k" + index, value)).toList();
    Registry other = new Registry(leader, "other");

    assertThatThrownBy(full.write(0, updates)::join)
        .hasMessageContaining("registries would exceed");
    assertThatThrownBy(other.write(0, updates.subList(0, 1))::join)
        .hasMessageContaining("this one has 0");
    CLUSTER.execute("orders", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    full.delete().join();
    assertThat(full.readAfter(0).join().version()).isZero();
    assertThat(other.write(0, updates.subList(0, 1)).join()).isPresent();
  }

  private static List<RegistryEntry> createUpdates(String prefix, int count, int length) {
    return IntStream.range(0, count)
        .mapToObj(index -> new RegistryEntry(prefix + index, new byte[length]))
        .toList();
  }
}
