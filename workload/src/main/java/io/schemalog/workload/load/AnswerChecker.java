package io.schemalog.workload.load;

import io.netty.util.collection.LongObjectHashMap;
import io.schemalog.client.ResultRow;
import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Checks each answer as it arrives. Owned by one generator thread; the committed revisions are
 * shared by the threads of a process.
 *
 * <p>A revision only grows, so any revision that was read anywhere, and one more than the floor of
 * an acknowledged increment, is a floor for every primary read sent later. That needs no clock and
 * no knowledge of other processes' writes. On MySQL only acknowledgements give floors: a replica
 * can show a write before its primary does, and a primary one that a failover then loses.
 */
final class AnswerChecker {
  private static final long NAMED_COLUMN_MASK =
      DatasetColumn.combineMasks(TableStatements.NAMED_COLUMNS);

  private final AtomicIntegerArray committedRevisions;
  private final int writableTableCount;
  private final boolean areReadsCommitted;
  private final Violations violations;
  private final LongObjectHashMap<DatasetColumn> columnsByNameHash = new LongObjectHashMap<>();
  private DatasetColumn[] columns = new DatasetColumn[0];

  AnswerChecker(
      AtomicIntegerArray committedRevisions,
      int writableTableCount,
      boolean areReadsCommitted,
      Violations violations) {
    this.areReadsCommitted = areReadsCommitted;
    this.committedRevisions = committedRevisions;
    this.writableTableCount = writableTableCount;
    this.violations = violations;
  }

  /** Must be called just before each attempt is sent. */
  void beginAttempt(Operation operation) {
    operation.returnedKeyMask = 0;
    for (int key = 0; key < operation.ids.length; key++) {
      operation.minRevisions[key] =
          isTracked(operation, key) ? committedRevisions.get(operation.rowIndexes[key]) : 0;
    }
  }

  void checkRow(Operation operation, ResultRow row) {
    if (!resolveColumns(operation, row)) {
      operation.returnedKeyMask = -1;
      violations.add(
          ViolationKind.WRONG_COLUMN, operation + " returned the wrong set of columns: " + row);
      return;
    }
    long id = row.getInteger(findColumn(DatasetColumn.ID));
    long revision = row.getInteger(findColumn(DatasetColumn.REVISION));
    int key = 0;
    while (key < operation.ids.length && operation.ids[key] != id) {
      key++;
    }
    if (key == operation.ids.length || (operation.returnedKeyMask & 1 << key) != 0) {
      violations.add(
          ViolationKind.WRONG_ROW, operation + " returned an unrequested or repeated row: " + row);
      return;
    }
    operation.returnedKeyMask |= 1 << key;
    operation.observedRevision = revision;
    for (int index = 0; index < row.getColumnCount(); index++) {
      if (revision < 0
          || readValue(row, index)
              != columns[index].computeValue(operation.table.index(), id, revision)) {
        violations.add(
            ViolationKind.WRONG_COLUMN,
            operation + " returned a wrong " + row.getName(index) + ": " + row);
        return;
      }
    }
    // A transaction's read is confirmed only by its commit.
    if (operation.kind != OperationKind.TRANSACTION) {
      checkRevision(operation, key, revision);
    }
  }

  /** Checks that a read returned all its rows. */
  void checkRowCount(Operation operation) {
    if (Integer.bitCount(operation.returnedKeyMask) < operation.ids.length) {
      violations.add(ViolationKind.WRONG_ROW, operation + " omitted a row");
    }
  }

  void checkAffectedRowCount(Operation operation, long affectedRowCount) {
    if (affectedRowCount != 1) {
      violations.add(
          ViolationKind.WRONG_ROW, operation + " affected " + affectedRowCount + " rows");
    }
  }

  void onIncrementAcknowledged(Operation operation) {
    long previousRevision = operation.minRevisions[0];
    if (operation.kind == OperationKind.TRANSACTION) {
      checkRevision(operation, 0, operation.observedRevision);
      previousRevision = operation.observedRevision;
    }
    raiseFloor(operation, 0, previousRevision + 1);
  }

  private void checkRevision(Operation operation, int key, long revision) {
    if (!operation.onReplica && revision < operation.minRevisions[key]) {
      violations.add(
          ViolationKind.STALE_READ,
          "%s read revision %d, but %d was committed before it was sent"
              .formatted(operation, revision, operation.minRevisions[key]));
    }
    if (areReadsCommitted && revision > operation.minRevisions[key]) {
      raiseFloor(operation, key, revision);
    }
  }

  private void raiseFloor(Operation operation, int key, long revision) {
    if (isTracked(operation, key)) {
      committedRevisions.accumulateAndGet(operation.rowIndexes[key], (int) revision, Math::max);
    }
  }

  private boolean isTracked(Operation operation, int key) {
    return operation.rowIndexes[key] != Operation.NO_ROW_INDEX
        && operation.table.index() < writableTableCount;
  }

  /** Fills {@link #columns} and returns whether the row has exactly the expected ones. */
  private boolean resolveColumns(Operation operation, ResultRow row) {
    if (columns.length < row.getColumnCount()) {
      columns = new DatasetColumn[row.getColumnCount()];
    }
    boolean allColumns = operation.kind.selectsAllColumns();
    long mask = 0;
    long columnsHash = 0;
    for (int index = 0; index < row.getColumnCount(); index++) {
      long nameHash = row.getNameHash(index);
      DatasetColumn column = columnsByNameHash.get(nameHash);
      if (column == null) {
        column = DatasetColumn.findByName(row.getName(index));
        if (column == null) {
          return false;
        }
        columnsByNameHash.put(nameHash, column);
      }
      if ((mask & column.getMask()) != 0 || (!allColumns && !isNamedColumn(index, column))) {
        return false;
      }
      mask |= column.getMask();
      columnsHash = CompletedOperation.appendNameHash(columnsHash, nameHash);
      columns[index] = column;
    }
    operation.observedColumnsHash = columnsHash;
    return mask == (allColumns ? operation.table.columnMask() : NAMED_COLUMN_MASK);
  }

  private static boolean isNamedColumn(int index, DatasetColumn column) {
    return index < TableStatements.NAMED_COLUMNS.size()
        && TableStatements.NAMED_COLUMNS.get(index).equals(column);
  }

  private int findColumn(DatasetColumn column) {
    int index = 0;
    while (!columns[index].equals(column)) {
      index++;
    }
    return index;
  }

  private long readValue(ResultRow row, int index) {
    return switch (columns[index].getType()) {
      case INT, BIGINT -> row.getInteger(index);
      case DECIMAL -> row.getHundredths(index);
      case VARCHAR -> row.getIntegerAfter(index, columns[index].getTextPrefix());
      case DATETIME -> row.getDateTimeDigits(index);
    };
  }
}
