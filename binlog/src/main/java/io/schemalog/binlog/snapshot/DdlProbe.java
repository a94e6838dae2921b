package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SessionLease;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a read view for whose metadata lock DDL waits, since all writes to the table wait behind
 * that DDL. Only a table that is read by a single statement stays locked for long. Thread-safe.
 */
final class DdlProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DdlProbe.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
  private static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;

  private final MysqlSession session;
  private final Runnable viewCloser;
  private final Runnable leaseCloser;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile @Nullable String lockedTable;

  /** MySQL itself ends {@code viewSession} if this process is paused or cut off. */
  DdlProbe(MysqlSession viewSession, MysqlConnector connector, Runnable viewCloser)
      throws SQLException {
    this.viewCloser = viewCloser;
    session = new MysqlSession(connector);
    try {
      session.execute("SET lock_wait_timeout = 1");
      leaseCloser = SessionLease.acquireLease(viewSession, session, connector);
    } catch (SQLException failure) {
      session.abort();
      throw failure;
    }
    Thread.ofVirtual().name("mysql-snapshot-probe").start(this::probeUntilClosed);
  }

  /** {@code quotedTable} is null while the view has no lock. */
  void setLockedTable(@Nullable String quotedTable) {
    lockedTable = quotedTable;
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      session.abort();
      StreamSnapshot.THREADS.execute(leaseCloser);
    }
  }

  private void probeUntilClosed() {
    try {
      while (!isClosed.get()) {
        probeTable();
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (SQLException | InterruptedException failure) {
      if (!isClosed.get()) {
        LOG.warn(
            "a snapshot ends, since DDL on {} may wait for it: {}",
            lockedTable,
            failure.getMessage());
        viewCloser.run();
      }
    }
  }

  /** A query waits behind waiting DDL. Any statement renews the lease. */
  private void probeTable() throws SQLException {
    String table = lockedTable;
    try {
      session.execute(table == null ? "DO 0" : "SELECT 1 FROM " + table + " LIMIT 0");
    } catch (SQLException failure) {
      if (failure.getErrorCode() != LOCK_WAIT_TIMEOUT_ERROR || Objects.equals(table, lockedTable)) {
        throw failure;
      }
    }
  }
}
