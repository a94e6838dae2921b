package io.schemalog.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOrigin;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.load.ClientSettings;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.LoadSettings;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.load.TableRange;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each test plants one fault in a correct history of one shard. Table 0 is altered at index 10,
 * which is acknowledged at second 10; table 1 never changes; table 2 is swapped with its shadow at
 * index 30, which is acknowledged at second 30.
 */
final class HistoryCheckerTest {
  private static final long SECOND = 1_000_000_000;
  private static final Dataset DATASET = new Dataset(1, 3, 3);
  private static final LoadSettings SETTINGS =
      new LoadSettings(
          Workload.MIXED, 1, 1, ClientSettings.createCapped(2), TableRange.ALL, 1, 1, 0, 1, 0);
  private static final String ALTERED = Table.ofIndex(0).name();
  private static final String SWAPPED = Table.ofIndex(2).name();
  private static final String SHADOW = SWAPPED + Table.SHADOW_SUFFIX;
  private static final Fingerprint OLD = new Fingerprint(0, 1);
  private static final Fingerprint NEW = new Fingerprint(0, 2);
  private static final Map<Fingerprint, List<String>> COLUMN_NAMES =
      Map.of(OLD, List.of("a", "b"), NEW, List.of("b", "a"));

  private final History history = new History();
  private final Map<NodeName, List<HistoryItem>> histories = new HashMap<>();
  private final long[] revisions = new long[DATASET.getTotalRowCount()];
  private final List<HistoryItem> items =
      List.of(
          new HistoryItem(at(1), 0, ALTERED, OLD, "CREATE TABLE", new ChangeOrigin(null, null)),
          new HistoryItem(
              at(2), 0, Table.ofIndex(1).name(), OLD, "CREATE TABLE", new ChangeOrigin(null, null)),
          new HistoryItem(at(3), 0, SWAPPED, OLD, "CREATE TABLE", new ChangeOrigin(null, null)),
          new HistoryItem(at(10), 0, ALTERED, NEW, "ALTER TABLE", new ChangeOrigin("r1", null)),
          new HistoryItem(at(20), 0, SHADOW, OLD, "CREATE TABLE", new ChangeOrigin("r2", null)),
          new HistoryItem(at(30), 0, SWAPPED, OLD, "RENAME TABLE", new ChangeOrigin("r3", null)),
          new HistoryItem(at(30), 0, SHADOW, OLD, "RENAME TABLE", new ChangeOrigin("r3", null)));
  private final List<SeenEvent> fullStream = new ArrayList<>();

  @BeforeEach
  void recordCorrectHistory() {
    NodeName.serversOf(0).forEach(server -> histories.put(server, items));
    items.forEach(item ->
        fullStream.add(
            new SeenEvent(item.position(), 0, item.table(), null, item.fingerprint(), 0, 0)));
    fullStream.add(3, createInsert(5, OLD));
    history.addAcknowledgement(new History.Acknowledgement(0, at(10), "r1", 10 * SECOND));
    history.addAcknowledgement(new History.Acknowledgement(0, at(30), "r3", 30 * SECOND));
    history.addShadowRevision("r2", 7);
    history.addReaderSession(createSession(3, fullStream.subList(3, 6)));
    addRead(0, false, 9, OLD, 0);
    addRead(0, false, 11, NEW, 0);
    addRead(2, false, 29, OLD, 0);
    addRead(2, false, 31, OLD, 7);
  }

  @Test
  void acceptsCorrectHistory() {
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsAcknowledgedChangeThatIsLost() {
    history.addAcknowledgement(
        new History.Acknowledgement(0, null, "ALTER TABLE lost", 40 * SECOND));
    assertThat(findViolations()).containsOnly(ViolationKind.FORKED_HISTORY);
  }

  @Test
  void detectsChangeAnnouncedBeforeCommit() {
    addViewSample(40, 31, true);
    assertThat(findViolations()).containsOnly(ViolationKind.FORKED_HISTORY);
  }

  @Test
  void detectsServersWithDifferentHistories() {
    histories.put(NodeName.server(0, 2), items.subList(0, 4));
    assertThat(findViolations()).containsOnly(ViolationKind.FORKED_HISTORY);
  }

  @Test
  void detectsOldColumnsAfterAcknowledgedChange() {
    addRead(0, false, 12, OLD, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_STRUCTURE);
  }

  @Test
  void detectsReplicaReadThatGoesBackThroughOneRouter() {
    addRead(0, true, 12, OLD, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_STRUCTURE);
  }

  @Test
  void detectsRowsFromBeforeSwapOfEqualShapes() {
    addRead(2, true, 32, OLD, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_STRUCTURE);
  }

  @Test
  void detectsRowDecodedWithCurrentDefinition() {
    history.addReaderSession(createSession(3, List.of(createInsert(5, NEW))));
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_EVENT);
  }

  @Test
  void detectsFullStreamWithOldDefinition() {
    fullStream.add(createInsert(35, OLD));
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_EVENT);
  }

  @Test
  void detectsEventSkippedOrRepeatedOnResume() {
    history.addReaderSession(createSession(3, fullStream.subList(4, 6)));
    history.addReaderSession(createSession(5, fullStream.subList(3, 6)));
    assertThat(check().getSummaries().get(ViolationKind.STREAM_GAP).count()).isEqualTo(2);
  }

  @Test
  void detectsSnapshotThatIsNotAtItsPosition() {
    addSnapshot(5);
    assertThat(findViolations()).isEmpty();
    addSnapshot(4);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_EVENT);
  }

  @Test
  void detectsUpdateMissingFromStream() {
    revisions[DATASET.getRowIndex(1, 0, 0)] = 1;
    assertThat(findViolations()).containsOnly(ViolationKind.STREAM_GAP);
  }

  @Test
  void detectsViewThatMovesBackward() {
    addViewSample(12, 10, true);
    addViewSample(13, 3, true);
    assertThat(findViolations()).containsOnly(ViolationKind.VIEW_REGRESSION);
  }

  @Test
  void detectsRestartedRouterWithOldView() {
    history.addFault(
        new Fault(FaultKind.KILL_ROUTER, NodeName.router(0), 5 * SECOND, 12 * SECOND, 13 * SECOND));
    addViewSample(13, 3, true);
    assertThat(findViolations()).containsOnly(ViolationKind.VIEW_REGRESSION);
  }

  @Test
  void detectsStaleViewOnlyWhileConnected() {
    IntStream.range(9, 22).forEach(second -> addViewSample(second, 3, false));
    assertThat(findViolations()).isEmpty();
    IntStream.range(22, 34).forEach(second -> addViewSample(second, 3, true));
    assertThat(findViolations()).containsOnly(ViolationKind.STALE_VIEW);
  }

  @Test
  void detectsRefusedQueryOnUnchangedTable() {
    addUnchangedTableRead(10 * SECOND, SqlError.SCHEMA_MISMATCH.number());
    assertThat(findViolations()).containsOnly(ViolationKind.BLOCKED_QUERY);
  }

  @Test
  void detectsBlockedQueryUnlessFaultExplainsIt() {
    addUnchangedTableRead(12 * SECOND, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.BLOCKED_QUERY);
    history.addFault(
        new Fault(
            FaultKind.PAUSE_PRIMARY, NodeName.server(0, 0), 9 * SECOND, 11 * SECOND, 11 * SECOND));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsRouterThatLosesAShardInAZoneFaultUnlessItIsInThatZone() {
    for (long nanos = 42 * SECOND; nanos < 52 * SECOND; nanos += SECOND) {
      history.addOperation(
          new CompletedOperation(
              OperationKind.UPDATE,
              1,
              0,
              DATASET.getRowIndex(1, 0, 0),
              false,
              0,
              nanos,
              nanos,
              nanos + 1,
              RequestOutcome.FAILED,
              0,
              0,
              SqlError.NO_PRIMARY.number()));
    }
    Function<NodeName, Fault> createFault =
        node -> new Fault(FaultKind.ISOLATE_ZONE, node, 40 * SECOND, 60 * SECOND, 60 * SECOND);
    history.addFault(createFault.apply(NodeName.server(0, 0)));
    assertThat(findViolations()).containsOnly(ViolationKind.NO_PROGRESS);
    history.addFault(createFault.apply(NodeName.router(0)));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsBlockedQueryAlthoughOthersAreSlowToo() {
    history.addOperation(
        new CompletedOperation(
            OperationKind.READ_NAMED_COLUMNS,
            1,
            0,
            DATASET.getRowIndex(1, 0, 0),
            false,
            0,
            40 * SECOND,
            40 * SECOND,
            49 * SECOND,
            RequestOutcome.SUCCEEDED,
            0,
            0,
            0));
    addUnchangedTableRead(12 * SECOND, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.BLOCKED_QUERY);
  }

  private Set<ViolationKind> findViolations() {
    return check().getSummaries().keySet();
  }

  private Violations check() {
    Measurements measurements = new Measurements();
    FinalState state =
        new FinalState(histories, COLUMN_NAMES, createSession(0, fullStream), revisions);
    HistoryChecker.check(history, state, DATASET, SETTINGS, true, measurements);
    return measurements.getViolations();
  }

  private void addRead(
      int table, boolean onReplica, long second, Fingerprint shape, long revision) {
    long nanos = second * SECOND;
    long columnsHash = CompletedOperation.hashColumnNames(COLUMN_NAMES.get(shape));
    history.addOperation(
        new CompletedOperation(
            OperationKind.READ_ALL_COLUMNS,
            table,
            0,
            DATASET.getRowIndex(table, 0, 0),
            onReplica,
            0,
            nanos,
            nanos,
            nanos + 1,
            RequestOutcome.SUCCEEDED,
            revision,
            columnsHash,
            0));
  }

  private void addUnchangedTableRead(long completedNanos, int errorNumber) {
    history.addOperation(
        new CompletedOperation(
            OperationKind.READ_NAMED_COLUMNS,
            1,
            0,
            DATASET.getRowIndex(1, 0, 0),
            false,
            0,
            9 * SECOND,
            9 * SECOND,
            completedNanos,
            RequestOutcome.SUCCEEDED,
            0,
            0,
            errorNumber));
  }

  /** Adds a snapshot with the loaded rows and the row that is inserted at index 5. */
  private void addSnapshot(long index) {
    ReaderSession session = new ReaderSession("snapshot", Map.of());
    BiConsumer<String, Long> addRow =
        (table, id) ->
            session.addEvent(
                new SeenEvent(at(index), 0, table, ChangeEvent.Operation.SNAPSHOT, OLD, id, 0), 0);
    for (Table table : DATASET.getTables()) {
      Arrays.stream(DATASET.getIds(0, 0, DATASET.getRowCount(table.index())))
          .forEach(id -> addRow.accept(table.name(), id));
    }
    addRow.accept(ALTERED, 99L);
    session.completeSnapshot(at(index));
    history.addReaderSession(session);
  }

  private void addViewSample(long second, long index, boolean connected) {
    history.addViewSample(
        new ShardViewSample(
            0,
            0,
            1,
            index,
            "hash" + index,
            "shard0-a",
            connected,
            second * SECOND,
            second * SECOND + 1));
  }

  private static SeenEvent createInsert(long index, Fingerprint fingerprint) {
    return new SeenEvent(at(index), 0, ALTERED, ChangeEvent.Operation.INSERT, fingerprint, 99, 0);
  }

  private static ReaderSession createSession(long resumeIndex, List<SeenEvent> events) {
    ReaderSession session = new ReaderSession("reader", Map.of(0, resumeIndex));
    events.forEach(event -> session.addEvent(event, 100 * SECOND));
    return session;
  }

  private static LogPosition at(long index) {
    return new LogPosition(0, 1, index);
  }
}
