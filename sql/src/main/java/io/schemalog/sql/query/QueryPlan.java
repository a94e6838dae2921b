package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanCodec;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shape planned against one table definition. Immutable but for one cached value; compared by
 * identity.
 */
public final class QueryPlan {
  private final TableDefinition definition;
  private final OperandWidening widening;
  private final byte[] encoded;
  private final List<ResultColumn> columns;
  private final List<ColumnType> rowTypes;
  private final List<ColumnType> aggregateTypes;
  private final List<Column> readColumns;
  private final boolean isLocking;
  private final boolean isPointLookup;

  /** What a wire protocol derives from the columns. Any thread may compute it. */
  private @Nullable Object derivedLayout;

  QueryPlan(
      TableDefinition definition,
      OperandWidening widening,
      Plan plan,
      List<ResultColumn> columns,
      Collection<Column> readColumns) {
    this.definition = definition;
    this.widening = widening;
    this.encoded = PlanCodec.encode(plan);
    this.columns = List.copyOf(columns);
    this.rowTypes =
        plan instanceof Plan.Select select
            ? select.outputs().stream().map(Plan.Output::type).toList()
            : List.of();
    this.aggregateTypes =
        plan instanceof Plan.Select select
            ? select.aggregates().stream().map(ResultTypes::inferType).toList()
            : List.of();
    this.readColumns = List.copyOf(readColumns);
    this.isLocking = plan instanceof Plan.Select select && select.locking();
    this.isPointLookup =
        plan instanceof Plan.Select select && bindsPrimaryKey(select.selection(), definition);
  }

  private static boolean bindsPrimaryKey(Plan.Selection selection, TableDefinition definition) {
    List<Integer> boundOrdinals =
        ColumnCondition.findAll(selection.conditions()).stream()
            .filter(condition -> condition.operator() == Operator.IN)
            .map(condition ->
                condition.column() instanceof Expression.Field field ? field.ordinal() : -1)
            .toList();
    List<Integer> keyOrdinals = definition.primaryKeyOrdinals();
    return !keyOrdinals.isEmpty() && boundOrdinals.containsAll(keyOrdinals);
  }

  /** Returns whether this is a {@code SELECT ... FOR UPDATE}. */
  public boolean isLocking() {
    return isLocking;
  }

  /** Returns whether this is a read of rows that it names by their whole primary keys. */
  public boolean isPointLookup() {
    return isPointLookup;
  }

  /** Returns the definition that the plan was built from, whose fingerprint the guard checks. */
  public TableDefinition definition() {
    return definition;
  }

  /** Returns the plan for the server. The array must not be modified. */
  public byte[] encoded() {
    return encoded;
  }

  /** Returns the columns that the client sees, which is none for a write. */
  public List<ResultColumn> columns() {
    return columns;
  }

  /**
   * Returns whether a replica that still has {@code older}, an earlier version of the same table,
   * answers this read with the right columns: each one read has the same id and type there.
   */
  public boolean canRunOn(TableDefinition older) {
    for (Column column : readColumns) {
      Column olderColumn = older.findColumnById(column.id());
      if (olderColumn == null
          || !olderColumn.type().equals(column.type())
          || (olderColumn.nullable() && !column.nullable())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns {@code factory}'s result, which must be immutable, and keeps it as long as this plan.
   */
  public <T> T getDerivedLayout(Class<T> type, Function<QueryPlan, T> factory) {
    Object layout = derivedLayout;
    if (layout == null) {
      layout = factory.apply(this);
      derivedLayout = layout;
    }
    return type.cast(layout);
  }

  /** Returns the table's columns that any part of the statement reads. */
  public List<Column> readColumns() {
    return readColumns;
  }

  /**
   * Returns the types of the server's rows. Those of a partial plan are the aggregates, or else the
   * columns followed by the sort keys.
   */
  public List<ColumnType> rowTypes() {
    return rowTypes;
  }

  /** Returns the aggregates' declared types. A partial plan's rows have them unrounded. */
  public List<ColumnType> getAggregateTypes() {
    return aggregateTypes;
  }

  public OperandWidening getWidening() {
    return widening;
  }

  /** Returns the type that the column {@code name} has in the expressions of the result. */
  public ColumnType getOperandType(String name) {
    int ordinal = definition.resolveOrdinal(name);
    return widening.typesByOrdinal().getOrDefault(ordinal, definition.columnTypes().get(ordinal));
  }
}
