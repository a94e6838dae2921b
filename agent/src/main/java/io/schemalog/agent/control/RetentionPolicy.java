package io.schemalog.agent.control;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.ShardState;
import io.schemalog.catalog.LogPosition;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the leader raise the prune floor by age and by size. Owned by the event loop. */
final class RetentionPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionPolicy.class);
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(10);

  /** The floor moves once it is this fraction of the retention too old, so that it moves seldom. */
  private static final int SLACK_DIVISOR = 24;

  private final AgentContext context;
  private final LeaderTerm term;
  private final Duration slack;

  /** The last floor entry of this term. Pruning it alone would only log another. */
  private long lastFloorEntryIndex;

  // The last scan's argument and result. Used by one background task at a time.
  private long scannedUpperBound;
  private long scannedEventIndex;

  RetentionPolicy(AgentContext context, LeaderTerm term) {
    this.context = context;
    this.term = term;
    this.slack = context.options().logRetention().dividedBy(SLACK_DIVISOR);
  }

  /** Checks periodically until the term ends. */
  void scheduleCheck() {
    context
        .loop()
        .schedule(
            Duration.ofMillis(
                Math.clamp(slack.toMillis(), MIN_INTERVAL.toMillis(), MAX_INTERVAL.toMillis())),
            () -> {
              if (term.isActive()) {
                long floorIndex = context.state().getPruneFloor().index();
                long lastEventIndex = context.state().getLastEventIndex();
                long nowMillis = context.log().readClockMillis();
                context
                    .background()
                    .execute(() -> {
                      long newFloorIndex = findFloorIndex(floorIndex, lastEventIndex, nowMillis);
                      context.loop().execute(() -> raiseFloor(newFloorIndex));
                    });
              }
            });
  }

  /** Age does not prune past the last event, so a reader that has missed none can still resume. */
  private long findFloorIndex(long floorIndex, long lastEventIndex, long nowMillis) {
    LogReader reader = context.log().reader();
    long lastExcessIndex = reader.findPruneIndexForSize(context.options().logSizeLimit());
    // The log keeps the floor's own entry, so only the entries before it free their segments.
    long bySize = lastExcessIndex > reader.baseIndex() ? lastExcessIndex + 1 : 0;
    long cutoffMillis = nowMillis - context.options().logRetention().toMillis();
    try {
      return reader.findLastIndexBefore(cutoffMillis - slack.toMillis()) > floorIndex
          ? Math.max(
              bySize,
              Math.min(
                  findLastEventIndex(floorIndex, lastEventIndex),
                  reader.findLastIndexBefore(cutoffMillis)))
          : bySize;
    } catch (LogReadException e) {
      LOG.warn("cannot find the entries to prune by age", e);
      return bySize;
    }
  }

  /**
   * After a restore, {@code upperBound} is the checkpoint's index, whose entry may have no event.
   */
  private long findLastEventIndex(long floorIndex, long upperBound) {
    LogReader reader = context.log().reader();
    long index = upperBound == scannedUpperBound ? scannedEventIndex : upperBound;
    for (; index > Math.max(floorIndex, reader.baseIndex()); index--) {
      List<LogEntry> entries = reader.openCursor(index).read(index, 1);
      if (entries.isEmpty()) {
        // This server is still copying the entries before its checkpoint.
        return floorIndex;
      } else if (LogRecord.hasEvents(LogRecord.decode(entries.getFirst().payload()))) {
        break;
      }
    }
    scannedUpperBound = upperBound;
    scannedEventIndex = index;
    return index;
  }

  private void raiseFloor(long index) {
    ShardState state = context.state();
    long entryTerm = context.log().reader().findTerm(index);
    if (term.isActive()
        && context.log().canPropose()
        && index > state.getPruneFloor().index()
        && index <= state.getAppliedIndex()
        && entryTerm != ReplicatedLog.NO_TERM
        && !(index == lastFloorEntryIndex && index == state.getPruneFloor().index() + 1)) {
      term.raisePruneFloor(
          new LogPosition(state.getShard(), entryTerm, index),
          _ -> {
            lastFloorEntryIndex = state.getAppliedIndex();
            scheduleCheck();
          });
    } else {
      scheduleCheck();
    }
  }
}
