package io.schemalog.workload.load;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.ParallelTasks;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.TableBalance;
import io.schemalog.workload.route.Route;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Measures how much some tables changed during a run, to compare with the acknowledged writes. */
final class TableAudit {
  private static final int MIN_SESSION_COUNT = 4;

  private record Totals(long revisionSum, long rowCount) {
    Totals add(Totals other) {
      return new Totals(revisionSum + other.revisionSum, rowCount + other.rowCount);
    }
  }

  private final IoThread loop;
  private final List<Route> routes;
  private final List<Table> tables;
  private final Totals[] initialTotals;

  /** Reads the initial totals, so no generator may have started. */
  TableAudit(IoThread loop, List<Route> routes, List<Table> tables) {
    this.loop = loop;
    this.routes = routes;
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
    AtomicReferenceArray<Totals> totals = new AtomicReferenceArray<>(tables.size());
    int sessionCount = Math.ceilDiv(MIN_SESSION_COUNT, routes.size());
    ParallelTasks.runInParallel(
        sessionCount * routes.size(),
        task -> {
          int sessionIndex = task % sessionCount;
          try (BlockingSession session = routes.get(task / sessionCount).openSession(loop, task)) {
            for (int index = sessionIndex; index < tables.size(); index += sessionCount) {
              List<String> row =
                  session
                      .executeIdempotent(
                          "SELECT SUM(revision), COUNT(*) FROM " + tables.get(index).name())
                      .getFirst();
              totals.accumulateAndGet(
                  index,
                  new Totals(Long.parseLong(row.get(0)), Long.parseLong(row.get(1))),
                  (sum, part) -> sum == null ? part : sum.add(part));
            }
          }
        });
    return IntStream.range(0, tables.size()).mapToObj(totals::get).toArray(Totals[]::new);
  }
}
