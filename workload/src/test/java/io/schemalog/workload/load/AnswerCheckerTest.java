package io.schemalog.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.client.TextRows;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;

final class AnswerCheckerTest {
  private static final Table TABLE = Table.ofIndex(3);
  private static final long ID = 17;

  private final Violations violations = new Violations();
  private final AnswerChecker checker =
      new AnswerChecker(new AtomicIntegerArray(1), 10, /* areReadsCommitted= */ true, violations);
  private final List<String> names =
      new ArrayList<>(TABLE.columns().stream().map(DatasetColumn::getName).toList());

  @Test
  void acceptsInsertedValuesInAnyColumnOrder() {
    List<String> values = listValues(TABLE, ID, 5);
    Collections.reverse(names);
    read(false, values.reversed());
    assertThat(violations.getSummaries()).isEmpty();
  }

  @Test
  void detectsEveryExchangeOfTwoValues() {
    for (int first = 0; first < names.size(); first++) {
      for (int second = 0; second < first; second++) {
        List<String> values = listValues(TABLE, ID, 0);
        Collections.swap(values, first, second);
        long previousCount = violations.getCount();
        read(false, values);
        assertThat(violations.getCount())
            .as("columns %d and %d", first, second)
            .isGreaterThan(previousCount);
      }
    }
  }

  @Test
  void detectsMissingColumn() {
    List<String> values = listValues(TABLE, ID, 0);
    names.removeLast();
    values.removeLast();
    read(false, values);
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.WRONG_COLUMN);
  }

  @Test
  void detectsRowOfAnotherTableWithEqualShape() {
    read(false, listValues(Table.ofIndex(303), ID, 0));
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.WRONG_COLUMN);
  }

  @Test
  void detectsUnrequestedRow() {
    read(false, listValues(TABLE, ID + 1, 0));
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.WRONG_ROW);
  }

  @Test
  void detectsPrimaryReadThatMissesAcknowledgedWrite() {
    checker.onIncrementAcknowledged(begin(OperationKind.UPDATE, false));
    read(true, listValues(TABLE, ID, 0));
    assertThat(violations.getSummaries()).isEmpty();
    read(false, listValues(TABLE, ID, 0));
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.STALE_READ);
  }

  @Test
  void detectsPrimaryReadBehindEarlierReplicaRead() {
    read(true, listValues(TABLE, ID, 4));
    read(false, listValues(TABLE, ID, 3));
    assertThat(violations.getSummaries()).containsOnlyKeys(ViolationKind.STALE_READ);
  }

  @Test
  void acceptsReadThatIsConcurrentWithWrite() {
    Operation read = begin(OperationKind.READ_ALL_COLUMNS, false);
    checker.onIncrementAcknowledged(begin(OperationKind.UPDATE, false));
    checker.checkRow(read, TextRows.createRow(names, listValues(TABLE, ID, 0)));
    assertThat(violations.getSummaries()).isEmpty();
  }

  private void read(boolean onReplica, List<String> values) {
    Operation operation = begin(OperationKind.READ_ALL_COLUMNS, onReplica);
    checker.checkRow(operation, TextRows.createRow(names, values));
    checker.checkRowCount(operation);
  }

  private Operation begin(OperationKind kind, boolean onReplica) {
    Operation operation = new Operation(kind, TABLE, 0, new long[] {ID}, new int[] {0}, onReplica);
    checker.beginAttempt(operation);
    return operation;
  }

  /** Takes the values from the INSERT statement, so that loader and checker are compared. */
  private static List<String> listValues(Table table, long id, long revision) {
    String sql = table.buildInsert(new long[] {id}, revision);
    String literals = sql.substring(sql.lastIndexOf('(') + 1, sql.length() - 1);
    return new ArrayList<>(List.of(literals.replace("'", "").split(",", -1)));
  }
}
