package io.schemalog.binlog.snapshot;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.agent.stream.SnapshotRefusedException;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SessionLease;
import io.schemalog.catalog.TableDefinition;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows that some tables of one MySQL server had at a known GTID set. Every method but {@link
 * #close} blocks, and is confined to one thread at a time.
 */
public final class MysqlSnapshot implements AutoCloseable {
  /** How long DDL, and so the replica's applier and its queries, may wait for this snapshot. */
  private static final int MAX_DDL_WAIT_SECONDS = 3;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Tables without transactions are copied to memory under the lock, up to this much in all. */
  private static final long MAX_COPIED_BYTES = 32 << 20;

  /** Tables are locked against DDL in groups of this many, while their rows are read. */
  private static final int GROUP_SIZE = 50;

  private static final Logger LOG = LoggerFactory.getLogger(MysqlSnapshot.class);

  /** Checks that tables which are locked against DDL still have the expected definitions. */
  @FunctionalInterface
  public interface DefinitionCheck {
    /** {@code executed} includes all DDL that the server has executed on {@code tables}. */
    void checkTables(List<String> tables, GtidSet executed) throws SQLException;
  }

  private final MysqlSession session;
  private final DefinitionCheck check;
  private final MysqlSession probeSession;
  private final SnapshotMemory memory;
  private volatile List<String> lockedTables = List.of();
  private volatile @Nullable TableScan scan;
  private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();
  private final String database;
  private final NavigableMap<String, TableDefinition> tables;
  private final Map<String, List<byte[]>> copiedRows = new HashMap<>();
  private GtidSet executed = GtidSet.EMPTY;

  /** Of a copied table. The first scan throws it, which is how a reader learns of a refusal. */
  private @Nullable SnapshotRefusedException refusal;

  private MysqlSnapshot(
      MysqlConnector connector,
      String database,
      Map<String, TableDefinition> tables,
      DefinitionCheck check,
      SnapshotMemory memory)
      throws SQLException {
    this.session = new MysqlSession(connector);
    try {
      this.probeSession = new MysqlSession(connector);
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
    this.memory = memory;
    this.check = check;
    this.database = database;
    this.tables = new TreeMap<>(tables);
  }

  /**
   * Opens a read view while a second connection has a read lock on {@code tables}, so that no
   * transaction on them is between its commit and {@code gtid_executed}. A disconnect releases it.
   *
   * @param tables the expected definitions, which the caller compares with those at {@link
   *     #executed}
   */
  public static MysqlSnapshot open(
      MysqlConnector connector,
      String database,
      Map<String, TableDefinition> tables,
      DefinitionCheck check,
      SnapshotMemory memory)
      throws SQLException {
    MysqlSnapshot snapshot = new MysqlSnapshot(connector, database, tables, check, memory);
    try (MysqlSession lockSession = new MysqlSession(connector)) {
      try {
        Runnable closer =
            SessionLease.acquireLease(snapshot.session, snapshot.probeSession, connector);
        snapshot.runAfterClose(() -> ReplicaSnapshot.THREADS.execute(closer));
        snapshot.startTransaction(lockSession);
      } catch (SnapshotRefusedException refusal) {
        snapshot.refusal = refusal;
      } finally {
        // An orderly close would first read the rest of a result.
        lockSession.abort();
      }
      return snapshot;
    } catch (SQLException | RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  /** Returns a set that has exactly those transactions on the tables that the rows include. */
  public GtidSet executed() {
    return executed;
  }

  /**
   * Returns the rows of one of the tables, in the row codec. Tables are read whole, in name order.
   * Failures are {@link UncheckedIOException}s; MySQL refuses a table that DDL has rebuilt. A
   * {@link SnapshotRefusedException} would recur in any other snapshot.
   */
  public Iterator<byte[]> scanRows(String table) {
    if (refusal != null) {
      throw refusal;
    }
    try {
      if (!lockedTables.contains(table)) {
        lockTables(tables.tailMap(table).keySet().stream().limit(GROUP_SIZE).toList());
      }
      List<byte[]> copied = copiedRows.remove(table);
      return copied != null ? copied.iterator() : startScan(session, table);
    } catch (SQLException failure) {
      throw TableScan.wrapFailure(table, failure);
    }
  }

  /** Thread-safe, and does not wait for the rest of a result. */
  @Override
  public void close() {
    closed.complete(null);
    session.abort();
    probeSession.abort();
    TableScan last = scan;
    if (last != null) {
      last.releaseMemory();
    }
  }

  /** Thread-safe. */
  void runAfterClose(Runnable listener) {
    var _ = closed.thenRun(listener);
  }

  private TableScan startScan(MysqlSession source, String table) throws SQLException {
    TableScan started =
        new TableScan(source, database, table, requireNonNull(tables.get(table)), memory);
    scan = started;
    return started;
  }

  /** Closes this snapshot if DDL waits for it for too long. A query waits behind such DDL. */
  private void probeUntilClosed() {
    try {
      while (!closed.isDone()) {
        List<String> group = lockedTables;
        probeSession.execute(group.isEmpty() ? "DO 0" : formatEmptyQuery(group));
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (SQLException | InterruptedException failure) {
      if (!closed.isDone()) {
        LOG.warn(
            "a snapshot ends, since DDL on {} may wait for it: {}",
            lockedTables,
            failure.getMessage());
        close();
      }
    }
  }

  private void startTransaction(MysqlSession lockSession) throws SQLException {
    // A reader that stops reading must not make MySQL end the transaction.
    session.execute("SET net_write_timeout = 3600, wait_timeout = 3600, lock_wait_timeout = 60");
    probeSession.execute("SET lock_wait_timeout = " + MAX_DDL_WAIT_SECONDS);
    Thread.ofVirtual().name("mysql-snapshot-probe").start(this::probeUntilClosed);
    List<String> untransactional = new ArrayList<>();
    for (List<String> row :
        lockSession.queryRows(
            "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND engine <> 'InnoDB'",
            database)) {
      if (tables.containsKey(row.getFirst())) {
        untransactional.add(row.getFirst());
      }
    }
    // A prepared XA transaction keeps its metadata locks, and such transactions may always overlap.
    boolean hasPreparedXa = !lockSession.queryRows("XA RECOVER CONVERT XID").isEmpty();
    GtidSet unlockedSet = null;
    if (hasPreparedXa) {
      lockAgainstWrites(lockSession, untransactional);
      unlockedSet = ReadViews.openBetweenTransactions(session);
    }
    if (unlockedSet == null) {
      lockSession.execute("UNLOCK TABLES");
      lockAgainstWrites(lockSession, tables.keySet());
      ReadViews.openView(session);
    }
    executed = unlockedSet != null ? unlockedSet : lockSession.queryExecutedSet();
    session.execute("SAVEPOINT unlocked");
    long maxCopiedBytes = Math.min(MAX_COPIED_BYTES, memory.getLimit().maxBytes());
    long copiedBytes = 0;
    for (String table : untransactional) {
      List<byte[]> rows = new ArrayList<>();
      for (Iterator<byte[]> copy = startScan(lockSession, table); copy.hasNext(); ) {
        rows.add(copy.next());
        copiedBytes += rows.getLast().length + 32;
        if (copiedBytes > maxCopiedBytes) {
          throw new SnapshotRefusedException(
              "table `%s` is not in InnoDB, and a snapshot can have only %d bytes of such tables"
                  .formatted(table, maxCopiedBytes));
        }
      }
      copiedRows.put(table, rows);
    }
    lockSession.execute("UNLOCK TABLES");
  }

  private void lockAgainstWrites(MysqlSession lockSession, Collection<String> names)
      throws SQLException {
    if (!names.isEmpty()) {
      ReadLocks.lockTables(lockSession, names.stream().map(this::qualify).toList());
    }
  }

  /** Releases the metadata locks of the tables that have been read, and takes those of others. */
  private void lockTables(List<String> group) throws SQLException {
    lockedTables = List.of();
    session.execute("ROLLBACK TO SAVEPOINT unlocked");
    session.execute(formatEmptyQuery(group));
    lockedTables = group;
    check.checkTables(group, session.queryExecutedSet());
  }

  private String formatEmptyQuery(List<String> group) {
    return group.stream()
        .map(table -> "(SELECT 1 FROM " + qualify(table) + " LIMIT 0)")
        .collect(joining(" UNION ALL "));
  }

  private String qualify(String table) {
    return quoteIdentifier(database) + "." + quoteIdentifier(table);
  }
}
