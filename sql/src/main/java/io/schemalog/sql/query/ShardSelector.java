package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.ColumnValues;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.query.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the route of one query from the values of its table's first primary-key column. */
final class ShardSelector {
  private static final int GENERATED_KEY = -1;
  private static final int INVALID_KEY = -2;

  private final Query query;
  private final TableDefinition definition;
  private final int keyOrdinal;
  private final Column keyColumn;
  private final int shardCount;
  private final Evaluator evaluator;

  ShardSelector(Query query, TableDefinition definition, int shardCount) {
    this.query = query;
    this.definition = definition;
    this.keyOrdinal = definition.primaryKeyOrdinals().getFirst();
    this.keyColumn = definition.columns().get(keyOrdinal);
    this.shardCount = shardCount;
    this.evaluator = new Evaluator(query.getParameters(), query.getKind().isWrite());
  }

  static boolean routesAlike(Shape shape, TableDefinition first, TableDefinition second) {
    int firstOrdinal = first.primaryKeyOrdinals().getFirst();
    int secondOrdinal = second.primaryKeyOrdinals().getFirst();
    Column firstKey = first.columns().get(firstOrdinal);
    Column secondKey = second.columns().get(secondOrdinal);
    boolean sameColumn =
        (shape.getStatement() instanceof Statement.Insert insert && insert.columns() == null)
            ? firstOrdinal == secondOrdinal
            : areNamedAlike(shape, firstKey, secondKey);
    return sameColumn
        && firstKey.type().family() == secondKey.type().family()
        && (firstKey.type().scale() == secondKey.type().scale() || !dependsOnScale(shape, firstKey))
        && KeyCodec.hasSameOrder(firstKey.type(), secondKey.type());
  }

  private static boolean dependsOnScale(Shape shape, Column key) {
    return switch (key.type().family()) {
      case DATETIME, TIME, FLOAT -> false;
      case DOUBLE ->
          !(shape.getStatement() instanceof Statement.Insert) && shape.findEquality(key) != null;
      default -> true;
    };
  }

  /** Returns the inserted rows whose keys are valid, but not equal, under two definitions. */
  static BitSet findAmbiguousRows(Query query, TableDefinition first, TableDefinition second) {
    BitSet rows = new BitSet();
    Column firstKey = first.getShardingColumn();
    Column secondKey = second.getShardingColumn();
    if (query.getKind() == PlanKind.INSERT
        && !(firstKey.type().equals(secondKey.type())
            && firstKey.defaultValue().equals(secondKey.defaultValue()))) {
      int[] firstHashes = new ShardSelector(query, first, Integer.MAX_VALUE).listRowShards();
      int[] secondHashes = new ShardSelector(query, second, Integer.MAX_VALUE).listRowShards();
      for (int index = 0; index < firstHashes.length; index++) {
        rows.set(
            index,
            firstHashes[index] != secondHashes[index]
                && firstHashes[index] >= 0
                && secondHashes[index] >= 0);
      }
    }
    return rows;
  }

  private int[] listRowShards() {
    @Nullable Object[] keys = query.listInsertedValues(keyOrdinal, keyColumn);
    int[] shards = new int[keys.length];
    Arrays.setAll(shards, index -> findShard(keys[index]));
    return shards;
  }

  /** Returns whether each name in {@code shape} refers to both columns or to neither. */
  private static boolean areNamedAlike(Shape shape, Column first, Column second) {
    if (first.alias() == null && second.alias() == null) {
      return first.name().equalsIgnoreCase(second.name());
    }
    return first.sharesNameWith(second)
        && shape.getColumnNames().stream()
            .allMatch(name -> first.hasName(name) == second.hasName(name));
  }

  Route computeRoute() {
    if (query.getShape().getStatement() instanceof Statement.Insert) {
      return routeRows();
    }
    ColumnCondition equality = query.getShape().findEquality(keyColumn);
    List<Object> keyValues =
        equality == null ? null : equality.evaluateKeyValues(evaluator, keyColumn.type());
    if (keyValues == null) {
      return toRoute(IntStream.range(0, shardCount).toArray());
    }
    if (keyValues.size() == 1) {
      return new Route.OneShard(computeShard(keyValues.getFirst()));
    }
    return toRoute(keyValues.stream().mapToInt(this::computeShard).distinct().sorted().toArray());
  }

  private Route toRoute(int[] shards) {
    return switch (shards.length) {
      case 0 -> new Route.AnyShard();
      case 1 -> new Route.OneShard(shards[0]);
      default ->
          new Route.ManyShards(
              Arrays.stream(shards).mapToObj(shard -> new Route.Part(shard, query)).toList());
    };
  }

  /**
   * Rows whose key is generated go with the first row that has one. The part with the first
   * generated value comes first, since that value is the insert id.
   */
  private Route routeRows() {
    List<@Nullable Object[]> rows = query.getParameters().rows();
    int[] shards = listRowShards();
    int firstShard = GENERATED_KEY;
    boolean spansShards = false;
    for (int index = 0; index < shards.length; index++) {
      int shard = shards[index];
      if (shard == INVALID_KEY) {
        // The statement fails as a whole, and a shard's guard confirms that the error is current.
        return new Route.AnyShard();
      }

      firstShard = firstShard == GENERATED_KEY ? shard : firstShard;
      spansShards |= shard != GENERATED_KEY && shard != firstShard;
    }
    if (!spansShards) {
      return firstShard == GENERATED_KEY ? new Route.AnyShard() : new Route.OneShard(firstShard);
    }
    // Before any shard runs its part, so that a refusal has no effect.
    query.checkKeyGeneration(definition);
    int generatingShard = firstShard;
    Arrays.setAll(
        shards, index -> shards[index] == GENERATED_KEY ? generatingShard : shards[index]);
    Map<Integer, List<@Nullable Object[]>> rowsByShard = new LinkedHashMap<>();
    rowsByShard.put(
        shards[Math.max(0, query.findFirstGeneratingRow(definition))], new ArrayList<>());
    for (int index = 0; index < shards.length; index++) {
      rowsByShard.computeIfAbsent(shards[index], _ -> new ArrayList<>()).add(rows.get(index));
    }
    return new Route.ManyShards(
        rowsByShard.entrySet().stream()
            .map(entry ->
                new Route.Part(
                    entry.getKey(),
                    query.withRows(entry.getValue(), query.getParameters().timestampMicros())))
            .toList());
  }

  private int findShard(@Nullable Object given) {
    boolean isDefault = Parameters.DEFAULT.equals(given);
    if (ColumnValues.requestsGeneratedValue(
        given, keyColumn, query.getKeyGeneration().storesZero())) {
      return GENERATED_KEY;
    }
    Object key;
    try {
      key = isDefault ? ColumnValues.getDefault(keyColumn, evaluator) : coerceKey(given);
    } catch (SqlException invalid) {
      return INVALID_KEY;
    }

    return key == null ? INVALID_KEY : computeShard(key);
  }

  /** A key too large for this definition may fit on its own shard, which has been widened. */
  private @Nullable Object coerceKey(@Nullable Object given) {
    try {
      return ColumnValues.coerce(given, keyColumn);
    } catch (SqlException invalid) {
      ColumnType widest =
          switch (keyColumn.type().family()) {
            case INTEGER, DECIMAL ->
                ColumnType.decimal(ColumnType.MAX_DECIMAL_PRECISION, keyColumn.type().scale());
            case STRING, ENUM -> ColumnType.of(TypeKind.LONGTEXT);
            case BYTES -> ColumnType.of(TypeKind.LONGBLOB);
            default -> throw invalid;
          };
      return ColumnValues.coerce(given, keyColumn.withType(widest));
    }
  }

  private int computeShard(Object key) {
    return ShardHash.computeShard(key, keyColumn.type(), shardCount);
  }
}
