package io.schemalog.mysqlquery;

import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.connection.MysqlDialer;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on any MySQL server of one shard. It needs neither the shard's log nor its
 * history, since MySQL itself reports whether a table has changed. Owned by the event loop.
 */
public final class MysqlExecutor implements StatementExecutor {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);
  private static final Duration LARGE_RESULT_MEMORY = Duration.ofMinutes(1);

  final EventLoop loop;
  final ShardServers servers;
  final VersionResolver versions;
  private final Set<RouterSession> sessions = new HashSet<>();

  /** When each table last gave a result that could not be held until its sentinel's reply. */
  private final Map<String, Long> largeResultNanosByTable = new HashMap<>();

  private boolean isStarted;
  private boolean isClosed;

  /**
   * Opens no connection before the first statement. {@code sources} must not block.
   *
   * @param history returns a table's saved definition, which only triggers and cascades need
   */
  public MysqlExecutor(
      EventLoop loop,
      MysqlDialer dialer,
      Supplier<MysqlSources> sources,
      int shard,
      Settings settings,
      VersionResolver versions,
      Function<String, @Nullable TableDefinition> history) {
    this.versions = versions;
    this.loop = loop;
    this.servers = new ShardServers(loop, dialer, sources, shard, settings, history);
  }

  @Override
  public Session openSession(RouterChannel channel) {
    RouterSession session = new RouterSession(this, channel, sessions::remove);
    sessions.add(session);
    return session;
  }

  @Override
  public boolean hasOpenTransactions() {
    return sessions.stream().anyMatch(RouterSession::hasIdleTransactions);
  }

  public void close() {
    isClosed = true;
    servers.close();
  }

  int countReservations() {
    return sessions.stream().mapToInt(RouterSession::getReservationCount).sum();
  }

  void startIfNeeded() {
    if (!isStarted) {
      isStarted = true;
      refresh();
    }
  }

  void recordLargeResult(List<String> tables) {
    tables.forEach(table -> largeResultNanosByTable.put(table, loop.nanoTime()));
  }

  boolean expectsLargeResult(List<String> tables) {
    return !largeResultNanosByTable.isEmpty()
        && largeResultNanosByTable.keySet().containsAll(tables);
  }

  private void refresh() {
    if (!isClosed) {
      loop.schedule(REFRESH_INTERVAL, this::refresh);
      servers.refresh();
      long now = loop.nanoTime();
      largeResultNanosByTable
          .values()
          .removeIf(nanos -> now - nanos > LARGE_RESULT_MEMORY.toNanos());
      List.copyOf(sessions).forEach(RouterSession::rollBackIdleTransactions);
    }
  }
}
