package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a reader lets its event loop delay events. */
class PollPacingTest {
  private final ScriptedCluster cluster = new ScriptedCluster(32);

  @Test
  void pacesLiveBatchesOfManyShardsUntilTheReaderIsIdleOrClosed() throws Exception {
    cluster.shards.forEach(shard -> shard.createTable("sale"));
    cluster.applyAll();
    ChangeStreamReader reader = cluster.open(new ReaderOptions("test").from(StartPoint.EARLIEST));
    insertAndPoll(reader);
    assertThat(cluster.loop.pollIntervalNanos).isPositive();

    cluster.poll(reader, 3000);
    assertThat(cluster.loop.pollIntervalNanos).isZero();

    insertAndPoll(reader);
    assertThat(cluster.loop.pollIntervalNanos).isPositive();
    reader.close();
    cluster.loop.runFor(Duration.ofMillis(500));
    assertThat(cluster.loop.pollIntervalNanos).isZero();
  }

  private void insertAndPoll(ChangeStreamReader reader) throws Exception {
    for (int round = 0; round < 20; round++) {
      cluster.shards.forEach(shard -> shard.insertRows("sale"));
      cluster.applyAll();
      cluster.poll(reader, 100);
    }
  }
}
