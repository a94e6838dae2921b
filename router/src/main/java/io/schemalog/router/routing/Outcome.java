package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.query.MergedResult;
import io.schemalog.sql.query.QueryPlan;

/** How a statement ended. */
public sealed interface Outcome extends CallOutcome {
  /** The rows of one shard, with the columns of {@code plan}. */
  record Rows(QueryPlan plan, int rowCount, byte[] rows) implements Outcome {}

  record MergedRows(MergedResult result) implements Outcome {}

  /**
   * {@code isInsertIdGenerated} is whether {@code lastInsertId} also sets {@code LAST_INSERT_ID()}.
   */
  record Written(long affectedRows, long lastInsertId, boolean isInsertIdGenerated)
      implements Outcome {
    public static final Written NOTHING = new Written(0, 0);

    Written(long affectedRows, long lastInsertId) {
      this(affectedRows, lastInsertId, false);
    }
  }

  record Failed(SqlException error) implements Outcome {}
}
