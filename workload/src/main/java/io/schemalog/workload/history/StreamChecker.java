package io.schemalog.workload.history;

import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Guarantee 3: the full stream has exactly the history's changes, decodes each row with the
 * definition of its position and ends at the tables' content, and every reader, wherever it
 * resumed, delivered a contiguous part of it from exactly there.
 */
final class StreamChecker {
  private StreamChecker() {}

  static void check(
      History history,
      FinalState state,
      Dataset dataset,
      int readOnlyTableCount,
      Measurements target) {
    for (int shard = 0; shard < dataset.getShardCount(); shard++) {
      checkDefinitions(
          state.getHistory(shard), state.fullStream().getEvents(shard), target.getViolations());
      checkSchemaEvents(state, shard, target.getViolations());
      checkFinalRevisions(state, dataset, readOnlyTableCount, shard, target.getViolations());
      for (ReaderSession session : history.readerSessions) {
        checkSession(session, state.fullStream().getEvents(shard), shard, target.getViolations());
      }
    }
    SnapshotChecker.check(
        history,
        state,
        dataset,
        dataset.getTables().subList(0, dataset.getTables().size() - readOnlyTableCount),
        target);
    target.addToCounter("reader sessions checked", history.readerSessions.size());
  }

  /** Checks that each of one shard's {@code events} has the definition of its position. */
  static void checkDefinitions(
      List<HistoryItem> items, List<SeenEvent> events, Violations violations) {
    Map<String, NavigableMap<Long, HistoryItem>> itemsByTable = new HashMap<>();
    items.forEach(item ->
        itemsByTable
            .computeIfAbsent(item.table(), _ -> new TreeMap<>())
            .put(item.position().index(), item));
    for (SeenEvent event : events) {
      Map.Entry<Long, HistoryItem> inEffect =
          itemsByTable
              .getOrDefault(event.table(), new TreeMap<>())
              .floorEntry(event.position().index());
      if (inEffect == null
          || !Objects.equals(inEffect.getValue().fingerprint(), event.fingerprint())) {
        violations.add(
            ViolationKind.WRONG_EVENT, event + " does not have the definition of " + inEffect);
      }
    }
  }

  private static void checkSchemaEvents(FinalState state, int shard, Violations violations) {
    long startIndex = state.fullStream().resumeIndexes.getOrDefault(shard, 0L);
    Set<List<Object>> undelivered =
        state.getHistory(shard).stream()
            .filter(item -> item.position().index() > startIndex)
            .map(item -> List.<Object>of(item.position(), item.table()))
            .collect(Collectors.toCollection(HashSet::new));
    for (SeenEvent event : state.fullStream().getEvents(shard)) {
      if (event.operation() == null
          && !undelivered.remove(List.of(event.position(), event.table()))) {
        violations.add(ViolationKind.STREAM_GAP, "the full stream repeats or invents " + event);
      }
    }
    undelivered.forEach(change ->
        violations.add(ViolationKind.STREAM_GAP, "the full stream lacks the change " + change));
  }

  private static void checkFinalRevisions(
      FinalState state, Dataset dataset, int readOnlyTableCount, int shard, Violations violations) {
    Map<String, Map<Long, Long>> updateCounts =
        state.fullStream().getEvents(shard).stream()
            .filter(event -> event.operation() == ChangeEvent.Operation.UPDATE)
            .collect(
                Collectors.groupingBy(
                    SeenEvent::table, Collectors.groupingBy(SeenEvent::id, Collectors.counting())));
    for (Table table :
        dataset.getTables().subList(0, dataset.getTables().size() - readOnlyTableCount)) {
      for (int rank = 0; rank < dataset.getRowCount(table.index()); rank++) {
        long id = dataset.getId(shard, rank);
        long updateCount = updateCounts.getOrDefault(table.name(), Map.of()).getOrDefault(id, 0L);
        long revision = state.revisions()[dataset.getRowIndex(table.index(), shard, rank)];
        if (updateCount != revision) {
          violations.add(
              ViolationKind.STREAM_GAP,
              "row %d of %s has revision %d, but the stream has %d updates"
                  .formatted(id, table.name(), revision, updateCount));
        }
      }
    }
  }

  private static void checkSession(
      ReaderSession session, List<SeenEvent> fullStream, int shard, Violations violations) {
    Long resumeIndex = session.resumeIndexes.get(shard);
    if (resumeIndex == null) {
      return; // The reader ended during this shard's snapshot.
    }
    int offset =
        (int)
            fullStream.stream().takeWhile(event -> event.position().index() <= resumeIndex).count();
    for (SeenEvent event : session.getEvents(shard)) {
      SeenEvent expected = offset < fullStream.size() ? fullStream.get(offset++) : null;
      if (!event.equals(expected)) {
        boolean samePosition = expected != null && expected.position().equals(event.position());
        violations.add(
            samePosition ? ViolationKind.WRONG_EVENT : ViolationKind.STREAM_GAP,
            "%s, resumed after index %d, delivered %s instead of %s"
                .formatted(session.name, resumeIndex, event, expected));
        return;
      }
    }
  }
}
