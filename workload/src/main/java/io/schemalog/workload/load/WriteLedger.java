package io.schemalog.workload.load;

import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.TableBalance;
import java.util.List;

/** Counts one thread's acknowledged and unknown writes for each table. */
final class WriteLedger {
  private final long[] minRevisionChanges;
  private final long[] maxRevisionChanges;
  private final long[] minRowCountChanges;
  private final long[] maxRowCountChanges;

  WriteLedger(int tableCount) {
    minRevisionChanges = new long[tableCount];
    maxRevisionChanges = new long[tableCount];
    minRowCountChanges = new long[tableCount];
    maxRowCountChanges = new long[tableCount];
  }

  void record(CompletedOperation operation) {
    if (!operation.kind().isWrite() || !operation.outcome().mayHaveTakenEffect()) {
      return;
    }
    int table = operation.tableIndex();
    int certainCount = operation.outcome() == RequestOutcome.SUCCEEDED ? 1 : 0;
    if (operation.kind().isIncrement()) {
      minRevisionChanges[table] += certainCount;
      maxRevisionChanges[table]++;
    } else if (operation.kind() == OperationKind.INSERT) {
      minRowCountChanges[table] += certainCount;
      maxRowCountChanges[table]++;
    } else {
      minRowCountChanges[table]--;
      maxRowCountChanges[table] -= certainCount;
    }
  }

  void addBalances(List<Table> tables, Measurements target) {
    for (Table table : tables) {
      int index = table.index();
      target.addTableBalance(
          table.name(),
          new TableBalance(
              minRevisionChanges[index],
              maxRevisionChanges[index],
              minRowCountChanges[index],
              maxRowCountChanges[index],
              0,
              0,
              0));
    }
  }
}
