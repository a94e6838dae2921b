package io.schemalog.workload.faults;

import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.history.History;
import java.time.Duration;

/**
 * Changes a run's tables directly on MySQL, shard by shard, as a tool that knows no router does.
 */
final class DirectChanges {
  private final CheckedRun run;
  private final MysqlPrimaries primaries;
  private int statementCount;

  DirectChanges(CheckedRun run) {
    this.run = run;
    this.primaries = run.getPrimaries();
  }

  /** Moves a column across others of its type, in each changing table. */
  void moveColumn(int round, Duration duration) {
    String clause =
        "MODIFY balance BIGINT NOT NULL " + (round % 2 == 1 ? "FIRST" : "AFTER revision");
    for (Table table : run.getChangingTables()) {
      String firstColumnQuery =
          "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = '%s' AND ordinal_position = 1"
              .formatted(table.name());
      applyOnce(
          "ALTER TABLE " + table.name() + " " + clause,
          firstColumnQuery,
          duration.dividedBy(run.getChangingTables().size()));
    }
  }

  /** Exchanges {@code table} with its shadow, whose rows have another revision. */
  void swapWithShadow(Table table, Duration duration) {
    applyOnce(SchemaDriver.buildSwap(table), "SELECT MAX(revision) FROM " + table.name(), duration);
  }

  /** Exchanges the names of two columns of one type, which leaves the definition equal. */
  void swapColumnNames(Duration duration) {
    applyOnce(NameSwapProbe.SWAP_STATEMENT, NameSwapProbe.STATE_QUERY, duration);
  }

  /** {@code sql} changes the result of {@code stateQuery}, which settles an unknown outcome. */
  private void applyOnce(String sql, String stateQuery, Duration duration) {
    int shardCount = run.getDataset().getShardCount();
    for (int shard = 0; shard < shardCount; shard++) {
      String uniqueSql = sql + " /* direct " + ++statementCount + " */";
      primaries.getChangeLock(shard).lock();
      try {
        String state = primaries.runOnPrimary(shard, session -> session.queryValue(stateQuery));
        primaries.runOnPrimary(
            shard,
            session -> {
              if (session.queryValue(stateQuery).equals(state)) {
                session.execute(uniqueSql);
              }
              return state;
            });
      } finally {
        primaries.getChangeLock(shard).unlock();
      }
      run.getHistory()
          .addDirectChange(new History.Acknowledgement(shard, null, uniqueSql, System.nanoTime()));
      Futures.sleep(duration.dividedBy(shardCount));
    }
  }
}
