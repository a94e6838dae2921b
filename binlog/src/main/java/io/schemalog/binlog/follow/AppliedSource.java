package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.source.Attempts;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the applied log determines about following MySQL. Immutable.
 *
 * @param state null until the first definitions are logged
 * @param attachedIndex the entry with the definitions last read from MySQL, or 0 if there is none
 * @param stopReason null unless the shard is stopped
 */
public record AppliedSource(
    @Nullable SourceState state,
    long attachedIndex,
    @Nullable String stopReason,
    Attempts attempts) {
  public static final AppliedSource EMPTY = new AppliedSource(null, 0, null, Attempts.EMPTY);

  /** Returns the result of applying {@code record}, the entry at {@code index}. */
  public AppliedSource advance(long index, LogRecord record) {
    return switch (record) {
      case LogRecord.Followed(SourceRecord source) ->
          new AppliedSource(requireNonNull(state).advance(source), attachedIndex, null, attempts);
      case LogRecord.Attached attached ->
          new AppliedSource(
              SourceState.decode(new ByteReader(attached.sourceState())),
              index,
              null,
              attempts.advance(record));
      case LogRecord.SourceStopped(String reason) ->
          new AppliedSource(state, attachedIndex, reason, attempts);
      default -> new AppliedSource(state, attachedIndex, stopReason, attempts.advance(record));
    };
  }

  public GtidSet getSavedSet() {
    return state == null ? GtidSet.EMPTY : state.executed();
  }

  public void encode(ByteWriter writer) {
    writer.writeNullable(state, SourceState::encode);
    writer.writeVarLong(attachedIndex);
    writer.writeNullableString(stopReason);
    attempts.encode(writer);
  }

  public static AppliedSource decode(ByteReader reader) {
    return new AppliedSource(
        reader.readNullable(SourceState::decode),
        reader.readVarLong(),
        reader.readNullableString(),
        reader.remaining() == 0 ? Attempts.EMPTY : Attempts.decode(reader));
  }
}
