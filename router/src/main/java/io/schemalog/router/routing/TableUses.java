package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.query.ColumnReferences;
import io.schemalog.sql.query.Query;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that a transaction, or one write, uses on several shards. A name must mean the
 * same table or column on all of them. Each server checks this within its own shard.
 */
public final class TableUses {
  private static final int SEVERAL_SHARDS = -1;

  private record TableUse(String table, TableDefinition definition) {}

  /** Each value is a shard, or {@link #SEVERAL_SHARDS}. */
  private final Map<TableUse, Integer> shardByUse = new HashMap<>();

  private final Map<String, Map<TableIdentity, BitSet>> shardsByIdentity = new HashMap<>();

  /**
   * Records that {@code query} runs on {@code definition}, or returns error 9001 if a name in it
   * means another table or column than was recorded for another shard.
   */
  public @Nullable SqlException recordUse(
      int shard, Query query, TableDefinition definition, TableStates states) {
    String table = query.getTableName();
    TableIdentity identity = states.findIdentity(shard, table);
    if (identity != null && !tryRecordIdentity(shard, table, identity)) {
      states.expireIdentity(shard, table);
      requireNonNull(shardsByIdentity.get(table))
          .values()
          .forEach(shards -> shards.stream().forEach(other -> states.expireIdentity(other, table)));
      return RoutingErrors.createTableSwapped(table);
    }
    for (Map.Entry<TableUse, Integer> use : shardByUse.entrySet()) {
      TableDefinition other = use.getKey().definition;
      if (use.getValue() == shard
          || !use.getKey().table.equals(table)
          || other.equals(definition)) {
        continue;
      }
      SqlException conflict = findConflict(table, query.getColumnReferences(), definition, other);
      if (conflict != null) {
        return conflict;
      }
    }
    shardByUse.merge(
        new TableUse(table, definition),
        shard,
        (recorded, added) -> recorded.equals(added) ? shard : SEVERAL_SHARDS);
    return null;
  }

  private boolean tryRecordIdentity(int shard, String table, TableIdentity identity) {
    Map<TableIdentity, BitSet> recorded =
        shardsByIdentity.computeIfAbsent(table, _ -> new HashMap<>());
    recorded.values().forEach(shards -> shards.clear(shard));
    recorded.values().removeIf(BitSet::isEmpty);
    if (recorded.keySet().stream().anyMatch(identity::conflictsWith)) {
      return false;
    }
    recorded.computeIfAbsent(identity, _ -> new BitSet()).set(shard);
    return true;
  }

  /** Returns error 9001 if one of {@code references} means another column in each definition. */
  public static @Nullable SqlException findConflict(
      String table, ColumnReferences references, TableDefinition first, TableDefinition second) {
    return findConflictingColumn(references, first, second)
        .or(() -> findConflictingColumn(references, second, first))
        .map(column ->
            new SqlException(
                SqlError.SCHEMA_MISMATCH,
                "The shards differ: '%s' of table '%s' is not the same column on all of them"
                    .formatted(column.name(), table)))
        .orElse(null);
  }

  /**
   * Returns a column that {@code references} has, and whose name {@code other} gives to another.
   */
  private static Optional<Column> findConflictingColumn(
      ColumnReferences references, TableDefinition definition, TableDefinition other) {
    return ColumnCorrespondence.between(definition, other).getConflicts().stream()
        .map(ColumnConflict::column)
        .filter(column ->
            references.includesAll() || references.names().stream().anyMatch(column::hasName))
        .filter(column -> other.columns().stream().anyMatch(column::sharesNameWith))
        .findFirst();
  }

  /**
   * Throws if one shard has exchanged the table that another has read. A cut-over is no exchange.
   */
  public static void requireNoSwap(String name, Set<TableIdentity> tables) {
    for (TableIdentity table : tables) {
      if (!table.partners().isEmpty() && tables.stream().anyMatch(table::conflictsWith)) {
        throw RoutingErrors.createTableSwapped(name);
      }
    }
  }
}
