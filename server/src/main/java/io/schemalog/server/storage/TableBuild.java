package io.schemalog.server.storage;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Brings a table's existing rows in line with a change that is already applied: it fills new
 * indexes or moves the rows to a new primary key. Writes applied meanwhile maintain the new layout
 * themselves.
 */
final class TableBuild implements SliceScheduler.Task {
  private final OrderedMap map;
  private final StoredTable table;
  private final Runnable onFinished;
  private final List<Runnable> waiters = new ArrayList<>();
  private byte[] nextKey = Keyspace.EMPTY;
  private boolean ended;

  TableBuild(OrderedMap map, StoredTable table, Runnable onFinished) {
    this.map = map;
    this.table = table;
    this.onFinished = onFinished;
  }

  void addWaiter(Runnable waiter) {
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
    }
    TableLayout layout = table.layout();
    TableLayout.Rekeying rekeying = layout.rekeying();
    SortedView snapshot = map.takeSnapshot();
    Iterator<SortedView.Entry> entries =
        (rekeying == null ? layout.rows() : rekeying.source()).scanFrom(snapshot, nextKey);
    for (int count = 0; count < SliceScheduler.ROWS_PER_STEP && entries.hasNext(); count++) {
      SortedView.Entry entry = entries.next();
      byte[] key = Keyspace.removePrefix(entry.key());
      byte[] row = layout.formats().decode(entry.value());
      if (rekeying == null) {
        indexRow(layout, key, row);
      } else {
        map.write(entry.key(), null);
        layout.formats().countRow(entry.value(), -1);
        byte[] newKey = layout.encodePrimaryKey(row);
        if (snapshot.get(rekeying.superseded().addPrefix(newKey)) == null) {
          table.writeRow(newKey, null, row);
        }
      }
      nextKey = Keyspace.computeSuccessor(key);
    }
    if (!entries.hasNext()) {
      onFinished.run();
    }
    return ended;
  }

  private void indexRow(TableLayout layout, byte[] key, byte[] row) {
    for (SecondaryIndex index : layout.indexes()) {
      if (!index.complete()) {
        index.update(key, null, row, map);
      }
    }
  }
}
