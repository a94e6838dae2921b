package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowConverter;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.SortedView;
import org.jspecify.annotations.Nullable;

/**
 * The layouts that tables have lost since some moment, as a list that only points forward: an
 * element is reachable for as long as a snapshot that precedes it. Owned by the event loop.
 */
public final class LayoutChanges {
  /** {@code converter} is null if open transactions cannot continue across the change. */
  private record Change(
      TableLayout before, Keyspace rows, @Nullable RowConverter converter, LayoutChanges later) {}

  private @Nullable Change first;

  /** Appends to the list, which must be empty, and returns the empty list that follows. */
  LayoutChanges append(TableLayout before, TableLayout after, @Nullable RowConverter converter) {
    LayoutChanges later = new LayoutChanges();
    first = new Change(before, after.getRows(), converter, later);
    return later;
  }

  /**
   * Returns how to read {@code snapshot}, which was taken at this list's moment and in {@code
   * layoutEpoch}, in a table's {@code current} layout; or null if the table is new or was changed
   * incompatibly.
   */
  public @Nullable ConvertedSnapshot convertSnapshot(
      SortedView snapshot, long layoutEpoch, TableLayout current) {
    TableLayout original = null;
    RowConverter converter = null;
    for (Change change = first; change != null; change = change.later().first) {
      if (change.rows().equals(current.getRows())) {
        RowConverter step = change.converter();
        if (step == null) {
          return null;
        }
        original = original == null ? change.before() : original;
        converter = converter == null ? step : converter.andThen(step);
      }
    }
    return original == null || converter == null || original.getEpoch() > layoutEpoch
        ? null
        : new ConvertedSnapshot(snapshot, original, converter, current);
  }
}
