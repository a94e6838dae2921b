package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.query.Query;
import io.schemalog.tracker.ConfirmedTable;

/** How one shard's part of a statement ended: as a statement can, or in a way still to resolve. */
sealed interface CallOutcome permits Outcome, CallOutcome.Unplannable, CallOutcome.Misrouted {
  /** Planning failed on a view that the shard's primary has confirmed. */
  record Unplannable(Query query, SqlException error, ConfirmedTable table)
      implements CallOutcome {}

  /** The shard's sharding column differs from the one that chose this shard. Nothing ran. */
  record Misrouted() implements CallOutcome {}
}
