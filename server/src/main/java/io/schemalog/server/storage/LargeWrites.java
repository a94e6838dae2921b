package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.plan.StatementMemory;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SliceScheduler;
import io.schemalog.server.storage.tree.SortedView;
import io.schemalog.server.storage.tree.StoreSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies transactions with too many rows for one event. Such an entry takes effect at once, as an
 * overlay, and its rows are then stored in slices, while entries for other tables are applied. The
 * primary has the overlay already; a replica first builds it in slices. See
 * journal/bounded-slices.md. Owned by the event loop.
 */
public final class LargeWrites {
  /** Storing this many rows and index entries takes a few milliseconds. */
  private static final int MAX_SMALL_ENTRY_COUNT = 4096;

  private record EntryId(long term, long index) {}

  private record Overlay(WriteSet writes, Reservation memory) {}

  private final OrderedMap map;
  private final StorageBudget budget;
  private final EventLoop loop;
  private final SliceScheduler slices;
  private final Function<String, @Nullable StoredTable> tables;
  private final Map<EntryId, Overlay> overlays = new HashMap<>();
  private final List<LargeWrite> unfinished = new ArrayList<>();
  private @Nullable OverlayBuild build;

  LargeWrites(
      OrderedMap map,
      StorageBudget budget,
      EventLoop loop,
      SliceScheduler slices,
      Function<String, @Nullable StoredTable> tables) {
    this.map = map;
    this.budget = budget;
    this.loop = loop;
    this.slices = slices;
    this.tables = tables;
  }

  /** Returns whether {@code entryCount} rows and index entries are too many for one event. */
  public static boolean isLarge(long entryCount) {
    return entryCount > MAX_SMALL_ENTRY_COUNT;
  }

  /** Returns whether a transaction has too many rows and index entries for one event. */
  public boolean isLarge(List<RowBatch> batches) {
    long entryCount = 0;
    for (int index = 0; index < batches.size() && !isLarge(entryCount); index++) {
      RowBatch batch = batches.get(index);
      StoredTable table = tables.apply(batch.table());
      entryCount +=
          table == null ? 0 : (long) batch.rowCount() * table.getLayout().countEntriesPerRow();
    }
    return isLarge(entryCount);
  }

  /** Provides the overlay of a logged entry. Applying it takes over the charge of its memory. */
  public void offerOverlay(long term, long index, WriteSet writes, Reservation memory) {
    overlays.put(new EntryId(term, index), new Overlay(writes, memory));
  }

  /** Withdraws an offer, unless its entry has been applied. */
  public void withdrawOverlay(long term, long index) {
    overlays.remove(new EntryId(term, index));
  }

  /** If a large write to {@code table} is being stored, runs {@code retry} after it. */
  public boolean waitIfStoring(String table, Runnable retry) {
    StoredTable stored = unfinished.isEmpty() ? null : tables.apply(table);
    LargeWrite write = stored == null ? null : stored.getLargeWrite();
    if (write != null) {
      write.addWaiter(retry);
    }
    return write != null;
  }

  /** Returns whether a transaction cannot be applied yet, and then runs {@code retry} later. */
  public boolean waitUnlessPrepared(
      long term, long index, List<RowBatch> batches, MemoryBudget memory, Runnable retry) {
    for (RowBatch batch : batches) {
      if (waitIfStoring(batch.table(), retry)) {
        return true;
      }
    }
    if (isLarge(batches) && waitIfRekeying(batches, retry)) {
      return true;
    } else if (!canDefer(batches) || overlays.containsKey(new EntryId(term, index))) {
      return false;
    } else if (!unfinished.isEmpty()) {
      // A replica has one overlay at a time, however fast it reads its log.
      unfinished.getFirst().addWaiter(retry);
      return true;
    } else if (build == null) {
      build = new OverlayBuild(listParts(batches), retry);
      slices.add(build);
    }
    if (!build.finished) {
      return true;
    }
    Reservation reservation = memory.createReservation();
    reservation.forceReserve(build.heapBytes);
    offerOverlay(term, index, build.writes, reservation);
    build = null;
    return false;
  }

  /** Applies a prepared transaction and returns true, unless the caller is to store its rows. */
  public boolean tryApply(long term, long index, List<RowBatch> batches) {
    build = null;
    Overlay overlay = overlays.isEmpty() ? null : overlays.remove(new EntryId(term, index));
    if (overlay == null || !canDefer(batches)) {
      return false;
    }
    LargeWrite write =
        new LargeWrite(
            listParts(batches),
            overlay.writes(),
            overlay.memory().transferToNewReservation(),
            budget);
    unfinished.add(write);
    slices.add(() -> !unfinished.contains(write) || (!map.retainsTooMuch() && storeRows(write)));
    return true;
  }

  /** Stores all remaining rows now, for a snapshot that may stay open indefinitely. */
  public void finishAll() {
    while (!unfinished.isEmpty()) {
      var _ = storeRows(unfinished.getFirst());
    }
  }

  SortedView addOverlays(SortedView stored) {
    SortedView view = stored;
    for (int index = 0; index < unfinished.size(); index++) {
      view = unfinished.get(index).getWrites().overlay(view);
    }
    return view;
  }

  /** The overlays' memory stays charged until the returned snapshot is closed. */
  StoreSnapshot addOverlays(StoreSnapshot stored) {
    if (unfinished.isEmpty()) {
      return stored;
    }
    List<LargeWrite> retained = List.copyOf(unfinished);
    retained.forEach(LargeWrite::retain);
    return new StoreSnapshot(
        addOverlays(stored.view()),
        () -> {
          stored.close();
          retained.forEach(LargeWrite::release);
        });
  }

  private boolean storeRows(LargeWrite write) {
    boolean finished = write.storeRows(map, budget);
    if (finished) {
      unfinished.remove(write);
      write.finish(budget).forEach(loop::execute);
    }
    return finished;
  }

  /** An overlay cannot hide a row's former key. Only a replica that lags has to wait here. */
  private boolean waitIfRekeying(List<RowBatch> batches, Runnable retry) {
    for (RowBatch batch : batches) {
      StoredTable table = tables.apply(batch.table());
      if (table != null && table.getLayout().isRekeying()) {
        table.awaitBuild(retry);
        return true;
      }
    }
    return false;
  }

  /** A validation checks each row when it is stored, and its change waits for the table's gate. */
  private boolean canDefer(List<RowBatch> batches) {
    if (!isLarge(batches)) {
      return false;
    }
    for (RowBatch batch : batches) {
      StoredTable table = tables.apply(batch.table());
      if (table == null || table.getVersion().index() != batch.versionIndex()) {
        return false;
      }
    }
    return true;
  }

  private List<LargeWrite.Part> listParts(List<RowBatch> batches) {
    return batches.stream()
        .map(batch -> new LargeWrite.Part(requireNonNull(tables.apply(batch.table())), batch))
        .toList();
  }

  /** Builds the overlay of a committed entry, which no lack of memory may refuse. */
  private static final class OverlayBuild implements SliceScheduler.Task, StatementMemory {
    private final LargeWrite.Cursor cursor;
    private final Runnable onFinished;
    private WriteSet writes = WriteSet.EMPTY;
    private long heapBytes;
    private boolean finished;

    OverlayBuild(List<LargeWrite.Part> parts, Runnable onFinished) {
      this.cursor = new LargeWrite.Cursor(parts);
      this.onFinished = onFinished;
      this.heapBytes = parts.stream().mapToLong(part -> part.batch().images().length).sum();
    }

    @Override
    public boolean runStep() {
      finished = cursor.runStep(this::addRow);
      if (finished) {
        onFinished.run();
      }
      return finished;
    }

    private void addRow(StoredTable table, RowImages images) {
      byte[] after = images.after();
      byte[] key =
          table
              .getLayout()
              .encodePrimaryKey(after != null ? after : requireNonNull(images.before()));
      writes =
          writes.plusChanges(
              table.getLayout(), List.of(new RowChange(key, images.before(), after)), this);
      if (after != null) {
        // A checkpoint may record the counter before the row is stored.
        table.observeAutoIncrement(after);
      }
    }

    @Override
    public int getMaxStatementBytes() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void reserve(long byteCount) {
      heapBytes += byteCount;
    }

    @Override
    public void release(long byteCount) {
      heapBytes -= byteCount;
    }
  }
}
