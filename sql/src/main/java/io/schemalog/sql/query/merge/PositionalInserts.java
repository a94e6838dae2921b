package io.schemalog.sql.query.merge;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.syntax.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An INSERT without a column list must put each value into the same column on every shard. */
public final class PositionalInserts {
  private PositionalInserts() {}

  /**
   * Returns whether {@code query} is an INSERT that assigns all columns of {@code target} by
   * position.
   */
  public static boolean isPositional(Query query, TableDefinition target) {
    return query.getShape().getStatement() instanceof Statement.Insert insert
        && insert.columns() == null
        && query.getParameters().rows().getFirst().length == target.columns().size();
  }

  /**
   * Returns a retryable error if one of {@code definitions} would accept the values that {@code
   * target} accepts but store them in other columns, and otherwise null.
   */
  public static @Nullable SqlException findOrderMismatch(
      TableDefinition target, List<TableDefinition> definitions) {
    for (int index = 0; index < definitions.size(); index++) {
      TableDefinition other = definitions.get(index);
      if (other.equals(target) || other.columns().size() != target.columns().size()) {
        continue;
      }
      int ordinal = ColumnCorrespondence.between(target, other).findFirstDifferentOrdinal();
      if (ordinal >= 0) {
        return MergedLayout.createMismatch(
            "the INSERT lists no columns, and value %d is for '%s' on some and for another column, '%s', on others"
                .formatted(
                    ordinal + 1,
                    target.columns().get(ordinal).name(),
                    other.columns().get(ordinal).name()));
      }
    }
    return null;
  }
}
