package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of a table that a shard has sent before a replacement, such as TRUNCATE: all
 * since the table was empty, or else those since the operator emptied the sinks. Not thread-safe.
 */
final class RowRetraction implements AutoCloseable {
  private final ShardContext context;
  private final ChangeEvent.SchemaChanged change;
  private final String table;
  private final @Nullable RuntimeException failureIfPruned;
  private LogReplay replay;
  private long rowCount;

  /** Without {@code failureIfPruned}, the rows in the retained part of the log suffice. */
  RowRetraction(
      ShardContext context,
      ChangeEvent.SchemaChanged change,
      String table,
      LogPosition start,
      @Nullable RuntimeException failureIfPruned)
      throws StreamRefusedException {
    this.context = context;
    this.change = change;
    this.table = table;
    this.failureIfPruned = failureIfPruned;
    replay = openReplay(new StartPoint.After(start));
  }

  /** Passes on the deletes of the rows that have arrived, and returns whether they are the last. */
  boolean pollDeletes(Consumer<ChangeEvent.RowChanged> listener)
      throws StreamRefusedException, InterruptedException {
    for (ChangeEvent event : pollEvents()) {
      if (event instanceof ChangeEvent.RowChanged row
          && row.after() != null
          && row.table().equals(table)) {
        listener.accept(
            new ChangeEvent.RowChanged(
                change.position(),
                rowCount++,
                true,
                change.timestampMillis(),
                table,
                ChangeEvent.Operation.DELETE,
                row.after(),
                null,
                change.gtid()));
      }
    }
    return replay.isComplete();
  }

  @Override
  public void close() {
    replay.close();
  }

  private LogReplay openReplay(StartPoint start) throws StreamRefusedException {
    return LogReplay.openLoggedRows(context, List.of(table), start, change.position().index() - 1);
  }

  private List<ChangeEvent> pollEvents() throws StreamRefusedException, InterruptedException {
    try {
      return replay.pollEvents();
    } catch (PositionPrunedException _) {
      if (failureIfPruned != null) {
        throw failureIfPruned;
      }
      replay.close();
      replay = openReplay(StartPoint.EARLIEST);
      return List.of();
    }
  }
}
