package io.schemalog.server.primary;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.state.ShardState;
import io.schemalog.agent.stream.StreamSource.RowSnapshot;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.Role;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableView;
import io.schemalog.server.storage.tree.SliceScheduler;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rows that the committed log determines. Owned by the event loop. */
public final class AppliedRows {
  private static final Logger LOG = LoggerFactory.getLogger(AppliedRows.class);
  private static final long DISCARD_TIMEOUT_SECONDS = 60;
  private static final int ROW_BLOCK_BYTES = 32 << 10;

  private final AgentContext context;
  private final ShardState state;
  private final SliceScheduler slices;
  private final MemoryLimits limits;
  private final boolean hasOtherShards;
  private final AtomicBoolean reportedOvercommitment = new AtomicBoolean();
  private RowStore rows;

  AppliedRows(AgentContext context, SliceScheduler slices, boolean hasOtherShards) {
    this.context = context;
    this.state = context.state();
    this.slices = slices;
    this.hasOtherShards = hasOtherShards;
    this.limits = context.options().memoryLimits();
    this.rows = new RowStore(context.loop(), slices, limits);
    state.setSizeListener(() -> rows.getBudget().setHistoryBytes(state.getHistoryBytes()));
  }

  RowStore getStore() {
    return rows;
  }

  /** Returns false, and resumes the log later, if {@code entry} has to wait for the store. */
  public boolean prepareEntry(LogEntry entry, LogRecord record) {
    Runnable resume = context.log()::resumeApply;
    if (rows.getBudget().waitIfExhausted(resume)) {
      return false;
    }
    return switch (record) {
      case LogRecord.SchemaChanged(SchemaChange change) -> !rows.waitIfRekeying(change, resume);
      case LogRecord.Transaction transaction ->
          !rows.getLargeWrites()
              .waitUnlessPrepared(
                  entry.term(), entry.index(), transaction.batches(), context.memory(), resume);
      default -> true;
    };
  }

  public void applyEntry(LogEntry entry, LogRecord record) {
    if (record instanceof LogRecord.Transaction transaction) {
      if (!rows.getLargeWrites().tryApply(entry.term(), entry.index(), transaction.batches())) {
        for (RowBatch batch : transaction.batches()) {
          applyRows(batch, entry.index());
        }
      }
      rows.getBudget().setRequestResultBytes(state.getRequestResults().getSizeBytes());
    } else if (record instanceof LogRecord.SchemaChanged(SchemaChange change)) {
      applySchemaChange(change, requireNonNull(state.getHistory().findChange(entry.index())));
    }
    reportOvercommitment(rows, context.log().role() == Role.RECOVERING);
  }

  /** Copies no row. */
  public RowSnapshot openSnapshot() {
    rows.getLargeWrites().finishAll();
    StoreSnapshot snapshot = rows.takeSnapshot();
    List<Map.Entry<String, TableView>> tables = rows.captureTables(snapshot);
    // Filled by the first scan, which is not on the event loop.
    Map<Long, TableView> tablesById = new HashMap<>();
    return new RowSnapshot() {
      @Override
      public Iterator<byte[]> scanRows(String name, TableVersion version) {
        if (tablesById.isEmpty()) {
          tables.forEach(table ->
              tablesById.put(table.getValue().layout().getVersion().tableId(), table.getValue()));
        }
        return requireNonNull(tablesById.get(version.tableId())).scanAllRows();
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }

  /**
   * Rows are written in their table's current definition, so a checkpoint needs no older version.
   * Indexes are rebuilt on load.
   */
  public CheckpointWriter.Content captureCheckpoint() {
    StoreSnapshot snapshot = rows.takeCheckpointSnapshot();
    List<Map.Entry<String, TableView>> tables = rows.captureTables(snapshot);
    return writer -> {
      ByteWriter block = new ByteWriter(2 * ROW_BLOCK_BYTES);
      for (Map.Entry<String, TableView> table : tables) {
        writeTable(table.getKey(), table.getValue(), block, writer);
      }
      snapshot.close();
    };
  }

  /** Decodes a checkpoint on any thread, and returns the action that installs it on the loop. */
  public Runnable readCheckpoint(CheckpointReader reader) throws IOException {
    RowStore restoredRows = new RowStore(context.loop(), slices, limits);
    IntConsumer beforeBlock = length -> makeRoomFor(restoredRows, length);
    CheckpointReader.Metadata metadata = reader.readMetadata(beforeBlock);
    restoredRows.getBudget().setHistoryBytes(metadata.estimateHistoryBytes());
    restoredRows.getBudget().setRequestResultBytes(metadata.requestResults().getSizeBytes());
    for (ByteReader block = reader.readBlock(beforeBlock);
        block.remaining() > 0;
        block = reader.readBlock(beforeBlock)) {
      readRows(block, metadata.history(), restoredRows);
    }
    if (restoredRows.getTableCount() != metadata.history().catalog().size()) {
      throw new MalformedDataException(
          "the checkpoint has rows for %d of its %d tables"
              .formatted(restoredRows.getTableCount(), metadata.history().catalog().size()));
    }
    return () -> rows = restoredRows;
  }

  /**
   * Discards the live rows if the heap cannot hold them beside those of a checkpoint. No entry is
   * applied while one is read, so a live size that this thread sees is at worst too large.
   */
  private void makeRoomFor(RowStore restoredRows, int blockLength) {
    reportOvercommitment(restoredRows, /* isLoading= */ true);
    RowStore liveRows = rows;
    long liveBytes = liveRows.getSizeBytes();
    long restoredBytes =
        restoredRows.getBudget().getUsedBytes() + Math.min(blockLength, limits.storageBytes() / 2);
    if (liveBytes > 0 && liveBytes + restoredBytes > limits.storageBytes()) {
      CompletableFuture.runAsync(liveRows::discardRows, context.loop())
          .orTimeout(DISCARD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  private void reportOvercommitment(RowStore store, boolean isLoading) {
    if (HeapGuard.INSTANCE.isExhausted(
        store.getSizeBytes(), isLoading && context.options().isPacked())) {
      // Not thrown: a checkpoint that fails to load counts as corrupt.
      LOG.error(
          "shard {}: the rows take over {} MB, which do not fit in the heap; no row is lost. Raise server_heap; see docs/operations.md",
          state.getShard(),
          store.getSizeBytes() >> 20);
      Runtime.getRuntime().halt(1);
    }
    if (store.getBudget().isOvercommitted() && !reportedOvercommitment.getAndSet(true)) {
      HeapGuard.INSTANCE.recordOvercommitment();
      LOG.warn(
          "shard {}: the tables need more than the {} bytes that server_heap gives them. Raise it if the server runs out of memory, or delete data; see docs/operations.md",
          state.getShard(),
          limits.storageBytes());
    }
  }

  private void applyRows(RowBatch batch, long index) {
    StoredTable table = rows.findTable(batch.table());
    if (table == null || table.getVersion().index() != batch.versionIndex()) {
      throw new IllegalStateException(
          "entry %d has rows for version %d of table %s, which is not current"
              .formatted(index, batch.versionIndex(), batch.table()));
    }
    for (RowImages change : batch.decodeRows()) {
      table.applyChange(change);
    }
  }

  private void applySchemaChange(SchemaChange change, SavedChange saved) {
    Map<String, TableTransition> transitions = new HashMap<>();
    saved.tables().forEach(transition -> transitions.put(transition.name(), transition));
    rows.applySchemaChange(
        change.tables().stream().filter(table -> transitions.containsKey(table.name())).toList(),
        name -> requireNonNull(requireNonNull(transitions.get(name)).after()),
        hasOtherShards);
  }

  private static void writeTable(
      String name, TableView table, ByteWriter block, CheckpointWriter writer) throws IOException {
    Iterator<byte[]> rows = table.scanAllRows();
    if (table.layout().sharesAutoIncrement()) {
      block.writeString(name);
      block.writeVarLong(table.reservedAutoIncrement());
      writer.writeBlock(block);
    }
    do {
      block.writeString(name);
      block.writeVarLong(table.highestAutoIncrement());
      while (block.size() < ROW_BLOCK_BYTES && rows.hasNext()) {
        block.writeBytes(rows.next());
      }
      writer.writeBlock(block);
    } while (rows.hasNext());
  }

  private static void readRows(ByteReader block, SchemaHistory history, RowStore rows) {
    String name = block.readString();
    long counter = block.readVarLong();
    StoredTable table = rows.findTable(name);
    if (table == null) {
      TableVersion version = history.findCurrent(name);
      if (version == null || version.definition().findPrimaryKey() == null) {
        throw new MalformedDataException("the checkpoint has no valid definition of table " + name);
      }
      table = rows.createTable(name, version);
      // The first block has the option AUTO_INCREMENT. Before 0.4.1 it had the counter, which is no
      // lower.
      table.reserveAutoIncrement(table.getLayout().sharesAutoIncrement() ? counter : 0);
    }
    table.raiseAutoIncrement(counter);
    while (block.remaining() > 0) {
      table.applyChange(new RowImages(null, block.readBytes()));
    }
  }
}
