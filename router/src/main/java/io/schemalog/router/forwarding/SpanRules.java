package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.routing.Destination;

/** Refuses the statements and transactions that may not use several shards. */
public final class SpanRules {
  private SpanRules() {}

  /** Throws error 9006 if a statement of {@code kind} needs the transaction mode {@code multi}. */
  public static void checkStatement(
      PlanKind kind, Destination.ManyShards many, boolean isMultiMode, String database) {
    if (kind != PlanKind.SELECT && !isMultiMode) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The statement spans shards, since %s; confine it to one shard, name one as in '%s:0', or use --transaction-mode multi"
              .formatted(many.reason(), database));
    }
  }

  /** Does the same for a transaction that has written or locked on {@code lockedShard}, or -1. */
  public static void checkTransaction(
      PlanKind kind, int shard, int lockedShard, boolean isMultiMode) {
    if (lockedShard >= 0 && lockedShard != shard && kind != PlanKind.SELECT && !isMultiMode) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The transaction has written or locked rows on shard %d, and could not be atomic with shard %d; use one transaction for each shard, or --transaction-mode multi"
              .formatted(lockedShard, shard));
    }
  }

  /** Returns error 9006 for a statement that spans shards for {@code reason}, and may not. */
  public static SqlException createConfined(String reason, String confinement) {
    return new SqlException(
        SqlError.CROSS_SHARD_WRITE,
        "The statement spans shards, since %s, but %s confines it to one"
            .formatted(reason, confinement));
  }

  /** Returns error 1235 for {@code subject}, whose rows no analysis can place. */
  public static SqlException createShardRequired(String subject, String database) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "%s can use rows of any shard, so the session must name one, as in '%s:0'"
            .formatted(subject, database));
  }
}
