package io.schemalog.tracker;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import io.schemalog.tracker.TrackerMessage.Subscribe;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the update that answers a subscription. Owned by the publisher's event loop. */
final class UpdateBuilder {
  /** A longer stretch of history is announced as a snapshot, which bounds the work per update. */
  static final int MAX_TRANSITION_COUNT = 512;

  /** Subscribers that keep up all need the same delta. */
  private @Nullable Delta lastDelta;

  Update build(PublisherHost host, Subscribe subscription) {
    SchemaHistory history = host.getHistory();
    long previousIndex = subscription.minimumIndex() - 1;
    if (subscription.acceptsDelta() && history.retainsChangesAfter(previousIndex)) {
      if (lastDelta == null
          || lastDelta.previousIndex() != previousIndex
          || !lastDelta.position().equals(history.schemaPosition())) {
        lastDelta = coalesce(host, previousIndex);
      }
      if (lastDelta != null) {
        return lastDelta;
      }
    }
    return new Snapshot(
        history.schemaPosition(),
        history.catalog().hash(),
        history.lastReplacedIndex(),
        host.mapMisplacedTables());
  }

  private static @Nullable Delta coalesce(PublisherHost host, long previousIndex) {
    SchemaHistory history = host.getHistory();
    Map<String, String> misplacedTables = host.mapMisplacedTables();
    Map<String, TableDelta> tables = new LinkedHashMap<>();
    int transitionCount = 0;
    for (SavedChange change : history.getChangesAfter(previousIndex)) {
      transitionCount += change.tables().size();
      if (transitionCount > MAX_TRANSITION_COUNT) {
        return null;
      }
      for (TableTransition table : change.tables()) {
        TableDelta earlier = tables.get(table.name());
        long replacedIndex =
            table.replacesValues() ? change.index() : earlier == null ? 0 : earlier.replacedIndex();
        TableVersion after = table.after();
        tables.put(
            table.name(),
            new TableDelta(
                table.name(),
                after == null ? null : after.fingerprint(),
                change.index(),
                replacedIndex,
                replacedIndex == 0 ? null : misplacedTables.get(table.name())));
      }
    }
    return new Delta(
        previousIndex,
        history.schemaPosition(),
        history.catalog().hash(),
        List.copyOf(tables.values()));
  }
}
