package io.schemalog.tracker;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The simulation's record of what is saved: the history as the first member to apply each entry had
 * it.
 */
final class SavedHistory {
  private SchemaHistory history = SchemaHistory.empty(0);
  private final Map<LogPosition, Catalog> catalogs =
      new HashMap<>(Map.of(history.schemaPosition(), Catalog.EMPTY));

  /** Records a committed change. This history is never pruned or restored from a checkpoint. */
  void record(SchemaChange change, LogPosition position) {
    if (position.index() > history.knownIndex()) {
      history = history.apply(change, position);
      catalogs.put(history.schemaPosition(), history.catalog());
    }
  }

  long getSchemaIndex() {
    return history.schemaPosition().index();
  }

  void checkMember(SchemaHistory member) {
    checkCatalog(member.schemaPosition(), member.catalog());
    SchemaHistory complete = history.advanceTo(member.knownIndex());
    for (long index : List.of(member.oldestIndex(), member.knownIndex())) {
      if (!member.getVersionsAt(index).equals(complete.getVersionsAt(index))) {
        throw new AssertionError("histories differ at index " + index);
      }
    }
  }

  void checkView(ShardView view, List<String> tables) {
    checkCatalog(view.position(), view.catalog());
    for (SavedChange change : history.getChangesAfter(0)) {
      for (String table : tables) {
        TableTransition transition =
            change.index() <= view.schemaIndex() ? change.findTable(table) : null;
        if (transition != null
            && (view.getLastChangedIndex(table) < change.index()
                || (transition.isReplacement()
                    && view.getLastReplacedIndex(table) < change.index()))) {
          throw new AssertionError(
              view + " misses the change of " + table + " at " + change.position());
        }
      }
    }
  }

  private void checkCatalog(LogPosition position, Catalog catalog) {
    if (!catalog.equals(catalogs.get(position))) {
      throw new AssertionError(catalog + " at " + position + " was not saved");
    }
  }
}
