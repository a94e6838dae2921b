package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.binlog.source.Attempts;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.replication.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the applied log determines about following MySQL. Immutable.
 *
 * @param state null until the first definitions are logged
 * @param attachedIndex the entry with the definitions last read from MySQL, or 0 if there is none
 * @param stopReason null unless the shard is stopped
 * @param gaps the time before each reading of the definitions, in order
 * @param savingTimeIndex see {@link TimeCoverage#savingTimeIndex}
 */
public record AppliedSource(
    @Nullable SourceState state,
    long attachedIndex,
    @Nullable String stopReason,
    Attempts attempts,
    List<TimeCoverage.Gap> gaps,
    long savingTimeIndex) {
  public static final AppliedSource EMPTY =
      new AppliedSource(null, 0, null, Attempts.EMPTY, List.of(), 0);

  /** Returns the result of applying {@code record}, the content of {@code entry}. */
  public AppliedSource advance(LogEntry entry, LogRecord record) {
    return switch (record) {
      case LogRecord.Followed(SourceRecord source) ->
          new AppliedSource(
              requireNonNull(state).advance(source),
              attachedIndex,
              null,
              attempts,
              gaps,
              savingTimeIndex);
      case LogRecord.Attached attached ->
          new AppliedSource(
              SourceState.decode(new ByteReader(attached.sourceState())),
              entry.index(),
              null,
              attempts.advance(record),
              Stream.concat(
                      gaps.stream(),
                      Stream.of(
                          new TimeCoverage.Gap(getSavedThroughMillis(), entry.timestampMillis())))
                  .toList(),
              savingTimeIndex);
      case LogRecord.SourceStopped(String reason) ->
          new AppliedSource(state, attachedIndex, reason, attempts, gaps, savingTimeIndex);
      default ->
          new AppliedSource(
              state, attachedIndex, stopReason, attempts.advance(record), gaps, savingTimeIndex);
    };
  }

  public GtidSet getSavedSet() {
    return state == null ? GtidSet.EMPTY : state.executed();
  }

  /** Returns the saved set with a transaction of which only the first rows are saved. */
  public GtidSet getStartedSet() {
    return (state == null || state.lastGtid() == null)
        ? getSavedSet()
        : getSavedSet().add(state.lastGtid());
  }

  /** Returns the time of the last saved transaction or definitions. */
  public long getSavedThroughMillis() {
    return Math.max(
        state == null ? Long.MIN_VALUE : TimeUnit.MICROSECONDS.toMillis(state.lastCommitMicros()),
        gaps.isEmpty() ? Long.MIN_VALUE : gaps.getLast().beforeMillis());
  }

  public void encode(ByteWriter writer) {
    writer.writeNullable(state, SourceState::encode);
    writer.writeVarLong(attachedIndex);
    writer.writeNullableString(stopReason);
    attempts.encode(writer);
    writer.writeList(gaps, TimeCoverage.Gap::encode);
    writer.writeVarLong(savingTimeIndex);
  }

  /** Returns the state after a checkpoint at {@code index} that {@link #decode} has read. */
  public AppliedSource limitSavingTimes(long index) {
    return new AppliedSource(
        state, attachedIndex, stopReason, attempts, gaps, Math.min(savingTimeIndex, index));
  }

  public static AppliedSource decode(ByteReader reader) {
    SourceState state = reader.readNullable(SourceState::decode);
    long attachedIndex = reader.readVarLong();
    String stopReason = reader.readNullableString();
    Attempts attempts = reader.remaining() == 0 ? Attempts.EMPTY : Attempts.decode(reader);
    if (reader.remaining() == 0) {
      return new AppliedSource(
          state, attachedIndex, stopReason, attempts, List.of(), Long.MAX_VALUE);
    }
    return new AppliedSource(
        state,
        attachedIndex,
        stopReason,
        attempts,
        reader.readList(TimeCoverage.Gap::decode),
        reader.remaining() == 0 ? 0 : reader.readVarLong());
  }
}
