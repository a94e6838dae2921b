package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.plan.StatementMemory;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a transaction's buffered rows to their tables' current definitions, and rebuilds its write
 * set with the current indexes. It runs before the transaction next uses a changed table or
 * commits, in slices, and holds the gates of the written tables meanwhile. The old write set's
 * charge pays for the new one, so only growth needs more memory. Owned by the event loop.
 */
final class WriteConversion implements SliceScheduler.Task, StatementMemory {
  private static final int ENTRIES_PER_STEP = 64;
  private static final int BYTES_PER_STEP = 256 << 10;

  private final WritePath path;
  private final OpenTransaction transaction;
  private final List<String> tables;
  private final Runnable onFinished;
  private WriteSet writes = WriteSet.EMPTY;
  private long creditBytes;
  private long growthBytes;
  private int batchIndex;
  private int rowIndex;

  private WriteConversion(
      WritePath path, OpenTransaction transaction, List<String> tables, Runnable onFinished) {
    this.path = path;
    this.transaction = transaction;
    this.tables = tables;
    this.onFinished = onFinished;
    this.creditBytes = transaction.discardWriteSet();
  }

  /** Converts the writes, or aborts the transaction, or waits; and then runs {@code retry}. */
  static void start(WritePath path, OpenTransaction transaction, Runnable retry) {
    List<String> tables = List.copyOf(transaction.getChangeCountsByTable().keySet());
    for (String name : tables) {
      StoredTable table = requireNonNull(path.getContext().rows().findTable(name));
      if (table.isBuilding()) {
        table.awaitBuild(retry);
        return;
      }
    }
    if (path.getTerm().writeGates().tryAcquire(tables, retry)) {
      WriteConversion conversion = new WriteConversion(path, transaction, tables, retry);
      if (!conversion.runStep()) {
        path.getContext().slices().add(conversion);
      }
    }
  }

  @Override
  public boolean runStep() {
    try {
      if (transaction.getAbortReason() == null && !convertRows()) {
        return false;
      }
    } catch (SqlException e) {
      transaction.abort(
          e.error().isRetryable()
              ? e
              : new SqlException(
                  SqlError.SCHEMA_MISMATCH,
                  "The transaction was rolled back after a schema change: " + e.getMessage(),
                  e));
    }
    tables.forEach(path.getTerm().writeGates()::release);
    onFinished.run();
    return true;
  }

  /** Converts one step's rows, and returns whether none are left. */
  private boolean convertRows() {
    List<OpenTransaction.TableWrites> batches = transaction.getTableWrites();
    int entryCount = 0;
    long byteCount = 0;
    while (batchIndex < batches.size()) {
      if (entryCount >= ENTRIES_PER_STEP || byteCount >= BYTES_PER_STEP) {
        return false;
      }
      OpenTransaction.TableWrites batch = batches.get(batchIndex);
      TableLayout layout =
          requireNonNull(path.getContext().rows().findTable(batch.table())).getLayout();
      RowChange change =
          convertChange(
              batch.changes().get(rowIndex), transaction.findPendingConverter(batch.table()));
      batch.changes().set(rowIndex, change);
      writes = transaction.extendWrites(writes, layout, List.of(change), this);
      entryCount += layout.countEntriesPerRow();
      byteCount += OpenTransaction.measureImages(change);
      if (++rowIndex == batch.changes().size()) {
        batches.set(
            batchIndex++,
            new OpenTransaction.TableWrites(
                batch.table(), layout.getVersion().index(), batch.changes()));
        rowIndex = 0;
      }
    }
    transaction.getMemory().release(creditBytes);
    transaction.finishConversion(writes, growthBytes);
    return true;
  }

  private RowChange convertChange(RowChange change, @Nullable RowConverter converter) {
    if (converter == null) {
      return change;
    }
    byte[] before = change.before();
    byte[] after = change.after();
    RowChange converted =
        new RowChange(
            change.key(),
            before == null ? null : converter.convert(before),
            after == null ? null : converter.convert(after));
    long addedBytes =
        OpenTransaction.measureImages(converted) - OpenTransaction.measureImages(change);
    growthBytes += addedBytes;
    if (transaction.sizeBytes() + growthBytes > getMaxStatementBytes()) {
      throw OpenTransaction.createTooLargeError(getMaxStatementBytes());
    }
    release(Math.max(0, -addedBytes));
    reserve(Math.max(0, addedBytes));
    return converted;
  }

  @Override
  public int getMaxStatementBytes() {
    return transaction.getMemory().getMaxStatementBytes();
  }

  @Override
  public void reserve(long byteCount) {
    if (byteCount > creditBytes) {
      transaction.getMemory().reserve(byteCount - creditBytes);
    }
    creditBytes = Math.max(0, creditBytes - byteCount);
  }

  @Override
  public void release(long byteCount) {
    creditBytes += byteCount;
  }
}
