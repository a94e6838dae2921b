package io.schemalog.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeliveryQueueTest {
  private final Deque<DeliveryQueue> readyQueues = new ArrayDeque<>();

  @Test
  void firstBatchOfALateShardPrecedesTheBacklogOfTheOthers() {
    connectShard(0);
    assertThat(takeShards(2)).containsExactly(0, 0);
    connectShard(1);
    assertThat(takeShards(2)).containsExactly(1, 1);

    connectShard(2);

    assertThat(takeShards(8)).containsExactly(2, 2, 0, 1, 2, 0, 1, 2);
    assertThat(readyQueues).isEmpty();
  }

  /** Queues the shard's start position, which has no cost, and three batches. */
  private void connectShard(int shard) {
    DeliveryQueue queue = new DeliveryQueue(readyQueues);
    ReceiveWindow window = new ReceiveWindow(shard, 1000, () -> {});
    EventBatch batch = new EventBatch(shard, List.of(), StartPoint.EARLIEST, List.of());
    for (int cost : new int[] {0, 100, 100, 100}) {
      queue.add(new Delivery.Events(window, () -> batch, cost));
    }
  }

  private List<Integer> takeShards(int count) {
    List<Integer> shards = new ArrayList<>();
    while (shards.size() < count) {
      DeliveryQueue queue = readyQueues.remove();
      shards.add(((Delivery.Events) queue.remove()).window().getShard());
      queue.release();
    }
    return shards;
  }
}
