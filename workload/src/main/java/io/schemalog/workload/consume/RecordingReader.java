package io.schemalog.workload.consume;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import io.schemalog.workload.history.ReaderSession;
import io.schemalog.workload.history.SeenEvent;
import io.schemalog.workload.result.Violations;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * One reader from its start to its end, which checks its events and records them for the history.
 */
public final class RecordingReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final ChangeStreamReader reader;
  private final ReaderSession session;
  private final EventChecker checker;
  private final List<LogPosition> start;
  private long rowEventCount;

  /** {@code start} has the position of every shard, in shard order, or is empty for a snapshot. */
  public RecordingReader(
      ClusterDirectory cluster,
      String name,
      List<LogPosition> start,
      boolean untilNow,
      Violations violations)
      throws StreamRefusedException {
    this.start = start;
    this.session =
        new ReaderSession(
            name, start.stream().collect(Collectors.toMap(LogPosition::shard, LogPosition::index)));
    this.checker = new EventChecker(cluster.config().shardCount(), violations);
    ReaderOptions options = new ReaderOptions(name).untilNow(untilNow);
    this.reader =
        ChangeStreamReader.open(
            cluster.path(),
            start.isEmpty() ? options.from(StartPoint.SNAPSHOT) : options.fromPositions(start));
  }

  /** Reads until {@code stopCondition} holds or the stream ends, and returns whether it ended. */
  public boolean readUntil(BooleanSupplier stopCondition)
      throws StreamRefusedException, InterruptedException {
    while (!reader.isFinished() && !stopCondition.getAsBoolean()) {
      reader.poll(POLL_TIMEOUT).forEach(this::record);
    }
    return reader.isFinished();
  }

  /** Returns the checkpoint's position of every shard, in shard order. */
  public List<LogPosition> getPositions() {
    Checkpoint checkpoint = reader.getCheckpoint();
    return start.stream()
        .map(position -> requireNonNull(checkpoint.findPosition(position.shard())))
        .toList();
  }

  public ReaderSession getSession() {
    return session;
  }

  public long getRowEventCount() {
    return rowEventCount;
  }

  private void record(ChangeEvent event) {
    if (event instanceof ChangeEvent.RowChanged row) {
      checker.checkEvent(row);
      rowEventCount++;
      session.addEvent(
          new SeenEvent(
              row.position(),
              row.rowNumber(),
              row.table(),
              row.operation(),
              row.definition().fingerprint(),
              checker.getId(),
              checker.getRevision()),
          System.nanoTime());
    } else if (event instanceof ChangeEvent.SnapshotStarted started) {
      checker.restartShard(started.position().shard());
      session.discardEvents(started.position().shard());
    } else if (event instanceof ChangeEvent.SnapshotCompleted completed) {
      session.completeSnapshot(completed.position());
    } else if (event instanceof ChangeEvent.SchemaChanged change) {
      for (ChangeEvent.ChangedTable table : change.tables()) {
        Fingerprint fingerprint = table.after() == null ? null : table.after().fingerprint();
        session.addEvent(
            new SeenEvent(change.position(), 0, table.name(), null, fingerprint, 0, 0),
            System.nanoTime());
      }
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
