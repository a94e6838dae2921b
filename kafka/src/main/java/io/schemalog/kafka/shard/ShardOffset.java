package io.schemalog.kafka.shard;

import io.schemalog.stream.Checkpoint;
import java.util.Map;

/**
 * Where a shard resumes once a record and all earlier ones are in Kafka.
 *
 * @param checkpoint of that shard alone
 * @param needsSnapshot whether a snapshot is incomplete. Then {@code checkpoint} is its position.
 */
public record ShardOffset(Checkpoint checkpoint, boolean needsSnapshot) {
  /** Returns the offset in the form that Connect stores. */
  public Map<String, Object> toMap() {
    return Map.of("checkpoint", checkpoint.toJson(), "snapshot", needsSnapshot);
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
    return new ShardOffset(checkpoint, needsSnapshot);
  }
}
