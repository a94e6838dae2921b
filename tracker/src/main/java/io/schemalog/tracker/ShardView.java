package io.schemalog.tracker;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One shard's catalog at a saved schema position, as a router knows it. Immutable. */
public final class ShardView {
  private final LogPosition position;
  private final Catalog catalog;
  private final RecentIndexes changedIndexes;
  private final RecentIndexes replacedIndexes;
  private final Map<String, String> misplacedTables;

  private ShardView(
      LogPosition position,
      Catalog catalog,
      RecentIndexes changedIndexes,
      RecentIndexes replacedIndexes,
      Map<String, String> misplacedTables) {
    this.position = position;
    this.catalog = catalog;
    this.changedIndexes = changedIndexes;
    this.replacedIndexes = replacedIndexes;
    this.misplacedTables = misplacedTables;
  }

  static ShardView of(Snapshot snapshot, Catalog catalog) {
    return new ShardView(
        snapshot.position(),
        catalog,
        RecentIndexes.startAt(snapshot.position().index()),
        RecentIndexes.startAt(snapshot.lastReplacedIndex()),
        Map.copyOf(snapshot.misplacedTables()));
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

  /** See {@link PublisherHost#mapMisplacedTables}. */
  Map<String, String> getMisplacedTables() {
    return misplacedTables;
  }

  ShardView advance(Delta delta, Catalog newCatalog) {
    // The bound would forget most of a large delta's names anyway.
    RecentIndexes changed =
        delta.tables().size() > RecentIndexes.MAX_SIZE
            ? RecentIndexes.startAt(delta.position().index())
            : changedIndexes;
    RecentIndexes replaced = replacedIndexes;
    Map<String, String> misplaced = new HashMap<>(misplacedTables);
    for (TableDelta table : delta.tables()) {
      if (table.replacedIndex() != 0) {
        misplaced.compute(table.name(), (_, _) -> table.misplacedFrom());
      }
      changed = changed.with(table.name(), table.changedIndex());
      replaced = replaced.with(table.name(), table.replacedIndex());
    }
    return new ShardView(delta.position(), newCatalog, changed, replaced, Map.copyOf(misplaced));
  }

  @Override
  public String toString() {
    return catalog + " at " + position;
  }
}
