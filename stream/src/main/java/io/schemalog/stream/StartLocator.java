package io.schemalog.stream;

import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Clock;
import io.schemalog.protocol.stream.StreamMessage.Locate;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.ReadClock;
import io.schemalog.protocol.stream.StreamMessage.Request;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * The requests, on one connection to a leader, that find the end of the log and turn a start that
 * is a time into a position. Only the leader's clock is used. Owned by the event loop.
 */
final class StartLocator {
  /** A later start time is taken for a mistake, which would silently skip every change. */
  private static final Duration MAX_FUTURE_START = Duration.ofMinutes(1);

  private final StartPoint start;
  private final @Nullable StartTimeEstimate estimate;

  StartLocator(StartPoint start) {
    this.start = start;
    this.estimate = start instanceof StartPoint.Now now ? new StartTimeEstimate(now) : null;
  }

  static boolean isTime(StartPoint start) {
    return start instanceof StartPoint.Time || start instanceof StartPoint.Now;
  }

  /** {@code isBounded} is whether the reader stops at the end that it locates. */
  Request createFirstRequest(boolean isBounded) {
    if (isBounded) {
      return new StreamMessage.AwaitEnd();
    }
    return isTime(start) ? new ReadClock() : new Locate(null);
  }

  /**
   * Returns the request that follows {@code clock}.
   *
   * @throws IllegalArgumentException if the start time is too far in the leader's future
   */
  Request onClock(Clock clock) {
    Instant serverTime = Instant.EPOCH.plus(clock.epochMicros(), ChronoUnit.MICROS);
    if (estimate != null) {
      return estimate.addSample(serverTime)
          ? new ReadClock()
          : new Locate(estimate.getLowerBound().toEpochMilli());
    }
    if (!(start instanceof StartPoint.Time(Instant time))) {
      return new Locate(null);
    }
    if (time.isAfter(serverTime.plus(MAX_FUTURE_START))) {
      throw new IllegalArgumentException(
          "start time " + time + " is in the future: the primary's clock shows " + serverTime);
    }
    return new StreamMessage.LocateCommit(time.toEpochMilli());
  }

  /** Returns the instant of a {@link StartPoint.Now} by the leader's clock, and else null. */
  @Nullable Instant findServerTime() {
    return estimate == null ? null : estimate.getLowerBound();
  }

  StartPoint resolveStart(Located located) {
    if (!isTime(start)) {
      return start;
    }
    boolean atEnd = located.start().equals(located.end().position());
    return new StartPoint.After(
        located.start(), atEnd ? located.end().checksum() : LogMark.NO_CHECKSUM, null);
  }
}
