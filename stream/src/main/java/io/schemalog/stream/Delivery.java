package io.schemalog.stream;

import java.time.Instant;
import java.util.function.Supplier;

/** What an event loop hands to the consumer, in order within a shard. */
sealed interface Delivery {
  /**
   * Whole transactions of one shard.
   *
   * @param decoder runs on a consumer's thread; until then the events stay encoded, which takes a
   *     third of the memory and spares the garbage collector from copying their objects
   * @param cost the credit to return to {@code window}
   */
  record Events(ReceiveWindow window, Supplier<EventBatch> decoder, int cost) implements Delivery {}

  /** A leader's clock showed {@code serverTime} at the reader's {@link StartPoint.Now}. */
  record StartTime(Instant serverTime) implements Delivery {}

  /** A shard has reached the requested end. */
  record Finished() implements Delivery {}

  /** A shard's log ends before the requested end. The reader fails once all shards have ended. */
  record Incomplete(String message) implements Delivery {}

  /** The reader cannot continue. */
  sealed interface Failure extends Delivery {}

  record Refused(StreamRefusedException exception) implements Failure {}

  record InvalidStart(IllegalArgumentException exception) implements Failure {}

  record Failed(Throwable cause) implements Failure {}
}
