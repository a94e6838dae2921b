package io.schemalog.mysqlquery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.query.RouterChannel;
import io.schemalog.agent.query.StatementExecutor;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysqlquery.topology.ReplicaComparisons;
import io.schemalog.mysqlquery.topology.ShardMonitor;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements on any MySQL server of one shard. It needs neither the shard's log nor its
 * history, since MySQL itself reports whether a table has changed. Owned by the event loop.
 */
public final class MysqlExecutor implements StatementExecutor {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);
  private static final Duration LARGE_RESULT_MEMORY = Duration.ofMinutes(1);
  private static final Duration MISMATCH_MEMORY = Duration.ofMillis(500);
  private static final int MAX_SETTINGS_COUNT = 256;
  private static final int REFRESHES_PER_WARMING = 10;

  private record Mismatch(String serverUuid, List<PlannedTable> tables) {}

  final EventLoop loop;
  final MemoryBudget memory;
  final ShardServers servers;
  final VersionResolver versions;
  final DdlLog ddlLog;
  final ReplicaComparisons comparisons;
  final ExecutorHost host;
  private final Set<RouterSession> sessions = new HashSet<>();

  /** When each table last gave a result that could not be held until its sentinel's reply. */
  private final Map<String, Long> largeResultNanosByTable = new HashMap<>();

  /** What replicas have recently refused, which would cost each further read a new pin. */
  private final Set<Mismatch> mismatches = new HashSet<>();

  private final Map<String, ConnectionSettings> settingsByEncoding = new HashMap<>();
  private final ClusterDirectory directory;
  private final NodeName firstServer;
  private final int addedVersion;
  private int refreshCount;
  private boolean isStarted;
  private boolean isClosed;
  private boolean isReadingSavedSet;

  /**
   * Opens no connection before {@link #startIfNeeded} or the first statement.
   *
   * @param history returns a table's saved definition, which only triggers and cascades need
   */
  public MysqlExecutor(
      ExecutorHost host,
      int shard,
      VersionResolver versions,
      DdlLog ddlLog,
      Function<String, @Nullable TableDefinition> history) {
    this.versions = versions;
    this.directory = host.directory();
    this.firstServer = NodeName.server(shard, 0);
    this.addedVersion = directory.config().getAddedVersion(firstServer);
    this.ddlLog = ddlLog;
    this.comparisons = new ReplicaComparisons(host.loop(), shard, ddlLog::recordVerified);
    this.host = host;
    this.loop = host.loop();
    this.memory = host.memory();
    this.servers = new ShardServers(host, shard, history);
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

  int getRuleEpoch() {
    return directory.config().revision().ruleEpoch();
  }

  /** Equal settings mostly get one object, which compares at once with that of a connection. */
  ConnectionSettings decodeSettings(byte[] encoding) {
    if (settingsByEncoding.size() > MAX_SETTINGS_COUNT) {
      settingsByEncoding.clear();
    }
    return settingsByEncoding.computeIfAbsent(
        new String(encoding, ISO_8859_1), _ -> ConnectionSettings.decode(encoding));
  }

  public void startIfNeeded() {
    if (!isStarted) {
      isStarted = true;
      // The executors of a loop start together, and would keep it from its statements together.
      refresh(Duration.ofNanos(ThreadLocalRandom.current().nextLong(REFRESH_INTERVAL.toNanos())));
    }
  }

  void recordLargeResult(List<String> tables) {
    tables.forEach(table -> largeResultNanosByTable.put(table, loop.nanoTime()));
  }

  boolean expectsLargeResult(List<String> tables) {
    return !largeResultNanosByTable.isEmpty()
        && largeResultNanosByTable.keySet().containsAll(tables);
  }

  void recordMismatch(String serverUuid, List<PlannedTable> tables) {
    Mismatch mismatch = new Mismatch(serverUuid, tables);
    if (mismatches.add(mismatch)) {
      loop.schedule(MISMATCH_MEMORY, () -> mismatches.remove(mismatch));
    }
  }

  boolean expectsMismatch(String serverUuid, List<PlannedTable> tables) {
    return !mismatches.isEmpty() && mismatches.contains(new Mismatch(serverUuid, tables));
  }

  /** With one shard, no name decides where a statement runs. */
  private void refreshDdlLog() {
    ShardMonitor.Server primary = servers.getMonitor().findPrimary();
    if (primary == null || host.getSources().shards().size() == 1) {
      return;
    }
    ddlLog.follow(primary.address());
    if (!isReadingSavedSet && ddlLog.needsSavedSet()) {
      isReadingSavedSet = true;
      versions.readSavedSet(saved -> {
        isReadingSavedSet = false;
        if (saved != null) {
          ddlLog.recordSaved(saved);
        }
      });
    }
  }

  private void refresh(Duration nextDelay) {
    if (!isClosed && directory.config().isRetired(firstServer, addedVersion)) {
      close();
    } else if (!isClosed) {
      loop.schedule(nextDelay, () -> refresh(REFRESH_INTERVAL));
      servers.refresh();
      refreshDdlLog();
      if (++refreshCount % REFRESHES_PER_WARMING == 0) {
        servers.warmPins(ddlLog::hasRead);
      }
      long now = loop.nanoTime();
      largeResultNanosByTable
          .values()
          .removeIf(nanos -> now - nanos > LARGE_RESULT_MEMORY.toNanos());
      if (hasOpenTransactions()) {
        List.copyOf(sessions).forEach(RouterSession::rollBackIdleTransactions);
      }
    }
  }
}
