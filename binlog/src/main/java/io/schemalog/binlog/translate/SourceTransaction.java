package io.schemalog.binlog.translate;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.SourceRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A whole, checked transaction, as the records that a shard's log still lacks of it. It does not
 * depend on its translator. Not thread-safe.
 */
public final class SourceTransaction implements Closeable {
  private static final byte[] UNCHANGED = {};

  private final GtidEvent header;
  private final @Nullable SchemaChange change;
  private final List<String> movedTables;
  private final RowSpool rows;
  private final byte[] context;

  private final Supplier<SchemaHistory> history;
  private boolean hasReadChange;
  private int blockIndex;
  private long rowNumber;

  /**
   * The log already holds {@code loggedRowCount} rows, which are not in {@code rows}.
   *
   * @param movedTables those that have arrived from another database with their rows
   */
  SourceTransaction(
      GtidEvent header,
      @Nullable SchemaChange change,
      List<String> movedTables,
      RowSpool rows,
      byte @Nullable [] context,
      long loggedRowCount,
      Supplier<SchemaHistory> history) {
    this.header = header;
    this.change = change;
    this.movedTables = movedTables;
    this.rows = rows;
    this.context = context == null ? UNCHANGED : context;
    this.rowNumber = loggedRowCount;
    this.history = history;
  }

  public Gtid gtid() {
    return header.gtid();
  }

  public long commitMicros() {
    return header.commitMicros();
  }

  /** Returns the schema change of the first record, if it has one. */
  public @Nullable SchemaChange change() {
    return change;
  }

  /** Returns whether it changes rows or tables of the database. */
  public boolean hasEffect() {
    return change != null || !rows.isEmpty();
  }

  /**
   * Returns the next record, or null after the last. The history must include every change in an
   * earlier record, and none in a later one.
   */
  public @Nullable SourceRecord readRecord() throws IOException {
    if (change != null && !hasReadChange) {
      hasReadChange = true;
      blockIndex = rows.isEmpty() && movedTables.isEmpty() ? 1 : 0;
      return createRecord(0, List.of(), List.of(), change);
    }
    if (blockIndex == rows.getBlockCount()) {
      return null;
    }
    List<String> laterTables = rows.listTablesAfter(blockIndex);
    List<RowBatch> batches = addVersionIndexes(rows.readBlock(blockIndex++));
    SourceRecord record =
        createRecord(
            rowNumber,
            laterTables,
            batches,
            movedTables.isEmpty()
                ? null
                : UnloggedWrites.markMovedTables(gtid(), movedTables, history.get()));
    rowNumber += record.countRows();
    return record;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private List<RowBatch> addVersionIndexes(List<RowBatch> block) {
    List<RowBatch> batches = new ArrayList<>(block.size());
    for (RowBatch batch : block) {

      TableVersion version = requireNonNull(history.get().findCurrent(batch.table()));
      batches.add(new RowBatch(batch.table(), version.index(), batch.rowCount(), batch.images()));
    }
    return batches;
  }

  private SourceRecord createRecord(
      long firstRowNumber,
      List<String> laterTables,
      List<RowBatch> batches,
      @Nullable SchemaChange recordChange) {
    boolean isLast = blockIndex == rows.getBlockCount();
    return new SourceRecord(
        gtid(),
        commitMicros(),
        isLast,
        firstRowNumber,
        laterTables,
        batches,
        recordChange,
        isLast ? context : UNCHANGED);
  }
}
