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

/**
 * The content of a checkpoint, as described in docs/server-formats.md. Rows are written in their
 * table's current definition, so a checkpoint needs no older version; indexes are rebuilt on load.
 * The log adds the checksum.
 */
final class CheckpointFormat {
  private static final int FORMAT_VERSION = 2;

  /** Has no rollout archive. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int ROW_BLOCK_BYTES = 32 << 10;

  /** Everything but the rows. */
  record Metadata(
      LogPosition pruneFloor,
      RequestResults requestResults,
      RolloutFences fences,
      SystemRecords systemRecords,
      RolloutArchive rolloutArchive,
      SchemaHistory history) {}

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
    StoreSnapshot snapshot = state.rows().takeCheckpointSnapshot();
    List<Map.Entry<String, TableView>> tables = state.rows().captureTables(snapshot);
    return output -> {
      systemRecords.encode(metadata);
      rolloutArchive.encode(metadata);
      DataOutputStream data = new DataOutputStream(output);
      data.writeInt(FORMAT_VERSION);
      writeMetadataBlock(metadata, history.pruneThrough(pruneFloor.index()), data);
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
   * Reads a checkpoint into the empty store {@code rows}, and runs {@code beforeBlock} as it grows.
   */
  static Metadata read(InputStream input, RowStore rows, Runnable beforeBlock) throws IOException {
    DataInputStream data = new DataInputStream(input);
    int version = data.readInt();
    if (version != FORMAT_VERSION && version != FIRST_FORMAT_VERSION) {
      throw new MalformedDataException("unsupported checkpoint format " + version);
    }
    ByteReader reader = readBlock(data);
    Metadata metadata =
        new Metadata(
            LogPosition.decode(reader),
            RequestResults.decode(reader),
            RolloutFences.decode(reader),
            SystemRecords.decode(reader),
            version == FIRST_FORMAT_VERSION ? RolloutArchive.EMPTY : RolloutArchive.decode(reader),
            SchemaHistory.decode(reader));
    reader.requireEnd();
    rows.getBudget().setHistoryBytes(HistorySize.estimateBytes(metadata.history()));
    for (ByteReader block = readBlock(data); block.remaining() > 0; block = readBlock(data)) {
      beforeBlock.run();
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
   * Encodes {@code history} twice, first for its length. A buffer for all of it would go to the old
   * generation and cause a full collection; see journal/server-allocation.md.
   */
  private static void writeMetadataBlock(
      ByteWriter prefix, SchemaHistory history, DataOutputStream data) throws IOException {
    int historyBytes = writeHistory(history, OutputStream.nullOutputStream());
    data.writeInt(Math.addExact(prefix.size(), historyBytes));
    data.write(prefix.array(), 0, prefix.size());
    int writtenBytes = writeHistory(history, data);
    if (writtenBytes != historyBytes) {
      throw new IllegalStateException(
          "expected a history of " + historyBytes + " bytes, wrote " + writtenBytes);
    }
  }

  /** Returns the number of bytes written. */
  private static int writeHistory(SchemaHistory history, OutputStream output) {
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
    history.encode(buffer, drainBuffer);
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

  private static ByteReader readBlock(DataInputStream data) throws IOException {
    int length = data.readInt();
    // This allocates as bytes arrive, so a wrong length cannot exhaust the heap.
    byte[] bytes = data.readNBytes(Math.max(length, 0));
    if (bytes.length != length) {
      throw new MalformedDataException(
          "expected a block of " + length + " bytes, found " + bytes.length);
    }
    return new ByteReader(bytes);
  }
}
