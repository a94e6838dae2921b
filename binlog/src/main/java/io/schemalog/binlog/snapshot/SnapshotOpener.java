package io.schemalog.binlog.snapshot;

import io.schemalog.agent.stream.StreamSource;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.stream.TableFilter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens snapshots on the MySQL primary that this member follows as the leader. Thread-safe. */
public final class SnapshotOpener {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotOpener.class);

  /** Above the timeouts of a snapshot's statements. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

  private final MysqlShard shard;
  private final AppliedLog log;
  private final SnapshotLimits limits;
  private final Set<MysqlSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  public SnapshotOpener(MysqlShard shard, RowLimit rowLimit, AppliedLog log) {
    this.shard = shard;
    this.log = log;
    limits = new SnapshotLimits(rowLimit);
  }

  /**
   * Returns at once, and later calls one of the callbacks on {@code loop}.
   *
   * @param primary gives the server whose history the leader has verified and follows, or null
   */
  public void openSnapshot(
      Supplier<@Nullable Address> primary,
      TableFilter filter,
      Executor loop,
      Consumer<StreamSource.RowSnapshot> onOpened,
      Consumer<String> onFailed) {
    StreamSnapshot.THREADS.execute(() -> {
      try {
        StreamSnapshot snapshot = openOnPrimary(primary, filter);
        loop.execute(() -> onOpened.accept(snapshot));
      } catch (SQLException | RuntimeException failure) {
        LOG.warn("shard {} cannot open a snapshot: {}", shard.shard(), failure.getMessage());
        loop.execute(() -> onFailed.accept("no snapshot: " + failure.getMessage()));
      }
    });
  }

  /** Ends all snapshots, also those that are being opened, without waiting. */
  public void close() {
    isClosed = true;
    openSnapshots.forEach(rows -> StreamSnapshot.THREADS.execute(rows::close));
  }

  private StreamSnapshot openOnPrimary(Supplier<@Nullable Address> primary, TableFilter filter)
      throws SQLException {
    Address server = primary.get();
    if (server == null) {
      throw new SQLException("the shard does not follow a MySQL primary now");
    }
    MysqlSnapshot rows =
        new MysqlSnapshot(
            shard.getConnector(server, QUERY_TIMEOUT), shard.getDatabase(), log, limits.allocate());
    openSnapshots.add(rows);
    rows.runAfterClose(() -> openSnapshots.remove(rows));
    try {
      if (isClosed) {
        throw new SQLException("the server is stopping");
      }
      LogPosition position = rows.open(filter);
      if (!server.equals(primary.get())) {
        throw new SQLException("MySQL's primary has changed");
      }
      return new StreamSnapshot(position, rows);
    } catch (SQLException | RuntimeException failure) {
      rows.close();
      throw failure;
    }
  }
}
