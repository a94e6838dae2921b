package io.schemalog.kafka.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.kafka.table.StateStore;
import io.schemalog.kafka.table.TableState;
import io.schemalog.kafka.table.TableStates;
import io.schemalog.protocol.rpc.Deadline;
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
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard, and gives each event an offset from which a restart skips nothing after it.
 *
 * <p>A sink cannot discard one shard's rows when a snapshot repeats, so it would keep those that
 * were deleted between the attempts. Therefore the first attempt's position is committed before any
 * row is delivered, and each later attempt is preceded by the changes since the previous one.
 *
 * <p>The tables' states are saved before the offset that follows a statement or a snapshot. So only
 * rows lie between an offset and its generation, which a restart rereads.
 *
 * <p>Not thread-safe.
 */
final class ShardPoller implements AutoCloseable {
  private static final int MAX_REFRESH_LAG_ENTRIES = 10_000;

  private final ShardContext context;
  private final TableStates states;
  private final StateStore store;
  private final HashScan hashScan;
  private final ChangeStreamReader reader;
  private final AcknowledgementTracker tracker;
  private final Queue<ChangeEvent> pendingEvents = new ArrayDeque<>();

  private long eventCount;
  private ShardOffset offset;
  private ShardOffset deliveredOffset;
  private Deadline nextHeartbeat = Deadline.after(Duration.ZERO);
  private boolean awaitingCommit;
  private long mixedRevision;
  private @Nullable Replay replay;
  private @Nullable SnapshotHashes snapshotHashes;
  private @Nullable TableRefresh refresh;
  private @Nullable StatementRun statement;

  /** Runs once the save in progress has ended, before {@link #offset} gets its generation. */
  private Runnable onSaved = () -> {};

  /** No delivered event is later than this log index. */
  private long deliveredIndex;

  /** The log index of the last row or statement that the states include. */
  private long lastEventIndex;

  /** The changes between an incomplete snapshot and the next one, which is at {@code end}. */
  private record Replay(LogReplay log, Queue<ChangeEvent> events, LogPosition end) {}

  /**
   * Starts at {@code stored}, where the tables have {@code states}, or at the connector's start.
   */
  ShardPoller(
      ShardContext context, @Nullable ShardOffset stored, TableStates states, StateStore store)
      throws StreamRefusedException {
    this.context = context;
    this.states = states;
    this.store = store;
    hashScan = new HashScan(context, states);
    ReaderOptions start = context.createOptions();
    if (stored != null) {
      start.resume(
          stored.needsSnapshot()
              ? createCheckpoint(stored.checkpoint().clusterId(), StartPoint.SNAPSHOT)
              : stored.checkpoint());
    }
    reader = context.openReader(start);
    tracker = new AcknowledgementTracker(reader);
    offset =
        stored != null
            ? stored
            : new ShardOffset(
                reader.getCheckpoint(), false, context.settings().createInitialTopics());
    deliveredOffset = offset;
    deliveredIndex = getPolledIndex();
    states.setUnsentTest(table -> offset.topics().selection().isUnsent(table));
  }

  /** Passes the events that have arrived to the output, without blocking. */
  void poll() throws StreamRefusedException, InterruptedException {
    if (!pollSave() || awaitingCommit) {
      return;
    }
    markMixedFills();
    if (refresh == null) {
      startSnapshotIfNeeded();
    }
    if (refresh != null) {
      pollRefresh(refresh);
    } else if (hashScan.poll(deliveredIndex, getPassedIndex())) {
      pollThrough(Long.MAX_VALUE);
    }
    LogPosition position = offset.findPosition();
    if (isBetweenTransactions() && position != null && store.isSaveDue(states)) {
      startSave(position, () -> {});
    }
  }

  /** Returns whether {@link #poll} delivers nothing until {@link #onCommitted}. */
  boolean isAwaitingCommit() {
    return awaitingCommit;
  }

  /** Returns whether {@link #poll} waits for a short request, and should soon be called again. */
  boolean isSaving() {
    return store.isSaving();
  }

  /** Reports the offset that a restart would now resume from. */
  void onCommitted(ShardOffset committed) {
    awaitingCommit &= !committed.equals(offset);
  }

  @Override
  public void close() {
    reader.close();
    hashScan.close();
    if (refresh != null) {
      refresh.close();
    }
    if (statement != null) {
      statement.close();
    }
    if (replay != null) {
      replay.log().close();
    }
  }

  private void startSave(LogPosition position, Runnable continuation) {
    store.startSave(states, position);
    onSaved = continuation;
  }

  /** Returns whether no save is in progress. */
  private boolean pollSave() {
    if (store.pollCompletion()) {
      onSaved.run();
      onSaved = () -> {};
      offset = offset.withGeneration(store.getGeneration());
    }
    return !store.isSaving();
  }

  /** Returns whether the states are those at {@link #offset}. */
  private boolean isBetweenTransactions() {
    LogPosition position = offset.findPosition();
    return !store.isSaving()
        && statement == null
        && !offset.needsSnapshot()
        && position != null
        && position.index() >= lastEventIndex;
  }

  /** Marks the tables as stale in which a sink may have applied another shard's default. */
  private void markMixedFills() {
    FieldRegistry fields = context.fields();
    if (mixedRevision == fields.getMixedRevision()) {
      return;
    }
    mixedRevision = fields.getMixedRevision();
    List<String> stale =
        fields.getMixedTables().stream()
            .filter(table -> {
              TableState state = states.findState(table);
              return state != null
                  && !state.isDropped
                  && state.filledColumns.stream().anyMatch(fields.getFields(table)::hasMixedFill);
            })
            .filter(context.getRules().acceptsDdlChange().negate())
            .toList();
    offset = offset.withSelection(offset.topics().selection().withStaleTables(stale));
  }

  /** A snapshot is at the end of the log, and would be held open until the reader got there. */
  private void startSnapshotIfNeeded() throws StreamRefusedException {
    if (!isBetweenTransactions()
        || getPolledIndex() == 0
        || reader.getProgress().remainingEntryCount() > MAX_REFRESH_LAG_ENTRIES) {
      return;
    }
    List<String> globs = offset.topics().selection().listRefreshGlobs();
    if (globs.isEmpty()) {
      hashScan.startIfNeeded();
    } else {
      hashScan.close();
      refresh = new TableRefresh(context, globs, context.createAuxiliaryOptions(globs));
    }
  }

  private long getPolledIndex() {
    LogPosition position = reader.getCheckpoint().findPosition(context.shard());
    return position == null ? 0 : position.index();
  }

  /** Returns the log index through which every event has been delivered. */
  private long getPassedIndex() {
    return pendingEvents.isEmpty()
        ? getPolledIndex()
        : pendingEvents.element().position().index() - 1;
  }

  /** Delivers the changes through the position of the snapshot, and then its rows. */
  private void pollRefresh(TableRefresh running)
      throws StreamRefusedException, InterruptedException {
    long snapshotIndex = running.pollSnapshotIndex(deliveredIndex);
    if (snapshotIndex == TableRefresh.NOT_STARTED) {
      if (running.isOverdue()) {
        pollThrough(Long.MAX_VALUE);
      }
      return;
    }
    pollThrough(snapshotIndex);
    if (getPassedIndex() < snapshotIndex) {
      return;
    }
    deliveredIndex = snapshotIndex;
    // The name of a stale table can be a glob of others, or have left the selection.
    if (running.pollRows(
        row -> !context.getRules().isSelected().test(row.table()) || tryWriteRow(row, () -> {}))) {
      running.getHashes().replaceHashes(states);
      running.close();
      refresh = null;
      startSave(
          requireNonNull(offset.findPosition()),
          () -> {
            TableSelection sent =
                offset.topics().selection().withoutRefreshGlobs(running.getGlobs());
            offset = offset.withSelection(sent).withGeneration(store.getGeneration());
            sendHeartbeat();
          });
    }
  }

  private void sendHeartbeat() {
    context.output().writeHeartbeat(offset);
    deliveredOffset = offset;
    nextHeartbeat = Deadline.after(context.settings().heartbeatInterval());
  }

  private void pollThrough(long lastIndex) throws StreamRefusedException, InterruptedException {
    if (replay != null) {
      pollReplay(replay);
    } else if (pendingEvents.isEmpty()) {
      List<ChangeEvent> events = reader.poll(Duration.ZERO);
      StartPoint next = requireNonNull(reader.getCheckpoint().shards().get(context.shard()));
      tracker.add(new EventBatch(context.shard(), events, next, List.of()));
      pendingEvents.addAll(events);
      advanceOffset();
    }
    boolean canContinue = true;
    while (canContinue
        && replay == null
        && !pendingEvents.isEmpty()
        && pendingEvents.element().position().index() <= lastIndex) {
      canContinue = tryDeliver(pendingEvents.element(), this::acknowledgeEvent);
    }
    if (offset.needsSnapshot() != deliveredOffset.needsSnapshot()
        || (nextHeartbeat.hasPassed() && !offset.equals(deliveredOffset))) {
      sendHeartbeat();
    }
  }

  private void acknowledgeEvent() {
    pendingEvents.remove();
    tracker.acknowledge(++eventCount);
    advanceOffset();
  }

  /**
   * Returns whether the next event may follow. {@code consume} removes {@code event} from its queue
   * and advances {@link #offset}, now or after a save. Until then, this method is called again.
   */
  private boolean tryDeliver(ChangeEvent event, Runnable consume)
      throws StreamRefusedException, InterruptedException {
    switch (event) {
      case ChangeEvent.RowChanged row -> {
        return tryWriteRow(
            row,
            () -> {
              hashRow(row);
              consume.run();
            });
      }
      case ChangeEvent.SchemaChanged change -> pollStatement(change, consume);
      case ChangeEvent.SnapshotStarted started -> {
        consume.run();
        startSnapshot(started.position());
      }
      case ChangeEvent.SnapshotCompleted completed -> {
        requireNonNull(snapshotHashes).replaceVerifiedHashes(states);
        snapshotHashes = null;
        states.markComplete();
        startSave(
            completed.position(),
            () -> {
              consume.run();
              offset = offset.withGeneration(store.getGeneration());
              sendHeartbeat();
            });
      }
      case ChangeEvent.ChangePassed _ -> consume.run();
    }
    return statement == null && !store.isSaving() && !awaitingCommit;
  }

  private void hashRow(ChangeEvent.RowChanged row) {
    deliveredIndex = row.position().index();
    lastEventIndex = deliveredIndex;
    if (row.operation() == ChangeEvent.Operation.SNAPSHOT) {
      requireNonNull(snapshotHashes).applyEvent(row);
    } else {
      states.applyRow(row);
      hashScan.applyChange(row);
      offset = offset.withUnsavedRows();
    }
  }

  /** Returns false, and does nothing, until the fields of {@code row} are registered. */
  private boolean tryWriteRow(ChangeEvent.RowChanged row, Runnable advance) {
    RecordLayout layout = context.fields().pollLayout(row.table(), row.definition());
    if (layout == null) {
      return false;
    }
    layout.checkRow(row);
    ShardOffset previous = offset;
    advance.run();
    context.output().writeRow(row, layout, previous, offset);
    deliveredOffset = offset;
    return true;
  }

  private void pollStatement(ChangeEvent.SchemaChanged change, Runnable consume)
      throws StreamRefusedException, InterruptedException {
    if (statement == null) {
      statement = new StatementRun(context, change, states, offset);
      deliveredIndex = change.position().index();
      lastEventIndex = deliveredIndex;
    }
    StatementRun running = statement;
    if (!running.poll(
        row -> context.output().writeRow(row, RecordLayout.of(row.definition()), offset, offset))) {
      return;
    }
    running.close();
    startSave(
        change.position(),
        () -> {
          ShardOffset previous = offset;
          statement = null;
          hashScan.applyChange(change);
          consume.run();
          offset =
              offset
                  .withSelection(running.updateSelection(offset.topics().selection()))
                  .withGeneration(store.getGeneration());
          context.output().writeStatement(change, previous, offset);
          deliveredOffset = offset;
        });
  }

  private void advanceOffset() {
    Checkpoint checkpoint = tracker.getCheckpoint();
    if (checkpoint.findPosition(context.shard()) != null) {
      offset = offset.withCheckpoint(checkpoint, /* isSnapshotNeeded= */ false);
    }
  }

  private void startSnapshot(LogPosition position) throws StreamRefusedException {
    snapshotHashes = new SnapshotHashes(context.settings().globs(), context.getRules());
    if (offset.needsSnapshot()) {
      LogReplay log =
          new LogReplay(
              context,
              context.createAuxiliaryOptions(context.settings().globs()),
              new StartPoint.After(requireNonNull(offset.findPosition())),
              position.index());
      replay = new Replay(log, new ArrayDeque<>(), position);
    } else {
      moveSnapshotOffset(position);
      awaitingCommit = true;
    }
  }

  private void pollReplay(Replay running) throws StreamRefusedException, InterruptedException {
    Queue<ChangeEvent> events = running.events();
    if (events.isEmpty()) {
      events.addAll(running.log().pollEvents());
    }
    Runnable consume =
        () -> {
          if (events.remove() instanceof ChangeEvent.SchemaChanged change) {
            moveSnapshotOffset(change.position());
          }
        };
    while (!events.isEmpty()) {
      if (!tryDeliver(events.element(), consume)) {
        return;
      }
    }
    if (running.log().isComplete()) {
      running.log().close();
      replay = null;
      moveSnapshotOffset(running.end());
      deliveredIndex = running.end().index();
    }
  }

  private void moveSnapshotOffset(LogPosition position) {
    Checkpoint checkpoint =
        createCheckpoint(context.cluster().clusterId(), new StartPoint.After(position));
    offset = offset.withCheckpoint(checkpoint, /* isSnapshotNeeded= */ true);
  }

  private Checkpoint createCheckpoint(String clusterId, StartPoint start) {
    return new Checkpoint(clusterId, new TreeMap<>(Map.of(context.shard(), start)), Map.of());
  }
}
