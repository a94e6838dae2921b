package io.schemalog.sql.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.routing.WriteBinder.StoredKey;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one statement says about its rows' shards, under one definition of each table. Immutable.
 *
 * <p>Each table use begins with all shards, and its bounds remove those whose rows cannot affect
 * the result. A bound by another use's key takes the shards that remain for that use.
 */
public final class RoutingPlan {
  private final List<TableUse> uses;
  private final List<StoredKey> storedKeys;
  private final boolean writesReferenceTable;
  private final int shardCount;

  private RoutingPlan(
      DmlStatement statement, List<TableUse> uses, List<StoredKey> storedKeys, int shardCount) {
    this.uses = List.copyOf(uses);
    this.storedKeys = List.copyOf(storedKeys);
    this.shardCount = shardCount;
    this.writesReferenceTable =
        statement.isWrite()
            && uses.stream()
                .anyMatch(use -> use.isWritten && use.rule instanceof PlacementRule.Reference);
  }

  /**
   * Analyses {@code statement}.
   *
   * @param definitions returns a table's definition, or null if it does not exist
   * @throws SqlException 1146 for an unknown table; 1235 for a table outside {@code database} or
   *     without a usable rule, and for a write whose sharding values are not evident
   */
  public static RoutingPlan create(
      DmlStatement statement,
      String database,
      Placement placement,
      Function<String, @Nullable TableDefinition> definitions) {
    QueryBinder binder = new QueryBinder(database, placement, definitions);
    WriteBinder writes = new WriteBinder(binder, statement);
    writes.bindStatement();
    return new RoutingPlan(statement, binder.uses, writes.storedKeys, placement.shardCount());
  }

  /**
   * Returns where the statement runs with {@code arguments}, one for each parameter.
   *
   * @param arguments null, {@code Long}, {@code BigDecimal}, {@code Double}, {@code String} and
   *     {@code byte[]} can select a shard, and an object of any other class selects none
   * @throws SqlException if a write would store a row on a shard where it does not belong
   */
  public Destination findDestination(@Nullable Object[] arguments) {
    return findDestination(arguments, ShardLookup.UNREAD);
  }

  /** Does the same with the entries of {@code lookup}. */
  public Destination findDestination(@Nullable Object[] arguments, ShardLookup lookup) {
    BitSet[] shardsByUse = confineUses(arguments, lookup);
    BitSet shards = new BitSet();
    for (StoredKey stored : storedKeys) {
      if (stored.isNewRow()) {
        shards.set(computeShard(stored, arguments, lookup));
      }
    }
    boolean insertsIntoManyShards = shards.cardinality() > 1;
    for (BitSet useShards : shardsByUse) {
      shards.or(useShards);
    }
    if (writesReferenceTable) {
      shards.set(0, shardCount);
    }
    String keyChange = addAssignedShards(shards, arguments, lookup);
    return switch (shards.cardinality()) {
      case 0 -> new Destination.AnyShard();
      case 1 -> new Destination.OneShard(shards.nextSetBit(0));
      default ->
          new Destination.ManyShards(
              shards.stream().boxed().toList(),
              keyChange != null
                  ? keyChange
                  : insertsIntoManyShards
                      ? "its rows belong on different shards"
                      : describeSpread(shardsByUse));
    };
  }

  /** Returns the keys whose entries {@link #findDestination} needs. */
  public Set<ShardLookup.Key> listLookupKeys(@Nullable Object[] arguments) {
    Set<ShardLookup.Key> keys = new HashSet<>();
    ShardLookup collector =
        key -> {
          keys.add(key);
          return 0;
        };
    var _ = confineUses(arguments, collector);
    storedKeys.forEach(stored -> computeShard(stored, arguments, collector));
    return keys;
  }

  /** Returns the shard of each inserted row whose sharding value is a constant, in their order. */
  public List<Integer> listRowShards(@Nullable Object[] arguments, ShardLookup lookup) {
    return storedKeys.stream()
        .filter(StoredKey::isNewRow)
        .map(stored -> computeShard(stored, arguments, lookup))
        .toList();
  }

  /**
   * Returns the distinct shards of the values that it assigns to existing rows' sharding columns.
   */
  public List<Integer> listAssignedShards(@Nullable Object[] arguments, ShardLookup lookup) {
    return storedKeys.stream()
        .filter(stored -> !stored.isNewRow())
        .map(stored -> computeShard(stored, arguments, lookup))
        .distinct()
        .toList();
  }

  public boolean writesReferenceTable() {
    return writesReferenceTable;
  }

  /** Returns the table of each use that is not one of a reference table. */
  public List<String> listPlacedTables() {
    return uses.stream()
        .filter(use -> !(use.rule instanceof PlacementRule.Reference))
        .map(use -> use.table)
        .toList();
  }

  private BitSet[] confineUses(@Nullable Object[] arguments, ShardLookup lookup) {
    BitSet[] shardsByUse = new BitSet[uses.size()];
    for (TableUse use : uses) {
      BitSet shards = new BitSet(shardCount);
      switch (use.rule) {
        case PlacementRule.Reference _ -> {}
        case PlacementRule.OnShard(int shard) -> shards.set(shard);
        case PlacementRule.ByColumn _ -> shards.set(0, shardCount);
      }
      shardsByUse[use.index] = shards;
    }
    for (boolean isNarrowed = true; isNarrowed; ) {
      isNarrowed = false;
      for (TableUse use : uses) {
        BitSet shards = shardsByUse[use.index];
        int previousCount = shards.cardinality();
        for (KeyBound bound : use.bounds) {
          shards.and(evaluateBound(bound, use, shardsByUse, arguments, lookup));
        }
        isNarrowed |= uses.size() > 1 && shards.cardinality() < previousCount;
      }
    }
    return shardsByUse;
  }

  private BitSet evaluateBound(
      KeyBound bound,
      TableUse use,
      BitSet[] shardsByUse,
      @Nullable Object[] arguments,
      ShardLookup lookup) {
    BitSet shards = new BitSet(shardCount);
    switch (bound) {
      case KeyBound.KeyOf(TableUse source) -> shards.or(shardsByUse[source.index]);
      case KeyBound.Constant(Expression constant) ->
          addComparedShards(use, getValue(constant, arguments), true, lookup, shards);
      case KeyBound.Listed(List<Expression> constants) -> {
        boolean areExact =
            constants.stream()
                .map(constant -> getValue(constant, arguments))
                .noneMatch(value -> value instanceof String || value instanceof Double);
        for (Expression constant : constants) {
          addComparedShards(use, getValue(constant, arguments), areExact, lookup, shards);
        }
      }
      case KeyBound.Between(var low, var high, boolean isInclusive) ->
          requireNonNull(use.key)
              .addRangeShards(
                  low == null ? ShardingKey.OPEN_END : getValue(low, arguments),
                  high == null ? ShardingKey.OPEN_END : getValue(high, arguments),
                  isInclusive,
                  shards);
      case KeyBound.AllOf(List<KeyBound> parts) -> {
        shards.set(0, shardCount);
        parts.forEach(part -> shards.and(evaluateBound(part, use, shardsByUse, arguments, lookup)));
      }
      case KeyBound.AnyOf(List<KeyBound> parts) ->
          parts.forEach(
              part -> shards.or(evaluateBound(part, use, shardsByUse, arguments, lookup)));
    }
    return shards;
  }

  private void addComparedShards(
      TableUse use,
      @Nullable Object value,
      boolean isComparedExactly,
      ShardLookup lookup,
      BitSet shards) {
    if (value != null) {
      int shard = requireNonNull(use.key).findComparedShard(value, isComparedExactly, lookup);
      if (shard != ShardLookup.ABSENT) {
        shards.set(Math.max(shard, 0), shard == ShardFunction.NO_SHARD ? shardCount : shard + 1);
      }
    }
  }

  /** Returns why the statement spans shards, if it assigns a sharding column. */
  private @Nullable String addAssignedShards(
      BitSet shards, @Nullable Object[] arguments, ShardLookup lookup) {
    ShardingKey assigned = null;
    for (StoredKey stored : storedKeys) {
      if (!stored.isNewRow()) {
        shards.set(computeShard(stored, arguments, lookup));
        assigned = stored.key();
      }
    }
    return assigned == null || shards.cardinality() == 1
        ? null
        : "assigning the sharding column '%s.%s' could move rows to another shard"
            .formatted(assigned.table(), assigned.column().name());
  }

  private String describeSpread(BitSet[] shardsByUse) {
    if (writesReferenceTable) {
      return "it changes a reference table, which every shard has";
    }
    for (TableUse use : uses) {
      if (use.key != null && shardsByUse[use.index].cardinality() > 1) {
        return "no equality on the sharding column '%s.%s' confines that table to one shard"
            .formatted(use.table, use.key.column().name());
      }
    }
    return "its tables' rows are on different shards";
  }

  private static int computeShard(
      StoredKey stored, @Nullable Object[] arguments, ShardLookup lookup) {
    return stored.key().computeStoredShard(getValue(stored.value(), arguments), lookup);
  }

  private static @Nullable Object getValue(Expression constant, @Nullable Object[] arguments) {
    return constant instanceof Expression.Parameter(int index)
        ? arguments[index]
        : ((Expression.Literal) constant).value();
  }
}
