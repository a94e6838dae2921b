package io.schemalog.catalog.placement;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.catalog.row.ShardHash;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps the value of a sharding column to a shard. */
public sealed interface ShardFunction {
  int NO_SHARD = -1;

  /** Returns the function's name in a placement rule. */
  String getName();

  /** Returns whether the function applies to a column of {@code type}. */
  default boolean accepts(ColumnType type) {
    return type.family() == Family.INTEGER;
  }

  /**
   * Returns the shard of {@code value}, or {@link #NO_SHARD} if the function defines none.
   *
   * @param value in the representation of {@code type}, which the function {@link #accepts}
   */
  int computeShard(Object value, ColumnType type, int shardCount);

  /** The remainder by the shard count. Languages disagree on it for a negative value. */
  record Modulo() implements ShardFunction {
    @Override
    public String getName() {
      return "modulo";
    }

    @Override
    public int computeShard(Object value, ColumnType type, int shardCount) {
      return value instanceof Long number && number < 0
          ? NO_SHARD
          : (int) Long.remainderUnsigned(((Number) value).longValue(), shardCount);
    }
  }

  /** Shard i has the values below {@code bounds[i]} that no earlier shard has. */
  record Range(List<BigDecimal> bounds) implements ShardFunction {
    @Override
    public String getName() {
      return "range";
    }

    @Override
    public int computeShard(Object value, ColumnType type, int shardCount) {
      int index =
          Collections.binarySearch(
              bounds,
              value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value);
      return index >= 0 ? index + 1 : -index - 1;
    }
  }

  /** The shard's number is {@code width} bits of the value, above its lowest {@code shift} bits. */
  record Bits(int shift, int width) implements ShardFunction {
    @Override
    public String getName() {
      return "bits";
    }

    @Override
    public int computeShard(Object value, ColumnType type, int shardCount) {
      long shard = (((Number) value).longValue() >>> shift) & ((1L << width) - 1);
      return shard < shardCount ? (int) shard : NO_SHARD;
    }
  }

  /**
   * The shard is in the row of {@code table} that has the value, so only MySQL can give it.
   *
   * @param versionColumn starts at 0, and counts the key's moves
   * @param moveTable has one row, which counts the started and the finished moves of all keys
   */
  record Lookup(
      String table, String keyColumn, String shardColumn, String versionColumn, String moveTable)
      implements ShardFunction {
    @Override
    public String getName() {
      return "lookup";
    }

    @Override
    public int computeShard(Object value, ColumnType type, int shardCount) {
      return NO_SHARD;
    }
  }

  /**
   * The function of the stand-in servers, which is equal for values that compare as equal. It gives
   * other shards under another type, so the rule states the one by which the rows were placed.
   *
   * @param collation that of a text column, {@code binary} for bytes, or null for an integer
   */
  record Hash(@Nullable Collation collation) implements ShardFunction {
    @Override
    public String getName() {
      return "hash";
    }

    @Override
    public boolean accepts(ColumnType type) {
      return switch (type.family()) {
        case INTEGER -> collation == null;
        case BYTES -> Collation.BINARY.equals(collation);
        case STRING -> collation != null && collation.equals(type.collation());
        default -> false;
      };
    }

    @Override
    public int computeShard(Object value, ColumnType type, int shardCount) {
      return ShardHash.computeShard(value, type, shardCount);
    }
  }
}
