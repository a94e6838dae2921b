package io.schemalog.agent.state;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.transport.EventLoop;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The state that the committed log determines, apart from the backend's. Owned by the event loop.
 * Restoring a checkpoint replaces the parts, so callers do not keep them beyond one event.
 */
public final class ShardState {
  /** Pruned schema changes may take this fraction of the storage. */
  private static final int TIMELINE_DIVISOR = 8;

  /** Appending this many changes to a pruned history takes a few milliseconds. */
  private static final int MAX_CHANGES_APPENDED_ON_LOOP = 64;

  private final int shard;

  /** The columns whose labels the history's size includes. */
  private final Set<Column> chargedColumns = Collections.newSetFromMap(new WeakHashMap<>());

  private final EventLoop loop;
  private final Executor background;
  private final MemoryLimits limits;

  private Runnable sizeListener = () -> {};

  private long appliedTerm;
  private long appliedIndex;
  private long lastEventIndex;
  private long pruneCount;
  private long pruneCountAtRestore;
  private boolean isPruning;
  private LogPosition pruneFloor;
  private SchemaHistory history;
  private long historyBytes;
  private RequestResults requestResults = new RequestResults();
  private SystemRecords systemRecords = SystemRecords.EMPTY;
  private RolloutFences fences = new RolloutFences();
  private RolloutArchive rolloutArchive = RolloutArchive.EMPTY;
  private Timeline timeline = Timeline.EMPTY;
  private ShardLineages lineages = ShardLineages.EMPTY;
  private TermHistory terms = TermHistory.EMPTY;
  private ClockIntervals clockIntervals = ClockIntervals.EMPTY;
  private long latestTimeMillis;

  public ShardState(int shard, EventLoop loop, Executor background, MemoryLimits limits) {
    this.shard = shard;
    this.loop = loop;
    this.background = background;
    this.limits = limits;
    this.pruneFloor = LogPosition.startOf(shard);
    this.history = SchemaHistory.empty(shard);
  }

  public int getShard() {
    return shard;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public LogPosition getAppliedPosition() {
    return new LogPosition(shard, appliedTerm, appliedIndex);
  }

  /** Returns the index of the last applied schema change. */
  public long getSchemaIndex() {
    return history.schemaPosition().index();
  }

  /** Returns the earliest position at which a reader can resume. */
  public LogPosition getPruneFloor() {
    return pruneFloor;
  }

  /** Returns the history through the applied index. It may briefly extend below the prune floor. */
  public SchemaHistory getHistory() {
    return history.advanceTo(appliedIndex);
  }

  /** Returns the estimated heap of the history, the timeline and the system records. */
  public long getHistoryBytes() {
    return historyBytes;
  }

  /** Sets what runs after {@link #getHistoryBytes} has changed. */
  public void setSizeListener(Runnable listener) {
    sizeListener = listener;
  }

  public RequestResults getRequestResults() {
    return requestResults;
  }

  public SystemRecords getSystemRecords() {
    return systemRecords;
  }

  public RolloutFences getFences() {
    return fences;
  }

  public RolloutArchive getRolloutArchive() {
    return rolloutArchive;
  }

  public TableLineages getLineages() {
    return lineages.tables();
  }

  ShardLineages getShardLineages() {
    return lineages;
  }

  /** Returns whether the leader is to log a {@link LogRecord.LineagesInitialized}. */
  public boolean needsLineageInitialization() {
    return lineages.migration() == ShardLineages.Migration.PENDING;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public TermHistory getTerms() {
    return terms;
  }

  public ClockIntervals getClockIntervals() {
    return clockIntervals;
  }

  /** Returns the latest time of any applied entry. */
  public long getLatestTimeMillis() {
    return latestTimeMillis;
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
      case LogRecord.NoOp _ ->
          terms = terms.add(new TermHistory.TermStart(term, index, latestTimeMillis, timeMillis));
      case LogRecord.ClockStepped(ClockInterval interval) ->
          clockIntervals = clockIntervals.add(interval);
      case LogRecord.SourceStopped _, LogRecord.StatementAttempt _, LogRecord.AttemptsEnded _ -> {}
      case LogRecord.Transaction transaction -> {
        requestResults.add(transaction, term);
        lastEventIndex = index;
      }
      case LogRecord.SchemaChanged(SchemaChange change) ->
          applySchemaChange(change, new LogPosition(shard, term, index), timeMillis);
      case LogRecord.Followed(SourceRecord source) -> {
        if (source.change() != null) {
          applySchemaChange(source.change(), new LogPosition(shard, term, index), timeMillis);
        } else if (!source.batches().isEmpty()) {
          lastEventIndex = index;
        }
      }
      case LogRecord.Attached(SchemaChange change, byte[] _, boolean followsGap) -> {
        LogPosition position = new LogPosition(shard, term, index);
        if (change != null) {
          applySchemaChange(change, position, timeMillis);
        }
        if (followsGap) {
          lastEventIndex = index;
          raisePruneFloor(position);
        }
      }
      case LogRecord.PruneFloor(LogPosition floor) -> raisePruneFloor(floor);
      case LogRecord.RecordWrite recordWrite ->
          setSystemRecords(systemRecords.apply(recordWrite.write(), List.of(), index));
      case LogRecord.RecordWrites(var writes) ->
          setSystemRecords(systemRecords.apply(writes.guard(), writes.updates(), index));
      case LogRecord.RolloutFence(String rolloutId, long epoch) -> fences.raise(rolloutId, epoch);
      case LogRecord.LineagesInitialized _ ->
          lineages = lineages.initialize(timeline, history, rolloutArchive, timeMillis);
      case LogRecord.LineagesAligned(var request) -> lineages = lineages.align(request, history);
      case LogRecord.RolloutsReleased(List<String> ids) -> {
        rolloutArchive = rolloutArchive.release(ids);
        setSystemRecords(systemRecords.removeTexts(ids, index));
        pruneAndMeasureHistory();
      }
    }
    latestTimeMillis = Math.max(latestTimeMillis, timeMillis);
    appliedTerm = term;
    appliedIndex = index;
  }

  /**
   * Returns the action that replaces this state on the loop, with the metadata that {@code reader}
   * has read. Called on any thread.
   */
  public Runnable prepareRestore(long index, long term, CheckpointReader reader) {
    CheckpointReader.Metadata metadata = reader.getMetadata();
    long restoredHistoryBytes = metadata.estimateHistoryBytes();
    return () -> {
      appliedTerm = term;
      appliedIndex = index;
      pruneFloor = metadata.pruneFloor();
      history = metadata.history();
      historyBytes = restoredHistoryBytes;
      requestResults = metadata.requestResults();
      systemRecords = metadata.systemRecords();
      fences = metadata.fences();
      rolloutArchive = metadata.rolloutArchive();
      timeline = metadata.timeline();
      lineages = metadata.lineages();
      terms = metadata.terms();
      clockIntervals = metadata.clockIntervals();
      latestTimeMillis = metadata.latestTimeMillis();
      lastEventIndex = index;
      // Voids the prunings in progress.
      pruneCountAtRestore = ++pruneCount;
    };
  }

  /** Returns what applying {@code change} would add to {@link #getHistoryBytes}. */
  public long estimateHistoryGrowth(SchemaChange change) {
    Set<Column> added = Collections.newSetFromMap(new IdentityHashMap<>());
    return HistorySize.estimateGrowth(
        history, change, column -> !chargedColumns.contains(column) && added.add(column));
  }

  private void applySchemaChange(SchemaChange change, LogPosition position, long timeMillis) {
    addHistoryBytes(HistorySize.estimateGrowth(history, change, chargedColumns::add));
    if (history.findChangePosition(change.changeId()) != null) {
      // The leader has finished a pruning that forgets this id, and this server must decide alike.
      history = history.pruneThrough(pruneFloor.index());
    }
    history = history.apply(change, position);
    SavedChange saved = history.findChange(position.index());
    if (saved == null) {
      throw new IllegalStateException(
          "schema change %s at %s does not apply: %s"
              .formatted(change.changeId(), position, history.check(change)));
    }
    timeline = timeline.addChange(position.index(), timeMillis);
    lineages = lineages.withTables(lineages.tables().apply(saved, timeMillis));
    lastEventIndex = position.index();
  }

  private void setSystemRecords(SystemRecords records) {
    addHistoryBytes(records.getSizeBytes() - systemRecords.getSizeBytes());
    systemRecords = records;
  }

  private void addHistoryBytes(long byteCount) {
    historyBytes = Math.max(0, historyBytes + byteCount);
    sizeListener.run();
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

  /**
   * Pruning a history rebuilds it, which takes too long for the event loop. Calls during one
   * pruning share the next.
   */
  private void pruneAndMeasureHistory() {
    long floorIndex = pruneFloor.index();
    RolloutArchive archive = rolloutArchive;
    SchemaHistory unpruned = history;
    long unprunedBytes = historyBytes - systemRecords.getSizeBytes() - timeline.getSizeBytes();
    long sequence = ++pruneCount;
    if (isPruning) {
      return;
    }
    isPruning = true;
    background.execute(() -> {
      SchemaHistory pruned = unpruned.pruneThrough(floorIndex);
      long prunedBytes = HistorySize.estimateBytes(pruned, archive);
      loop.execute(() -> {
        if (sequence == pruneCount) {
          addHistoryBytes(prunedBytes - unprunedBytes);
        }
        installPrunedHistory(pruned, sequence);
      });
    });
  }

  /** Adds the changes that were applied during the pruning, in the background if they are many. */
  private void installPrunedHistory(SchemaHistory pruned, long sequence) {
    SchemaHistory current = history;
    if (sequence > pruneCountAtRestore && pruned.oldestIndex() > current.oldestIndex()) {
      if (current.getChangesAfter(pruned.knownIndex()).size() > MAX_CHANGES_APPENDED_ON_LOOP) {
        background.execute(() -> {
          SchemaHistory extended = pruned.appendChangesOf(current);
          loop.execute(() -> installPrunedHistory(extended, sequence));
        });
        return;
      }
      history = pruned.appendChangesOf(current);
    }
    isPruning = false;
    if (sequence != pruneCount) {
      pruneAndMeasureHistory();
    }
  }
}
