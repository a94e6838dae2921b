package io.schemalog.protocol.stream;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stream protocol. A connection carries one {@link Subscribe} for one shard, or one {@link
 * Locate}, which {@link ReadClock}s may precede. {@link Pruned}, {@link Foreign} and {@link
 * Unavailable} end it at any time.
 */
public sealed interface StreamMessage {
  Codec<StreamMessage> CODEC =
      TaggedCodec.builder(StreamMessage.class)
          .add(1, Locate.class, Locate::encode, Locate::decode)
          .add(2, Subscribe.class, Subscribe::encode, Subscribe::decode)
          .add(3, Credit.class, Credit::encode, Credit::decode)
          .add(4, FetchDefinitions.class, FetchDefinitions::encode, FetchDefinitions::decode)
          .add(5, Located.class, Located::encode, Located::decode)
          .add(6, Subscribed.class, Subscribed::encode, Subscribed::decode)
          .add(7, Batch.class, Batch::encode, Batch::decode)
          .add(8, SnapshotEnd.class, (_, _) -> {}, _ -> new SnapshotEnd())
          .add(9, Heartbeat.class, (_, _) -> {}, _ -> new Heartbeat())
          .add(10, Definitions.class, Definitions::encode, Definitions::decode)
          .add(11, Pruned.class, Pruned::encode, Pruned::decode)
          .add(12, Foreign.class, Foreign::encode, Foreign::decode)
          .add(13, Unavailable.class, Unavailable::encode, Unavailable::decode)
          .add(14, CompressedBatch.class, CompressedBatch::encode, CompressedBatch::decode)
          .add(15, ReadClock.class, (_, _) -> {}, _ -> new ReadClock())
          .add(16, Clock.class, Clock::encode, Clock::decode)
          .add(60, AwaitEnd.class, (_, _) -> {}, _ -> new AwaitEnd())
          .add(
              61,
              EndRefused.class,
              (message, writer) -> writer.writeString(message.reason()),
              reader -> new EndRefused(reader.readString()))
          .add(
              62,
              EndIncomplete.class,
              (message, writer) -> writer.writeString(message.reason()),
              reader -> new EndIncomplete(reader.readString()))
          .add(
              30,
              Claim.class,
              (message, writer) -> message.claim().encode(writer),
              reader -> new Claim(ReaderClaim.decode(reader)))
          .add(
              31,
              Claimed.class,
              (message, writer) -> writer.writeVarLong(message.index()),
              reader -> new Claimed(reader.readVarLong()))
          .add(32, HoldClaim.class, HoldClaim::encode, HoldClaim::decode)
          .add(33, Fenced.class, (_, _) -> {}, _ -> new Fenced())
          .add(17, LogEnd.class, LogEnd::encode, LogEnd::decode)
          .add(
              20,
              CascadingTables.class,
              (message, writer) -> writer.writeStrings(message.names()),
              reader -> new CascadingTables(reader.readStrings()))
          .add(
              50,
              SnapshotRefused.class,
              (message, writer) -> writer.writeString(message.reason()),
              reader -> new SnapshotRefused(reader.readString()))
          .add(
              51,
              LocateCommit.class,
              (message, writer) -> writer.writeLong(message.timeMillis()),
              reader -> new LocateCommit(reader.readLong()))
          .add(
              52,
              AmbiguousTime.class,
              (message, writer) -> writer.writeString(message.reason()),
              reader -> new AmbiguousTime(reader.readString()))
          .add(
              90,
              ConnectorCall.class,
              (message, writer) -> ConnectorRequest.CODEC.encode(message.request(), writer),
              reader -> new ConnectorCall(ConnectorRequest.CODEC.decode(reader)))
          .add(
              91,
              ConnectorReply.class,
              (message, writer) -> ConnectorResponse.CODEC.encode(message.response(), writer),
              reader -> new ConnectorReply(ConnectorResponse.CODEC.decode(reader)))
          .build();

  Protocol<StreamMessage> PROTOCOL = new Protocol<>(Service.STREAM, CODEC);

  /** A message from a reader. */
  sealed interface Request extends StreamMessage {}

  /** A message from a server. */
  sealed interface Response extends StreamMessage {}

  /** Asks the leader for the time by which it stamps entries. Answered by {@link Clock}. */
  record ReadClock() implements Request {}

  /**
   * Like {@link ReadClock}, but answered only once the log has what an external database has
   * replicated by now. {@link Heartbeat}s may precede the answer.
   */
  record AwaitEnd() implements Request {}

  /** Ends an {@link AwaitEnd} that cannot succeed until an operator acts. */
  record EndRefused(String reason) implements Response {}

  /** Precedes the answer to an {@link AwaitEnd} if the log may end before the database's. */
  record EndIncomplete(String reason) implements Response {}

  /** Asks the leader to log that this run has the reader's name, and ends the connection. */
  record Claim(ReaderClaim claim) implements Request {}

  /** The claim is the committed entry at {@code index}. */
  record Claimed(long index) implements Response {}

  /** Precedes a {@link Subscribe}, which then ends with {@link Fenced} at a later claim. */
  record HoldClaim(ReaderClaim claim, long index) implements Request {
    private void encode(ByteWriter writer) {
      claim.encode(writer);
      writer.writeVarLong(index);
    }

    private static HoldClaim decode(ByteReader reader) {
      return new HoldClaim(ReaderClaim.decode(reader), reader.readVarLong());
    }
  }

  /** Another run has claimed the reader's name. No event after that claim has been sent. */
  record Fenced() implements Response {}

  /** Answers {@link ReadClock}. */
  record Clock(long epochMicros) implements Response {
    private void encode(ByteWriter writer) {
      writer.writeLong(epochMicros);
    }

    private static Clock decode(ByteReader reader) {
      return new Clock(reader.readLong());
    }
  }

  /**
   * Asks the leader for the end of the log, and for its commit index at {@code timeMillis} if
   * given. That is a moment which the reader has derived from a {@link Clock} on this connection.
   */
  record Locate(@Nullable Long timeMillis) implements Request {
    private void encode(ByteWriter writer) {
      writer.writeNullable(timeMillis, (time, output) -> output.writeLong(time));
    }

    private static Locate decode(ByteReader reader) {
      return new Locate(reader.readNullable(ByteReader::readLong));
    }
  }

  /** Like {@link Locate}, for a time that a user named. On MySQL it means commit times. */
  record LocateCommit(long timeMillis) implements Request {}

  /** Asks the leader for a {@link ConnectorReply}. Another call may follow that. */
  record ConnectorCall(ConnectorRequest request) implements Request {}

  /** Answers {@link ConnectorCall}. */
  record ConnectorReply(ConnectorResponse response) implements Response {}

  /** Where a subscription starts. */
  enum Origin {
    /** After the given position. */
    POSITION,
    /** After the oldest retained position. */
    EARLIEST,
    /** With a snapshot taken at or after the given position. */
    SNAPSHOT
  }

  /**
   * Starts a subscription.
   *
   * @param creditLimit as in {@link Credit}
   * @param acceptsFallback false until the reader has tried the stream replica
   * @param listsPassedChanges whether to fill {@link Subscribed#passedChangeIds}
   */
  record Subscribe(
      String readerName,
      Origin origin,
      LogMark mark,
      TableFilter filter,
      long creditLimit,
      boolean acceptsFallback,
      boolean listsPassedChanges)
      implements Request {
    public static final int MAX_NAME_LENGTH = 128;

    public Subscribe {
      checkReaderName(readerName);
    }

    /** Throws {@link IllegalArgumentException} if {@code name} is empty or too long. */
    public static void checkReaderName(String name) {
      if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "a reader name needs 1 to " + MAX_NAME_LENGTH + " characters, found " + name.length());
      }
    }

    private void encode(ByteWriter writer) {
      writer.writeString(readerName);
      writer.writeByte(origin.ordinal());
      mark.encode(writer);
      filter.encode(writer);
      writer.writeSignedVarLong(creditLimit);
      writer.writeBoolean(acceptsFallback);
      writer.writeBoolean(listsPassedChanges);
    }

    private static Subscribe decode(ByteReader reader) {
      String readerName = reader.readString();
      int origin = reader.readByte();
      if (origin >= Origin.values().length) {
        throw new MalformedDataException("unknown origin " + origin);
      }
      return new Subscribe(
          readerName,
          Origin.values()[origin],
          LogMark.decode(reader),
          TableFilter.decode(reader),
          reader.readSignedVarLong(),
          reader.readBoolean(),
          reader.readBoolean());
    }
  }

  /**
   * Flow control, and the reader's heartbeat.
   *
   * @param limit the server sends a batch only while the total {@link Batch#cost} that it has sent
   *     on this connection is below this
   * @param oldestUnpolledMillis the log timestamp of the oldest received record that the consumer
   *     has not polled, or {@link #NONE_UNPOLLED}
   * @param polledIndex the last entry that the consumer has polled, or {@link #NONE_POLLED}
   */
  record Credit(long limit, long oldestUnpolledMillis, long polledIndex) implements Request {
    public static final long NONE_POLLED = -1;
    public static final long NONE_UNPOLLED = 0;

    /** The longest time between two credits of a reader whose process runs. */
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    private void encode(ByteWriter writer) {
      writer.writeSignedVarLong(limit);
      writer.writeVarLong(oldestUnpolledMillis);
      writer.writeSignedVarLong(polledIndex);
    }

    private static Credit decode(ByteReader reader) {
      return new Credit(
          reader.readSignedVarLong(), reader.readVarLong(), reader.readSignedVarLong());
    }
  }

  /** Asks for definitions that a batch names. Answered by {@link Definitions}. */
  record FetchDefinitions(List<Fingerprint> fingerprints) implements Request {
    public static final int MAX_COUNT = 256;

    public FetchDefinitions {
      if (fingerprints.size() > MAX_COUNT) {
        throw new IllegalArgumentException(
            fingerprints.size() + " fingerprints exceed the limit of " + MAX_COUNT);
      }
    }

    private void encode(ByteWriter writer) {
      writer.writeList(fingerprints, Fingerprint::encode);
    }

    private static FetchDefinitions decode(ByteReader reader) {
      return new FetchDefinitions(reader.readList(Fingerprint::decode));
    }
  }

  /**
   * Answers {@link Locate}.
   *
   * @param start the last position before the requested time; {@code end} if none was given
   * @param end a position that covers every write acknowledged before the request
   */
  record Located(LogPosition start, LogMark end) implements Response {
    private void encode(ByteWriter writer) {
      start.encode(writer);
      end.encode(writer);
    }

    private static Located decode(ByteReader reader) {
      return new Located(LogPosition.decode(reader), LogMark.decode(reader));
    }
  }

  /**
   * Accepts a subscription.
   *
   * @param mark the position of the snapshot, or the one after which batches start
   * @param passedChangeIds the latest rollout changes to selected tables at or before {@code mark}
   */
  record Subscribed(LogMark mark, List<String> passedChangeIds) implements Response {
    private void encode(ByteWriter writer) {
      mark.encode(writer);
      writer.writeStrings(passedChangeIds);
    }

    private static Subscribed decode(ByteReader reader) {
      return new Subscribed(LogMark.decode(reader), reader.readStrings());
    }
  }

  /**
   * The selected records of consecutive log entries, or a part of a snapshot. Without records it is
   * a progress mark.
   *
   * @param previousIndex the index before the first entry covered, which lets the reader verify
   *     that there is no gap and no repeat
   * @param mark the last entry covered
   * @param records concatenated {@link StreamRecord}s, shared by readers and never modified
   */
  record Batch(long previousIndex, LogMark mark, byte[] records) implements Response {
    private static final int OVERHEAD_BYTES = 128;

    /** Returns the credit that this batch uses. A progress mark uses some, since it is queued. */
    public int cost() {
      return records.length + OVERHEAD_BYTES;
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(previousIndex);
      mark.encode(writer);
      writer.writeBytes(records);
    }

    private static Batch decode(ByteReader reader) {
      return new Batch(reader.readVarLong(), LogMark.decode(reader), reader.readBytes());
    }
  }

  /** A {@link Batch} in {@link BatchCompression}. It uses the credit of the uncompressed batch. */
  record CompressedBatch(long previousIndex, LogMark mark, int recordBytes, byte[] compressed)
      implements Response {
    public Batch decompress() {
      return new Batch(previousIndex, mark, BatchCompression.decompress(compressed, recordBytes));
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(previousIndex);
      mark.encode(writer);
      writer.writeVarInt(recordBytes);
      writer.writeBytes(compressed);
    }

    private static CompressedBatch decode(ByteReader reader) {
      return new CompressedBatch(
          reader.readVarLong(), LogMark.decode(reader), reader.readVarInt(), reader.readBytes());
    }
  }

  /**
   * Accompanies the batches of a reader that is behind. Before {@link Subscribed}, it says that the
   * shard is stopped and no event follows.
   */
  record LogEnd(long index) implements Response {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(index);
    }

    private static LogEnd decode(ByteReader reader) {
      return new LogEnd(reader.readVarLong());
    }
  }

  /** Precedes {@link Subscribed} if selected tables of MySQL have cascading foreign keys there. */
  record CascadingTables(List<String> names) implements Response {}

  /** Ends a subscription whose snapshot no server can give. */
  record SnapshotRefused(String reason) implements Response {}

  /** The snapshot is complete. Further batches come from the log. */
  record SnapshotEnd() implements Response {}

  /** Sent about once a second on a subscription that has nothing else to send. */
  record Heartbeat() implements Response {}

  /** Answers {@link FetchDefinitions}. */
  record Definitions(List<TableDefinition> definitions) implements Response {
    private void encode(ByteWriter writer) {
      writer.writeList(definitions, TableDefinition::encode);
    }

    private static Definitions decode(ByteReader reader) {
      return new Definitions(reader.readList(TableDefinition::decode));
    }
  }

  /** The reader is behind the committed prune floor, which holds for every server of the shard. */
  record Pruned(LogPosition oldestPosition) implements Response {
    private void encode(ByteWriter writer) {
      oldestPosition.encode(writer);
    }

    private static Pruned decode(ByteReader reader) {
      return new Pruned(LogPosition.decode(reader));
    }
  }

  /** The shard's clock has skipped or repeated the time that the reader asked to locate. */
  record AmbiguousTime(String reason) implements Response {}

  /** The position is provably not in this shard's log. */
  record Foreign(String reason) implements Response {
    private void encode(ByteWriter writer) {
      writer.writeString(reason);
    }

    private static Foreign decode(ByteReader reader) {
      return new Foreign(reader.readString());
    }
  }

  /**
   * This server does not serve the request now, but another may.
   *
   * @param isFallback whether the only reason is that this server is not the stream replica
   */
  record Unavailable(String reason, boolean isFallback) implements Response {
    private void encode(ByteWriter writer) {
      writer.writeString(reason);
      writer.writeBoolean(isFallback);
    }

    private static Unavailable decode(ByteReader reader) {
      return new Unavailable(reader.readString(), reader.readBoolean());
    }
  }
}
