package io.schemalog.agent.log;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.control.ControlRequest.AlignLineages;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.ControlRequest.WriteRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of one log entry. A tag names one layout for ever; a new layout gets a new tag. */
public sealed interface LogRecord {
  int TRANSACTION_TAG = 1;
  int SCHEMA_CHANGED_TAG = 2;
  int RECORD_WRITES_TAG = 6;
  int FOLLOWED_TAG = 20;

  Codec<LogRecord> CODEC =
      TaggedCodec.builder(LogRecord.class)
          .add(TRANSACTION_TAG, Transaction.class, Transaction::encode, Transaction::decode)
          .add(
              SCHEMA_CHANGED_TAG,
              SchemaChanged.class,
              (record, writer) -> record.change().encode(writer),
              reader -> new SchemaChanged(SchemaChange.decode(reader)))
          .add(
              3,
              PruneFloor.class,
              (record, writer) -> record.floor().encode(writer),
              reader -> new PruneFloor(LogPosition.decode(reader)))
          .add(
              4,
              RecordWrite.class,
              (record, writer) -> record.write().encode(writer),
              reader -> new RecordWrite(WriteRecord.decode(reader)))
          .add(5, RolloutFence.class, RolloutFence::encode, RolloutFence::decode)
          .add(
              RECORD_WRITES_TAG,
              RecordWrites.class,
              (record, writer) -> record.writes().encode(writer),
              reader -> new RecordWrites(WriteRecords.decode(reader)))
          .add(
              7,
              ClockStepped.class,
              (record, writer) -> record.interval().encode(writer),
              reader -> new ClockStepped(ClockInterval.decode(reader)))
          .add(
              10,
              RolloutsReleased.class,
              (record, writer) -> writer.writeStrings(record.rolloutIds()),
              reader -> new RolloutsReleased(reader.readStrings()))
          .add(
              FOLLOWED_TAG,
              Followed.class,
              (record, writer) -> record.source().encode(writer),
              reader -> new Followed(SourceRecord.decode(reader)))
          .add(11, LineagesInitialized.class, (_, _) -> {}, _ -> new LineagesInitialized())
          .add(
              12,
              LineagesAligned.class,
              (record, writer) -> record.request().encode(writer),
              reader -> new LineagesAligned(AlignLineages.decode(reader)))
          .add(21, Attached.class, Attached::encode, Attached::decode)
          .add(
              22,
              SourceStopped.class,
              (record, writer) -> writer.writeNullableString(record.reason()),
              reader -> new SourceStopped(reader.readNullableString()))
          .add(23, StatementAttempt.class, StatementAttempt::encode, StatementAttempt::decode)
          .add(
              24,
              AttemptsEnded.class,
              (record, writer) -> writer.writeString(record.rolloutId()),
              reader -> new AttemptsEnded(reader.readString()))
          .build();

  /** Decodes the payload of any entry. Thread-safe. */
  static LogRecord decode(byte[] payload) {
    return payload.length == 0 ? new NoOp() : CODEC.fromBytes(payload);
  }

  /** Returns when {@code record}, which was logged at {@code savedMillis}, took effect. */
  static long getCommitMillis(LogRecord record, long savedMillis) {
    return record instanceof Followed(SourceRecord source)
        ? source.getCommitMillis(savedMillis)
        : savedMillis;
  }

  /** Returns whether a reader that skips {@code record} misses rows or a schema change. */
  static boolean hasEvents(LogRecord record) {
    return switch (record) {
      case Transaction _, SchemaChanged _ -> true;
      case Followed(SourceRecord source) -> source.change() != null || !source.batches().isEmpty();
      case Attached attached -> attached.change() != null || attached.followsGap();
      default -> false;
    };
  }

  /** The first entry of a term, which the log itself appends with an empty payload. */
  record NoOp() implements LogRecord {}

  /**
   * The row changes of one transaction, with the request id and the result to remember for retries.
   *
   * @param batches in execution order; each has rows, and a table can recur
   */
  record Transaction(
      long sessionId,
      long sequence,
      long lowWatermark,
      long affectedRows,
      long lastInsertId,
      List<RowBatch> batches)
      implements LogRecord {
    /** If {@code payload} holds a transaction, advances to its batch count and returns true. */
    public static boolean skipToBatches(ByteReader payload) {
      if (payload.remaining() == 0 || payload.readByte() != TRANSACTION_TAG) {
        return false;
      }
      payload.skip(Long.BYTES);
      for (int field = 0; field < 4; field++) {
        payload.readVarLong();
      }
      return true;
    }

    private void encode(ByteWriter writer) {
      writer.writeLong(sessionId);
      writer.writeVarLong(sequence);
      writer.writeVarLong(sequence - lowWatermark);
      writer.writeVarLong(affectedRows);
      writer.writeVarLong(lastInsertId);
      writer.writeList(batches, RowBatch::encode);
    }

    private static Transaction decode(ByteReader reader) {
      long sessionId = reader.readLong();
      long sequence = reader.readVarLong();
      return new Transaction(
          sessionId,
          sequence,
          sequence - reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(RowBatch::decode));
    }
  }

  /** A schema change. The leader has checked it, so it always makes new table versions. */
  record SchemaChanged(SchemaChange change) implements LogRecord {}

  /** A transaction of MySQL, or a part of one. */
  record Followed(SourceRecord source) implements LogRecord {}

  /**
   * The definitions that were read from MySQL, from which the log follows its transactions.
   *
   * @param change how they differ from the history, or null if they do not
   * @param sourceState the backend's state at those definitions
   * @param followsGap whether the log lacks what led here, so that earlier readers are refused
   */
  record Attached(@Nullable SchemaChange change, byte[] sourceState, boolean followsGap)
      implements LogRecord {
    private void encode(ByteWriter writer) {
      writer.writeNullable(change, SchemaChange::encode);
      writer.writeBytes(sourceState);
      writer.writeBoolean(followsGap);
    }

    private static Attached decode(ByteReader reader) {
      return new Attached(
          reader.readNullable(SchemaChange::decode), reader.readBytes(), reader.readBoolean());
    }
  }

  /** Why the log cannot follow MySQL from here, or null once it can again. */
  record SourceStopped(@Nullable String reason) implements LogRecord {}

  /**
   * A rollout's statement is about to be sent to MySQL. Its transaction will have this server's
   * UUID in its GTID, this connection id, and this start time.
   */
  record StatementAttempt(
      String rolloutId, String changeId, String serverUuid, long connectionId, long epochSecond)
      implements LogRecord {
    public void encode(ByteWriter writer) {
      writer.writeString(rolloutId);
      writer.writeString(changeId);
      writer.writeString(serverUuid);
      writer.writeVarLong(connectionId);
      writer.writeVarLong(epochSecond);
    }

    public static StatementAttempt decode(ByteReader reader) {
      return new StatementAttempt(
          reader.readString(),
          reader.readString(),
          reader.readString(),
          reader.readVarLong(),
          reader.readVarLong());
    }
  }

  /** No later entry has a transaction of the rollout's earlier {@link StatementAttempt}s. */
  record AttemptsEnded(String rolloutId) implements LogRecord {}

  /** From here on, {@code floor} is the earliest position at which a reader can resume. */
  record PruneFloor(LogPosition floor) implements LogRecord {}

  /** From here on, lookups of the times in {@code interval} are refused. */
  record ClockStepped(ClockInterval interval) implements LogRecord {}

  /** A compare-and-set of a system record, which is evaluated when the entry is applied. */
  record RecordWrite(WriteRecord write) implements LogRecord {}

  /** A {@link RecordWrite} with further updates that depend on its success. */
  record RecordWrites(WriteRecords writes) implements LogRecord {}

  /** Ends the migration of a checkpoint without table lineages. */
  record LineagesInitialized() implements LogRecord {}

  /** A rollout has found tables to be the same on all shards. */
  record LineagesAligned(AlignLineages request) implements LogRecord {}

  /** The rollouts no longer exist, so the shard discards their pruned changes. */
  record RolloutsReleased(List<String> rolloutIds) implements LogRecord {}

  /** From here on, changes of the rollout with an epoch below {@code epoch} are refused. */
  record RolloutFence(String rolloutId, long epoch) implements LogRecord {
    private void encode(ByteWriter writer) {
      writer.writeString(rolloutId);
      writer.writeVarLong(epoch);
    }

    private static RolloutFence decode(ByteReader reader) {
      return new RolloutFence(reader.readString(), reader.readVarLong());
    }
  }
}
