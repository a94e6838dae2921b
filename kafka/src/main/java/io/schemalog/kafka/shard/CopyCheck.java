package io.schemalog.kafka.shard;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the rows of a cut-over's copy by rereading the log from the copy's creation. The tables
 * themselves cannot be compared, since the tools drop the original at once. Not thread-safe.
 */
final class CopyCheck implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyCheck.class);

  /**
   * The creation is searched in growing intervals before the cut-over, and then in the whole log.
   */
  private static final List<Duration> SEARCH_INTERVALS =
      List.of(Duration.ofMinutes(2), Duration.ofMinutes(20), Duration.ofHours(3));

  private static final Pattern ADDS_UNLOGGED_ROWS =
      Pattern.compile("(?i)\\b(EXCHANGE|IMPORT|REPAIR)\\b");

  /**
   * Table {@code name} replaced {@code table}, of at least {@code expectedCount} rows, at {@code
   * position}.
   */
  record Copy(
      String table, String name, LogPosition position, long timeMillis, long expectedCount) {
    void encode(ByteWriter writer) {
      writer.writeString(table);
      writer.writeString(name);
      position.encode(writer);
      writer.writeVarLong(timeMillis);
      writer.writeVarLong(expectedCount);
    }

    static Copy decode(ByteReader reader) {
      return new Copy(
          reader.readString(),
          reader.readString(),
          LogPosition.decode(reader),
          reader.readVarLong(),
          reader.readVarLong());
    }
  }

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final ReaderOptions options;
  private final Copy copy;
  private final Queue<StartPoint> starts = new ArrayDeque<>();
  private ChangeStreamReader reader;
  private boolean hasCreation;
  private boolean hasUnloggedRows;
  private long rowCount;

  CopyCheck(EventLoop loop, ClusterConfig cluster, ReaderOptions options, Copy copy)
      throws StreamRefusedException {
    this.loop = loop;
    this.cluster = cluster;
    this.copy = copy;
    this.options =
        options
            .unnamed()
            .shards(List.of(copy.position().shard()))
            .tables(List.of(copy.name()))
            .acceptUnloggedChanges(List.of("*"));
    Instant time = Instant.ofEpochMilli(copy.timeMillis());
    SEARCH_INTERVALS.forEach(interval -> starts.add(new StartPoint.Time(time.minus(interval))));
    starts.add(StartPoint.EARLIEST);
    reader = ChangeStreamReader.open(loop, cluster, options.from(starts.remove()));
  }

  /** Reads the events that have arrived, and returns whether the check has ended. */
  boolean pollCompletion() throws StreamRefusedException, InterruptedException {
    try {
      reader.poll(Duration.ZERO).forEach(this::countEvent);
      LogPosition polled = reader.getCheckpoint().findPosition(copy.position().shard());
      if (polled == null || polled.index() < copy.position().index()) {
        return false;
      }
    } catch (PositionPrunedException | IllegalArgumentException _) {
      // The start is pruned, or in the future by the shard's clock.
      hasCreation = false;
    }
    if (!hasCreation && !starts.isEmpty()) {
      reader.close();
      reader = ChangeStreamReader.open(loop, cluster, options.from(starts.remove()));
      return false;
    }
    return true;
  }

  /**
   * Returns by how much the table's row count must decrease, once the check has ended.
   *
   * @throws IllegalStateException if the copy had too few rows, unless {@code isAccepted}
   */
  long countOmittedRows(boolean isAccepted) {
    boolean isCounted = hasCreation && !hasUnloggedRows;
    if (isAccepted) {
      return Math.max(0, copy.expectedCount() - (isCounted ? rowCount : 0));
    } else if (!isCounted) {
      LOGGER.warn(
          "The cut-over of table {} at position {} is taken to be complete, since the log lacks rows of {}",
          copy.table(),
          copy.position(),
          copy.name());
    } else if (rowCount < copy.expectedCount()) {
      throw new IllegalStateException(
          ("The cut-over at position %s replaces at least %d rows of table %s with the %d rows of %s, so sinks keep those that were not copied."
                  + " Delete from the sinks the rows that the copy omits on any shard, and restart the task with the table in accept.partial.copies; or mirror the table again from a snapshot under a new topic.prefix.")
              .formatted(
                  copy.position(), copy.expectedCount(), copy.table(), rowCount, copy.name()));
    }
    return 0;
  }

  @Override
  public void close() {
    reader.close();
  }

  private void countEvent(ChangeEvent event) {
    if (event.position().index() >= copy.position().index()) {
      return;
    }
    if (event instanceof ChangeEvent.RowChanged row && row.table().equals(copy.name())) {
      rowCount += RowCounter.getDifference(row);
    } else if (event instanceof ChangeEvent.SchemaChanged change) {
      change.tables().stream()
          .filter(table -> table.name().equals(copy.name()))
          .forEach(table -> applyChange(change, table));
    }
  }

  private void applyChange(ChangeEvent.SchemaChanged change, ChangeEvent.ChangedTable table) {
    boolean isUnlogged =
        change.operations().stream().anyMatch(operation -> operation.findUnloggedCause() != null);
    if (copy.name().equals(table.rowSource())) {
      hasUnloggedRows |= isUnlogged && ADDS_UNLOGGED_ROWS.matcher(change.ddl()).find();
    } else {
      hasCreation = true;
      hasUnloggedRows =
          isUnlogged || table.rowSource() != null || TopicState.isFirstDefinitions(change);
      rowCount = 0;
    }
  }
}
