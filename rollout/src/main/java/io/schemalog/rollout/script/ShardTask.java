package io.schemalog.rollout.script;

import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.protocol.admin.ShardProgress;

/**
 * One shard's part of a rollout. The shard's own record of saved changes is the record of progress,
 * so any router can continue where another stopped. Confined to one thread.
 */
public interface ShardTask {
  /** Fences earlier drivers, then learns from the shard what they have saved. */
  void recover(ShardProgress known);

  /**
   * Throws as {@link #apply} does if the remaining changes can break a stored object of MySQL. Does
   * nothing for a task whose shard checks that itself.
   */
  default void checkDependents() {}

  /**
   * Saves the remaining changes, each exactly once, up to one whose cut-over is postponed. Can be
   * called again after it has thrown.
   *
   * @throws io.schemalog.catalog.SqlException if the shard's tables or rows do not allow a change
   * @throws java.io.UncheckedIOException if the shard has no leader
   * @throws SupersededException if the rollout has a later epoch
   */
  void apply(ColumnAlignment alignment);

  ShardProgress getProgress();
}
