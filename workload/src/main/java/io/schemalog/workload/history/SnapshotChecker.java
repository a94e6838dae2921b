package io.schemalog.workload.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A completed snapshot holds exactly the rows that the full stream gives at its position. */
final class SnapshotChecker {
  private record RowKey(String table, long id) {}

  private SnapshotChecker() {}

  static void check(
      History history,
      FinalState state,
      Dataset dataset,
      List<Table> writableTables,
      Measurements target) {
    Set<String> tableNames = writableTables.stream().map(Table::name).collect(Collectors.toSet());
    for (ReaderSession session : history.readerSessions) {
      session.snapshots.forEach((position, rows) -> {
        Map<RowKey, Long> expected = replayRevisions(state, dataset, writableTables, position);
        expected.keySet().removeIf(key -> !tableNames.contains(key.table));
        for (SeenEvent row : rows) {
          if (tableNames.contains(row.table())
              && !Objects.equals(
                  expected.remove(new RowKey(row.table(), row.id())), row.revision())) {
            target
                .getViolations()
                .add(
                    ViolationKind.WRONG_EVENT,
                    "the stream does not give this snapshot row: " + row);
          }
        }
        if (!expected.isEmpty()) {
          target
              .getViolations()
              .add(
                  ViolationKind.STREAM_GAP,
                  "the snapshot at " + position + " lacks " + expected.size() + " rows");
        }
        StreamChecker.checkDefinitions(
            state.getHistory(position.shard()), rows, target.getViolations());
        target.addToCounter("snapshots checked", 1);
      });
    }
  }

  private static Map<RowKey, Long> replayRevisions(
      FinalState state, Dataset dataset, List<Table> tables, LogPosition position) {
    Map<RowKey, Long> revisions = new HashMap<>();
    for (Table table : tables) {
      for (long id : dataset.getIds(position.shard(), 0, dataset.getRowCount(table.index()))) {
        revisions.put(new RowKey(table.name(), id), 0L);
      }
    }
    for (SeenEvent event : state.fullStream().getEvents(position.shard())) {
      if (event.position().index() > position.index()) {
        break;
      }
      if (event.operation() == ChangeEvent.Operation.DELETE) {
        revisions.remove(new RowKey(event.table(), event.id()));
      } else if (event.operation() != null) {
        revisions.put(new RowKey(event.table(), event.id()), event.revision());
      }
    }
    return revisions;
  }
}
