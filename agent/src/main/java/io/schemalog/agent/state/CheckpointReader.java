package io.schemalog.agent.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link CheckpointWriter} wrote. Each method gives {@code beforeBlock} the length of a
 * block before it allocates that.
 */
public final class CheckpointReader {
  /** Has no rollout archive and no timeline. */
  private static final int FIRST_FORMAT_VERSION = 1;

  /** Adds the term history, the clock intervals and the latest time. */
  private static final int CLOCK_FORMAT_VERSION = 3;

  private static final int LINEAGE_FORMAT_VERSION = 4;

  /** Everything but the backend's blocks. */
  public record Metadata(
      LogPosition pruneFloor,
      RequestResults requestResults,
      RolloutFences fences,
      SystemRecords systemRecords,
      RolloutArchive rolloutArchive,
      SchemaHistory history,
      Timeline timeline,
      TermHistory terms,
      ClockIntervals clockIntervals,
      long latestTimeMillis,
      ShardLineages lineages) {
    /** Returns what {@link ShardState#getHistoryBytes} will be. */
    public long estimateHistoryBytes() {
      return HistorySize.estimateBytes(history, rolloutArchive)
          + systemRecords.getSizeBytes()
          + timeline.getSizeBytes();
    }

    private static Metadata decode(ByteReader reader, int version) {
      LogPosition pruneFloor = LogPosition.decode(reader);
      RequestResults requestResults = RequestResults.decode(reader);
      RolloutFences fences = RolloutFences.decode(reader);
      SystemRecords systemRecords = SystemRecords.decode(reader);
      boolean isFirstFormat = version == FIRST_FORMAT_VERSION;
      RolloutArchive archive = isFirstFormat ? RolloutArchive.EMPTY : RolloutArchive.decode(reader);
      SchemaHistory history = SchemaHistory.decode(reader);
      Timeline timeline =
          isFirstFormat ? Timeline.createWithoutTimes(history) : Timeline.decode(reader);
      boolean hasClock = version >= CLOCK_FORMAT_VERSION;
      TermHistory terms = hasClock ? TermHistory.decode(reader) : TermHistory.EMPTY;
      ClockIntervals clockIntervals =
          hasClock ? ClockIntervals.decode(reader) : ClockIntervals.EMPTY;
      long latestTimeMillis = hasClock ? reader.readSignedVarLong() : 0;
      return new Metadata(
          pruneFloor,
          requestResults,
          fences,
          systemRecords,
          timeline.restoreTruncations(archive, history),
          history,
          timeline,
          terms,
          clockIntervals,
          latestTimeMillis,
          version >= LINEAGE_FORMAT_VERSION
              ? ShardLineages.decode(reader)
              : ShardLineages.migrate(timeline, history, archive));
    }
  }

  private final DataInputStream data;
  private @Nullable Metadata metadata;

  public CheckpointReader(InputStream input) {
    this.data = new DataInputStream(input);
  }

  /** Reads the start of the checkpoint. */
  public Metadata readMetadata(IntConsumer beforeBlock) throws IOException {
    int version = data.readInt();
    if (version < FIRST_FORMAT_VERSION || version > CheckpointWriter.FORMAT_VERSION) {
      throw new MalformedDataException("unsupported checkpoint format " + version);
    }
    ByteReader reader = readBlock(beforeBlock);
    metadata = Metadata.decode(reader, version);
    reader.requireEnd();
    return metadata;
  }

  Metadata getMetadata() {
    return requireNonNull(metadata, "the backend has not read the metadata");
  }

  /** Returns the backend's next block, which is empty at the end. */
  public ByteReader readBlock(IntConsumer beforeBlock) throws IOException {
    int length = data.readInt();
    beforeBlock.accept(length);
    // This allocates as bytes arrive, so a wrong length cannot exhaust the heap.
    byte[] bytes = data.readNBytes(Math.max(length, 0));
    if (bytes.length != length) {
      throw new MalformedDataException(
          "expected a block of " + length + " bytes, found " + bytes.length);
    }
    return new ByteReader(bytes);
  }
}
