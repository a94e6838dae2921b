package io.schemalog.server.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.agent.state.ShardState;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.plan.StatementMemory;
import io.schemalog.protocol.change.RowBatch;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.WriteSet;
import io.schemalog.server.storage.tree.SortedView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An explicit transaction on the primary. Its writes stay here, under row locks, until the commit
 * logs them as one entry. An aborted transaction holds nothing but the reason, for the next request
 * that names it. Owned by the event loop.
 */
final class OpenTransaction {

  static final Duration IDLE_TIMEOUT = QueryRequest.TRANSACTION_IDLE_TIMEOUT;

  /** The heap that a locked row takes beyond its key and images. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  /** The changes of consecutive statements to one table. */
  record TableWrites(String table, long versionIndex, List<RowChange> changes) {
    RowBatch toBatch() {
      List<RowImages> images = new ArrayList<>(changes.size());
      for (RowChange change : changes) {
        images.add(new RowImages(change.before(), change.after()));
      }
      return RowBatch.of(table, versionIndex, images);
    }
  }

  private final TransactionRegistry registry;
  private final EventLoop loop;
  private final RouterConnection connection;
  private final long id;
  private final Reservation memory;

  /** For each table that a statement has used, the definitions that statements ran on. */
  private final Map<String, List<TableDefinition>> usedTables = new HashMap<>();

  /** For each table, the last log entry from which the written rows may have taken values. */
  private final Map<String, Long> dependencyIndexes = new HashMap<>();

  /** For each table, the highest unsigned AUTO_INCREMENT value of the written rows. */
  private final Map<String, Long> highestKeys = new HashMap<>();

  private final List<TableWrites> tableWrites = new ArrayList<>();
  private final Map<String, Long> changeCountsByTable = new LinkedHashMap<>();
  private final List<LockTable.RowLock> locks = new ArrayList<>();

  /** For each table that has changed since its rows were written, what makes them current. */
  private Map<String, RowConverter> pendingConverters = Map.of();

  private WriteSet writes = WriteSet.EMPTY;
  private long sizeBytes;
  private long reservedReadKeyBytes;
  private long lastUsedNanos;
  private EventLoop.Timer idleTimer;
  private @Nullable ReadSnapshot snapshot;
  private @Nullable LockWait lockWait;
  private LockTable.@Nullable RowLock endLock;
  private @Nullable SqlException abortReason;

  OpenTransaction(
      TransactionRegistry registry, EventLoop loop, RouterConnection connection, long id) {
    this.registry = registry;
    this.loop = loop;
    this.connection = connection;
    this.id = id;
    this.memory = registry.getMemory().createReservation();
    this.lastUsedNanos = loop.nanoTime();
    this.idleTimer = loop.schedule(IDLE_TIMEOUT, this::checkIdleTime);
  }

  static SqlException createTableChangedError(String table) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The transaction was rolled back because table '" + table + "' changed");
  }

  static SqlException createTooLargeError(int maxBytes) {
    return new SqlException(
        SqlError.TRANSACTION_TOO_LARGE,
        "The transaction's rows exceed the limit of " + maxBytes + " bytes");
  }

  static SqlException createUnknownTransactionError() {
    return new SqlException(
        SqlError.CONFLICT,
        "The transaction was rolled back after a failover, a lost connection or a timeout");
  }

  static long measureBytes(ExecutionResult result) {
    long byteCount = 0;
    for (byte[] key : result.lockedKeys()) {
      byteCount += ROW_OVERHEAD_BYTES + key.length;
    }
    if (result instanceof ExecutionResult.Changes changes) {
      for (RowChange change : changes.changes()) {
        byteCount += measureImages(change);
      }
    }
    return byteCount;
  }

  static long measureImages(RowChange change) {
    byte[] before = change.before();
    byte[] after = change.after();
    return (before == null ? 0L : before.length) + (after == null ? 0 : after.length);
  }

  @Nullable SqlException getAbortReason() {
    return abortReason;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Returns what the transaction's writes and locks are charged to. */
  Reservation getMemory() {
    return memory;
  }

  /** Charges the keys that plain SELECTs have recorded since the last call. */
  void reserveReadKeys() {
    if (snapshot != null && snapshot.getReadKeyBytes() > reservedReadKeyBytes) {
      memory.reserve(snapshot.getReadKeyBytes() - reservedReadKeyBytes);
      reservedReadKeyBytes = snapshot.getReadKeyBytes();
    }
  }

  WriteSet getWrites() {
    return writes;
  }

  /**
   * Returns {@code earlier} followed by {@code changes}, to overlay the latest rows or the
   * snapshot.
   */
  WriteSet extendWrites(
      WriteSet earlier, TableLayout layout, List<RowChange> changes, StatementMemory charged) {
    WriteSet extended = earlier.plusChanges(layout, changes, charged);
    return snapshot == null
        ? extended
        : extended.plusMissingIndexEntries(layout, changes, snapshot.getStoredView(), charged);
  }

  void recordDependency(String table, long logIndex) {
    dependencyIndexes.put(table, logIndex);
  }

  /** Returns whether the rows written to {@code table} may have values of an unapplied commit. */
  boolean hasUncommittedValues(String table, ShardState state) {
    return dependencyIndexes.getOrDefault(table, 0L) > state.getAppliedIndex();
  }

  List<TableWrites> getTableWrites() {
    return tableWrites;
  }

  Map<String, Long> getChangeCountsByTable() {
    return changeCountsByTable;
  }

  /** Records a compatible change of {@code table}; see {@link WriteConversion}. */
  void addPendingConverter(String table, RowConverter converter) {
    if (changeCountsByTable.containsKey(table)) {
      pendingConverters = new HashMap<>(pendingConverters);
      pendingConverters.merge(table, converter, RowConverter::andThen);
    }
  }

  @Nullable RowConverter findPendingConverter(String table) {
    return pendingConverters.get(table);
  }

  boolean needsConversion() {
    return !pendingConverters.isEmpty();
  }

  /**
   * Drops the write set, which is about to be rebuilt, and returns the bytes still charged for it.
   */
  long discardWriteSet() {
    writes = WriteSet.EMPTY;
    return memory.getSizeBytes() - sizeBytes - reservedReadKeyBytes;
  }

  /** Takes the write set of the converted rows, which have grown by {@code growthBytes}. */
  void finishConversion(WriteSet newWrites, long growthBytes) {
    writes = newWrites;
    pendingConverters = Map.of();
    sizeBytes += growthBytes;
    registry.addBytes(growthBytes);
  }

  boolean usesTable(String table) {
    return usedTables.containsKey(table);
  }

  /** Returns whether {@code next} gives a name that a statement has seen to another column. */
  boolean seesReusedName(String table, TableDefinition next) {
    return usedTables.getOrDefault(table, List.of()).stream()
        .flatMap(seen -> seen.columns().stream())
        .anyMatch(seen ->
            next.columns().stream()
                .anyMatch(column -> column.id() != seen.id() && column.sharesNameWith(seen)));
  }

  void recordUse(String table, TableDefinition definition) {
    List<TableDefinition> definitions = usedTables.computeIfAbsent(table, _ -> new ArrayList<>(1));
    if (!definitions.contains(definition)) {
      definitions.add(definition);
    }
    lastUsedNanos = loop.nanoTime();
  }

  @Nullable ReadSnapshot getSnapshot() {
    return snapshot;
  }

  void setSnapshot(ReadSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  LockTable.@Nullable RowLock getAwaitedLock() {
    return lockWait == null ? null : lockWait.getAwaitedLock();
  }

  void setLockWait(@Nullable LockWait lockWait) {
    this.lockWait = lockWait;
  }

  /** Returns a lock of no row, which this transaction holds until it ends. */
  LockTable.RowLock getEndLock() {
    if (endLock == null) {
      endLock = LockTable.createRowlessLock(this);
      locks.add(endLock);
    }
    return endLock;
  }

  /**
   * Returns whether writing the rows would overwrite an update that a plain SELECT has missed. That
   * includes a write that changes nothing: two increments of one read value compute the same row.
   */
  boolean wouldLoseUpdate(TableLayout layout, List<byte[]> primaryKeys, SortedView latest) {
    if (snapshot != null) {
      for (byte[] key : primaryKeys) {
        byte[] storageKey = layout.getStorageKey(key);
        if (!writes.containsKey(storageKey) && snapshot.isStale(layout, key, latest)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Takes the locks and the writes of a statement, none of whose rows another has locked.
   *
   * @param storageKeys the keys to lock, if the statement is large enough to have collected them
   * @param newWrites this transaction's writes followed by the statement's
   */
  void addStatement(
      String table,
      TableLayout layout,
      ExecutionResult result,
      @Nullable Set<HashedKey> storageKeys,
      long byteCount,
      WriteSet newWrites) {
    sizeBytes += byteCount;
    registry.addBytes(byteCount);
    if (storageKeys != null) {
      registry.getLocks().acquireAll(storageKeys, this);
    } else {
      for (byte[] key : result.lockedKeys()) {
        byte[] storageKey = layout.getStorageKey(key);
        LockTable.RowLock lock = registry.getLocks().acquire(storageKey, this);
        if (lock != null) {
          locks.add(lock);
        }
      }
    }
    if (result instanceof ExecutionResult.Changes changes && !changes.changes().isEmpty()) {
      if (tableWrites.isEmpty() || !tableWrites.getLast().table().equals(table)) {
        tableWrites.add(new TableWrites(table, layout.getVersion().index(), new ArrayList<>()));
        // The log entry repeats the name for each batch. The next statement checks the limit.
        int nameBytes = table.getBytes(UTF_8).length;
        memory.forceReserve(nameBytes);
        sizeBytes += nameBytes;
        registry.addBytes(nameBytes);
      }
      tableWrites.getLast().changes().addAll(changes.changes());
      changeCountsByTable.merge(table, (long) changes.changes().size(), Long::sum);
      writes = newWrites;
      highestKeys.merge(table, changes.highestStoredKey(), Values::maxUnsigned);
    }
  }

  long getHighestKey(String table) {
    return highestKeys.getOrDefault(table, 0L);
  }

  /** Discards the writes and releases the locks, unless that has happened already. */
  void abort(SqlException reason) {
    if (abortReason != null) {
      return;
    }
    abortReason = reason;
    registry.remove(this);
    registry.addBytes(-sizeBytes);
    memory.close();
    writes = WriteSet.EMPTY;
    tableWrites.clear();
    changeCountsByTable.clear();
    pendingConverters = Map.of();
    closeSnapshot();
    if (lockWait != null) {
      lockWait.cancel();
    }
    registry.getPredicateLocks().release(usedTables.keySet(), this);
    registry.getLocks().release(this, locks);
    locks.clear();
  }

  /** Forgets the transaction, after a rollback or after its commit has been logged. */
  void close() {
    idleTimer.cancel();
    connection.getTransactions().remove(id, this);
    abort(createUnknownTransactionError());
  }

  private void checkIdleTime() {
    Duration remaining = IDLE_TIMEOUT.minusNanos(loop.nanoTime() - lastUsedNanos);
    if (remaining.isPositive()) {
      idleTimer = loop.schedule(remaining, this::checkIdleTime);
    } else {
      close();
    }
  }
}
