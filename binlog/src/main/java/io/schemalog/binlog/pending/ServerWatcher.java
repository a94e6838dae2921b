package io.schemalog.binlog.pending;

import io.schemalog.binlog.schema.PendingSchema;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.SharedSession;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.query.ResolvedVersion;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that keeps one MySQL server's {@link UnsavedDdl}, and answers requests from it. */
final class ServerWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ServerWatcher.class);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  /** A request, which is skipped if {@code result} is already complete. */
  record Request(
      String table, GtidSet executed, CompletableFuture<@Nullable ResolvedVersion> result) {}

  private final MysqlShard shard;
  private final Address address;
  private final Supplier<SavedSchema> saved;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final Thread thread = Thread.ofVirtual().name("pending-ddl").unstarted(this::run);
  private volatile @Nullable String serverUuid;
  private volatile boolean isClosed;

  ServerWatcher(MysqlShard shard, Address address, Supplier<SavedSchema> saved) {
    this.shard = shard;
    this.address = address;
    this.saved = saved;
  }

  void start() {
    thread.start();
  }

  /** Returns whether it is connected to the server {@code uuid}. */
  boolean isWatching(String uuid) {
    return uuid.equals(serverUuid);
  }

  void submit(Request request) {
    requests.removeIf(waiting -> waiting.result.isDone());
    requests.add(request);
  }

  void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void run() {
    try {
      while (!isClosed) {
        try {
          SharedSession.runTask(shard, address, this::serveRequests);
        } catch (SQLException | IOException | RuntimeException failure) {
          LOG.debug("cannot read the unsaved DDL of MySQL server {}", serverUuid, failure);
        }
        serverUuid = null;
        Thread.sleep(CHECKPOINT_INTERVAL);
      }
    } catch (InterruptedException _) {
      // It was closed.
    }
  }

  private void serveRequests(MysqlSession session)
      throws SQLException, IOException, InterruptedException {
    UnsavedDdl log =
        new UnsavedDdl(shard.getDatabase(), shard.getConnector(address, SILENCE_TIMEOUT));
    serverUuid = session.queryValue("SELECT @@server_uuid");
    while (!isClosed) {
      log.addCheckpoint(session, saved.get().getTransactions());
      long dueNanos = System.nanoTime() + CHECKPOINT_INTERVAL.toNanos();
      for (long remaining; (remaining = dueNanos - System.nanoTime()) > 0; ) {
        Request request = requests.poll(remaining, TimeUnit.NANOSECONDS);
        if (request != null && !request.result.isDone()) {
          request.result.complete(resolveVersion(request, session, log));
        }
      }
    }
  }

  private @Nullable ResolvedVersion resolveVersion(
      Request request, MysqlSession session, UnsavedDdl log) throws SQLException, IOException {
    SavedSchema current = saved.get();
    PendingSchema schema = current.findBase(request.table, request.executed);
    return schema != null
            && log.tryApply(session, request.executed.subtract(current.getTransactions()), schema)
        ? schema.findVersion(request.table)
        : null;
  }
}
