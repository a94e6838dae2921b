package io.schemalog.server.storage;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.server.storage.tree.OrderedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * A committed transaction whose rows are being stored in slices. Meanwhile its {@link WriteSet}
 * overlays every view, so readers see all of it. Owned by the event loop, except that any thread
 * may call {@link #release}.
 */
final class LargeWrite {
  /** A batch of the transaction, with its table. */
  record Part(StoredTable table, RowBatch batch) {}

  /** Passes a transaction's rows to a consumer, a step at a time. */
  static final class Cursor {
    private static final int ENTRIES_PER_STEP = 64;

    private final List<Part> parts;
    private int partIndex = -1;
    private ByteReader images = new ByteReader(new byte[0]);

    Cursor(List<Part> parts) {
      this.parts = parts;
    }

    /** Returns whether no row is left. */
    boolean runStep(BiConsumer<StoredTable, RowImages> consumer) {
      int entryCount = 0;
      while (entryCount < ENTRIES_PER_STEP) {
        if (images.remaining() > 0) {
          StoredTable table = parts.get(partIndex).table();
          consumer.accept(table, RowImages.decode(images));
          entryCount += table.getLayout().countEntriesPerRow();
        } else if (partIndex + 1 < parts.size()) {
          images = new ByteReader(parts.get(++partIndex).batch().images());
        } else {
          return true;
        }
      }
      return false;
    }
  }

  private final List<Part> parts;
  private final WriteSet writes;
  private final Reservation memory;
  private final Cursor cursor;
  private final List<Runnable> waiters = new ArrayList<>();

  /** The store, and each snapshot that retains the write set. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** The part of the growth that the store's size does not include yet. */
  private long unstoredBytes;

  /** {@code memory} is closed when nothing refers to {@code writes} any more. */
  LargeWrite(List<Part> parts, WriteSet writes, Reservation memory, StorageBudget budget) {
    this.parts = parts;
    this.writes = writes;
    this.memory = memory;
    this.cursor = new Cursor(parts);
    this.unstoredBytes = writes.getGrowth().byteCount();
    budget.reserve(writes.getGrowth());
    parts.forEach(part -> part.table().setLargeWrite(this));
  }

  WriteSet getWrites() {
    return writes;
  }

  void addWaiter(Runnable waiter) {
    waiters.add(waiter);
  }

  /** Stores some more rows, and returns whether none are left. */
  boolean storeRows(OrderedMap map, StorageBudget budget) {
    long earlierBytes = map.sizeBytes();
    boolean finished = map.isDiscarded() || cursor.runStep(StoredTable::applyChange);
    long storedBytes = map.sizeBytes() - earlierBytes;
    unstoredBytes -= storedBytes;
    budget.release(new StorageGrowth(storedBytes, 0));
    return finished;
  }

  /** Frees the tables for other writes, and returns the tasks that waited for that. */
  List<Runnable> finish(StorageBudget budget) {
    budget.release(new StorageGrowth(unstoredBytes, writes.getGrowth().rowCount()));
    parts.forEach(part -> part.table().setLargeWrite(null));
    release();
    return waiters;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      memory.close();
    }
  }
}
