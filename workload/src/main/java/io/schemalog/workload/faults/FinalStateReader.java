package io.schemalog.workload.faults;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.client.BlockingSession;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.history.FinalState;
import io.schemalog.workload.history.ReaderSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads what the cluster holds once the load and the faults have ended. */
final class FinalStateReader {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final CheckedRun run;
  private final ControlClient control;

  FinalStateReader(CheckedRun run) {
    this.run = run;
    this.control = run.getControl();
  }

  /** Returns the position that each shard's primary has applied, in shard order. */
  List<LogPosition> readPositions() {
    return IntStream.range(0, run.getDataset().getShardCount())
        .mapToObj(shard ->
            control.callLeader(
                shard, new ControlRequest.DescribeTables(List.of()), ControlResponse.Tables.class))
        .map(tables -> NodeName.serversOf(tables.position().shard()))
        .map(servers ->
            control.getStatuses(servers).values().stream()
                .map(ControlResponse.Status::appliedPosition)
                .max(Comparator.comparingLong(LogPosition::index))
                .orElseThrow())
        .toList();
  }

  FinalState readState(ReaderSession fullStream) {
    Map<NodeName, List<HistoryItem>> histories = new TreeMap<>();
    Map<Fingerprint, List<String>> columnNames = new HashMap<>();
    for (LogPosition end : readPositions()) {
      for (NodeName server : NodeName.serversOf(end.shard())) {
        waitUntilApplied(server, end);
        List<HistoryItem> items = new ArrayList<>();
        HistoryPages.forEachItem(control, end.shard(), server, null, items::add);
        histories.put(server, items);
      }
      for (HistoryItem item : requireNonNull(histories.get(NodeName.server(end.shard(), 0)))) {
        if (item.fingerprint() != null) {
          columnNames.computeIfAbsent(item.fingerprint(), _ -> readColumnNames(item));
        }
      }
    }
    return new FinalState(histories, columnNames, fullStream, readRevisions());
  }

  private void waitUntilApplied(NodeName server, LogPosition position) {
    Deadline deadline = Deadline.after(CATCH_UP_TIMEOUT);
    while (true) {
      ControlResponse.Status status = control.getStatuses(List.of(server)).get(server);
      if (status != null
          && status.role() != ServerRole.RECOVERING
          && status.appliedPosition().index() >= position.index()) {
        return;
      }
      if (status != null && status.applyDelayMillis() > 0) {
        control.call(server, new ControlRequest.SetApplyDelay(0));
      }
      if (deadline.hasPassed()) {
        throw new IllegalStateException(server + " did not reach " + position + ": " + status);
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private List<String> readColumnNames(HistoryItem item) {
    ControlRequest request = new ControlRequest.GetDefinition(item.table(), item.position());
    TableVersion version =
        control
            .callLeader(item.position().shard(), request, ControlResponse.Tables.class)
            .tables()
            .get(item.table());
    return requireNonNull(version).definition().columns().stream()
        .map(column -> column.visibleName())
        .toList();
  }

  /** A missing row has revision -1. */
  private long[] readRevisions() {
    Dataset dataset = run.getDataset();
    long[] revisions = new long[dataset.getTotalRowCount()];
    for (int shard = 0; shard < dataset.getShardCount(); shard++) {
      try (BlockingSession session = run.openSession(0, shard)) {
        for (Table table : dataset.getTables()) {
          Map<String, String> revisionsById =
              session.executeIdempotent("SELECT id, revision FROM " + table.name()).stream()
                  .collect(Collectors.toMap(List::getFirst, List::getLast));
          for (int rank = 0; rank < dataset.getRowCount(table.index()); rank++) {
            String revision =
                revisionsById.getOrDefault(Long.toString(dataset.getId(shard, rank)), "-1");
            revisions[dataset.getRowIndex(table.index(), shard, rank)] = Long.parseLong(revision);
          }
        }
      }
    }
    return revisions;
  }
}
