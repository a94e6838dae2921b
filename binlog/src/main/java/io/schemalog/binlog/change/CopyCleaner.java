package io.schemalog.binlog.change;

import io.schemalog.binlog.copy.CopyCleanup;
import io.schemalog.binlog.copy.CopyRecord;
import io.schemalog.binlog.copy.ShadowTable;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops, on the MySQL primary, what belongs to no {@link CopyRecord}: at the start of a term, after
 * a failover, on request, and periodically for the late statements of a deposed leader. Runs until
 * its thread is interrupted. Thread-safe.
 */
final class CopyCleaner implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(CopyCleaner.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PERIOD = Duration.ofMinutes(1);
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DROP_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_BACKOFF_EXPONENT = 3;

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final AttemptLog log;
  private final BlockingQueue<CountDownLatch> requests = new LinkedBlockingQueue<>();

  CopyCleaner(MysqlShard shard, TopologyMonitor monitor, AttemptLog log) {
    this.shard = shard;
    this.monitor = monitor;
    this.log = log;
  }

  /** Ends the rollout's copy, if it has one, and waits briefly for its cleanup. */
  void discardCopy(String rolloutId) throws InterruptedException {
    if (log.endCopy(rolloutId, _ -> true)) {
      CountDownLatch attempted = new CountDownLatch(1);
      requests.add(attempted);
      var _ = attempted.await(DISCARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void run() {
    Deadline nextCleanup = Deadline.after(Duration.ZERO);
    int failureCount = 0;
    try {
      for (int source = monitor.getSource(); ; ) {
        CountDownLatch request = requests.poll(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (request != null || nextCleanup.hasPassed() || source != monitor.getSource()) {
          source = monitor.getSource();
          failureCount = tryCleanUp(failureCount) ? 0 : failureCount + 1;
          nextCleanup =
              Deadline.after(
                  failureCount == 0
                      ? PERIOD
                      : Duration.ofSeconds(1L << Math.min(failureCount - 1, MAX_BACKOFF_EXPONENT)));
        }
        if (request != null) {
          request.countDown();
        }
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  private boolean tryCleanUp(int failureCount) throws InterruptedException {
    try (PrimarySession primary = new PrimarySession(shard, monitor)) {
      CopyCleanup cleanup =
          new CopyCleanup(primary.getSession(), primary.getConnector(), shard.getDatabase());
      if (cleanup.hasObjects()) {
        primary.extendTimeout(DROP_TIMEOUT);
        ShadowTable.lockDatabases(primary.getSession(), shard.getDatabase());
        cleanup.dropOthers(listLiveCopies(), failureCount);
      }
      return true;
    } catch (SQLException | RuntimeException failure) {
      LOG.debug("cannot drop the tables of ended copies", failure);
      return false;
    }
  }

  /** A leader can fail between a cut-over and the end of its copy. */
  private List<CopyRecord> listLiveCopies() throws InterruptedException {
    List<CopyRecord> live = new ArrayList<>();
    for (Map.Entry<String, CopyRecord> copy : log.mapCopies().entrySet()) {
      if (!log.endCopy(
          copy.getKey(),
          record -> log.context().state().findChangePosition(record.changeId()) != null)) {
        live.add(copy.getValue());
      }
    }
    return live;
  }
}
