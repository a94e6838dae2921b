package io.schemalog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.record.RecordFactory;
import io.schemalog.kafka.shard.ShardOffset;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.StartPoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.Test;

final class StoredOffsetsTest implements OffsetStorageReader {
  private Map<String, Object> committed = Map.of();

  @Test
  void onlyFurtherRowsOfAnotherTaskAreReportedAndOnce() {
    try (var offsets = new StoredOffsets(this, "successor")) {
      commitOffset(5, "predecessor:3");
      offsets.readInitialOffsets(List.of(0));
      for (String writer : List.of("predecessor:3", "successor:1", "predecessor:3")) {
        commitOffset(6, writer);
        offsets.checkWriters(List.of(0));
        assertThat(offsets.pollForeignOffset(0)).isNull();
      }

      ShardOffset late = commitOffset(7, "predecessor:4");
      offsets.checkWriters(List.of(0));
      assertThat(offsets.pollForeignOffset(0)).isEqualTo(late);
      offsets.checkWriters(List.of(0));
      assertThat(offsets.pollForeignOffset(0)).isNull();
    }
  }

  private ShardOffset commitOffset(long index, String writer) {
    Map<Integer, StartPoint> shards = Map.of(0, new StartPoint.After(new LogPosition(0, 1, index)));
    var offset = new ShardOffset(new Checkpoint("cluster", new TreeMap<>(shards), Map.of()), false);
    committed = offset.toMap();
    committed.put(RecordFactory.WRITER_FIELD, writer);
    return offset;
  }

  @Override
  public <T> Map<String, Object> offset(Map<String, T> partition) {
    return committed;
  }

  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(
      Collection<Map<String, T>> partitions) {
    return Map.of(partitions.iterator().next(), committed);
  }
}
