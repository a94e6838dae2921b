package io.schemalog.kafka.shard;

import io.schemalog.stream.Checkpoint;
import java.util.HashMap;
import java.util.Map;

/**
 * Where a shard resumes once a record and all earlier ones are in Kafka.
 *
 * @param checkpoint of that shard alone
 * @param needsSnapshot whether a snapshot is incomplete. Then {@code checkpoint} is its position.
 */
public record ShardOffset(
    Checkpoint checkpoint, boolean needsSnapshot, TopicState topics, RowCounts rowCounts) {
  public ShardOffset(Checkpoint checkpoint, boolean needsSnapshot, TopicState topics) {
    this(checkpoint, needsSnapshot, topics, RowCounts.EMPTY);
  }

  public ShardOffset(Checkpoint checkpoint, boolean needsSnapshot) {
    this(checkpoint, needsSnapshot, TopicState.EMPTY);
  }

  public ShardOffset withTopics(TopicState state) {
    return new ShardOffset(checkpoint, needsSnapshot, state, rowCounts);
  }

  public ShardOffset withSelection(TableSelection selection) {
    return withTopics(topics.withSelection(selection));
  }

  /** Returns the offset in the form that Connect stores. */
  public Map<String, Object> toMap() {
    return toMap(topics.toMap());
  }

  /** Like {@link #toMap()}, for a caller that has kept {@code topicsMap} from an earlier offset. */
  public Map<String, Object> toMap(Map<String, Object> topicsMap) {
    Map<String, Object> stored = new HashMap<>(topicsMap);
    stored.put("checkpoint", checkpoint.toJson());
    stored.put("snapshot", needsSnapshot);
    stored.putAll(rowCounts.toMap(checkpoint));
    return stored;
  }

  /** Parses the result of {@link #toMap}, or throws {@link IllegalArgumentException}. */
  public static ShardOffset parse(int shard, Map<String, ?> stored) {
    if (!(stored.get("checkpoint") instanceof String json)
        || !(stored.get("snapshot") instanceof Boolean needsSnapshot)) {
      throw new IllegalArgumentException(
          "the offset of shard %d needs the string checkpoint and the boolean snapshot, found %s"
              .formatted(shard, stored));
    }
    Checkpoint checkpoint = Checkpoint.parse(json);
    if (checkpoint.shards().size() != 1 || !checkpoint.shards().containsKey(shard)) {
      throw new IllegalArgumentException(
          "the offset of shard %d has a checkpoint of shards %s"
              .formatted(shard, checkpoint.shards().keySet()));
    }
    return new ShardOffset(
        checkpoint, needsSnapshot, TopicState.parse(stored), RowCounts.parse(stored, checkpoint));
  }
}
