package io.schemalog.kafka.shard;

import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/** A snapshot of some tables of one shard, beside its changes. Not thread-safe. */
final class TableRefresh implements AutoCloseable {
  static final long NOT_STARTED = -1;
  private static final long MAX_START_TIMEOUT_SECONDS = 32;

  /** A snapshot that has lost its server may be unable to start again. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  private final ShardContext context;
  private final ReaderOptions options;
  private final List<String> globs;
  private final Queue<ChangeEvent> events = new ArrayDeque<>();
  private SnapshotHashes hashes;
  private ChangeStreamReader reader;
  private long snapshotIndex = NOT_STARTED;
  private Duration startTimeout = Duration.ofSeconds(2);
  private Deadline startDeadline = Deadline.after(startTimeout);
  private Duration progressTimeout = PROGRESS_TIMEOUT;
  private Deadline progressDeadline = Deadline.after(progressTimeout);

  /** {@code options} select {@code globs}. */
  TableRefresh(ShardContext context, List<String> globs, ReaderOptions options)
      throws StreamRefusedException {
    this.context = context;
    this.globs = globs;
    this.options = options.from(StartPoint.SNAPSHOT).snapshotDefinitions(true);
    hashes = new SnapshotHashes(globs, context.getRules());
    reader = context.openReader(this.options);
  }

  /** Returns whether the shard's changes should stop waiting for the snapshot to start. */
  boolean isOverdue() {
    return startDeadline.hasPassed();
  }

  /** Returns the hashes of the rows that the latest attempt has passed on. */
  SnapshotHashes getHashes() {
    return hashes;
  }

  /** Adds a change of the shard to {@link #getHashes}, if the snapshot lacks it. */
  void applyChange(ChangeEvent event) {
    if (snapshotIndex != NOT_STARTED && event.position().index() > snapshotIndex) {
      hashes.applyEvent(event);
    }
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
      hashes = new SnapshotHashes(globs, context.getRules());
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
    reader = context.openReader(options);
  }

  /**
   * Passes on the rows that have arrived before any restart, until {@code listener} declines one,
   * and returns whether they are the last.
   */
  boolean pollRows(Predicate<ChangeEvent.RowChanged> listener) {
    for (; !events.isEmpty(); events.remove()) {
      ChangeEvent event = events.element();
      if (event instanceof ChangeEvent.SnapshotCompleted) {
        return true;
      } else if (event instanceof ChangeEvent.SnapshotStarted) {
        return false;
      } else if (event instanceof ChangeEvent.RowChanged row) {
        if (!listener.test(row)) {
          return false;
        }
        hashes.applyEvent(row);
        context.activity().recordProgress();
      }
    }
    return false;
  }

  @Override
  public void close() {
    reader.close();
  }
}
