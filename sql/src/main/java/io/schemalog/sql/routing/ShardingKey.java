package io.schemalog.sql.routing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.identity.Lineages;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.catalog.value.ValueCoercion;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The sharding column of one definition of a table, and the shards of its values. */
public record ShardingKey(String table, Column column, ShardFunction function, int shardCount) {
  /** The end of a range that has none. */
  static final Object OPEN_END = new Object();

  private static final Pattern INTEGER_TEXT = Pattern.compile("-?\\d{1,20}");

  /** From here on, a DOUBLE equals several integers. */
  private static final double MIN_INEXACT_INTEGER = 0x1p53;

  private static final BigDecimal MIN_INTEGER = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_INTEGER = new BigDecimal(Long.toUnsignedString(-1));

  /**
   * Finds the rule's column by its identity, so that a rename does not change the placement.
   *
   * @throws SqlException 1235 unless exactly one column has had the name, had it first, and fits
   *     the function
   */
  public static ShardingKey find(
      String table, TableDefinition definition, PlacementRule.ByColumn rule, int shardCount) {
    List<Column> columns =
        definition.columns().stream().filter(column -> hasHadName(column, rule.column())).toList();
    if (columns.size() != 1) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The placement rule of table '%s' names the column '%s', but %s"
              .formatted(
                  table,
                  rule.column(),
                  columns.isEmpty()
                      ? "no column has had that name"
                      : "the columns %s have all had that name"
                          .formatted(columns.stream().map(Column::name).toList())));
    }
    Column column = columns.getFirst();
    String firstName = Lineages.listNames(column).getFirst();
    if (!firstName.equalsIgnoreCase(rule.column())) {
      // The column by which the rows were placed may have been dropped.
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The placement rule of table '%s' names the column '%s', which was first named '%s'; if it places the rows, give that name in the rule"
              .formatted(table, rule.column(), firstName));
    }
    if (!rule.function().accepts(column.type())) {
      Collation collation = column.type().collation();
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The placement function %s does not fit '%s.%s', which is %s%s. Functions take integers; hash also takes text and bytes, if its rule has the collation by which the rows were placed, or 'binary'"
              .formatted(
                  rule.function().getName(),
                  table,
                  column.name(),
                  column.type().kind(),
                  collation == null ? "" : " in " + collation.name()));
    }
    return new ShardingKey(table, column, rule.function(), shardCount);
  }

  private static boolean hasHadName(Column column, String name) {
    return Lineages.listNames(column).stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Returns whether rows of two tables are on one shard if their keys compare as equal. */
  boolean isColocatedWith(ShardingKey other) {
    return function.equals(other.function) && getType().family() == other.getType().family();
  }

  /**
   * Returns the shard of the rows whose key MySQL finds equal to {@code value}, or {@link
   * ShardFunction#NO_SHARD} if they can be on several, or {@link ShardLookup#ABSENT}.
   *
   * @param isComparedExactly false if MySQL may compare an integer key as a DOUBLE
   */
  int findComparedShard(Object value, boolean isComparedExactly, ShardLookup lookup) {
    Object key = convertExactly(value);
    boolean equalsSeveralKeys =
        !isComparedExactly
            && key instanceof Number number
            && Math.abs(number.doubleValue()) >= MIN_INEXACT_INTEGER;
    return key == null || equalsSeveralKeys ? ShardFunction.NO_SHARD : computeShard(key, lookup);
  }

  /**
   * Adds to {@code shards} those of the keys from {@code low} to {@code high}. Only integers narrow
   * them, since MySQL may compare other values as a DOUBLE.
   */
  void addRangeShards(
      @Nullable Object low, @Nullable Object high, boolean isInclusive, BitSet shards) {
    if (getType().family() != Family.INTEGER || !isRangeEnd(low) || !isRangeEnd(high)) {
      shards.set(0, shardCount);
      return;
    }
    int margin = isInclusive ? 0 : 1;
    Long first = low instanceof Long number ? number + margin : null;
    Long last = high instanceof Long number ? number - margin : null;
    if (function instanceof ShardFunction.Range) {
      int firstShard = first == null ? 0 : findComparedShard(first, true, ShardLookup.UNREAD);
      int lastShard =
          last == null ? shardCount - 1 : findComparedShard(last, true, ShardLookup.UNREAD);
      shards.set(firstShard, Math.max(firstShard, lastShard + 1));
    } else if (function instanceof ShardFunction.Modulo
        && first != null
        && last != null
        && last - first < shardCount) {
      for (long key = first; key <= last; key++) {
        shards.set(findComparedShard(key, true, ShardLookup.UNREAD));
      }
    } else {
      shards.set(0, shardCount);
    }
  }

  /** MySQL can take a negative argument for a large value of an unsigned column. */
  private static boolean isRangeEnd(@Nullable Object value) {
    return OPEN_END.equals(value)
        || (value instanceof Long number && number >= 0 && number < Long.MAX_VALUE);
  }

  /**
   * Returns the shard of a row whose key is assigned {@code value}, in any {@code sql_mode}.
   *
   * @throws SqlException if MySQL could store another value, or the function gives no shard
   */
  int computeStoredShard(@Nullable Object value, ShardLookup lookup) {
    Object key = value == null ? null : convertExactly(value);
    if (column.autoIncrement() && (value == null || Long.valueOf(0).equals(key))) {
      throw createRefusal("MySQL would generate its value");
    }
    if (value != null && key == null) {
      throw createRefusal("MySQL would convert the value; pass one of the column's type");
    }
    Object stored = ValueCoercion.coerce(key, column);
    int shard = stored == null ? ShardFunction.NO_SHARD : computeShard(stored, lookup);
    if (shard < 0) {
      throw createRefusal(
          "the function %s gives no shard for %s"
              .formatted(function.getName(), stored == null ? "NULL" : stored));
    }
    return shard;
  }

  private int computeShard(Object key, ShardLookup lookup) {
    return function instanceof ShardFunction.Lookup table
        ? lookup.findShard(new ShardLookup.Key(table, key))
        : function.computeShard(key, getType(), shardCount);
  }

  SqlException createRefusal(String reason) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "Cannot place the row by its sharding column '%s.%s': %s"
            .formatted(table, column.name(), reason));
  }

  ColumnType getType() {
    return column.type();
  }

  /** Returns the one value of the column's family that equals {@code value}, if there is one. */
  private @Nullable Object convertExactly(Object value) {
    if (getType().family() == Family.INTEGER) {
      return convertToInteger(value);
    }
    if (getType().family() == Family.STRING) {
      // U+FFFD may stand for bytes that are invalid in the client's character set.
      return value instanceof String text && text.indexOf('\uFFFD') < 0 ? text : null;
    }
    if (value instanceof String text) {
      // The bytes of other characters depend on the connection's character set.
      return US_ASCII.newEncoder().canEncode(text) ? text.getBytes(US_ASCII) : null;
    }
    return value instanceof byte[] ? value : null;
  }

  private @Nullable Object convertToInteger(Object value) {
    return switch (value) {
      case Long _ -> value;
      case BigDecimal number
          when number.compareTo(MIN_INTEGER) >= 0
              && number.compareTo(MAX_INTEGER) <= 0
              && number.stripTrailingZeros().scale() <= 0 ->
          Values.fromInteger(number.toBigInteger());
      case Double number when Math.abs(number) < MIN_INEXACT_INTEGER && number % 1 == 0 ->
          number.longValue();
      case String text when INTEGER_TEXT.matcher(text).matches() -> convertText(text);
      default -> null;
    };
  }

  /** MySQL compares a string as an integer if the column can hold it, and else as a DOUBLE. */
  private @Nullable Object convertText(String digits) {
    BigInteger number = new BigInteger(digits);
    boolean fitsBigint =
        getType().unsigned()
            ? number.signum() >= 0 && number.bitLength() <= Long.SIZE
            : number.bitLength() < Long.SIZE;
    return fitsBigint ? Values.fromInteger(number) : null;
  }
}
