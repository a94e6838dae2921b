package io.schemalog.workload.dataset;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tables and keys of a benchmark. Every shard holds the same number of rows of a table: half of
 * a shard's rows are spread evenly over the tables, and half in proportion to their traffic. A row
 * is addressed by (table, shard, rank), so a workload chooses the skew over shards independently of
 * the skew over keys. Immutable.
 */
public final class Dataset {
  private static final ShardFunction STAND_IN_FUNCTION = new ShardFunction.Hash(null);
  private final int shardCount;
  private final ShardFunction function;
  private final int rowsPerShard;
  private final List<Table> tables;
  private final int[] firstRowOffsets;
  private final long[][] idsByShard;

  /** Creates a dataset that is placed as on stand-ins. */
  public Dataset(int shardCount, int tableCount, int rowsPerShard) {
    this(shardCount, STAND_IN_FUNCTION, tableCount, rowsPerShard);
  }

  /** Each table has at least one row on each shard, and {@code rowsPerShard} is approximate. */
  private Dataset(int shardCount, ShardFunction function, int tableCount, int rowsPerShard) {
    if (tableCount < 1 || rowsPerShard < tableCount || (long) shardCount * rowsPerShard > 1 << 30) {
      throw new IllegalArgumentException(
          "expected 1 <= tables <= rows per shard and at most 2^30 rows in all, got %d tables and %d rows on each of %d shards"
              .formatted(tableCount, rowsPerShard, shardCount));
    }
    this.shardCount = shardCount;
    this.function = function;
    this.rowsPerShard = rowsPerShard;
    this.tables = IntStream.range(0, tableCount).mapToObj(Table::ofIndex).toList();
    double totalWeight =
        IntStream.range(0, tableCount).mapToDouble(ZipfDistribution::getWeight).sum();
    firstRowOffsets = new int[tableCount + 1];
    for (int table = 0; table < tableCount; table++) {
      double share = (1.0 / tableCount + ZipfDistribution.getWeight(table) / totalWeight) / 2;
      firstRowOffsets[table + 1] =
          firstRowOffsets[table] + (int) Math.max(1, Math.round(share * rowsPerShard));
    }
    idsByShard = findLowestIds(getRowCount(0));
  }

  /** Creates a dataset whose rows are placed by the rules of {@code config}. */
  public static Dataset create(ClusterConfig config, int tableCount, int rowsPerShard) {
    MysqlSources mysql = config.findMysql();
    if (mysql == null || config.shardCount() == 1) {
      return new Dataset(config.shardCount(), tableCount, rowsPerShard);
    }
    PlacementRule rule = mysql.placement().findRule(DatasetLoader.PARAMETER_TABLE);
    if (rule instanceof PlacementRule.ByColumn(String column, ShardFunction function)
        && column.equals(DatasetColumn.ID.getName())
        && (function.equals(STAND_IN_FUNCTION) || function instanceof ShardFunction.Modulo)
        && IntStream.range(0, tableCount)
            .allMatch(
                index -> rule.equals(mysql.placement().findRule(Table.ofIndex(index).name())))) {
      return new Dataset(config.shardCount(), function, tableCount, rowsPerShard);
    }
    throw new IllegalArgumentException(
        "the benchmark's tables need one placement rule with 'column: id' and the function modulo or hash, such as {tables: [\"*\"], column: id, function: modulo}");
  }

  public int getShardCount() {
    return shardCount;
  }

  public int getRowsPerShard() {
    return rowsPerShard;
  }

  public List<Table> getTables() {
    return tables;
  }

  /** Returns how many rows of the table each shard holds. Table 0 has the most. */
  public int getRowCount(int tableIndex) {
    return firstRowOffsets[tableIndex + 1] - firstRowOffsets[tableIndex];
  }

  public int getTotalRowCount() {
    return firstRowOffsets[tables.size()] * shardCount;
  }

  public long getId(int shard, int rank) {
    return idsByShard[shard][rank];
  }

  /** Returns the keys of the ranks from {@code fromRank} up to, but excluding, {@code toRank}. */
  public long[] getIds(int shard, int fromRank, int toRank) {
    return Arrays.copyOfRange(idsByShard[shard], fromRank, toRank);
  }

  /** Returns a number below {@link #getTotalRowCount} that identifies the row. */
  public int getRowIndex(int tableIndex, int shard, int rank) {
    return (firstRowOffsets[tableIndex] + rank) * shardCount + shard;
  }

  public int findShard(long id) {
    return function.computeShard(id, ColumnType.BIGINT, shardCount);
  }

  private long[][] findLowestIds(int idCount) {
    long[][] ids = new long[shardCount][idCount];
    int[] foundCounts = new int[shardCount];
    long missingCount = (long) shardCount * idCount;
    for (long id = 1; missingCount > 0; id++) {
      int shard = findShard(id);
      if (foundCounts[shard] < idCount) {
        ids[shard][foundCounts[shard]++] = id;
        missingCount--;
      }
    }
    return ids;
  }
}
