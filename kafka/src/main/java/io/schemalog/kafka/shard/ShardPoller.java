package io.schemalog.kafka.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.stream.FormerName;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.AcknowledgementTracker;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.EventBatch;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard, and gives each event an offset from which a restart skips nothing after it.
 *
 * <p>A sink cannot discard one shard's rows when a snapshot repeats, so it would keep those that
 * were deleted between the attempts. Therefore the first attempt's position is committed before any
 * row is delivered, and each later attempt is preceded by the changes since the previous one.
 *
 * <p>Not thread-safe.
 */
public final class ShardPoller implements AutoCloseable {
  /** Receives the output of {@link #poll}, in order. */
  public interface Listener {
    /**
     * {@code previous} applies until all records of {@code event} are stored, then {@code next}.
     */
    void onEvent(ChangeEvent event, ShardOffset previous, ShardOffset next);

    /** The offset has advanced without an event. */
    void onHeartbeat(ShardOffset offset);

    /** Returns the topics' state after {@code change}, or throws if a sink cannot follow it. */
    default TopicState applyChange(ChangeEvent.SchemaChanged change, TopicState state) {
      return state;
    }

    /** Returns the topics' state if they may have records with {@code name}. */
    default TopicState rememberName(FormerName name, TopicState state) {
      return state;
    }

    /** Returns the tables of which {@code change} can remove rows. */
    default List<String> listReplacedTables(ChangeEvent.SchemaChanged change, TopicState state) {
      return List.of();
    }

    /** Returns whether a cut-over of {@code table} may omit rows. */
    default boolean acceptsPartialCopy(String table) {
      return false;
    }

    /** Returns whether the rows of {@code table} and of its copies are counted. */
    default boolean checksCopies(String table) {
      return false;
    }

    /** Returns whether {@code table} gets the rows of a migration tool's copy of it. */
    default boolean isCutOver(ChangeEvent.ChangedTable table) {
      return false;
    }
  }

  private static final int MAX_REFRESH_LAG_ENTRIES = 10_000;

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final int shard;
  private final Supplier<ReaderOptions> options;
  private final long heartbeatIntervalNanos;
  private final ChangeStreamReader reader;
  private final AcknowledgementTracker tracker;
  private final Queue<ChangeEvent> pendingEvents = new ArrayDeque<>();
  private final RowCounter rowCounter;

  private long eventCount;
  private ShardOffset offset;
  private ShardOffset deliveredOffset;
  private long heartbeatDueNanos = System.nanoTime();
  private boolean awaitingCommit;
  private @Nullable Replay replay;
  private @Nullable TableRefresh refresh;
  private @Nullable RowRetraction retraction;
  private @Nullable CopyCheck copyCheck;
  private boolean hasPolled;

  /** The log index of the last statement whose retraction has started. */
  private long retractedIndex;

  /** No delivered event is later than this log index. */
  private long deliveredIndex;

  /** The changes between an incomplete snapshot and the next one, which is at {@code end}. */
  private record Replay(ChangeStreamReader reader, LogPosition end) {}

  /**
   * Starts to read {@code shard} at {@code stored}, or without it at the start of {@code options},
   * which returns a new object for each call. {@code topics} replaces the state in {@code stored}.
   */
  public ShardPoller(
      EventLoop loop,
      ClusterConfig cluster,
      int shard,
      Supplier<ReaderOptions> options,
      @Nullable ShardOffset stored,
      TopicState topics,
      Duration heartbeatInterval)
      throws StreamRefusedException {
    this.loop = loop;
    this.cluster = cluster;
    this.shard = shard;
    this.options = options;
    heartbeatIntervalNanos = heartbeatInterval.toNanos();
    ReaderOptions start = options.get().shards(List.of(shard));
    if (stored != null) {
      Checkpoint checkpoint = stored.checkpoint();
      start.resume(
          stored.needsSnapshot()
              ? createCheckpoint(checkpoint.clusterId(), StartPoint.SNAPSHOT)
              : checkpoint);
    }
    reader = ChangeStreamReader.open(loop, cluster, start);
    tracker = new AcknowledgementTracker(reader);
    deliveredOffset =
        stored != null ? stored : new ShardOffset(reader.getCheckpoint(), false, topics);
    offset = deliveredOffset.withTopics(topics);
    rowCounter = new RowCounter(offset.rowCounts());
    deliveredIndex = getPolledIndex();
  }

  /** Passes the events that have arrived to {@code listener}, without blocking. */
  public void poll(Listener listener) throws StreamRefusedException, InterruptedException {
    if (!hasPolled) {
      hasPolled = true;
      rowCounter.retainTables(listener::checksCopies);
    }
    pollCopyCheck(listener);
    if (refresh != null) {
      pollRefresh(refresh, listener);
      return;
    }
    pollThrough(Long.MAX_VALUE, listener);
    List<String> staleGlobs = offset.topics().selection().listRefreshGlobs();
    // A snapshot is at the end of the log, and would be held open until the reader got there.
    if (!staleGlobs.isEmpty() && !offset.needsSnapshot() && getPolledIndex() > 0 && isNearEnd()) {
      refresh = new TableRefresh(loop, cluster, shard, options, staleGlobs);
    }
  }

  /** Runs beside the shard's changes, since it rereads as many rows as the table has. */
  private void pollCopyCheck(Listener listener)
      throws StreamRefusedException, InterruptedException {
    CopyCheck.Copy copy = rowCounter.findUncheckedCopy();
    if (copyCheck == null && copy != null) {
      copyCheck = new CopyCheck(loop, cluster, options.get(), copy);
    }
    if (copyCheck != null && copy != null && copyCheck.pollCompletion()) {
      rowCounter.removeCheckedCopy(
          copyCheck.countOmittedRows(listener.acceptsPartialCopy(copy.table())));
      copyCheck.close();
      copyCheck = null;
    }
  }

  private boolean isNearEnd() {
    return reader.getProgress().remainingEntryCount() <= MAX_REFRESH_LAG_ENTRIES;
  }

  private long getPolledIndex() {
    LogPosition position = reader.getCheckpoint().findPosition(shard);
    return position == null ? 0 : position.index();
  }

  /** Delivers the changes through the position of the snapshot, and then its rows. */
  private void pollRefresh(TableRefresh running, Listener listener)
      throws StreamRefusedException, InterruptedException {
    long snapshotIndex = running.pollSnapshotIndex(deliveredIndex);
    if (snapshotIndex == TableRefresh.NOT_STARTED) {
      if (running.isOverdue()) {
        pollThrough(Long.MAX_VALUE, listener);
      }
      return;
    }
    pollThrough(snapshotIndex, listener);
    long passedIndex =
        pendingEvents.isEmpty() ? getPolledIndex() : pendingEvents.element().position().index() - 1;
    if (passedIndex >= snapshotIndex) {
      deliveredIndex = snapshotIndex;
      if (running.pollRows(row -> listener.onEvent(row, offset, offset))) {
        running.close();
        refresh = null;
        rowCounter.replaceCounts(running.getRowCounts(), listener::checksCopies);
        advanceOffset();
        offset =
            offset.withSelection(
                offset.topics().selection().withoutRefreshGlobs(running.getGlobs()));
        sendHeartbeat(listener);
      }
    }
  }

  private void sendHeartbeat(Listener listener) {
    listener.onHeartbeat(offset);
    deliveredOffset = offset;
    heartbeatDueNanos = heartbeatIntervalNanos + System.nanoTime();
  }

  private void pollThrough(long lastIndex, Listener listener)
      throws StreamRefusedException, InterruptedException {
    if (replay != null) {
      pollReplay(replay, listener);
    } else if (pendingEvents.isEmpty() && !awaitingCommit) {
      List<ChangeEvent> events = reader.poll(Duration.ZERO);
      StartPoint next = requireNonNull(reader.getCheckpoint().shards().get(shard));
      tracker.add(new EventBatch(shard, events, next, List.of()));
      pendingEvents.addAll(events);
      advanceOffset();
    }
    while (!pendingEvents.isEmpty()
        && replay == null
        && !awaitingCommit
        && pendingEvents.element().position().index() <= lastIndex
        && retractRows(pendingEvents.element(), listener)) {
      ChangeEvent event = pendingEvents.remove();
      ShardOffset previous = offset;
      tracker.acknowledge(++eventCount);
      rowCounter.countEvent(event, listener);
      advanceOffset();
      switch (event) {
        case ChangeEvent.SnapshotStarted started -> startSnapshot(started.position());
        case ChangeEvent.SnapshotCompleted _, ChangeEvent.ChangePassed _ -> {}
        case ChangeEvent.RowChanged _, ChangeEvent.SchemaChanged _ -> {
          applyEvent(event, listener);
          listener.onEvent(event, previous, offset);
          deliveredIndex = event.position().index();
          deliveredOffset = offset;
        }
      }
    }
    if (offset.needsSnapshot() != deliveredOffset.needsSnapshot()
        || (System.nanoTime() - heartbeatDueNanos >= 0 && !offset.equals(deliveredOffset))) {
      sendHeartbeat(listener);
    }
  }

  /** Returns whether {@link #poll} delivers nothing until {@link #onCommitted}. */
  public boolean isAwaitingCommit() {
    return awaitingCommit;
  }

  /** Returns whether a delivered record can be newer than those through {@code other}. */
  boolean mayHavePassed(ShardOffset other) {
    LogPosition position = other.checkpoint().findPosition(shard);
    return position == null || offset.needsSnapshot() || deliveredIndex > position.index();
  }

  /** Reports the offset that a restart would now resume from. */
  public void onCommitted(ShardOffset committed) {
    awaitingCommit &= !committed.equals(offset);
  }

  @Override
  public void close() {
    reader.close();
    if (refresh != null) {
      refresh.close();
    }
    if (retraction != null) {
      retraction.close();
    }
    if (copyCheck != null) {
      copyCheck.close();
    }
    if (replay != null) {
      replay.reader().close();
    }
  }

  void updateTopics(UnaryOperator<TopicState> update) {
    if (!awaitingCommit) {
      SentTypes previous = offset.topics().sentTypes();
      offset = offset.withTopics(update.apply(offset.topics()));
      if (!offset.topics().sentTypes().equals(previous)) {
        heartbeatDueNanos = System.nanoTime();
      }
    }
  }

  /** Delivers deletes that must precede {@code event}, and returns whether none remains. */
  private boolean retractRows(ChangeEvent event, Listener listener)
      throws StreamRefusedException, InterruptedException {
    long index = event.position().index();
    if (index > retractedIndex && event instanceof ChangeEvent.SchemaChanged change) {
      retractedIndex = index;
      TopicState state = offset.topics();
      Map<String, LogPosition> starts =
          RowRetraction.findStarts(listener.listReplacedTables(change, state), state, change);
      if (!starts.isEmpty()) {
        retraction = new RowRetraction(loop, cluster, options.get(), change, starts);
      }
    }
    if (retraction != null
        && retraction.pollDeletes(row -> listener.onEvent(row, offset, offset))) {
      offset = offset.withTopics(retraction.recordCompletion(offset.topics()));
      retraction.close();
      retraction = null;
    }
    return retraction == null;
  }

  private void applyEvent(ChangeEvent event, Listener listener) {
    if (event instanceof ChangeEvent.SchemaChanged change) {
      offset = offset.withTopics(listener.applyChange(change, offset.topics()));
    }
  }

  private void advanceOffset() {
    Checkpoint checkpoint = tracker.getCheckpoint();
    LogPosition position = checkpoint.findPosition(shard);
    if (position != null) {
      // Within a transaction, the checkpoint and its counts remain those before it.
      RowCounts counts =
          position.index() < rowCounter.getCountedIndex()
              ? offset.rowCounts()
              : rowCounter.encodeCounts();
      offset = new ShardOffset(checkpoint, false, offset.topics(), counts);
    }
  }

  private void startSnapshot(LogPosition position) throws StreamRefusedException {
    if (offset.needsSnapshot()) {
      ReaderOptions changes = options.get().resume(offset.checkpoint()).untilNow(true);
      replay = new Replay(ChangeStreamReader.open(loop, cluster, changes), position);
    } else {
      offset = createSnapshotOffset(position);
      awaitingCommit = true;
    }
  }

  private void pollReplay(Replay running, Listener listener)
      throws StreamRefusedException, InterruptedException {
    for (ChangeEvent event : running.reader().poll(Duration.ZERO)) {
      if (event.position().index() <= running.end().index()
          && !(event instanceof ChangeEvent.ChangePassed)) {
        applyEvent(event, listener);
        listener.onEvent(event, offset, offset);
      }
    }
    if (running.reader().isFinished()) {
      running.reader().close();
      replay = null;
      offset = createSnapshotOffset(running.end());
      deliveredIndex = running.end().index();
    }
  }

  private ShardOffset createSnapshotOffset(LogPosition position) {
    return new ShardOffset(
        createCheckpoint(cluster.clusterId(), new StartPoint.After(position)),
        true,
        offset.topics());
  }

  private Checkpoint createCheckpoint(String clusterId, StartPoint start) {
    return new Checkpoint(clusterId, new TreeMap<>(Map.of(shard, start)), Map.of());
  }
}
