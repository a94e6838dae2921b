package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.stream.StartPoint;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ShardComparisonTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2, 1);

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start(cluster.getDirectory(), Credential.STREAM, "test");

  private StartPoint start = StartPoint.SNAPSHOT;

  @Test
  void checksOnlySelectedTablesThatDiffer() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE same (id INT PRIMARY KEY, amount DECIMAL(10,2))",
        "CREATE TABLE finer LIKE same");
    cluster.execute("orders:1", "ALTER TABLE finer MODIFY amount DECIMAL(12,4)");

    compareTables(0, "same");
    assertThatThrownBy(() -> compareTables(0, "*"))
        .hasRootCauseMessage("finer has scale 4 on shard 1");
    assertThatThrownBy(() -> compareTables(1, "*"))
        .hasRootCauseMessage("finer has scale 2 on shard 0");

    Instant time = Instant.now().plusMillis(20);
    start = new StartPoint.Time(time);
    waitUntil("the start time has passed", () -> Instant.now().isAfter(time.plusMillis(20)));
    cluster.execute("orders:0", "ALTER TABLE finer MODIFY amount DECIMAL(12,4)");
    assertThatThrownBy(() -> compareTables(1, "*"))
        .hasRootCauseMessage("finer has scale 2 on shard 0");
  }

  private void compareTables(int shard, String glob) {
    ShardComparison.Check check =
        (table, _, other) -> {
          throw new IllegalStateException(
              "%s has scale %d on shard %d"
                  .formatted(
                      table, other.definition().columnTypes().getLast().scale(), other.shard()));
        };
    new ShardComparison(loop, 2, new TableFilter(List.of(glob)), Map.of(), start, check)
        .compareTables(shard, null)
        .join();
  }
}
