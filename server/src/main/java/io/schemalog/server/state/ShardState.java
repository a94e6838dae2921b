package io.schemalog.server.state;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.StateMachine;
import io.schemalog.server.log.LogRecord;
import io.schemalog.server.memory.MemoryLimits;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.SliceScheduler;
import io.schemalog.server.storage.StoredTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state that the committed log determines. Owned by the event loop. Restoring a checkpoint
 * replaces the parts, so callers do not keep them beyond one event.
 */
public final class ShardState {
  private static final Logger LOG = LoggerFactory.getLogger(ShardState.class);
  private static final long DISCARD_TIMEOUT_SECONDS = 60;

  /** Pruned schema changes may take this fraction of the storage. */
  private static final int TIMELINE_DIVISOR = 8;

  private final int shard;
  private final EventLoop loop;
  private final Executor background;
  private final SliceScheduler slices;
  private final MemoryLimits limits;
  private final AtomicBoolean reportedOvercommitment = new AtomicBoolean();

  private long appliedTerm;
  private long appliedIndex;
  private long lastEventIndex;
  private long pruneCount;
  private LogPosition pruneFloor;
  private SchemaHistory history;
  private RowStore rows;
  private RequestResults requestResults = new RequestResults();
  private SystemRecords systemRecords = SystemRecords.EMPTY;
  private RolloutFences fences = new RolloutFences();
  private RolloutArchive rolloutArchive = RolloutArchive.EMPTY;
  private Timeline timeline = Timeline.EMPTY;

  public ShardState(
      int shard, EventLoop loop, Executor background, SliceScheduler slices, MemoryLimits limits) {
    this.shard = shard;
    this.loop = loop;
    this.background = background;
    this.slices = slices;
    this.limits = limits;
    this.pruneFloor = LogPosition.startOf(shard);
    this.history = SchemaHistory.empty(shard);
    this.rows = new RowStore(loop, slices, limits);
  }

  public int shard() {
    return shard;
  }

  public long appliedIndex() {
    return appliedIndex;
  }

  public LogPosition appliedPosition() {
    return new LogPosition(shard, appliedTerm, appliedIndex);
  }

  /** Returns the index of the last applied schema change. */
  public long schemaIndex() {
    return history.schemaPosition().index();
  }

  /** Returns the earliest position at which a reader can resume. */
  public LogPosition pruneFloor() {
    return pruneFloor;
  }

  /** Returns the history through the applied index. It may briefly extend below the prune floor. */
  public SchemaHistory getHistory() {
    return history.advanceTo(appliedIndex);
  }

  public RowStore rows() {
    return rows;
  }

  public RequestResults requestResults() {
    return requestResults;
  }

  public SystemRecords systemRecords() {
    return systemRecords;
  }

  public RolloutFences fences() {
    return fences;
  }

  public RolloutArchive getRolloutArchive() {
    return rolloutArchive;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Returns an index after which no applied entry has rows or a schema change. */
  public long getLastEventIndex() {
    return lastEventIndex;
  }

  /** Returns where the change was saved. Pruning does not hide one of an existing rollout. */
  public @Nullable LogPosition findChangePosition(String changeId) {
    return rolloutArchive.findChangePosition(history, changeId);
  }

  /** Applies the committed entry that follows the applied position. */
  public void apply(long term, long index, long timeMillis, LogRecord record) {
    timeline = timeline.boundUnknownTimes(timeMillis);
    switch (record) {
      case LogRecord.NoOp _ -> {}
      case LogRecord.Transaction transaction -> {
        for (RowBatch batch : transaction.batches()) {
          applyRows(batch, index);
        }
        requestResults.add(transaction, term);
        rows.getBudget().setRequestResultBytes(requestResults.getSizeBytes());
        lastEventIndex = index;
      }
      case LogRecord.SchemaChanged(SchemaChange change) -> {
        applySchemaChange(change, new LogPosition(shard, term, index));
        timeline = timeline.addChange(index, timeMillis);
        lastEventIndex = index;
      }
      case LogRecord.PruneFloor(LogPosition floor) -> raisePruneFloor(floor);
      case LogRecord.RecordWrite recordWrite ->
          setSystemRecords(systemRecords.apply(recordWrite.write(), List.of(), index));
      case LogRecord.RecordWrites(var writes) ->
          setSystemRecords(systemRecords.apply(writes.guard(), writes.updates(), index));
      case LogRecord.RolloutFence(String rolloutId, long epoch) -> fences.raise(rolloutId, epoch);
      case LogRecord.RolloutsReleased(List<String> ids) -> {
        rolloutArchive = rolloutArchive.release(ids);
        pruneAndMeasureHistory();
      }
    }
    appliedTerm = term;
    appliedIndex = index;
    reportOvercommitment(rows);
  }

  /** Captures the state for a checkpoint. Copies no row. */
  public StateMachine.Snapshot takeSnapshot() {
    return CheckpointFormat.capture(this);
  }

  /** Decodes a checkpoint on any thread, and returns the action that installs it on the loop. */
  public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
    RowStore restoredRows = new RowStore(loop, slices, limits);
    CheckpointFormat.Metadata metadata =
        CheckpointFormat.read(input, restoredRows, length -> makeRoomFor(restoredRows, length));
    return () -> {
      appliedTerm = term;
      appliedIndex = index;
      pruneFloor = metadata.pruneFloor();
      history = metadata.history();
      rows = restoredRows;
      requestResults = metadata.requestResults();
      systemRecords = metadata.systemRecords();
      fences = metadata.fences();
      rolloutArchive = metadata.rolloutArchive();
      timeline = metadata.timeline();
      lastEventIndex = index;
    };
  }

  /**
   * Discards the live rows if the heap cannot hold them beside those of a checkpoint. No entry is
   * applied while one is read, so a live size that this thread sees is at worst too large.
   */
  private void makeRoomFor(RowStore restoredRows, int blockLength) {
    reportOvercommitment(restoredRows);
    RowStore liveRows = rows;
    long liveBytes = liveRows.sizeBytes();
    long restoredBytes =
        restoredRows.getBudget().getUsedBytes() + Math.min(blockLength, limits.storageBytes() / 2);
    if (liveBytes > 0 && liveBytes + restoredBytes > limits.storageBytes()) {
      CompletableFuture.runAsync(liveRows::discardRows, loop)
          .orTimeout(DISCARD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  private void reportOvercommitment(RowStore store) {
    if (store.getBudget().isOvercommitted() && !reportedOvercommitment.getAndSet(true)) {
      LOG.warn(
          "shard {}: the tables need more than the {} bytes that server_heap gives them. Raise it if the server runs out of memory, or delete data; see docs/operations.md",
          shard,
          limits.storageBytes());
    }
  }

  private void applyRows(RowBatch batch, long index) {
    StoredTable table = rows.findTable(batch.table());
    if (table == null || table.version().index() != batch.versionIndex()) {
      throw new IllegalStateException(
          "entry %d has rows for version %d of table %s, which is not current"
              .formatted(index, batch.versionIndex(), batch.table()));
    }
    for (RowImages change : batch.decodeRows()) {
      table.applyChange(change);
    }
  }

  private void applySchemaChange(SchemaChange change, LogPosition position) {
    addHistoryBytes(HistorySize.estimateGrowth(history, change));
    // Pruning forgets change ids, so it must be complete for all servers to decide alike.
    history = history.pruneThrough(pruneFloor.index()).apply(change, position);
    SavedChange saved = history.findChange(position.index());
    if (saved == null) {
      throw new IllegalStateException(
          "schema change %s at %s does not apply: %s"
              .formatted(change.changeId(), position, history.check(change)));
    }
    Map<String, TableTransition> transitions = new HashMap<>();
    saved.tables().forEach(transition -> transitions.put(transition.name(), transition));
    rows.applySchemaChange(
        change.tables().stream().filter(table -> transitions.containsKey(table.name())).toList(),
        name -> requireNonNull(requireNonNull(transitions.get(name)).after()));
  }

  private void setSystemRecords(SystemRecords records) {
    addHistoryBytes(records.getSizeBytes() - systemRecords.getSizeBytes());
    systemRecords = records;
  }

  private void addHistoryBytes(long byteCount) {
    rows.getBudget().setHistoryBytes(Math.max(0, rows.getBudget().getHistoryBytes() + byteCount));
  }

  private void raisePruneFloor(LogPosition floor) {
    if (floor.index() <= pruneFloor.index()) {
      return;
    }
    pruneFloor = floor;
    rolloutArchive = rolloutArchive.addThrough(history, floor.index());
    long oldTimelineBytes = timeline.getSizeBytes();
    timeline =
        timeline.pruneThrough(history, floor.index(), limits.storageBytes() / TIMELINE_DIVISOR);
    addHistoryBytes(timeline.getSizeBytes() - oldTimelineBytes);
    pruneAndMeasureHistory();
  }

  /** Pruning a history rebuilds it, which takes too long for the event loop. */
  @SuppressWarnings("ReferenceEquality")
  private void pruneAndMeasureHistory() {
    long floorIndex = pruneFloor.index();
    RolloutArchive archive = rolloutArchive;
    SchemaHistory unpruned = history;
    RowStore store = rows;
    long unprunedBytes =
        store.getBudget().getHistoryBytes()
            - systemRecords.getSizeBytes()
            - timeline.getSizeBytes();
    long sequence = ++pruneCount;
    background.execute(() -> {
      SchemaHistory pruned = unpruned.pruneThrough(floorIndex);
      long prunedBytes = HistorySize.estimateBytes(pruned, archive);
      loop.execute(() -> {
        if (rows == store && sequence == pruneCount) {
          addHistoryBytes(prunedBytes - unprunedBytes);
        }
        if (history == unpruned) {
          history = pruned;
        }
      });
    });
  }
}
