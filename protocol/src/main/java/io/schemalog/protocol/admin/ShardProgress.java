package io.schemalog.protocol.admin;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard is in a rollout.
 *
 * @param completedStatements how many leading statements are known to be finished
 * @param position where the last of its statements was saved, once the state is SAVED
 * @param reason why it failed, once the state is FAILED
 */
public record ShardProgress(
    int shard,
    State state,
    int completedStatements,
    @Nullable LogPosition position,
    @Nullable String reason) {
  /** PENDING means sent to the shard, and not yet known to be saved. */
  public enum State {
    QUEUED,
    PENDING,
    SAVED,
    FAILED;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public ShardProgress withState(State newState) {
    return new ShardProgress(shard, newState, completedStatements, null, null);
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeString(state.name());
    writer.writeVarInt(completedStatements);
    writer.writeNullable(position, LogPosition::encode);
    writer.writeNullableString(reason);
  }

  static ShardProgress decode(ByteReader reader) {
    return new ShardProgress(
        reader.readVarInt(),
        State.valueOf(reader.readString()),
        reader.readVarInt(),
        reader.readNullable(LogPosition::decode),
        reader.readNullableString());
  }
}
