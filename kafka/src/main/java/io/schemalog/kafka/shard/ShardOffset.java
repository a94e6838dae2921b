package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.table.StateStore;
import io.schemalog.stream.Checkpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard resumes once a record and all earlier ones are in Kafka.
 *
 * @param checkpoint of that shard alone
 * @param needsSnapshot whether a snapshot is incomplete. Then the changes after {@code checkpoint}
 *     precede its next attempt.
 * @param generation that of the tables' states in the {@link StateStore}, or {@link #UNRECORDED}
 * @param hasUnsavedRows whether the log has rows between that generation and {@code checkpoint}
 */
public record ShardOffset(
    Checkpoint checkpoint,
    boolean needsSnapshot,
    TopicState topics,
    long generation,
    boolean hasUnsavedRows) {
  /** The generation of an offset of release 0.4.0 or 0.4.1. */
  static final long UNRECORDED = -1;

  /** Those releases wrote no format version. */
  private static final long FORMAT_VERSION = 2;

  public ShardOffset(Checkpoint checkpoint, boolean needsSnapshot, TopicState topics) {
    this(checkpoint, needsSnapshot, topics, StateStore.NO_GENERATION, false);
  }

  public int getShard() {
    return checkpoint.shards().firstKey();
  }

  public @Nullable LogPosition findPosition() {
    return checkpoint.findPosition(getShard());
  }

  public ShardOffset withTopics(TopicState state) {
    return new ShardOffset(checkpoint, needsSnapshot, state, generation, hasUnsavedRows);
  }

  ShardOffset withSelection(TableSelection selection) {
    return withTopics(topics.withSelection(selection));
  }

  ShardOffset withCheckpoint(Checkpoint next, boolean isSnapshotNeeded) {
    return new ShardOffset(next, isSnapshotNeeded, topics, generation, hasUnsavedRows);
  }

  ShardOffset withUnsavedRows() {
    return hasUnsavedRows
        ? this
        : new ShardOffset(checkpoint, needsSnapshot, topics, generation, true);
  }

  /** Returns this offset once its states are saved as {@code saved}. */
  ShardOffset withGeneration(long saved) {
    return new ShardOffset(checkpoint, needsSnapshot, topics, saved, false);
  }

  /** Returns the offset in the form that Connect stores. */
  public Map<String, Object> toMap() {
    return toMap(topics.toMap());
  }

  /** Like {@link #toMap()}, for a caller that has kept {@code topicsMap} from an earlier offset. */
  public Map<String, Object> toMap(Map<String, Object> topicsMap) {
    Map<String, Object> stored = new HashMap<>(topicsMap);
    stored.put("format", FORMAT_VERSION);
    stored.put("checkpoint", checkpoint.toJson());
    stored.put("snapshot", needsSnapshot);
    stored.put("generation", generation);
    stored.put("unsaved_rows", hasUnsavedRows);
    return stored;
  }

  /** Parses the result of {@link #toMap}, or throws {@link IllegalArgumentException}. */
  public static ShardOffset parse(int shard, Map<String, ?> stored) {
    if (stored.get("format") instanceof Number format && format.longValue() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the offset of shard %d has the unknown format %s".formatted(shard, format));
    }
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
        checkpoint,
        needsSnapshot,
        TopicState.parse(stored),
        stored.get("generation") instanceof Number saved ? saved.longValue() : UNRECORDED,
        Objects.equals(stored.get("unsaved_rows"), true));
  }
}
