package io.schemalog.router.rollout;

import java.util.concurrent.CompletableFuture;

/** Runs the DDL statements of client sessions. Futures fail with {@link SqlException}. */
public interface SchemaChangeService {
  /** Completes once {@code shard} has saved the change. */
  CompletableFuture<Void> applyToShard(int shard, String sql);

  /** Runs an unpaced rollout, and completes once every shard has saved the change. */
  CompletableFuture<Void> applyToAllShards(String sql);
}
