package io.schemalog.cli.stream;

import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.EventBatch;
import java.io.IOException;

/** Takes events as JSON lines, and saves a checkpoint that covers only those that are safe. */
public interface EventSink {
  /** Called for several shards at once. */
  void write(EventBatch batch) throws IOException;

  /** Called between two polls of {@code reader}. Returns false if the sink takes no more events. */
  boolean afterPoll(ChangeStreamReader reader) throws IOException;

  /**
   * Saves the last checkpoint, also after a failure.
   *
   * @param isComplete whether it is a failure that an event which was written is not confirmed
   */
  void finish(ChangeStreamReader reader, boolean isComplete)
      throws IOException, InterruptedException;
}
