package io.schemalog.kafka.shard;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A snapshot of the tables of one shard whose rows have changed without events. Not thread-safe.
 */
final class TableRefresh implements AutoCloseable {
  static final long NOT_STARTED = -1;
  private static final long MAX_START_TIMEOUT_SECONDS = 32;

  /** A snapshot that has lost its server may be unable to start again. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final ReaderOptions options;
  private final List<String> globs;
  private final Queue<ChangeEvent> events = new ArrayDeque<>();
  private final Map<String, Long> rowCounts = new HashMap<>();
  private ChangeStreamReader reader;
  private long snapshotIndex = NOT_STARTED;
  private Duration startTimeout = Duration.ofSeconds(2);
  private Deadline startDeadline = Deadline.after(startTimeout);
  private Duration progressTimeout = PROGRESS_TIMEOUT;
  private Deadline progressDeadline = Deadline.after(progressTimeout);

  TableRefresh(
      EventLoop loop,
      ClusterConfig cluster,
      int shard,
      Supplier<ReaderOptions> options,
      List<String> globs)
      throws StreamRefusedException {
    this.loop = loop;
    this.cluster = cluster;
    this.globs = globs;
    // Under the connector's name, it would replace the recorded position and tables of that reader.
    this.options =
        options
            .get()
            .unnamed()
            .from(StartPoint.SNAPSHOT)
            .shards(List.of(shard))
            .tables(globs)
            .snapshotDefinitions(true);
    reader = ChangeStreamReader.open(loop, cluster, this.options);
  }

  /** Returns whether the shard's changes should stop waiting for the snapshot to start. */
  boolean isOverdue() {
    return startDeadline.hasPassed();
  }

  /** Returns the number of rows that the latest attempt has passed on, by table. */
  Map<String, Long> getRowCounts() {
    return rowCounts;
  }

  List<String> getGlobs() {
    return globs;
  }

  /**
   * Returns the log index of a snapshot at or after {@code minimumIndex}, or {@link #NOT_STARTED}.
   */
  long pollSnapshotIndex(long minimumIndex) throws StreamRefusedException, InterruptedException {
    if (events.isEmpty()) {
      events.addAll(reader.poll(Duration.ZERO));
    }
    if (!events.isEmpty()) {
      progressDeadline = Deadline.after(progressTimeout);
    } else if (snapshotIndex != NOT_STARTED && progressDeadline.hasPassed()) {
      // A snapshot that is merely slow gets longer at each attempt.
      progressTimeout = progressTimeout.multipliedBy(2);
      restartSnapshot();
    }
    if (events.peek() instanceof ChangeEvent.SnapshotStarted) {
      snapshotIndex = events.remove().position().index();
      rowCounts.clear();
      if (snapshotIndex < minimumIndex) {
        // Later changes have been delivered, so they wait longer for the next attempt.
        startTimeout =
            Duration.ofSeconds(Math.min(2 * startTimeout.toSeconds(), MAX_START_TIMEOUT_SECONDS));
        startDeadline = Deadline.after(startTimeout);
        restartSnapshot();
      }
    }
    return snapshotIndex;
  }

  private void restartSnapshot() throws StreamRefusedException {
    snapshotIndex = NOT_STARTED;
    events.clear();
    reader.close();
    reader = ChangeStreamReader.open(loop, cluster, options);
  }

  /**
   * Passes on the rows that have arrived before any restart, and returns whether they are the last.
   */
  boolean pollRows(Consumer<ChangeEvent.RowChanged> listener) {
    while (!events.isEmpty() && !(events.peek() instanceof ChangeEvent.SnapshotStarted)) {
      ChangeEvent event = events.remove();
      if (event instanceof ChangeEvent.SnapshotCompleted) {
        return true;
      }
      if (event instanceof ChangeEvent.RowChanged row) {
        rowCounts.merge(row.table(), 1L, Long::sum);
        listener.accept(row);
      }
    }
    return false;
  }

  @Override
  public void close() {
    reader.close();
  }
}
