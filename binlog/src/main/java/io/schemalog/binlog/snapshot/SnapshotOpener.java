package io.schemalog.binlog.snapshot;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.TableFilter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Opens snapshots on a shard's MySQL replicas, and finds the log position that each one equals.
 * Thread-safe.
 */
public final class SnapshotOpener {
  /** A reader leaves a member that has sent it nothing for 15 s. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration SOURCE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(5);
  private static final long POLL_INTERVAL_MILLIS = 2;

  /** The member's state after the entry at {@code position}. */
  public record AppliedEntry(
      LogPosition position, AppliedSource source, SchemaHistory history, SystemRecords records) {}

  private final MysqlShard shard;
  private final Set<BlockingQueue<AppliedEntry>> observers = new CopyOnWriteArraySet<>();
  private final SnapshotMemory memory;
  private final Set<MysqlSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;
  private volatile AppliedEntry latest;

  public SnapshotOpener(MysqlShard shard, RowLimit rowLimit, AppliedEntry initial) {
    this.memory = new SnapshotMemory(rowLimit);
    this.shard = shard;
    this.latest = initial;
  }

  /** Called for every applied entry and installed checkpoint, in order. */
  public void recordEntry(AppliedEntry entry) {
    latest = entry;
    for (BlockingQueue<AppliedEntry> observer : observers) {
      observer.add(entry);
    }
  }

  /** Ends all snapshots, also those that are being opened, without waiting. */
  public void close() {
    closed = true;
    openSnapshots.forEach(rows -> ReplicaSnapshot.THREADS.execute(rows::close));
  }

  /** Tries each server that is not the primary. Blocks. */
  ReplicaSnapshot openSnapshot(TableFilter filter) throws SQLException, InterruptedException {
    List<String> problems = new ArrayList<>();
    int first = ThreadLocalRandom.current().nextInt(NodeName.MEMBER_COUNT);
    for (int count = 0; count < NodeName.MEMBER_COUNT; count++) {
      int server = (first + count) % NodeName.MEMBER_COUNT;
      BlockingQueue<AppliedEntry> entries = new LinkedBlockingQueue<>();
      observers.add(entries);
      try {
        return openOnServer(shard.getConnector(server, QUERY_TIMEOUT), filter, entries);
      } catch (SQLException failure) {
        problems.add(shard.getAddress(server) + ": " + failure.getMessage());
      } finally {
        observers.remove(entries);
      }
    }
    throw new SQLException(
        "no MySQL replica can give a snapshot (" + String.join("; ", problems) + ")");
  }

  private ReplicaSnapshot openOnServer(
      MysqlConnector connector, TableFilter filter, BlockingQueue<AppliedEntry> entries)
      throws SQLException, InterruptedException {
    AppliedEntry start = latest;
    ServerState replica = waitForReplica(connector, start.source());
    checkTrusted(replica);
    Map<String, TableDefinition> tables = selectTables(start.history(), filter);
    new MemoryTableCheck(connector, () -> findSource(replica).connect(), shard.getDatabase())
        .checkTables(tables.keySet());
    MysqlSnapshot rows =
        MysqlSnapshot.open(
            connector,
            shard.getDatabase(),
            tables,
            (names, executed) -> checkUnchanged(names, executed, start),
            memory);
    openSnapshots.add(rows);
    rows.runAfterClose(() -> openSnapshots.remove(rows));
    boolean isOpened = false;
    try {
      if (closed) {
        throw new SQLException("the server is stopping");
      }
      AppliedEntry entry = findEntry(rows.executed(), start, entries);
      if (!selectTables(entry.history(), filter).equals(tables)) {
        throw new SQLException("a selected table has just changed");
      }
      try (MysqlSession session = new MysqlSession(connector)) {
        checkTrusted(ServerState.query(session));
      }
      isOpened = true;
      return new ReplicaSnapshot(entry.position(), rows);
    } finally {
      if (!isOpened) {
        rows.close();
      }
    }
  }

  /**
   * Afterwards the server is at or after the log's position, so the log will reach the server's.
   * Returns its state.
   */
  private static ServerState waitForReplica(MysqlConnector connector, AppliedSource source)
      throws SQLException {
    SourceState state = source.state();
    if (state == null || source.stopReason() != null) {
      throw new SQLException("the shard does not follow MySQL now");
    }
    GtidSet logged =
        state.lastGtid() == null ? state.executed() : state.executed().add(state.lastGtid());
    try (MysqlSession session = new MysqlSession(connector)) {
      checkReplica(session, logged);
      ReadLocks.waitUntilExecuted(session, logged.toString());
      // The settings must also have held for the transactions that were awaited.
      return checkReplica(session, logged);
    }
  }

  private MysqlConnector findSource(ServerState replica) throws SQLException {
    SQLException error =
        new SQLException(
            "its source does not answer, with which its MEMORY tables must be compared");
    for (int server = 0; server < NodeName.MEMBER_COUNT; server++) {
      MysqlConnector connector = shard.getConnector(server, SOURCE_TIMEOUT);
      try (MysqlSession session = new MysqlSession(connector)) {
        ServerState state = ServerState.query(session);
        if (replica.sourceUuid() == null
            ? state.actsAsPrimary()
            : state.uuid().equals(replica.sourceUuid())) {
          return connector;
        }
      } catch (SQLException failure) {
        error.addSuppressed(failure);
      }
    }
    throw error;
  }

  private void checkTrusted(ServerState server) throws SQLException {
    ServerRecords records = new ServerRecords();
    records.loadRecords(latest.records());
    String problem = records.getRecord(server.uuid()).findSnapshotProblem(server);
    if (problem != null) {
      throw new SQLException(problem);
    }
    List<ServerRecords.RearrangedTable> tables = records.listRearrangedTables(server.uuid());
    if (!tables.isEmpty()) {
      throw new SQLException(
          "it has altered table `"
              + tables.getFirst().table()
              + "` separately, which is not yet compared with the primary's");
    }
  }

  private static ServerState checkReplica(MysqlSession session, GtidSet logged)
      throws SQLException {
    ServerState server = ServerState.query(session);
    // A promoted server can keep its replication channel.
    if (server.isWritable()
        && (server.sourceUuid() == null || !session.queryRows("SHOW REPLICAS").isEmpty())) {
      throw new SQLException("it may be the primary");
    } else if (!server.isUsableReplica()) {
      throw new SQLException(
          server.isRefusedBySource()
              ? server.replicationError()
              : String.join("; ", server.replicaProblems()));
    } else if (!server.isApplying()) {
      throw new SQLException("its applier does not run, as while it loads a dump");
    } else if (!logged.containsAll(server.getOwnTransactions())) {
      throw new SQLException(
          "it has the unsaved transactions "
              + server.getOwnTransactions().subtract(logged)
              + " of its own");
    }
    return server;
  }

  private static AppliedEntry findEntry(
      GtidSet executed, AppliedEntry start, BlockingQueue<AppliedEntry> entries)
      throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + LOG_TIMEOUT.toNanos();
    AppliedEntry entry = start;
    while (!entry.source().getSavedSet().equals(executed)) {
      GtidSet saved = entry.source().getSavedSet();
      AppliedEntry next =
          executed.containsAll(saved)
              ? entries.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              : null;
      if (next == null) {
        throw createMissingError(executed, saved);
      }
      entry = next.position().index() > entry.position().index() ? next : entry;
    }
    return entry;
  }

  /**
   * A read view does not cover definitions: after a rename it would return another table's or
   * column's values. So once {@code tables} are locked against DDL, the log must show none on them.
   */
  private void checkUnchanged(Collection<String> tables, GtidSet executed, AppliedEntry start)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + LOG_TIMEOUT.toNanos();
    while (!latest.source().getSavedSet().containsAll(executed)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw createMissingError(executed, latest.source().getSavedSet());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS));
    }
    AppliedEntry now = latest;
    for (String table : tables) {
      if (now.source().attachedIndex() != start.source().attachedIndex()
          || !Objects.equals(
              now.history().findCurrent(table), start.history().findCurrent(table))) {
        throw new SQLException("table `" + table + "` has changed since the snapshot began");
      }
    }
  }

  private static SQLException createMissingError(GtidSet executed, GtidSet saved) {
    return new SQLException(
        "the log does not reach the server's transactions " + executed.subtract(saved));
  }

  private static Map<String, TableDefinition> selectTables(
      SchemaHistory history, TableFilter filter) {
    Map<String, TableDefinition> tables = new TreeMap<>(history.catalog().toSortedMap());
    tables.keySet().removeIf(table -> !filter.matches(table));
    return tables;
  }
}
