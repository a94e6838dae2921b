package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.plan.CollationRules;
import io.schemalog.plan.ColumnValues;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.FieldValues;
import io.schemalog.plan.OperandCheck;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.query.syntax.ScannedStatement;
import io.schemalog.sql.query.syntax.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a query: its shape, its table and its values. Immutable, except that it retains
 * its latest route and encoding, which any thread may compute.
 */
public final class Query {
  private static final Object[] NO_VALUES = {};

  /** More rows take about a millisecond to route and encode. */
  private static final int MAX_SMALL_ROW_COUNT = 2048;

  private static final int HEAP_BYTES_PER_VALUE = 48;

  private record Encoding(boolean countFoundRows, byte[] bytes) {}

  private record Routing(TableDefinition definition, int shardCount, Route route) {}

  private final Shape shape;
  private final @Nullable String databaseName;
  private final String tableName;
  private final Parameters parameters;
  private @Nullable Encoding encoding;
  private @Nullable Routing routing;
  private final KeyGeneration keyGeneration;

  private Query(
      Shape shape,
      @Nullable String databaseName,
      String tableName,
      Parameters parameters,
      KeyGeneration keyGeneration) {
    this.shape = shape;
    this.databaseName = databaseName;
    this.tableName = tableName;
    this.parameters = parameters;
    this.keyGeneration = keyGeneration;
  }

  static Query create(
      Shape shape,
      ScannedStatement scanned,
      @Nullable Object[] values,
      Instant now,
      Collation connectionCollation,
      boolean allowsDivisionByZero,
      BitSet argumentIndexes) {
    long timestampMicros = now.getEpochSecond() * Values.MICROS_PER_SECOND + now.getNano() / 1000;
    Collation introduced = scanned.introducedCollation();
    Collation collation =
        introduced == null || introduced.equals(connectionCollation)
            ? connectionCollation
            : CollationRules.INTRODUCED;
    Parameters parameters =
        new Parameters(
            values,
            List.of(),
            timestampMicros,
            collation,
            /* countFoundRows= */ false,
            /* storesZeroKey= */ false,
            allowsDivisionByZero,
            argumentIndexes);
    if (shape.getStatement() instanceof Statement.Insert insert) {
      parameters =
          evaluateRows(insert, shape.getParameterCount(), scanned.rowTemplates(), parameters);
    } else if (!argumentIndexes.isEmpty()) {
      // The router must compute the same keys as the server, which converts the arguments too.
      OperandCheck check = new OperandCheck(new Evaluator(parameters, false));
      shape.getComputedKeyValues().forEach(check::checkExpression);
    }
    return new Query(
        shape, scanned.databaseName(), scanned.tableName(), parameters, KeyGeneration.DEFAULT);
  }

  /** Returns the database that qualifies the table's name, if any. */
  public @Nullable String getDatabaseName() {
    return databaseName;
  }

  public String getTableName() {
    return tableName;
  }

  /** Returns the name that the statement gives its table. */
  public String getTableAlias() {
    return Objects.requireNonNullElse(shape.getTableAlias(), tableName);
  }

  /** Returns whether the statement's values can be stored in or compared with {@code column}. */
  public boolean usesColumn(Column column) {
    return (shape.getStatement() instanceof Statement.Insert insert && insert.columns() == null)
        || shape.getColumnNames().stream().anyMatch(column::hasName);
  }

  public PlanKind getKind() {
    return shape.getStatement().kind();
  }

  /** Returns a hash of this SELECT's items. Computed ones count as equal, since literals vary. */
  public int hashSelectList() {
    return ((Statement.Select) shape.getStatement())
        .items().stream()
            .map(item ->
                item.expression() == null || item.expression() instanceof Expression.Name
                    ? item.hashCode()
                    : 0)
            .toList()
            .hashCode();
  }

  /** Returns a template, which lacks the table. */
  public StatementDigest getDigest() {
    return shape.getDigest();
  }

  public ColumnReferences getColumnReferences() {
    return shape.getColumnReferences();
  }

  /** Returns the value of {@code NOW()}, which is when the statement was received. */
  public long getTimeMillis() {
    return parameters.timestampMicros() / 1000;
  }

  public boolean hasLimit() {
    return switch (shape.getStatement()) {
      case Statement.Select select -> select.selection().limit() != null;
      case Statement.Update update -> update.selection().limit() != null;
      case Statement.Delete delete -> delete.selection().limit() != null;
      case Statement.Insert _ -> false;
    };
  }

  /** Returns whether routing, planning or encoding this query would stall an event loop. */
  public boolean isLarge() {
    return !shape.isCacheable() || parameters.rows().size() > MAX_SMALL_ROW_COUNT;
  }

  /** Estimates the heap of the parsed query and its plan, without the contents of its strings. */
  public long estimateHeapBytes() {
    long valueCount = parameters.values().length;
    for (@Nullable Object[] row : parameters.rows()) {
      valueCount += 1 + row.length;
    }
    return HEAP_BYTES_PER_VALUE * valueCount
        + (long) PlanCache.BYTES_PER_TEXT_BYTE * shape.getTextLength();
  }

  public boolean insertsManyRows() {
    return parameters.rows().size() > 1;
  }

  public boolean usesDoublePipe() {
    return shape.usesDoublePipe();
  }

  /** Returns this query with {@code LIMIT rowCount}, if it is a SELECT without a LIMIT. */
  public Query withDefaultLimit(long rowCount) {
    if (rowCount >= Integer.MAX_VALUE || getKind().isWrite() || hasLimit()) {
      return this;
    }
    @Nullable Object[] values = Arrays.copyOf(parameters.values(), shape.getParameterCount() + 1);
    values[shape.getParameterCount()] = rowCount;
    Parameters extended = parameters.withValues(values, List.of());
    return new Query(shape.getLimitedShape(), databaseName, tableName, extended, keyGeneration);
  }

  public Query withKeyGeneration(KeyGeneration rules) {
    return new Query(shape, databaseName, tableName, parameters, rules);
  }

  /** Throws error 1235 if the query generates a key under {@code definition} and must not. */
  public void checkKeyGeneration(TableDefinition definition) {
    if (keyGeneration.isRefused() && findFirstGeneratingRow(definition) >= 0) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "A multi-row INSERT into '%s' cannot report its generated keys, which are not consecutive on several shards; insert one row at a time, or first run SET needs_generated_keys = OFF"
              .formatted(tableName));
    }
  }

  /**
   * Returns whether a shard's nonzero insert id for this statement is a generated value, rather
   * than a value that the statement gave or that an updated duplicate has.
   */
  public boolean isInsertIdGenerated(TableDefinition definition, long affectedRows) {
    return (insertsManyRows() || affectedRows == 1) && findFirstGeneratingRow(definition) >= 0;
  }

  /** {@code countFoundRows} is the client's {@code CLIENT_FOUND_ROWS} capability. */
  public byte[] encodeParameters(boolean countFoundRows) {
    Encoding latest = encoding;
    if (latest == null || latest.countFoundRows() != countFoundRows) {
      latest = new Encoding(countFoundRows, computeEncoding(countFoundRows));
      encoding = latest;
    }
    return latest.bytes();
  }

  private byte[] computeEncoding(boolean countFoundRows) {
    return new Parameters(
            parameters.values(),
            parameters.rows(),
            parameters.timestampMicros(),
            parameters.connectionCollation(),
            countFoundRows,
            keyGeneration.storesZero(),
            parameters.allowsDivisionByZero(),
            parameters.argumentIndexes())
        .toBytes();
  }

  /** Returns the first column that the query names and {@code definition} lacks. */
  public @Nullable String findUnknownColumn(TableDefinition definition) {
    return shape.getColumnNames().stream()
        .filter(name -> definition.resolveOrdinal(name) < 0)
        .findFirst()
        .orElse(null);
  }

  /**
   * Finds the shards of the query's rows. Only the first primary-key column of {@code definition}
   * matters, so it may be that of any shard.
   */
  public Route route(TableDefinition definition, int shardCount) {
    if (shardCount == 1) {
      return new Route.OneShard(0);
    }
    Routing latest = routing;
    if (latest != null
        && latest.shardCount() == shardCount
        && latest.definition().equals(definition)) {
      return latest.route();
    }
    Route route = new ShardSelector(this, definition, shardCount).computeRoute();
    routing = isLarge() ? new Routing(definition, shardCount, route) : null;
    return route;
  }

  /** Returns whether the query gives values for the sharding column of {@code definition}. */
  public boolean bindsShardingColumn(TableDefinition definition) {
    Column key = definition.getShardingColumn();
    return shape.getStatement() instanceof Statement.Insert insert
        ? insert.columns() == null || insert.columns().stream().anyMatch(key::hasName)
        : shape.findEquality(key) != null;
  }

  /** Returns whether a route computed with one definition also holds for the other. */
  public boolean routesAlike(TableDefinition first, TableDefinition second) {
    return first.equals(second)
        || (ShardSelector.routesAlike(shape, first, second)
            && ShardSelector.findAmbiguousRows(this, first, second).isEmpty());
  }

  public Shape getShape() {
    return shape;
  }

  public Parameters getParameters() {
    return parameters;
  }

  KeyGeneration getKeyGeneration() {
    return keyGeneration;
  }

  /** Returns the index of the first row that requests an AUTO_INCREMENT value, or -1. */
  int findFirstGeneratingRow(TableDefinition definition) {
    for (int ordinal = 0; ordinal < definition.columns().size(); ordinal++) {
      Column column = definition.columns().get(ordinal);
      if (!column.autoIncrement()) {
        continue;
      }
      @Nullable Object[] values = listInsertedValues(ordinal, column);
      for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
        if (ColumnValues.requestsGeneratedValue(
            values[rowIndex], column, keyGeneration.storesZero())) {
          return rowIndex;
        }
      }
    }
    return -1;
  }

  /**
   * Returns each row's value for {@code column}. An omitted one is DEFAULT, or null if it is
   * generated.
   */
  @Nullable Object[] listInsertedValues(int ordinal, Column column) {
    int valueIndex = findValueIndex(ordinal, column);
    Object omittedValue = column.autoIncrement() ? null : Parameters.DEFAULT;
    @Nullable Object[] values = new Object[parameters.rows().size()];
    for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
      @Nullable Object[] row = parameters.rows().get(rowIndex);
      values[rowIndex] =
          valueIndex >= 0 && valueIndex < row.length ? row[valueIndex] : omittedValue;
    }
    return values;
  }

  /** Returns the index of the value for {@code column} in an inserted row, or -1. */
  int findValueIndex(int ordinal, Column column) {
    List<String> names = ((Statement.Insert) shape.getStatement()).columns();
    int valueIndex = names == null ? ordinal : names.size() - 1;
    while (names != null && valueIndex >= 0 && !column.hasName(names.get(valueIndex))) {
      valueIndex--;
    }
    return valueIndex;
  }

  Query withRows(List<@Nullable Object[]> rows, long timestampMicros) {
    Parameters subset = parameters.withValues(parameters.values(), rows, timestampMicros);
    return new Query(shape, databaseName, tableName, subset, keyGeneration);
  }

  /**
   * Evaluates the rows of an INSERT here, so that they can be routed one by one and the plan does
   * not depend on their number. What remains of the values is ON DUPLICATE KEY UPDATE's.
   */
  private static Parameters evaluateRows(
      Statement.Insert insert, int parameterCount, int[] rowTemplates, Parameters lifted) {
    @Nullable Object[] slots = new Object[parameterCount];
    BitSet argumentSlots = new BitSet();
    Parameters slotParameters = lifted.withArgumentIndexes(argumentSlots);
    Evaluator evaluator = new Evaluator(slotParameters.withValues(slots, List.of()), true);
    OperandCheck check = new OperandCheck(evaluator);
    List<@Nullable Object[]> rows = new ArrayList<>(rowTemplates.length);
    int position = 0;
    for (int templateIndex : rowTemplates) {
      Statement.RowTemplate template = insert.rows().get(templateIndex);
      copyValues(
          lifted,
          position,
          evaluator.getParameters(),
          template.firstParameter(),
          template.parameterCount());
      position += template.parameterCount();
      @Nullable Object[] row = new Object[template.values().size()];
      for (int index = 0; index < row.length; index++) {
        check.checkExpression(template.values().get(index));
        row[index] = evaluator.evaluate(template.values().get(index), FieldValues.NONE);
      }
      rows.add(row);
    }
    int remainingCount = lifted.values().length - position;
    Arrays.fill(slots, null);
    argumentSlots.clear();
    copyValues(
        lifted,
        position,
        evaluator.getParameters(),
        parameterCount - remainingCount,
        remainingCount);
    return slotParameters.withValues(remainingCount == 0 ? NO_VALUES : slots, rows);
  }

  private static void copyValues(
      Parameters source, int sourceIndex, Parameters target, int targetIndex, int count) {
    for (int offset = 0; offset < count; offset++) {
      target.values()[targetIndex + offset] = source.values()[sourceIndex + offset];
      target
          .argumentIndexes()
          .set(targetIndex + offset, source.argumentIndexes().get(sourceIndex + offset));
    }
  }
}
