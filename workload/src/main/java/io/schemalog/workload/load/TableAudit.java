package io.schemalog.workload.load;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.client.ParallelTasks;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.TableBalance;
import java.util.List;

/** Measures how much some tables changed during a run, to compare with the acknowledged writes. */
final class TableAudit {
  private static final int SESSION_COUNT = 4;

  private record Totals(long revisionSum, long rowCount) {}

  private final IoThread loop;
  private final List<MysqlEndpoint> routers;
  private final List<Table> tables;
  private final Totals[] initialTotals;

  /** Reads the initial totals, so no generator may have started. */
  TableAudit(IoThread loop, List<MysqlEndpoint> routers, List<Table> tables) {
    this.loop = loop;
    this.routers = routers;
    this.tables = tables;
    this.initialTotals = readTotals();
  }

  /** Reads the final totals, so every generator must have finished. */
  void addBalances(Measurements target) {
    Totals[] finalTotals = readTotals();
    for (int index = 0; index < tables.size(); index++) {
      long revisionChange = finalTotals[index].revisionSum - initialTotals[index].revisionSum;
      long rowCountChange = finalTotals[index].rowCount - initialTotals[index].rowCount;
      target.addTableBalance(
          tables.get(index).name(),
          new TableBalance(0, 0, 0, 0, 1, revisionChange, rowCountChange));
    }
  }

  private Totals[] readTotals() {
    Totals[] totals = new Totals[tables.size()];
    ParallelTasks.runInParallel(
        SESSION_COUNT,
        sessionIndex -> {
          try (BlockingSession session =
              new BlockingSession(
                  loop, routers.get(sessionIndex % routers.size()), ClusterDirectory.DATABASE)) {
            for (int index = sessionIndex; index < totals.length; index += SESSION_COUNT) {
              List<String> row =
                  session
                      .executeIdempotent(
                          "SELECT SUM(revision), COUNT(*) FROM " + tables.get(index).name())
                      .getFirst();
              totals[index] = new Totals(Long.parseLong(row.get(0)), Long.parseLong(row.get(1)));
            }
          }
        });
    return totals;
  }
}
