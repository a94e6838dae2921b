package io.schemalog.workload.history;

import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Guarantee 2: each answer has a structure that its table really had, and not one that was already
 * superseded. For a primary read, a version is superseded once anyone has seen a later one; for a
 * replica read, once the same router has shown a later one.
 *
 * <p>A structure is the list of column names and, for a table that is swapped with its shadow, the
 * revision that all its rows carry. Structures recur, so a read is matched with the earliest
 * version that fits, which is the most lenient choice for later reads.
 *
 * <p>On MySQL, a primary has a change before it is saved, so only a router's view supersedes a
 * version for its replica reads.
 */
final class StructureChecker {
  private record Version(long index, long columnsHash, long revision) {}

  private record RouterShard(int routerIndex, int shard) {}

  private final History history;
  private final Dataset dataset;
  private final int writableTableCount;
  private final List<IndexFloor> savedFloors;
  private final List<List<HistoryItem>> histories;
  private final Map<RouterShard, IndexFloor> routerFloors = new HashMap<>();
  private final List<Map<String, NavigableMap<Long, Version>>> versionsByShard;

  /** Raises {@code savedFloors} by what the reads show. */
  StructureChecker(
      History history,
      FinalState state,
      Dataset dataset,
      int readOnlyTableCount,
      List<IndexFloor> savedFloors) {
    this.history = history;
    this.dataset = dataset;
    this.writableTableCount = dataset.getTables().size() - readOnlyTableCount;
    this.savedFloors = savedFloors;
    this.histories =
        IntStream.range(0, dataset.getShardCount()).mapToObj(state::getHistory).toList();
    this.versionsByShard =
        IntStream.range(0, dataset.getShardCount())
            .mapToObj(shard -> listVersions(state, shard))
            .toList();
  }

  void check(Measurements target) {
    for (ShardViewSample sample : history.viewSamples) {
      getRouterFloor(sample.routerIndex(), sample.shard())
          .addObservation(sample.receivedNanos(), sample.schemaIndex());
    }
    for (History.Acknowledgement change : history.directChanges) {
      SavedChangeChecker.findItem(histories.get(change.shard()), change)
          .ifPresent(item ->
              savedFloors
                  .get(change.shard())
                  .addObservation(change.nanos(), item.position().index()));
    }
    List<CompletedOperation> reads =
        history.operations.stream()
            .filter(this::showsStructure)
            .sorted(Comparator.comparingLong(CompletedOperation::sentNanos))
            .toList();
    reads.forEach(read -> checkRead(read, target.getViolations()));
    target.addToCounter("reads checked for their structure", reads.size());
  }

  private boolean showsStructure(CompletedOperation operation) {
    return operation.outcome() == RequestOutcome.SUCCEEDED
        && (operation.kind() == OperationKind.READ_ALL_COLUMNS
            || (operation.kind() == OperationKind.READ_NAMED_COLUMNS
                && operation.tableIndex() >= writableTableCount));
  }

  private void checkRead(CompletedOperation read, Violations violations) {
    IndexFloor savedFloor = savedFloors.get(read.shard());
    IndexFloor routerFloor = getRouterFloor(read.routerIndex(), read.shard());
    long floorIndex = (read.onReplica() ? routerFloor : savedFloor).getIndexAt(read.sentNanos());
    String table = dataset.getTables().get(read.tableIndex()).name();
    NavigableMap<Long, Version> versions =
        versionsByShard.get(read.shard()).getOrDefault(table, new TreeMap<>());
    for (Version version :
        versions
            .tailMap(Objects.requireNonNullElse(versions.floorKey(floorIndex), 0L), true)
            .values()) {
      if ((!read.kind().selectsAllColumns() || version.columnsHash == read.columnsHash())
          && (read.tableIndex() < writableTableCount || version.revision == read.revision())) {
        if (history.showsCommittedState(read)) {
          savedFloor.addObservation(read.completedNanos(), version.index);
        }
        if (!history.isMysql) {
          routerFloor.addObservation(read.completedNanos(), version.index);
        }
        return;
      }
    }
    violations.add(
        ViolationKind.WRONG_STRUCTURE,
        "no version of " + table + " in effect at or after index " + floorIndex + " fits " + read);
  }

  private IndexFloor getRouterFloor(int routerIndex, int shard) {
    return routerFloors.computeIfAbsent(new RouterShard(routerIndex, shard), _ -> new IndexFloor());
  }

  private Map<String, NavigableMap<Long, Version>> listVersions(FinalState state, int shard) {
    Map<String, NavigableMap<Long, Version>> versions = new HashMap<>();
    for (HistoryItem item : state.getHistory(shard)) {
      if (item.fingerprint() != null) {
        long index = item.position().index();
        long columnsHash =
            CompletedOperation.hashColumnNames(
                state.columnNames().getOrDefault(item.fingerprint(), List.of()));
        versions
            .computeIfAbsent(item.table(), _ -> new TreeMap<>())
            .put(index, new Version(index, columnsHash, findRevision(item, versions)));
      }
    }
    return versions;
  }

  /** The only RENAME TABLE of a run exchanges a table and its shadow. */
  private long findRevision(HistoryItem item, Map<String, NavigableMap<Long, Version>> versions) {
    if (item.ddl().startsWith("CREATE")) {
      return item.rolloutId() == null
          ? 0
          : history.shadowRevisionsByRolloutId.getOrDefault(item.rolloutId(), 0L);
    }
    String rowSource = item.table();
    if (item.ddl().startsWith("RENAME")) {
      rowSource =
          rowSource.endsWith(Table.SHADOW_SUFFIX)
              ? rowSource.replace(Table.SHADOW_SUFFIX, "")
              : rowSource + Table.SHADOW_SUFFIX;
    }
    Map.Entry<Long, Version> previous =
        versions.getOrDefault(rowSource, new TreeMap<>()).lowerEntry(item.position().index());
    return previous == null ? 0 : previous.getValue().revision;
  }
}
