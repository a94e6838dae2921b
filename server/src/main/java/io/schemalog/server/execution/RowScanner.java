package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of an access path, one bounded step at a time. */
final class RowScanner {
  private final TableReader table;
  private final AccessPath path;
  private final boolean descending;
  private int startedRangeCount;
  private @Nullable Iterator<StoredRow> rangeRows;
  private @Nullable StoredRow prefetchedRow;

  RowScanner(TableReader table, AccessPath path, boolean descending) {
    this.table = table;
    this.path = path;
    this.descending = descending;
  }

  boolean hasNext() {
    return prefetchedRow != null
        || startedRangeCount < path.ranges().size()
        || (rangeRows != null && rangeRows.hasNext());
  }

  /** Returns the size of the next row of the current range, of which a copy is retained. */
  int prefetchRow() {
    if (prefetchedRow == null && rangeRows != null && rangeRows.hasNext()) {
      prefetchedRow = rangeRows.next();
    }
    return prefetchedRow == null ? 0 : prefetchedRow.row().length;
  }

  /** Returns the next row, or null if this step found a key or a range to be empty. */
  @Nullable StoredRow readNext() {
    if (prefetchedRow != null) {
      StoredRow row = prefetchedRow;
      prefetchedRow = null;
      return row;
    }
    if (rangeRows == null || !rangeRows.hasNext()) {
      List<KeyRange> ranges = path.ranges();
      int index = startedRangeCount++;
      KeyRange range = ranges.get(descending ? ranges.size() - 1 - index : index);
      if (path.isPrimary() && path.isWholeKey()) {
        byte[] row = table.getRow(range.from());
        return row == null ? null : new StoredRow(range.from(), row);
      }
      rangeRows =
          path.isPrimary()
              ? table.scanRows(range, descending)
              : requireNonNull(table.scanIndex(path.index(), range));
    }
    return rangeRows.hasNext() ? rangeRows.next() : null;
  }
}
