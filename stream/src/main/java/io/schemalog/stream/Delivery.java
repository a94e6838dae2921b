package io.schemalog.stream;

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

  /** A shard has reached the requested end. */
  record Finished() implements Delivery {}

  /** The reader cannot continue. */
  sealed interface Failure extends Delivery {}

  record Refused(StreamRefusedException exception) implements Failure {}

  record Failed(Throwable cause) implements Failure {}
}
