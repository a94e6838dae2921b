package io.schemalog.agent.state;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.StateMachine;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;

/**
 * Writes a checkpoint, as described in agent/FORMAT.md: the metadata block, the backend's blocks
 * and an empty block. The log adds the checksum.
 */
public final class CheckpointWriter {
  static final int FORMAT_VERSION = 4;

  /** The backend's part of a checkpoint. Written once, not on the event loop. */
  public interface Content {
    void writeBlocks(CheckpointWriter writer) throws IOException;
  }

  private final DataOutputStream data;

  private CheckpointWriter(OutputStream output) {
    this.data = new DataOutputStream(output);
  }

  /** Captures {@code state} on the event loop. */
  public static StateMachine.Snapshot capture(ShardState state, Content content) {
    LogPosition pruneFloor = state.getPruneFloor();
    ByteWriter metadata = new ByteWriter(4096);
    pruneFloor.encode(metadata);
    state.getRequestResults().encode(metadata);
    state.getFences().encode(metadata);
    SystemRecords systemRecords = state.getSystemRecords();
    RolloutArchive rolloutArchive = state.getRolloutArchive();
    SchemaHistory history = state.getHistory();
    Timeline timeline = state.getTimeline();
    ShardLineages lineages = state.getShardLineages();
    TermHistory terms = state.getTerms();
    ClockIntervals clockIntervals = state.getClockIntervals();
    long latestTimeMillis = state.getLatestTimeMillis();
    return output -> {
      SchemaHistory pruned = history.pruneThrough(pruneFloor.index());
      CheckpointWriter checkpoint = new CheckpointWriter(output);
      checkpoint.data.writeInt(FORMAT_VERSION);
      checkpoint.writeMetadataBlock(
          metadata,
          (writer, drain) -> {
            systemRecords.encode(writer, drain);
            rolloutArchive.encode(writer);
            pruned.encode(writer, drain);
            timeline.encode(writer, drain);
            terms.encode(writer);
            clockIntervals.encode(writer);
            writer.writeSignedVarLong(latestTimeMillis);
            lineages.encode(writer, drain);
          });
      content.writeBlocks(checkpoint);
      checkpoint.writeBlock(new ByteWriter());
      checkpoint.data.flush();
    };
  }

  /** Writes {@code block}, and clears it. An empty block ends the checkpoint. */
  public void writeBlock(ByteWriter block) throws IOException {
    data.writeInt(block.size());
    data.write(block.array(), 0, block.size());
    block.clear();
  }

  /**
   * Runs {@code encoder} twice, first for its length. A buffer for all of it would go to the old
   * generation and cause a full collection; see journal/server-allocation.md.
   */
  private void writeMetadataBlock(ByteWriter prefix, BiConsumer<ByteWriter, Runnable> encoder)
      throws IOException {
    int encodedBytes = writeInParts(encoder, OutputStream.nullOutputStream());
    data.writeInt(Math.addExact(prefix.size(), encodedBytes));
    data.write(prefix.array(), 0, prefix.size());
    int writtenBytes = writeInParts(encoder, data);
    if (writtenBytes != encodedBytes) {
      throw new IllegalStateException(
          "expected metadata of " + encodedBytes + " bytes, wrote " + writtenBytes);
    }
  }

  /** Gives {@code encoder} a buffer and a task that drains it, and returns the bytes written. */
  private static int writeInParts(BiConsumer<ByteWriter, Runnable> encoder, OutputStream output) {
    DataOutputStream counted = new DataOutputStream(output);
    ByteWriter buffer = new ByteWriter();
    Runnable drainBuffer =
        () -> {
          try {
            counted.write(buffer.array(), 0, buffer.size());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          buffer.clear();
        };
    encoder.accept(buffer, drainBuffer);
    drainBuffer.run();
    return counted.size();
  }
}
