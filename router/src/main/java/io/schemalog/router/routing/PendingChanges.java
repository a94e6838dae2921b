package io.schemalog.router.routing;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a table or column that a shard is yet to receive from one that it will never have. */
final class PendingChanges {
  private PendingChanges() {}

  /** Returns a retryable error if another shard has what this one lacks and has never had. */
  static @Nullable SqlException findRetryableError(
      RoutingContext context, CallOutcome.Unplannable failure) {
    String table = failure.query().tableName();
    int shard = failure.table().view().position().shard();
    Set<TableDefinition> examined = new HashSet<>();
    for (int other = 0; other < context.settings().shardCount(); other++) {
      TableDefinition elsewhere = other == shard ? null : context.findTable(other, table);
      String missing =
          elsewhere != null && examined.add(elsewhere) ? describeMissing(failure, elsewhere) : null;
      if (missing != null) {
        return new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "Shard %d is yet to receive %s, which shard %d has".formatted(shard, missing, other));
      }
    }
    return null;
  }

  private static @Nullable String describeMissing(
      CallOutcome.Unplannable failure, TableDefinition elsewhere) {
    String table = failure.query().tableName();
    TableDefinition here = failure.table().view().findTable(table);
    if (here == null) {
      return failure.table().past().removalCount() > 0 ? null : "table '" + table + "'";
    }
    String unknownColumn = failure.query().findUnknownColumn(here);
    for (Column column : elsewhere.columns()) {
      boolean explainsError =
          unknownColumn == null
              ? failure.error().error() == SqlError.WRONG_VALUE_COUNT
                  && here.findColumn(column.name()) == null
              : column.name().equalsIgnoreCase(unknownColumn);
      if (explainsError && !failure.table().past().hadColumn(column)) {
        return "column '" + column.name() + "' of table '" + table + "'";
      }
    }
    return null;
  }
}
