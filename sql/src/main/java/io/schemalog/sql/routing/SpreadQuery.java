package io.schemalog.sql.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.routing.Relation.Origin;
import io.schemalog.sql.routing.Relation.Output;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query each of whose rows, before its outermost grouping, comes from exactly one shard. It
 * answers what a merge needs to know about the names of the outermost block.
 */
public final class SpreadQuery {
  /** A column of the table {@code alias}. */
  public record StoredColumn(String alias, String name, ColumnType type) {}

  private final QueryBinder binder;
  private final Colocation colocation;

  private SpreadQuery(QueryBinder binder, Colocation colocation) {
    this.binder = binder;
    this.colocation = colocation;
  }

  /**
   * Analyses {@code query} under one definition of each table.
   *
   * @throws SqlException 9006 if a row of it could need rows of several shards
   */
  public static SpreadQuery analyze(
      Query query,
      SyntaxDetails details,
      String database,
      Placement placement,
      Function<String, @Nullable TableDefinition> definitions) {
    QueryBinder binder = new QueryBinder(database, placement, definitions);
    binder.blocks = new IdentityHashMap<>();
    var _ = binder.bindQuery(query, Scope.EMPTY);
    Colocation colocation = new Colocation(binder, details);
    colocation.checkOutermostQuery(query);
    return new SpreadQuery(binder, colocation);
  }

  /** Returns error 9006 for a read of several shards that has {@code subject}. */
  public static SqlException createRefusal(String subject) {
    return new SqlException(
        SqlError.CROSS_SHARD_WRITE,
        "The statement spans shards, and routers cannot merge %s; confine it to one shard, or name one"
            .formatted(subject));
  }

  /** Returns false only if no table of {@code select} has {@code column}. */
  public boolean mayHaveColumn(Query.Select select, ColumnReference column) {
    return !colocation.resolveLocally(select, column).equals(Origin.ABSENT);
  }

  /** Returns null unless {@code column} is, or passes on, a column of a table. */
  public @Nullable ColumnType findType(Query.Select select, ColumnReference column) {
    return colocation.resolveLocally(select, column) instanceof Origin.Stored stored
        ? getType(stored)
        : null;
  }

  /** Returns the result column at {@code index}, or null unless it is one of a table. */
  public @Nullable StoredColumn findOutput(Query.Select select, int index) {
    List<Output> columns = binder.getBlock(select).columns();
    return columns != null
            && index < columns.size()
            && columns.get(index).origin() instanceof Origin.Stored stored
            && stored.isDirect()
        ? new StoredColumn(stored.use().alias, stored.columnName(), getType(stored))
        : null;
  }

  /** Returns whether {@code column} is certainly one of the result's columns. */
  public boolean isSelected(Query.Select select, ColumnReference column) {
    return colocation.resolveLocally(select, column) instanceof Origin.Stored stored
        && colocation.listSelectedOrigins(select).stream()
            .anyMatch(origin ->
                origin instanceof Origin.Stored other
                    && other.use().equals(stored.use())
                    && other.columnName().equalsIgnoreCase(stored.columnName()));
  }

  /** Returns whether all rows with equal {@code value} are on one shard. */
  public boolean isShardingKey(Query.Select select, Expression value) {
    return value instanceof ColumnReference column
        && colocation.locatesRow(colocation.resolveLocally(select, column));
  }

  /** Returns whether all rows of each group are on one shard. */
  public boolean groupsByShardingKey(Query.Select select) {
    return colocation.groupsByKey(select);
  }

  /** Returns whether equal result rows are on one shard. */
  public boolean selectsShardingKey(Query.Select select) {
    return colocation.selectsKey(select);
  }

  private static ColumnType getType(Origin.Stored stored) {
    return requireNonNull(stored.use().definition.findColumn(stored.columnName())).type();
  }
}
