package io.schemalog.router.routing;

import io.schemalog.router.statistics.ShardObserver;
import org.jspecify.annotations.Nullable;

/**
 * What a session's state means for one query.
 *
 * @param transaction null in autocommit
 * @param countFoundRows whether UPDATE reports the rows it matched rather than those it changed
 * @param shortCommandBytes the memory that a short statement holds until its reply; 0 for a long
 *     one
 * @param session null on stand-ins, and for a statement that is no part of a session
 * @param observer learns the shards of a client's statement
 */
public record QueryOptions(
    Target target,
    @Nullable Transaction transaction,
    boolean countFoundRows,
    long shortCommandBytes,
    @Nullable SessionLink session,
    ShardObserver observer) {
  public QueryOptions(
      Target target,
      @Nullable Transaction transaction,
      boolean countFoundRows,
      long shortCommandBytes,
      @Nullable SessionLink session) {
    this(target, transaction, countFoundRows, shortCommandBytes, session, ShardObserver.NONE);
  }

  public QueryOptions(
      Target target,
      @Nullable Transaction transaction,
      boolean countFoundRows,
      long shortCommandBytes) {
    this(target, transaction, countFoundRows, shortCommandBytes, null);
  }
}
