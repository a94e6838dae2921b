package io.schemalog.server.execution;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.catalog.value.ValueText;
import org.jspecify.annotations.Nullable;

/** Which rows belong on this server's shard. */
record Placement(int shard, int shardCount) {
  /**
   * Returns the least value above the unsigned {@code highest} that hashes to this shard. No two
   * shards can generate the same value, and they need no coordination.
   */
  Object generateAutoIncrement(long highest, Column column) {
    ColumnType type = column.type();
    long maximum = -1L >>> (Long.SIZE - type.magnitudeBitCount());
    long candidate = highest;
    while (Long.compareUnsigned(candidate, maximum) < 0) {
      Object value = Values.fromUnsignedBits(++candidate);
      if (ShardHash.computeShard(value, type, shardCount) == shard) {
        return value;
      }
    }
    throw new SqlException(
        SqlError.AUTO_INCREMENT_EXHAUSTED,
        "No AUTO_INCREMENT value is left for column '" + column.name() + "' on shard " + shard);
  }

  /** Returns the shard that can generate the unsigned {@code value}. */
  int computeGeneratingShard(long value, Column column) {
    return ShardHash.computeShard(Values.fromUnsignedBits(value), column.type(), shardCount);
  }

  /**
   * Returns the error for the unsigned {@code value} of an AUTO_INCREMENT column that is not the
   * sharding column, if another shard generates that value. The row would not raise its counter.
   */
  @Nullable SqlException findForeignAutoIncrement(long value, Column column) {
    int homeShard = computeGeneratingShard(value, column);
    if (homeShard == shard) {
      return null;
    }
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "Shard %d could generate the explicit value %s again, because AUTO_INCREMENT column '%s' is not the first of the primary key; first run ALTER TABLE ... AUTO_INCREMENT = n on all shards, with n above every explicit value"
            .formatted(homeShard, Long.toUnsignedString(value), column.name()));
  }

  /** Returns the error for a row that belongs on another shard, or null if it belongs here. */
  @Nullable SqlException findMisplacement(byte[] row, TableDefinition definition) {
    int ordinal = definition.primaryKeyOrdinals().getFirst();
    Column column = definition.columns().get(ordinal);
    Object value = requireNonNull(new RowCursor().reset(row).seek(ordinal).getValue(column.type()));
    int homeShard = ShardHash.computeShard(value, column.type(), shardCount);
    if (homeShard == shard) {
      return null;
    }
    return new SqlException(
        SqlError.CROSS_SHARD_WRITE,
        "A row with %s = %s belongs on shard %d and cannot be written on shard %d"
            .formatted(column.name(), ValueText.format(value, column.type()), homeShard, shard));
  }
}
