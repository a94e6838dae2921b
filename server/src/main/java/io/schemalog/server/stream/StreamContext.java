package io.schemalog.server.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import org.jspecify.annotations.Nullable;

/** What the sessions of one server share. Owned by the event loop. */
record StreamContext(
    EventLoop loop,
    int member,
    ReplicatedLog log,
    StreamSource source,
    EntryTranslator translator,
    LiveTail tail,
    BackgroundReads reads) {
  /** Above the election timeout, so that an ordinary failover moves no reader. */
  private static final long MAX_LAG_MILLIS = 2_000;

  boolean isPrimary() {
    return log.role() == Role.PRIMARY;
  }

  /** Returns whether routers query this server, so that it takes readers only as a fallback. */
  boolean isFallback() {
    int leader = log.leader();
    return leader != ReplicatedLog.NO_MEMBER && member != NodeName.getStreamMember(leader);
  }

  /** Returns why this server cannot keep a reader current, or null if it can. */
  @Nullable String findStaleness() {
    if (log.role() == Role.RECOVERING) {
      return "the server is recovering";
    }
    if (isPrimary()) {
      return null;
    }
    if (source.hasApplyDelay()) {
      return "the replica has an apply delay";
    }
    long lagMillis = log.lagMillis();
    return lagMillis > MAX_LAG_MILLIS ? "the replica lags by " + lagMillis + " ms" : null;
  }

  /** Returns the position of the applied entry at {@code index}, or null if it is not stored. */
  @Nullable LogPosition findPosition(long index) {
    LogPosition applied = source.getAppliedPosition();
    if (index == applied.index()) {
      return applied;
    }
    if (index == source.getPruneFloor().index()) {
      return source.getPruneFloor();
    }
    long term = log.reader().findTerm(index);
    return term == ReplicatedLog.NO_TERM ? null : new LogPosition(applied.shard(), term, index);
  }
}
