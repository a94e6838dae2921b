package io.schemalog.stream;

import java.time.Instant;
import java.util.List;

/** What the event loop hands to the consumer's thread, in order within a shard. */
sealed interface Delivery {
  /**
   * Whole transactions of one shard.
   *
   * @param next where the shard continues once these events are consumed
   * @param passedChangeIds rollout statements that the shard has passed by starting after them
   * @param cost the credit to return to {@code window}
   */
  record Events(
      ReceiveWindow window,
      List<ChangeEvent> events,
      StartPoint next,
      List<String> passedChangeIds,
      int cost)
      implements Delivery {}

  /** A primary's clock showed {@code serverTime} at the reader's {@link StartPoint.Now}. */
  record StartTime(Instant serverTime) implements Delivery {}

  /** A shard has reached the requested end. */
  record Finished() implements Delivery {}

  /** The reader cannot continue. */
  sealed interface Failure extends Delivery {}

  record Refused(StreamRefusedException exception) implements Failure {}

  record InvalidStart(IllegalArgumentException exception) implements Failure {}

  record Failed(Throwable cause) implements Failure {}
}
