package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.plan.ColumnValues;
import io.schemalog.plan.Parameters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The narrowest and the widest definition of a sharding column that is being widened. Each may pad,
 * trim or round an inserted value differently, and so hash it to a shard that has the other. A key
 * in its narrow form is the same under both.
 */
public record KeyWidening(TableDefinition narrow, TableDefinition wide) {
  /**
   * Returns null if the sharding column of {@code definition} has one type in {@code definitions}.
   */
  public static @Nullable KeyWidening find(
      TableDefinition definition, List<TableDefinition> definitions) {
    TableDefinition narrow = definition;
    TableDefinition wide = definition;
    for (TableDefinition other : definitions) {
      if (!other.equals(definition)
          && other.getShardingColumn().sharesNameWith(definition.getShardingColumn())) {
        narrow = isNarrower(other, narrow) ? other : narrow;
        wide = isNarrower(wide, other) ? other : wide;
      }
    }
    return narrow.equals(wide) ? null : new KeyWidening(narrow, wide);
  }

  /**
   * Returns {@code insert}, or a copy with the narrow form of each key whose shard depends on it.
   */
  public Query narrowKeys(Query insert) {
    BitSet ambiguousRows = ShardSelector.findAmbiguousRows(insert, narrow, wide);
    if (ambiguousRows.isEmpty() || !ShardSelector.routesAlike(insert.getShape(), narrow, wide)) {
      return insert;
    }
    Column key = narrow.getShardingColumn();
    int valueIndex = insert.findValueIndex(narrow.primaryKeyOrdinals().getFirst(), key);
    List<@Nullable Object[]> rows = new ArrayList<>(insert.getParameters().rows());
    long timestampMicros = insert.getParameters().timestampMicros();
    for (int index : ambiguousRows.stream().toArray()) {
      @Nullable Object[] row = rows.get(index).clone();
      if (valueIndex >= 0
          && valueIndex < row.length
          && !Parameters.DEFAULT.equals(row[valueIndex])) {
        row[valueIndex] = coerceIfValid(row[valueIndex], key);
        rows.set(index, row);
      } else if (key.defaultValue() instanceof ColumnDefault.CurrentTimestamp) {
        timestampMicros -=
            timestampMicros % (Values.MICROS_PER_SECOND / Math.powExact(10L, key.type().scale()));
      }
    }
    return insert.withRows(rows, timestampMicros);
  }

  private static @Nullable Object coerceIfValid(@Nullable Object value, Column column) {
    try {
      return ColumnValues.coerce(value, column);
    } catch (SqlException _) {
      return value;
    }
  }

  private static boolean isNarrower(TableDefinition first, TableDefinition second) {
    ColumnType firstType = first.getShardingColumn().type();
    ColumnType secondType = second.getShardingColumn().type();
    return !firstType.equals(secondType) && TypeConversion.preservesEncoding(firstType, secondType);
  }
}
