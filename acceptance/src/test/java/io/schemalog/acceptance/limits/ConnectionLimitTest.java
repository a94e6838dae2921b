package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
  @Test
  void smallRouterRefusesConnectionsThatItsHeapCannotHold() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(1, 1, "router_heap=64MB")) {
      assertThatThrownBy(
              () -> {
                while (connections.size() < 3000) {
                  connections.add(cluster.connect("orders"));
                }
              })
          .hasMessageContaining("Too many connections");

      assertThat(connections).hasSizeBetween(2500, 2600);
      assertThat(TestCluster.queryRows(connections.getFirst(), "SELECT @@max_connections"))
          .containsExactly(String.valueOf(connections.size()));
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }
}
