package io.schemalog.agent.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the sessions of one server share. Owned by the event loop. */
record StreamContext(
    EventLoop loop,
    int member,
    ReplicatedLog log,
    StreamSource source,
    NameClaims claims,
    EntryTranslator translator,
    LiveTail tail,
    BackgroundReads reads,
    SendBuffers sendBuffers,
    ReaderMemory readerMemory) {
  /** Above the election timeout, so that an ordinary failover moves no reader. */
  private static final long MAX_LAG_MILLIS = 2_000;

  boolean isLeader() {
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
    if (isLeader()) {
      return null;
    }
    if (source.hasApplyDelay()) {
      return "the replica has an apply delay";
    }
    long lagMillis = log.lagMillis();
    return lagMillis > MAX_LAG_MILLIS ? "the replica lags by " + lagMillis + " ms" : null;
  }

  long getTimeMillis() {
    return source.getTime().toEpochMilli();
  }

  /**
   * Reads the checksum of the applied entry at {@code position}. Called on the background thread.
   *
   * @param floor the prune floor, whose entry a release before 0.3.0 may have deleted
   * @throws LogReadException if this server cannot read the entry, but another may
   */
  LogMark readMark(LogPosition position, LogPosition floor) {
    LogReader reader = log.reader();
    long index = position.index();
    if (index == floor.index() && index <= reader.baseIndex()) {
      return new LogMark(position, LogMark.NO_CHECKSUM);
    }
    List<LogEntry> entries = reader.openCursor(index).read(index, 1);
    if (entries.isEmpty()) {
      // The member has applied the entry from a checkpoint, and is still copying the log.
      throw new LogReadException(LogReadException.Reason.PRUNED, index);
    }
    LogEntry entry = entries.getFirst();
    return new LogMark(
        position,
        LogMark.computeChecksum(entry.timestampMillis(), new ByteReader(entry.payload())));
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
