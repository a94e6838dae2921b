package io.schemalog.protocol.admin;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.CopyOptions;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard is in a rollout.
 *
 * @param completedStatements how many leading statements are known to be finished
 * @param position where the last of its statements was saved, once the state is SAVED
 * @param reason why it failed if the state is FAILED, and otherwise why its step is held
 */
public record ShardProgress(
    int shard,
    State state,
    int completedStatements,
    @Nullable LogPosition position,
    @Nullable String reason) {
  /** The reason of a hold names this if replica lag is its cause. */
  public static final String LAG_OPTION = "--max-replica-lag";

  /** The reason of a hold has this after the driver's name if the shard does not answer it. */
  public static final String UNREACHABLE = " cannot reach it: ";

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

  /** Returns this progress with its step held for {@code holdReason}. */
  public ShardProgress withHold(String holdReason) {
    return new ShardProgress(
        shard,
        state == State.FAILED ? State.QUEUED : state,
        completedStatements,
        position,
        holdReason);
  }

  public ShardProgress withoutHold() {
    return isHeld() ? new ShardProgress(shard, state, completedStatements, position, null) : this;
  }

  /** Returns whether the driver has reported that it gets no answer from the shard. */
  public boolean isUnreachable() {
    return isHeld() && requireNonNull(reason).contains(UNREACHABLE);
  }

  public ShardProgress withFailure(String failureReason) {
    return new ShardProgress(shard, State.FAILED, completedStatements, null, failureReason);
  }

  /** Returns whether the reason of the hold is the progress of an online copy. */
  public boolean isCopying() {
    return isHeld() && requireNonNull(reason).startsWith(CopyOptions.PROGRESS_PREFIX);
  }

  public boolean isHeldByLag() {
    return isHeld() && !isCopying() && requireNonNull(reason).contains(LAG_OPTION);
  }

  public boolean isHeld() {
    return reason != null && state != State.FAILED;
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
