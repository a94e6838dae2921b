package io.schemalog.router.routing.shard;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.rpc.Futures;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The errors that routing itself raises. */
public final class RoutingErrors {
  private static final Logger LOG = LoggerFactory.getLogger(RoutingErrors.class);

  private RoutingErrors() {}

  public static SqlException createNoSuchTable(String database, String table) {
    return new SqlException(
        SqlError.NO_SUCH_TABLE, "Table '" + database + "." + table + "' doesn't exist");
  }

  /** Returns the SQL error with which a future failed, or error 1105 for any other failure. */
  public static SqlException toSqlException(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof SqlException error) {
      return error;
    }
    LOG.warn("a statement failed with an unexpected exception", cause);
    return new SqlException(SqlError.INTERNAL_ERROR, cause.toString(), cause);
  }

  /** After 40001 a client would repeat the transaction that a schema change has committed. */
  public static SqlException createFailureAfterCommit(SqlException error) {
    return error.error().isRetryable()
        ? new SqlException(
            SqlError.PARTIAL_FAILURE,
            "The open transaction was committed, but the schema change failed: "
                + error.getMessage(),
            error)
        : error;
  }

  public static SqlException createKeyMismatch(String table) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The primary key of table '" + table + "' differs between shards");
  }

  public static SqlException createTableSwapped(String table) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The shards differ: only some have swapped table '%s' with another; retry when the change has reached all of them. If it has, an evicted history may lack the swap: confirm the name with a rollout of ALTER TABLE `%s` RENAME TO `%s`"
            .formatted(table, table, table));
  }

  static SqlException createNoPrimary(int shard) {
    return new SqlException(
        SqlError.NO_PRIMARY,
        "Shard " + shard + " has had no reachable primary within query_timeout");
  }

  static SqlException createOverloaded(int shard, String reason) {
    return new SqlException(SqlError.OVERLOADED, "Shard " + shard + " is overloaded: " + reason);
  }

  public static SqlException createShed() {
    return new SqlException(
        SqlError.OVERLOADED,
        "The router is overloaded, and did not run the statement; retry after a delay");
  }

  public static SqlException createOutcomeUnknown(int shard) {
    return new SqlException(
        SqlError.OUTCOME_UNKNOWN,
        "Shard " + shard + " did not confirm the write; it may or may not have been applied");
  }

  public static SqlException createTransactionLost(int shard) {
    return new SqlException(
        SqlError.NO_PRIMARY,
        "The transaction was rolled back because the primary of shard " + shard + " was lost");
  }

  public static SqlException createExecutorLost(int shard, String consequence) {
    return new SqlException(
        SqlError.NO_PRIMARY,
        consequence + " because the connection to shard " + shard + " was lost");
  }

  public static SqlException createUnsavedChange(String table, int shard) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Table '%s' has a change on shard %d that its history lacks; retry when a replica has executed it"
            .formatted(table, shard));
  }

  public static SqlException createTooManyChanges(String table, int shard) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "Table '%s' changed %d times on shard %d during the statement"
            .formatted(table, ShardCall.MAX_REPLAN_COUNT, shard));
  }

  public static SqlException createCrossShard(String subject) {
    return new SqlException(
        SqlError.CROSS_SHARD_WRITE,
        subject
            + " would span shards and could not be atomic; restrict it to one value of the first"
            + " primary-key column, read outside a transaction, or use --transaction-mode multi");
  }

  static SqlException createUnexpectedResponse(QueryResponse response) {
    return new SqlException(
        SqlError.INTERNAL_ERROR, "Unexpected response " + response.getClass().getSimpleName());
  }

  public static SqlException createRetired(int shard) {
    return new SqlException(SqlError.UNKNOWN_DATABASE, "Shard " + shard + " has been retired");
  }

  public static SqlException createPlacementChange(List<String> tables) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The statement's shards depend on the placement of %s, which is being changed; retry when 'cluster up --mysql' has finished the change"
            .formatted(tables));
  }
}
