package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.List;

/** Rereads a range of one shard's log. Not thread-safe. */
final class LogReplay implements AutoCloseable {
  private final ShardContext context;
  private final ChangeStreamReader reader;
  private final long endIndex;

  LogReplay(ShardContext context, ReaderOptions options, StartPoint start, long endIndex)
      throws StreamRefusedException {
    this.endIndex = endIndex;
    this.context = context;
    reader = context.openReader(options.from(start));
  }

  /** Reads the rows of {@code globs} that the log has, whatever else has changed those tables. */
  static LogReplay openLoggedRows(
      ShardContext context, List<String> globs, StartPoint start, long endIndex)
      throws StreamRefusedException {
    ReaderOptions options = context.createAuxiliaryOptions(globs);
    return new LogReplay(context, options.acceptUnloggedChanges(List.of("*")), start, endIndex);
  }

  /** Returns the rows and statements through {@code endIndex} that have arrived. */
  List<ChangeEvent> pollEvents() throws StreamRefusedException, InterruptedException {
    List<ChangeEvent> events = isComplete() ? List.of() : reader.poll(Duration.ZERO);
    if (!events.isEmpty()) {
      context.activity().recordProgress();
    }
    return events.stream()
        .filter(event -> event.position().index() <= endIndex)
        .filter(event -> !(event instanceof ChangeEvent.ChangePassed))
        .toList();
  }

  boolean isComplete() {
    LogPosition polled = reader.getCheckpoint().findPosition(context.shard());
    return polled != null && polled.index() >= endIndex;
  }

  @Override
  public void close() {
    reader.close();
  }
}
