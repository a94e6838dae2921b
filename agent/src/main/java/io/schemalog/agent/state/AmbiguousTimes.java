package io.schemalog.agent.state;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.catalog.LogPosition;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import java.time.Instant;

/**
 * Explains the refusal of a time in a {@link ClockInterval}. Reads the log, so not for the loop.
 */
public final class AmbiguousTimes {
  private AmbiguousTimes() {}

  /**
   * Names {@code interval} and the positions around it, from {@code floor} through {@code end}.
   *
   * @throws LogReadException if an entry on a search path cannot be read
   */
  public static String describeInterval(
      ClockInterval interval, LogReader log, LogPosition floor, LogPosition end) {
    return "the clock of shard %d has stepped, so the times from %s through %s identify no position; use a position: the retained entries of that period follow %s and end at %s"
        .formatted(
            end.shard(),
            Instant.ofEpochMilli(interval.firstMillis()),
            Instant.ofEpochMilli(interval.lastMillis()),
            findPositionBefore(interval.firstMillis(), log, floor, end),
            findPositionBefore(interval.lastMillis() + 1, log, floor, end));
  }

  private static LogPosition findPositionBefore(
      long timeMillis, LogReader log, LogPosition floor, LogPosition end) {
    long index = Math.min(log.findLastIndexBefore(timeMillis), end.index());
    long term = log.findTerm(index);
    return index <= floor.index() || term == ReplicatedLog.NO_TERM
        ? floor
        : new LogPosition(end.shard(), term, index);
  }
}
