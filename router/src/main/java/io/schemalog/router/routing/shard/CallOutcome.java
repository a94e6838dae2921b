package io.schemalog.router.routing.shard;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.query.Query;
import io.schemalog.tracker.ConfirmedTable;

/** How one shard's part of a statement ended: as a statement can, or in a way still to resolve. */
public sealed interface CallOutcome
    permits Outcome, CallOutcome.Unplannable, CallOutcome.Misrouted {
  /** Planning failed on a view that the shard's leader has confirmed. */
  record Unplannable(Query query, SqlException error, ConfirmedTable table) implements CallOutcome {
    /** Returns whether the query names a table or column that the shard's history never had. */
    public boolean isNameNew() {
      TableDefinition definition = table.view().findTable(query.getTableName());
      if (definition == null) {
        return table.lineage().removalCount() == 0;
      }
      String column = query.findUnknownColumn(definition);
      return column != null
          && table.lineage().namings().stream()
              .noneMatch(naming -> naming.name().text().equalsIgnoreCase(column));
    }
  }

  /**
   * The views show that the statement's meaning depends on the shard that it is routed to: the
   * sharding column or the order of inserted values differs. Nothing ran.
   */
  record Misrouted(SqlException error) implements CallOutcome {}
}
