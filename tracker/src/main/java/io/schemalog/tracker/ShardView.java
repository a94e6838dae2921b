package io.schemalog.tracker;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import org.jspecify.annotations.Nullable;

/** One shard's catalog at a saved schema position, as a router knows it. Immutable. */
public final class ShardView {
  private final LogPosition position;
  private final Catalog catalog;
  private final RecentIndexes changedIndexes;
  private final RecentIndexes replacedIndexes;

  private ShardView(
      LogPosition position,
      Catalog catalog,
      RecentIndexes changedIndexes,
      RecentIndexes replacedIndexes) {
    this.position = position;
    this.catalog = catalog;
    this.changedIndexes = changedIndexes;
    this.replacedIndexes = replacedIndexes;
  }

  /** Returns a view that knows only that no table was replaced after {@code lastReplacedIndex}. */
  public static ShardView of(LogPosition position, Catalog catalog, long lastReplacedIndex) {
    return new ShardView(
        position,
        catalog,
        RecentIndexes.startAt(position.index()),
        RecentIndexes.startAt(lastReplacedIndex));
  }

  static ShardView of(Snapshot snapshot, Catalog catalog) {
    return of(snapshot.position(), catalog, snapshot.lastReplacedIndex());
  }

  /** Returns the position of the last schema change that this view includes. */
  public LogPosition position() {
    return position;
  }

  public long schemaIndex() {
    return position.index();
  }

  public Catalog catalog() {
    return catalog;
  }

  public @Nullable TableDefinition findTable(String name) {
    return catalog.find(name);
  }

  /** Returns an index after which, up to this view, the table has not changed in any way. */
  public long getLastChangedIndex(String name) {
    return changedIndexes.getUpperBound(name);
  }

  /**
   * Returns an index after which, up to this view, the table has not been created, dropped, renamed
   * or truncated, and no conversion has altered its values. On a server that has applied it, the
   * name means the same rows and column ids.
   */
  public long getLastReplacedIndex(String name) {
    return replacedIndexes.getUpperBound(name);
  }

  /** Returns the highest {@link #getLastReplacedIndex(String)} of any name. */
  public long getLastReplacedIndex() {
    return replacedIndexes.getMaximum();
  }

  ShardView advance(Delta delta, Catalog newCatalog) {
    // The bound would forget most of a large delta's names anyway.
    RecentIndexes changed =
        delta.tables().size() > RecentIndexes.MAX_SIZE
            ? RecentIndexes.startAt(delta.position().index())
            : changedIndexes;
    RecentIndexes replaced = replacedIndexes;
    for (TableDelta table : delta.tables()) {
      changed = changed.with(table.name(), table.changedIndex());
      replaced = replaced.with(table.name(), table.replacedIndex());
    }
    return new ShardView(delta.position(), newCatalog, changed, replaced);
  }

  @Override
  public String toString() {
    return catalog + " at " + position;
  }
}
