package io.schemalog.acceptance.kafka;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.kafka.shard.ShardComparison;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.stream.StartPoint;
import java.net.ConnectException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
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
    createDifferentTables();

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

  @Test
  void comparisonThatStartsInAnOutageOfAllShardsIsNotSkipped() throws Exception {
    createDifferentTables();
    var outage = new OutageLoop(0, 1);
    var result = createComparison(outage, "*").compareTables(0, null);
    outage.expireTimeoutsAndRecover();

    assertThatThrownBy(result::join).hasRootCauseMessage("finer has scale 4 on shard 1");
  }

  @Test
  void timeoutOfTheOtherShardIsNotCached() throws Exception {
    createDifferentTables();
    var outage = new OutageLoop(1);
    ShardComparison comparison = createComparison(outage, "*");
    var skipped = comparison.compareTables(0, null);
    outage.expireTimeoutsAndRecover();
    skipped.join();

    assertThatThrownBy(comparison.compareTables(0, null)::join)
        .hasRootCauseMessage("finer has scale 4 on shard 1");
  }

  /** Refuses connections to some shards, and runs the comparison's timeouts only on request. */
  private final class OutageLoop implements EventLoop {
    private final List<Integer> unreachableShards;
    private final List<Runnable> timeouts = new ArrayList<>();
    private volatile boolean hasRefused;

    OutageLoop(Integer... shards) {
      unreachableShards = new ArrayList<>(List.of(shards));
    }

    void expireTimeoutsAndRecover() {
      waitUntil("a connection is refused", () -> hasRefused);
      loop.execute(() -> {
        List.copyOf(timeouts).forEach(Runnable::run);
        unreachableShards.clear();
      });
    }

    @Override
    public <M> Connection<M> connect(
        NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
      if (!unreachableShards.contains(node.shard())) {
        return loop.connect(node, protocol, handler);
      }
      hasRefused = true;
      Connection<M> unused =
          loop.connect(
              node,
              protocol,
              new ConnectionHandler<M>() {
                @Override
                public void onMessage(Connection<M> connection, M message) {}

                @Override
                public void onClose(Connection<M> connection, Throwable cause) {}
              });
      unused.close();
      loop.execute(() -> handler.onClose(unused, new ConnectException("refused")));
      return unused;
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      if (delay.toSeconds() < 10) {
        return loop.schedule(delay, task);
      }
      timeouts.add(task);
      return () -> timeouts.remove(task);
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }
  }

  private void createDifferentTables() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE same (id INT PRIMARY KEY, amount DECIMAL(10,2))",
        "CREATE TABLE finer LIKE same");
    cluster.execute("orders:1", "ALTER TABLE finer MODIFY amount DECIMAL(12,4)");
  }

  private void compareTables(int shard, String glob) {
    createComparison(loop, glob).compareTables(shard, null).join();
  }

  private ShardComparison createComparison(EventLoop comparisonLoop, String glob) {
    ShardComparison.Check check =
        (table, _, other) -> {
          throw new IllegalStateException(
              "%s has scale %d on shard %d"
                  .formatted(
                      table, other.definition().columnTypes().getLast().scale(), other.shard()));
        };
    return new ShardComparison(
        comparisonLoop, 2, new TableFilter(List.of(glob)), Map.of(), start, check);
  }
}
