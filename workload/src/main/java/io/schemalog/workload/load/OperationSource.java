package io.schemalog.workload.load;

import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.dataset.ZipfDistribution;
import java.util.ArrayDeque;
import java.util.SplittableRandom;

/**
 * Draws requests and their Poisson arrival times. The shard is uniform, the table is Zipf, and the
 * row is Zipf within that table and shard. Owned by one generator thread.
 */
final class OperationSource {
  static final int MULTI_SHARD_KEY_COUNT = 4;

  private static final double REPLICA_SHARE_OF_READS = 1.0 / 3;
  private static final double INSERT_OR_DELETE_SHARE_OF_WRITES = 0.2;
  private static final int INSERTED_ROWS_KEPT = 16;
  private static final int HOT_ROW_COUNT = 4;
  private static final long BURST_PERIOD_SECONDS = 10;

  private final Dataset dataset;
  private final Workload workload;
  private final int firstTable;
  private final int tableCount;
  private final int writableTableCount;
  private final SplittableRandom random;
  private final ZipfDistribution zipf;
  private final double meanIntervalNanos;
  private final ArrayDeque<Operation> acknowledgedInserts = new ArrayDeque<>();
  // Not from the seed: a repeated run must not collide with the rows that an earlier one left.
  private long nextInsertedId = new SplittableRandom().nextLong(1L << 40, 1L << 62);

  OperationSource(Dataset dataset, LoadSettings settings, SplittableRandom random) {
    this.dataset = dataset;
    this.workload = settings.workload();
    this.firstTable = settings.tables().first();
    this.tableCount = settings.tables().countTables(dataset.getTables().size());
    this.writableTableCount =
        settings.tables().countTables(dataset.getTables().size() - settings.readOnlyTableCount());
    this.random = random;
    this.zipf = new ZipfDistribution(Math.max(dataset.getTables().size(), dataset.getRowCount(0)));
    this.meanIntervalNanos = 1e9 * settings.threadCount() / settings.requestsPerSecond();
  }

  /** Returns the time from the arrival at {@code elapsedNanos} to the next one. */
  long drawIntervalNanos(long elapsedNanos) {
    return (long) (random.nextExponential() * meanIntervalNanos / (isBurst(elapsedNanos) ? 2 : 1));
  }

  Operation drawOperation(long elapsedNanos) {
    if (workload == Workload.SCANS) {
      int shard = random.nextInt(dataset.getShardCount());
      return createPointOperation(
          OperationKind.SCAN,
          firstTable,
          shard,
          random.nextInt(dataset.getRowCount(firstTable)),
          false);
    } else if (workload == Workload.LOCKED_ROW) {
      return createPointOperation(
          OperationKind.TRANSACTION, firstTable, 0, dataset.getRowCount(firstTable) - 1, false);
    } else if (isBurst(elapsedNanos) && random.nextBoolean()) {
      OperationKind kind =
          random.nextBoolean() ? OperationKind.UPDATE : OperationKind.READ_ALL_COLUMNS;
      return createPointOperation(
          kind, firstTable, random.nextInt(HOT_ROW_COUNT) % dataset.getShardCount(), 0, false);
    }
    double point = random.nextDouble();
    if (point < workload.autocommitWriteShare) {
      return random.nextDouble() < INSERT_OR_DELETE_SHARE_OF_WRITES
          ? drawInsertOrDelete()
          : drawPointOperation(OperationKind.UPDATE);
    }
    point -= workload.autocommitWriteShare;
    if (point < workload.transactionShare) {
      return drawPointOperation(OperationKind.TRANSACTION);
    }
    if (point - workload.transactionShare < workload.multiShardReadShare) {
      return drawMultiShardRead();
    }
    return drawPointOperation(
        random.nextBoolean() ? OperationKind.READ_ALL_COLUMNS : OperationKind.READ_NAMED_COLUMNS);
  }

  /** Makes the row a candidate for deletion, which keeps the dataset's size constant. */
  void onInsertAcknowledged(Operation insert) {
    acknowledgedInserts.add(insert);
  }

  private boolean isBurst(long elapsedNanos) {
    return workload == Workload.HOT_ROWS
        && elapsedNanos / 1_000_000_000 % BURST_PERIOD_SECONDS == 1;
  }

  private Operation drawPointOperation(OperationKind kind) {
    int table = firstTable + zipf.sample(random, kind.isWrite() ? writableTableCount : tableCount);
    int shard = workload == Workload.HOT_SHARD ? 0 : random.nextInt(dataset.getShardCount());
    boolean onReplica =
        !kind.isWrite()
            && workload != Workload.POINT_SELECTS
            && random.nextDouble() < REPLICA_SHARE_OF_READS;
    return createPointOperation(
        kind, table, shard, zipf.sample(random, dataset.getRowCount(table)), onReplica);
  }

  private Operation createPointOperation(
      OperationKind kind, int table, int shard, int rank, boolean onReplica) {
    long[] ids = {dataset.getId(shard, rank)};
    int[] rowIndexes = {dataset.getRowIndex(table, shard, rank)};
    return new Operation(kind, dataset.getTables().get(table), shard, ids, rowIndexes, onReplica);
  }

  private Operation drawMultiShardRead() {
    int table = firstTable + zipf.sample(random, writableTableCount);
    int firstShard = random.nextInt(dataset.getShardCount());
    long[] ids = new long[Math.min(MULTI_SHARD_KEY_COUNT, dataset.getShardCount())];
    int[] rowIndexes = new int[ids.length];
    for (int key = 0; key < ids.length; key++) {
      int shard = (firstShard + key) % dataset.getShardCount();
      int rank = zipf.sample(random, dataset.getRowCount(table));
      ids[key] = dataset.getId(shard, rank);
      rowIndexes[key] = dataset.getRowIndex(table, shard, rank);
    }
    OperationKind kind =
        random.nextBoolean()
            ? OperationKind.MULTI_SHARD_READ_ALL_COLUMNS
            : OperationKind.MULTI_SHARD_READ_NAMED_COLUMNS;
    boolean onReplica = random.nextDouble() < REPLICA_SHARE_OF_READS;
    return new Operation(
        kind, dataset.getTables().get(table), firstShard, ids, rowIndexes, onReplica);
  }

  private Operation drawInsertOrDelete() {
    if (acknowledgedInserts.size() > INSERTED_ROWS_KEPT) {
      Operation insert = acknowledgedInserts.remove();
      return new Operation(
          OperationKind.DELETE, insert.table, insert.shard, insert.ids, insert.rowIndexes, false);
    }
    long id;
    do {
      id = nextInsertedId++;
    } while (workload == Workload.HOT_SHARD && dataset.findShard(id) != 0);
    Table table = dataset.getTables().get(firstTable + zipf.sample(random, writableTableCount));
    int[] rowIndexes = {Operation.NO_ROW_INDEX};
    return new Operation(
        OperationKind.INSERT, table, dataset.findShard(id), new long[] {id}, rowIndexes, false);
  }
}
