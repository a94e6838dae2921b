package io.schemalog.server.state;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.replication.StateMachine;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoreSnapshot;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableView;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * The content of a checkpoint, as described in docs/server-formats.md. Rows are written in their
 * table's current definition, so a checkpoint needs no older version; indexes are rebuilt on load.
 * The log adds the checksum.
 */
final class CheckpointFormat {
  private static final int FORMAT_VERSION = 2;

  /** Has no rollout archive and no timeline. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int ROW_BLOCK_BYTES = 32 << 10;

  /** Everything but the rows. */
  record Metadata(
      LogPosition pruneFloor,
      RequestResults requestResults,
      RolloutFences fences,
      SystemRecords systemRecords,
      RolloutArchive rolloutArchive,
      SchemaHistory history,
      Timeline timeline) {
    private static Metadata decode(ByteReader reader, int version) {
      LogPosition pruneFloor = LogPosition.decode(reader);
      RequestResults requestResults = RequestResults.decode(reader);
      RolloutFences fences = RolloutFences.decode(reader);
      SystemRecords systemRecords = SystemRecords.decode(reader);
      boolean isFirstFormat = version == FIRST_FORMAT_VERSION;
      RolloutArchive archive = isFirstFormat ? RolloutArchive.EMPTY : RolloutArchive.decode(reader);
      SchemaHistory history = SchemaHistory.decode(reader);
      return new Metadata(
          pruneFloor,
          requestResults,
          fences,
          systemRecords,
          archive,
          history,
          isFirstFormat ? Timeline.createWithoutTimes(history) : Timeline.decode(reader));
    }
  }

  private CheckpointFormat() {}

  static StateMachine.Snapshot capture(ShardState state) {
    LogPosition pruneFloor = state.pruneFloor();
    ByteWriter metadata = new ByteWriter(4096);
    pruneFloor.encode(metadata);
    state.requestResults().encode(metadata);
    state.fences().encode(metadata);
    SystemRecords systemRecords = state.systemRecords();
    RolloutArchive rolloutArchive = state.getRolloutArchive();
    SchemaHistory history = state.getHistory();
    Timeline timeline = state.getTimeline();
    StoreSnapshot snapshot = state.rows().takeCheckpointSnapshot();
    List<Map.Entry<String, TableView>> tables = state.rows().captureTables(snapshot);
    return output -> {
      SchemaHistory pruned = history.pruneThrough(pruneFloor.index());
      DataOutputStream data = new DataOutputStream(output);
      data.writeInt(FORMAT_VERSION);
      writeMetadataBlock(
          metadata,
          (writer, drain) -> {
            systemRecords.encode(writer, drain);
            rolloutArchive.encode(writer);
            pruned.encode(writer, drain);
            timeline.encode(writer, drain);
          },
          data);
      ByteWriter block = new ByteWriter(2 * ROW_BLOCK_BYTES);
      for (Map.Entry<String, TableView> table : tables) {
        writeTable(table.getKey(), table.getValue(), block, data);
      }
      snapshot.close();
      // An empty block ends the checkpoint.
      writeBlock(block, data);
      data.flush();
    };
  }

  /**
   * Reads a checkpoint into the empty store {@code rows}, and gives {@code beforeBlock} the length
   * of each block before it allocates that.
   */
  static Metadata read(InputStream input, RowStore rows, IntConsumer beforeBlock)
      throws IOException {
    DataInputStream data = new DataInputStream(input);
    int version = data.readInt();
    if (version != FORMAT_VERSION && version != FIRST_FORMAT_VERSION) {
      throw new MalformedDataException("unsupported checkpoint format " + version);
    }
    ByteReader reader = readBlock(data, beforeBlock);
    Metadata metadata = Metadata.decode(reader, version);
    reader.requireEnd();
    rows.getBudget()
        .setHistoryBytes(
            HistorySize.estimateBytes(metadata.history(), metadata.rolloutArchive())
                + metadata.systemRecords().getSizeBytes()
                + metadata.timeline().getSizeBytes());
    rows.getBudget().setRequestResultBytes(metadata.requestResults().getSizeBytes());
    for (ByteReader block = readBlock(data, beforeBlock);
        block.remaining() > 0;
        block = readBlock(data, beforeBlock)) {

      readRows(block, metadata.history(), rows);
    }
    if (rows.tableCount() != metadata.history().catalog().size()) {
      throw new MalformedDataException(
          "the checkpoint has rows for %d of its %d tables"
              .formatted(rows.tableCount(), metadata.history().catalog().size()));
    }
    return metadata;
  }

  /**
   * Runs {@code encoder} twice, first for its length. A buffer for all of it would go to the old
   * generation and cause a full collection; see journal/server-allocation.md.
   */
  private static void writeMetadataBlock(
      ByteWriter prefix, BiConsumer<ByteWriter, Runnable> encoder, DataOutputStream data)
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

  private static void writeTable(
      String name, TableView table, ByteWriter block, DataOutputStream data) throws IOException {
    Iterator<byte[]> rows = table.scanAllRows();
    do {
      block.writeString(name);
      block.writeVarLong(table.highestAutoIncrement());
      while (block.size() < ROW_BLOCK_BYTES && rows.hasNext()) {
        block.writeBytes(rows.next());
      }
      writeBlock(block, data);
    } while (rows.hasNext());
  }

  private static void readRows(ByteReader block, SchemaHistory history, RowStore rows) {
    String name = block.readString();
    StoredTable table = rows.findTable(name);
    if (table == null) {
      TableVersion version = history.findCurrent(name);
      if (version == null || version.definition().findPrimaryKey() == null) {
        throw new MalformedDataException("the checkpoint has no valid definition of table " + name);
      }
      table = rows.createTable(name, version);
    }
    table.raiseAutoIncrement(block.readVarLong());
    while (block.remaining() > 0) {
      table.applyChange(new RowImages(null, block.readBytes()));
    }
  }

  private static void writeBlock(ByteWriter block, DataOutputStream data) throws IOException {
    data.writeInt(block.size());
    data.write(block.array(), 0, block.size());
    block.clear();
  }

  private static ByteReader readBlock(DataInputStream data, IntConsumer beforeBlock)
      throws IOException {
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
