package io.schemalog.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOrigin;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.OperationKind;
import io.schemalog.workload.load.RequestOutcome;
import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The checks that differ on MySQL, on one shard. Table 0 gets a direct change at index 10, which
 * MySQL acknowledges at second 10. Its first row has one acknowledged increment, from second 4 to
 * 8.
 */
final class MysqlHistoryTest {
  private static final long SECOND = 1_000_000_000;
  private static final Dataset DATASET = new Dataset(1, 1, 1);
  private static final String TABLE = Table.ofIndex(0).name();
  private static final Fingerprint OLD = new Fingerprint(0, 1);
  private static final Fingerprint NEW = new Fingerprint(0, 2);
  private static final Map<Fingerprint, List<String>> COLUMN_NAMES =
      Map.of(OLD, List.of("a", "b"), NEW, List.of("b", "a"));
  private static final List<HistoryItem> ITEMS =
      List.of(
          new HistoryItem(
              new LogPosition(0, 1, 1),
              0,
              TABLE,
              OLD,
              "CREATE TABLE",
              new ChangeOrigin(null, "u:1")),
          new HistoryItem(
              new LogPosition(0, 1, 10),
              0,
              TABLE,
              NEW,
              "ALTER TABLE",
              new ChangeOrigin(null, "u:5")));

  private final History history = new History(/* isMysql= */ true);

  @BeforeEach
  void recordCorrectHistory() {
    history.addDirectChange(new History.Acknowledgement(0, null, "ALTER TABLE", 10 * SECOND));
    addOperation(OperationKind.UPDATE, false, 4, 8, RequestOutcome.SUCCEEDED, OLD, 0);
    addRead(false, 11, NEW, 1);
  }

  @Test
  void detectsOldColumnsOnThePrimaryAfterADirectChange() {
    assertThat(findViolations()).isEmpty();
    addRead(false, 10, OLD, 1);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_STRUCTURE);
  }

  @Test
  void detectsOldColumnsOnAReplicaOnceTheViewHasMoved() {
    addRead(true, 12, OLD, 0);
    assertThat(findViolations()).isEmpty();
    history.addViewSample(
        new ShardViewSample(0, 0, 1, 10, "hash", "shard0-a", true, 13 * SECOND, 13 * SECOND));
    addRead(true, 14, OLD, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.WRONG_STRUCTURE);
  }

  @Test
  void detectsDirectChangeThatTheHistoryLacks() {
    history.addDirectChange(new History.Acknowledgement(0, null, "ALTER TABLE lost", 20 * SECOND));
    assertThat(findViolations()).containsOnly(ViolationKind.FORKED_HISTORY);
  }

  @Test
  void replicaMayLeadThePrimaryButNotTheWrite() {
    addRead(true, 5, OLD, 1);
    addRead(false, 6, OLD, 0);
    assertThat(findViolations()).isEmpty();
    addRead(true, 3, OLD, 1);
    assertThat(findViolations()).containsOnly(ViolationKind.NOT_LINEARIZABLE);
  }

  @Test
  void lostWriteMayBeReadOnlyUntilThePromotion() {
    addOperation(OperationKind.UPDATE, false, 21, 22, RequestOutcome.UNKNOWN, NEW, 0);
    addRead(false, 22, NEW, 2);
    assertThat(findViolations()).containsOnly(ViolationKind.NOT_LINEARIZABLE);
    addLossyFailover();
    assertThat(findViolations()).isEmpty();
    addRead(false, 26, NEW, 2);
    assertThat(findViolations()).containsOnly(ViolationKind.NOT_LINEARIZABLE);
  }

  @Test
  void lossyFailoverExcusesNoStaleRead() {
    addLossyFailover();
    addRead(false, 22, NEW, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.NOT_LINEARIZABLE);
  }

  @Test
  void lossyFailoverExcusesNoLostAcknowledgedWrite() {
    addLossyFailover();
    addOperation(OperationKind.UPDATE, false, 21, 22, RequestOutcome.SUCCEEDED, NEW, 0);
    assertThat(findViolations()).containsOnly(ViolationKind.NOT_LINEARIZABLE);
  }

  @Test
  void historyMustHaveTheChangesOfTheBinaryLogInOrder() {
    assertThat(countForks("u:1 CREATE TABLE t", "u:3 DROP TABLE IF EXISTS x", "u:5 ALTER TABLE t"))
        .isZero();
    assertThat(countForks("u:1 CREATE TABLE t")).isOne();
    assertThat(countForks("u:5 ALTER TABLE t", "u:1 CREATE TABLE t")).isOne();
    assertThat(countForks("u:1 CREATE TABLE t", "u:5 ALTER TABLE t", "u:6 RENAME TABLE t TO x"))
        .isOne();
  }

  /** Each of {@code lines} is a GTID of three characters and its statement. */
  private static long countForks(String... lines) {
    SequencedMap<String, String> statements = new LinkedHashMap<>();
    Stream.of(lines).forEach(line -> statements.put(line.substring(0, 3), line.substring(4)));
    Measurements measurements = new Measurements();
    BinaryLogChecker.check(ITEMS, statements, measurements);
    return measurements.getViolations().getCount();
  }

  private Set<ViolationKind> findViolations() {
    FinalState state =
        new FinalState(
            NodeName.serversOf(0).stream().collect(Collectors.toMap(server -> server, _ -> ITEMS)),
            COLUMN_NAMES,
            new ReaderSession("reader", Map.of()),
            new long[] {1});
    Measurements measurements = new Measurements();
    new StructureChecker(
            history, state, DATASET, 0, SavedChangeChecker.check(history, state, 1, measurements))
        .check(measurements);
    LinearizabilityChecker.check(history, state, 1, measurements);
    return measurements.getViolations().getSummaries().keySet();
  }

  private void addLossyFailover() {
    history.addFault(
        new Fault(
            FaultKind.MYSQL_DEPOSE_PRIMARY,
            NodeName.server(0, 0),
            20 * SECOND,
            25 * SECOND,
            30 * SECOND));
  }

  private void addRead(boolean onReplica, long second, Fingerprint shape, long revision) {
    addOperation(
        OperationKind.READ_ALL_COLUMNS,
        onReplica,
        second,
        second,
        RequestOutcome.SUCCEEDED,
        shape,
        revision);
  }

  private void addOperation(
      OperationKind kind,
      boolean onReplica,
      long sentSecond,
      long completedSecond,
      RequestOutcome outcome,
      Fingerprint shape,
      long revision) {
    long sentNanos = sentSecond * SECOND;
    long columnsHash = CompletedOperation.hashColumnNames(COLUMN_NAMES.get(shape));
    history.addOperation(
        new CompletedOperation(
            kind,
            0,
            0,
            0,
            onReplica,
            0,
            sentNanos,
            sentNanos,
            completedSecond * SECOND + 1,
            outcome,
            revision,
            columnsHash,
            0));
  }
}
