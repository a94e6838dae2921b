package io.schemalog.workload.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Guarantee 1: whatever anyone was told or shown as saved is in the final history, once, and the
 * servers of a shard have one history.
 */
final class SavedChangeChecker {
  private SavedChangeChecker() {}

  /** Returns, for each shard, the schema index that was known to be saved at each time. */
  static List<IndexFloor> check(
      History history, FinalState state, int shardCount, Measurements target) {
    List<IndexFloor> floors = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      checkServersAgree(state, shard, target.getViolations());
      floors.add(checkObservations(history, state.getHistory(shard), shard, target));
    }
    return floors;
  }

  private static void checkServersAgree(FinalState state, int shard, Violations violations) {
    List<HistoryItem> items = state.getHistory(shard);
    for (NodeName server : NodeName.serversOf(shard)) {
      if (!items.equals(state.histories().get(server))) {
        violations.add(
            ViolationKind.FORKED_HISTORY,
            "the history of " + server + " differs from that of member a");
      }
    }
    Set<List<String>> rolloutSteps = new HashSet<>();
    for (HistoryItem item : items) {
      if (item.rolloutId() != null
          && !rolloutSteps.add(List.of(item.rolloutId(), item.ddl(), item.table()))) {
        violations.add(
            ViolationKind.FORKED_HISTORY, "a rollout's statement was saved twice: " + item);
      }
    }
  }

  private static IndexFloor checkObservations(
      History history, List<HistoryItem> items, int shard, Measurements target) {
    Violations violations = target.getViolations();
    Set<LogPosition> positions =
        items.stream().map(HistoryItem::position).collect(Collectors.toSet());
    target.addToCounter("saved changes checked", positions.size());
    IndexFloor floor = new IndexFloor();
    for (History.Acknowledgement acknowledgement : history.acknowledgements) {
      if (acknowledgement.shard() == shard) {
        findItem(items, acknowledgement)
            .ifPresentOrElse(
                item -> floor.addObservation(acknowledgement.nanos(), item.position().index()),
                () ->
                    violations.add(
                        ViolationKind.FORKED_HISTORY, "the history lacks " + acknowledgement));
      }
    }
    for (History.Acknowledgement change : history.directChanges) {
      if (change.shard() == shard && findItem(items, change).isEmpty()) {
        violations.add(ViolationKind.FORKED_HISTORY, "the history lacks the direct " + change);
      }
    }
    Map<Long, String> catalogHashes = new HashMap<>();
    for (ShardViewSample sample : history.viewSamples) {
      if (sample.shard() == shard && sample.schemaIndex() > 0) {
        floor.addObservation(sample.receivedNanos(), sample.schemaIndex());
        if (!positions.contains(
            new LogPosition(shard, sample.schemaTerm(), sample.schemaIndex()))) {
          violations.add(
              ViolationKind.FORKED_HISTORY, "the history lacks the position of " + sample);
        }
        if (!catalogHashes
            .computeIfAbsent(sample.schemaIndex(), _ -> sample.catalogHash())
            .equals(sample.catalogHash())) {
          violations.add(
              ViolationKind.FORKED_HISTORY,
              "another catalog was seen at the position of " + sample);
        }
      }
    }
    for (ReaderSession session : history.readerSessions) {
      session.schemaEventNanos.forEach((position, nanos) -> {
        if (position.shard() == shard) {
          floor.addObservation(nanos, position.index());
          if (!positions.contains(position)) {
            violations.add(
                ViolationKind.FORKED_HISTORY,
                "the history lacks the change at " + position + " that " + session.name + " read");
          }
        }
      });
    }
    return floor;
  }

  static Optional<HistoryItem> findItem(
      List<HistoryItem> items, History.Acknowledgement acknowledgement) {
    return items.stream().filter(item -> isAcknowledgedBy(item, acknowledgement)).findFirst();
  }

  private static boolean isAcknowledgedBy(
      HistoryItem item, History.Acknowledgement acknowledgement) {
    return acknowledgement.position() == null
        ? item.ddl().equals(acknowledgement.source())
        : item.position().equals(acknowledgement.position())
            && acknowledgement.source().equals(item.rolloutId());
  }
}
