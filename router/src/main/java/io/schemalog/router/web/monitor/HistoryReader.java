package io.schemalog.router.web.monitor;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.router.web.monitor.Sampler.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the changes of one table on one shard. Thread-safe. */
public final class HistoryReader {
  private static final int MAX_CACHED_HISTORIES = 16;
  private static final Duration READ_INTERVAL = Duration.ofSeconds(5);

  /**
   * A table's changes, oldest first.
   *
   * @param lastEvicted the latest change of any table that the shard no longer keeps
   */
  public record History(
      NodeName server,
      boolean isFromPrimary,
      List<HistoryItem> items,
      @Nullable LogPosition lastEvicted) {}

  /** A change of the table gives a new key, so that it shows before the next interval. */
  private record Key(NodeName server, boolean isPrimary, String table, long changedIndex) {}

  private final ControlClient control;
  private final Cache<Key, Sampler<History>> samplers =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_HISTORIES).build();

  private final Cache<NodeName, Sampler<List<String>>> removedSamplers =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_HISTORIES).build();

  public HistoryReader(ControlClient control) {
    this.control = control;
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT}. */
  public Sample<History> sampleHistory(ShardMonitor.Shard shard, String table) {
    ShardMonitor.Server source = findSource(shard);
    if (source == null) {
      return new Sample<>(null, 0, false, "no server of shard " + shard.number() + " is serving");
    }
    long changedIndex =
        shard.currentView() == null ? 0 : shard.currentView().getLastChangedIndex(table);
    return samplers
        .get(
            new Key(source.name(), shard.hasPrimary(), table, changedIndex),
            _ -> new Sampler<>(() -> readHistory(shard, table), READ_INTERVAL, System::nanoTime))
        .getSample();
  }

  /** Returns the names that {@code shard} has removed, as far as they are known in time. */
  public List<String> sampleRemovedTables(ShardMonitor.Shard shard) {
    ShardMonitor.Server source = findSource(shard);
    List<String> names =
        source == null
            ? null
            : removedSamplers
                .get(
                    source.name(),
                    server ->
                        new Sampler<>(
                            new RemovedTables(control, server)::readNames,
                            Duration.ofSeconds(1),
                            System::nanoTime))
                .getSample()
                .value();
    return names == null ? List.of() : names;
  }

  /** Reads from the primary, or else from a replica. Blocks. */
  public History readHistory(ShardMonitor.Shard shard, String table) {
    ShardMonitor.Server source = requireNonNull(findSource(shard));
    List<HistoryItem> items = new ArrayList<>();
    LogPosition lastEvicted =
        HistoryPages.forEachItem(control, shard.number(), source.name(), table, items::add);
    return new History(source.name(), shard.hasPrimary(), items, lastEvicted);
  }

  private static ShardMonitor.@Nullable Server findSource(ShardMonitor.Shard shard) {
    return shard.servers().stream()
        .filter(ShardMonitor.Server::isServing)
        .max(
            Comparator.comparing(ShardMonitor.Server::state)
                .thenComparingLong(server -> server.since().timeMillis()))
        .orElse(null);
  }
}
