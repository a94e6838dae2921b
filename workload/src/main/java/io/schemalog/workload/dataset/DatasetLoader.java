package io.schemalog.workload.dataset;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.ParallelTasks;
import io.schemalog.client.StatementException;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.route.LoadTarget;
import io.schemalog.workload.route.Route;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates and fills the tables through shard-targeted sessions. Loading is idempotent, and
 * processes that load different shards need no coordination.
 */
public final class DatasetLoader {
  /** Holds one row on each completely loaded shard, with the dataset's parameters. */
  public static final String PARAMETER_TABLE = "bench_dataset";

  public static final String CREATE_PARAMETER_TABLE =
      "CREATE TABLE IF NOT EXISTS "
          + PARAMETER_TABLE
          + " (id BIGINT PRIMARY KEY, table_count INT NOT NULL, rows_per_shard INT NOT NULL)";

  private static final int ROWS_PER_INSERT = 100;
  private static final int DUPLICATE_KEY_ERROR = 1062;

  private final IoThread loop;
  private final LoadTarget target;
  private final Dataset dataset;
  private final AtomicLong loadedTableCount = new AtomicLong();

  public DatasetLoader(IoThread loop, LoadTarget target, Dataset dataset) {
    this.loop = loop;
    this.target = target;
    this.dataset = dataset;
  }

  /** Returns the dataset that was loaded into the cluster. */
  public static Dataset readDataset(IoThread loop, LoadTarget target, ClusterConfig config) {
    List<List<String>> rows =
        Futures.mapConcurrently(
                target.auditRoutes(),
                LoadTarget.MAX_CONCURRENT_LOGINS,
                route -> readParameters(loop, route))
            .stream()
            .flatMap(List::stream)
            .toList();
    if (rows.size() != config.shardCount() || Set.copyOf(rows).size() != 1) {
      throw new IllegalArgumentException(
          "%d of %d shards are loaded, with %d different datasets; run `schemalog bench prepare`"
              .formatted(rows.size(), config.shardCount(), Set.copyOf(rows).size()));
    }
    List<String> row = rows.getFirst();
    return Dataset.create(config, Integer.parseInt(row.get(0)), Integer.parseInt(row.get(1)));
  }

  private static List<List<String>> readParameters(IoThread loop, Route route) {
    try (BlockingSession session = route.openSession(loop, 0)) {
      return session
              .executeIdempotent("SHOW TABLES LIKE '" + PARAMETER_TABLE + "'")
              .contains(List.of(PARAMETER_TABLE))
          ? session.executeIdempotent("SELECT table_count, rows_per_shard FROM " + PARAMETER_TABLE)
          : List.of();
    }
  }

  /** Returns how many (table, shard) pairs are loaded. Thread-safe. */
  public long getLoadedTableCount() {
    return loadedTableCount.get();
  }

  /** Loads {@code shards} in parallel, each through {@code sessionsPerShard} sessions. */
  public void loadShards(List<Integer> shards, int sessionsPerShard) {
    ParallelTasks.runInParallel(
        shards.size(), index -> loadShard(shards.get(index), sessionsPerShard));
  }

  /** Inserts the shard's rows of {@code table} at {@code revision}, except those that exist. */
  public void insertRows(BlockingSession session, Table table, int shard, long revision) {
    int rowCount = dataset.getRowCount(table.index());
    for (int rank = 0; rank < rowCount; rank += ROWS_PER_INSERT) {
      long[] ids = dataset.getIds(shard, rank, Math.min(rowCount, rank + ROWS_PER_INSERT));
      insertIfAbsent(session, table.buildInsert(ids, revision));
    }
  }

  private void loadShard(int shard, int sessionCount) {
    try (BlockingSession session = openSession(shard, 0)) {
      Set<List<String>> existingTables = new HashSet<>(session.executeIdempotent("SHOW TABLES"));
      AtomicInteger nextTable = new AtomicInteger();
      ParallelTasks.runInParallel(
          sessionCount, index -> loadTables(shard, index, nextTable, existingTables));
      if (!existingTables.contains(List.of(PARAMETER_TABLE))) {
        session.executeIdempotent(CREATE_PARAMETER_TABLE);
      }
      insertIfAbsent(
          session,
          "INSERT INTO %s VALUES (%d, %d, %d)"
              .formatted(
                  PARAMETER_TABLE,
                  dataset.getId(shard, 0),
                  dataset.getTables().size(),
                  dataset.getRowsPerShard()));
    }
  }

  private void loadTables(
      int shard, int sessionIndex, AtomicInteger nextTable, Set<List<String>> existingTables) {
    List<Table> tables = dataset.getTables();
    try (BlockingSession session = openSession(shard, sessionIndex)) {
      for (int index; (index = nextTable.getAndIncrement()) < tables.size(); ) {
        Table table = tables.get(index);
        if (!existingTables.contains(List.of(table.name()))) {
          session.executeIdempotent(table.buildCreate());
        }
        insertRows(session, table, shard, 0);
        loadedTableCount.incrementAndGet();
      }
    }
  }

  private BlockingSession openSession(int shard, int sessionIndex) {
    return target.shardRoutes().get(shard).openSession(loop, shard + sessionIndex);
  }

  /**
   * An INSERT is atomic, so a duplicate key means that an earlier attempt inserted all its rows.
   */
  private static void insertIfAbsent(BlockingSession session, String sql) {
    try {
      session.executeIdempotent(sql);
    } catch (StatementException exception) {
      if (exception.getError().filter(error -> error.number() == DUPLICATE_KEY_ERROR).isEmpty()) {
        throw exception;
      }
    }
  }
}
