package io.schemalog.server.storage;

import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Decides whether a store has room for a write or a schema change, before that is logged. A row
 * counts at the larger of its stored size and its size in the current definition, which is what a
 * checkpoint or an update makes of it. Before it refuses, it completes the maintenance that frees
 * memory or makes the count exact. See journal/memory-budget.md. Owned by the event loop.
 */
public final class StorageBudget {
  private static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(10);

  private final OrderedMap map;
  private final EventLoop loop;
  private final SliceScheduler slices;
  private final long limitBytes;

  /** The growth that is admitted while the count is incomplete; also the headroom of writes. */
  private final long marginBytes;

  private final SequencedSet<SliceScheduler.Task> reclamations = new LinkedHashSet<>();
  private final SequencedSet<StoredTable> compactableTables = new LinkedHashSet<>();

  /** Tables with a build or a type change whose growth only the primary of the time measured. */
  private final SequencedSet<StoredTable> unmeasuredTables = new LinkedHashSet<>();

  private final List<Runnable> waiters = new ArrayList<>();
  private long deferredBytes;
  private long requestResultBytes;
  private long reservedBytes;
  private long reservedRowCount;
  private long bytesAdmittedWhileUnmeasured;
  private boolean measuring;

  StorageBudget(OrderedMap map, EventLoop loop, SliceScheduler slices, MemoryLimits limits) {
    this.map = map;
    this.loop = loop;
    this.slices = slices;
    this.limitBytes = limits.storageBytes();
    this.marginBytes = limitBytes / 16;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns what the applied state counts against {@link #getLimitBytes}. */
  public long getUsedBytes() {
    return map.sizeBytes() + deferredBytes + map.getHistoryBytes() + requestResultBytes;
  }

  /** Returns whether more is in use than any admission allows, as after a smaller server_heap. */
  public boolean isOvercommitted() {
    return getUsedBytes() > limitBytes + 2 * marginBytes;
  }

  public long getHistoryBytes() {
    return map.getHistoryBytes();
  }

  public void setHistoryBytes(long byteCount) {
    map.setHistoryBytes(byteCount);
  }

  public void setRequestResultBytes(long byteCount) {
    requestResultBytes = byteCount;
  }

  public boolean hasRoomForWrite(long byteCount) {
    return byteCount <= 0 || hasRoom(byteCount, limitBytes, marginBytes);
  }

  /**
   * An update stores a row in the current definition, which an overcommitted store cannot afford.
   */
  public boolean hasRoomForUpdates() {
    return deferredBytes == 0 || !isOvercommitted();
  }

  /**
   * Leaves the margin to writes, so that an index which is too large fails before they do. While
   * the count is incomplete it leaves them half of it, so that they do not wait for the
   * measurement.
   */
  public boolean hasRoomForRewrite(long byteCount) {
    return hasRoom(byteCount, limitBytes - marginBytes, marginBytes / 2);
  }

  /** Returns whether a rewrite has no room even if the unmeasured tables have not grown. */
  boolean exceedsRewriteLimit() {
    return !hasRoom(0, limitBytes - marginBytes, Long.MAX_VALUE);
  }

  /**
   * Definitions and rollout records may use the margin, so that a full shard can still rename its
   * tables. They may take only half of the limit, because a checkpoint holds them in one block.
   */
  public boolean hasRoomForHistory(long byteCount) {
    return getHistoryBytes() + byteCount <= limitBytes / 2
        && hasRoom(byteCount, limitBytes + marginBytes, marginBytes);
  }

  /**
   * Returns whether a change that frees at least {@code freedBytes} may add {@code byteCount} to
   * the history. It has a reserve beyond {@link #hasRoomForHistory}, which is bounded too: each
   * dropped column of a wide table adds a whole definition.
   */
  public boolean hasRoomForCleanup(long byteCount, long freedBytes) {
    return getHistoryBytes() + byteCount <= limitBytes / 2 + marginBytes
        && (byteCount <= freedBytes
            || map.sizeBytes() + getHistoryBytes() + byteCount <= limitBytes + 2 * marginBytes);
  }

  /** Counts a logged entry until {@link #release}, when it is applied or its term has ended. */
  public void reserve(StorageGrowth growth) {
    reservedBytes += growth.byteCount();
    reservedRowCount += Math.max(0, growth.rowCount());
    recordAdmission(growth.byteCount());
  }

  public void release(StorageGrowth growth) {
    reservedBytes -= growth.byteCount();
    reservedRowCount -= Math.max(0, growth.rowCount());
  }

  public SqlException createFullError(String table) {
    return new SqlException(
        SqlError.TABLE_FULL,
        "The table '%s' is full: the shard's tables would exceed %d bytes; delete rows, or raise server_heap"
            .formatted(table, limitBytes));
  }

  public SqlException createHistoryFullError() {
    return new SqlException(
        SqlError.TABLE_FULL,
        "The shard is full: its tables take %d of %d bytes, of which schema history and rollouts take %d and may take half; delete rows, prune, or raise server_heap"
            .formatted(getUsedBytes(), limitBytes, getHistoryBytes()));
  }

  /** If maintenance may make room, runs it at full speed, then {@code retry}, and returns true. */
  public boolean waitForMaintenance(Runnable retry) {
    if (reclamations.isEmpty() && compactableTables.isEmpty() && unmeasuredTables.isEmpty()) {
      return false;
    }
    if (waiters.isEmpty()) {
      slices.add(this::runAwaitedStep);
    }
    return waiters.add(retry);
  }

  /**
   * Returns whether the next entry must wait, and then runs {@code retry} when it may not have to.
   * The primary had room for it, but this server may be slower to free what was dropped, or may be
   * writing a checkpoint, whose snapshot cannot be aborted.
   */
  public boolean waitIfExhausted(Runnable retry) {
    if (map.retainsTooMuch()) {
      loop.schedule(CHECKPOINT_POLL_INTERVAL, retry);
      return true;
    }
    return isPhysicallyFull() && waitForMaintenance(retry);
  }

  /** Returns whether a build must skip a step, for the reasons of {@link #waitIfExhausted}. */
  boolean yieldIfExhausted() {
    return map.retainsTooMuchForMaintenance() || (isPhysicallyFull() && runCleanupStep());
  }

  /** Returns whether a stored row may be rewritten with {@code byteCount} more bytes. */
  boolean hasPhysicalRoom(long byteCount) {
    return byteCount <= 0 || map.sizeBytes() + map.getHistoryBytes() + byteCount <= limitBytes;
  }

  /** Returns an upper bound on the rows that logged, unapplied writes add to any one table. */
  long getReservedRowCount() {
    return reservedRowCount;
  }

  void addDeferredBytes(long byteCount) {
    deferredBytes += byteCount;
  }

  void recordAdmission(long byteCount) {
    if (byteCount <= 0 || unmeasuredTables.isEmpty()) {
      return;
    }
    bytesAdmittedWhileUnmeasured += byteCount;
    if (!measuring && bytesAdmittedWhileUnmeasured > marginBytes / 2) {
      measuring = true;
      slices.addMaintenance(() -> {
        measuring = runMeasurementStep();
        return !measuring;
      });
    }
  }

  /** Records which maintenance {@code table} needs. A dropped table needs none. */
  void setTableState(StoredTable table, boolean compactable, boolean unmeasured) {
    var _ = compactable ? compactableTables.add(table) : compactableTables.remove(table);
    var _ = unmeasured ? unmeasuredTables.add(table) : unmeasuredTables.remove(table);
    if (unmeasuredTables.isEmpty()) {
      bytesAdmittedWhileUnmeasured = 0;
    }
  }

  /** Removes the entries of {@code keyspace} in the background. */
  void reclaim(Keyspace keyspace) {
    SliceScheduler.Task reclamation = map.createReclamation(keyspace);
    reclamations.add(reclamation);
    slices.startMaintenance(() -> runReclamationStep(reclamation));
  }

  /** Runs one step of any maintenance, and returns false if there is none. */
  boolean runMaintenanceStep() {
    return runCleanupStep() || runMeasurementStep();
  }

  private boolean hasRoom(long byteCount, long ceilingBytes, long maxBytesWhileUnmeasured) {
    return getUsedBytes() + reservedBytes + byteCount <= ceilingBytes
        && (unmeasuredTables.isEmpty()
            || bytesAdmittedWhileUnmeasured + byteCount <= maxBytesWhileUnmeasured);
  }

  private boolean isPhysicallyFull() {
    return map.sizeBytes() + map.getHistoryBytes() > limitBytes + marginBytes;
  }

  private boolean runAwaitedStep() {
    if (runMaintenanceStep()) {
      return false;
    }
    waiters.forEach(loop::execute);
    waiters.clear();
    return true;
  }

  private boolean runCleanupStep() {
    if (!reclamations.isEmpty()) {
      var _ = runReclamationStep(reclamations.getFirst());
    } else if (!compactableTables.isEmpty()) {
      var _ = compactableTables.getFirst().runCompactionStep();
    } else {
      return false;
    }
    return true;
  }

  private boolean runMeasurementStep() {
    if (unmeasuredTables.isEmpty()) {
      return false;
    }
    StoredTable table = unmeasuredTables.getFirst();
    TableBuild build = table.build();
    var _ = build == null ? table.runCompactionStep() : build.runStep();
    return true;
  }

  private boolean runReclamationStep(SliceScheduler.Task reclamation) {
    boolean finished = reclamation.runStep();
    if (finished) {
      reclamations.remove(reclamation);
    }
    return finished;
  }
}
