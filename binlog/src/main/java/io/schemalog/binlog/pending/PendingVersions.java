package io.schemalog.binlog.pending;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.schema.PendingSchema;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.mysqlquery.VersionResolver;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.SavedSet;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a table's version on a MySQL server from this member's history and that server's own
 * binary log, so it waits for no replica and no leader. Owned by the event loop.
 */
public final class PendingVersions implements VersionResolver {
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final MysqlShard shard;
  private final Supplier<SavedSchema> saved;
  private final Supplier<SystemRecords> records;
  private final Map<Address, ServerWatcher> watchers = new HashMap<>();
  private boolean isClosed;

  /** {@code saved} is called on any thread. */
  public PendingVersions(
      EventLoop loop,
      MysqlShard shard,
      Supplier<SavedSchema> saved,
      Supplier<SystemRecords> records) {
    this.records = records;
    this.loop = loop;
    this.shard = shard;
    this.saved = saved;
  }

  /** Starts to watch the shard's servers, if routers choose among several shards. */
  public void start() {
    if (!shard.getSources().accounts().isEmpty() && shard.getSources().shards().size() > 1) {
      loop.execute(this::refreshWatchers);
    }
  }

  @Override
  public void resolveVersion(
      String table,
      String serverUuid,
      String executedGtids,
      Consumer<@Nullable ResolvedVersion> listener) {
    GtidSet executed = GtidSet.parse(executedGtids);
    SavedSchema current = saved.get();
    PendingSchema base = current.findBase(table, executed);
    if (base == null || current.getTransactions().containsAll(executed)) {
      listener.accept(base == null ? null : base.findVersion(table));
      return;
    }
    CompletableFuture<@Nullable ResolvedVersion> result = new CompletableFuture<>();
    var _ =
        result
            .completeOnTimeout(null, RESOLUTION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            .thenAcceptAsync(listener, loop);
    watchers.values().stream()
        .filter(watcher -> watcher.isWatching(serverUuid))
        .findAny()
        .ifPresentOrElse(
            watcher -> watcher.submit(new ServerWatcher.Request(table, executed, result)),
            () -> result.complete(null));
  }

  @Override
  public void readSavedSet(Consumer<@Nullable SavedSet> listener) {
    SavedSchema current = saved.get();
    listener.accept(
        current.source().state() == null
            ? null
            : new SavedSet(
                current.source().getSavedSet().toString(),
                current.history().schemaPosition().index()));
  }

  public void close() {
    isClosed = true;
    watchers.values().forEach(ServerWatcher::close);
  }

  private void refreshWatchers() {
    if (isClosed) {
      return;
    }
    loop.schedule(REFRESH_INTERVAL, this::refreshWatchers);
    List<Address> servers = new ArrayList<>(shard.getListedServers());
    SystemRecord logged = records.get().find(ServerRecords.KEY);
    if (logged != null) {
      ServerRecords decoded = new ServerRecords();
      decoded.decodeRecords(logged.value());
      Address primary = decoded.getDiscoveredServers().get(decoded.getSourceUuid());
      if (primary != null) {
        servers.add(primary);
      }
    }
    for (Address address : List.copyOf(watchers.keySet())) {
      if (!servers.contains(address)) {
        requireNonNull(watchers.remove(address)).close();
      }
    }
    servers.forEach(address -> watchers.computeIfAbsent(address, this::startWatcher));
  }

  private ServerWatcher startWatcher(Address address) {
    ServerWatcher watcher = new ServerWatcher(shard, address, saved);
    watcher.start();
    return watcher;
  }
}
