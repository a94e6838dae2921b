package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Brings a table's existing rows in line with a change that is already applied: it fills new
 * indexes or moves the rows to a new primary key. Writes applied meanwhile maintain the new layout
 * themselves.
 */
final class TableBuild implements SliceScheduler.Task {
  private final OrderedMap map;
  private final StorageBudget budget;
  private final SliceScheduler slices;
  private final StoredTable table;
  private final Runnable onFinished;
  private final List<Runnable> waiters = new ArrayList<>();
  private final RowCursor cursor = new RowCursor();
  private final IndexLoader loader;
  private byte[] nextKey = Keyspace.EMPTY;
  private boolean ended;

  TableBuild(
      OrderedMap map,
      StorageBudget budget,
      SliceScheduler slices,
      StoredTable table,
      Runnable onFinished) {
    this.map = map;
    this.budget = budget;
    this.slices = slices;
    this.table = table;
    this.onFinished = onFinished;
    this.loader = new IndexLoader(map);
  }

  /** Adds a waiter, for which the build runs at full speed from now on. */
  void addWaiter(Runnable waiter) {
    if (waiters.isEmpty()) {
      slices.add(this);
    }
    waiters.add(waiter);
  }

  /** Stops the build, finished or not, and hands its waiters to {@code executor}. */
  void end(Executor executor) {
    ended = true;
    table.setBuild(null);
    waiters.forEach(executor::execute);
  }

  @Override
  public boolean runStep() {
    if (ended) {
      return true;
    } else if (budget.yieldIfExhausted()) {
      return false;
    }
    TableLayout layout = table.getLayout();
    TableLayout.Rekeying rekeying = layout.getRekeying();
    byte[] next =
        rekeying == null
            ? map.visitStep(layout.getRows(), nextKey, (key, value) -> indexRow(layout, key, value))
            : map.visitStep(
                rekeying.source(), nextKey, (key, value) -> table.moveRow(key, value, rekeying));
    if (next == null) {
      onFinished.run();
    } else {
      nextKey = next;
    }
    return ended;
  }

  private void indexRow(TableLayout layout, byte[] key, byte[] value) {
    RowCursor row = layout.getFormats().openRow(value, cursor);
    for (int ordinal = 0; ordinal < layout.getIndexes().size(); ordinal++) {
      SecondaryIndex index = layout.getIndexes().get(ordinal);
      if (!index.complete()) {
        loader.addRow(index, key, row);
      }
    }
  }
}
