package io.schemalog.router.routing.shard;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.merge.MergedResult;
import org.jspecify.annotations.Nullable;

/** How a statement ended. */
public sealed interface Outcome extends CallOutcome {
  /** The rows of one shard, with the columns of {@code plan}. */
  record Rows(QueryPlan plan, int rowCount, byte[] rows, @Nullable TableIdentity table)
      implements Outcome {}

  record MergedRows(MergedResult result) implements Outcome {}

  /**
   * {@code isInsertIdGenerated} is whether {@code lastInsertId} also sets {@code LAST_INSERT_ID()}.
   * {@code hasChangedRow} can be false while {@code affectedRows} counts matched rows.
   *
   * @param unchangedRows those that an UPDATE matched but did not change; negative if unknown
   */
  record Written(
      long affectedRows,
      long lastInsertId,
      boolean isInsertIdGenerated,
      boolean hasChangedRow,
      long unchangedRows)
      implements Outcome {
    public static final Written NOTHING = new Written(0, 0);

    public static Written ofUpdate(QueryResponse.Written response) {
      return new Written(
          response.affectedRows(),
          0,
          false,
          response.affectedRows() > 0 && !response.isMatchOnly(),
          response.lastInsertId() - 1);
    }

    public Written(
        long affectedRows, long lastInsertId, boolean isInsertIdGenerated, boolean hasChangedRow) {
      this(affectedRows, lastInsertId, isInsertIdGenerated, hasChangedRow, -1);
    }

    public Written(long affectedRows, long lastInsertId) {
      this(affectedRows, lastInsertId, false, affectedRows > 0);
    }

    public Written(QueryResponse.Written response, boolean isInsertIdGenerated) {
      this(
          response.affectedRows(),
          response.lastInsertId(),
          isInsertIdGenerated,
          response.affectedRows() > 0 && !response.isMatchOnly());
    }
  }

  record Failed(SqlException error) implements Outcome {}
}
