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

  /** Why no more events follow. */
  enum Outcome {
    /** The reader has finished, or the sink takes no more. */
    ENDED,
    /** By SIGTERM or SIGINT. */
    STOPPED,
    /** The caller is reporting a failure of its own. */
    FAILED
  }

  /** Saves the last checkpoint, also after a failure. */
  void finish(ChangeStreamReader reader, Outcome outcome) throws IOException, InterruptedException;
}
