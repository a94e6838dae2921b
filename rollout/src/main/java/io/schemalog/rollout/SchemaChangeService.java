package io.schemalog.rollout;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs the DDL statements of client sessions. Futures fail with {@link SqlException}. */
public interface SchemaChangeService {
  /** Completes once {@code shard} has saved the change. */
  CompletableFuture<Void> applyToShard(int shard, String sql);

  /**
   * Runs an unpaced rollout, and completes once every shard has saved the change.
   *
   * @param isDisconnected called on any thread; once it is true, a queued statement never runs
   */
  CompletableFuture<Void> applyToAllShards(String sql, BooleanSupplier isDisconnected);

  /**
   * Does the same on MySQL.
   *
   * @param shards empty for those on which the placement has the statement's tables
   * @param variables the session's account, and the variables in which it differs from the server
   */
  CompletableFuture<Void> applyOnMysql(
      String sql,
      List<Integer> shards,
      Map<String, String> variables,
      BooleanSupplier isDisconnected);
}
