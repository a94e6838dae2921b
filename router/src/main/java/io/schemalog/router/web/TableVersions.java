package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.router.web.monitor.HistoryReader;
import io.schemalog.router.web.monitor.Sampler;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.tracker.ShardView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Groups the shards whose views are current by their version of a table. Thread-safe. */
final class TableVersions {
  private static final int MAX_LABELLED_VERSIONS = 64;
  private static final Duration READ_INTERVAL = Duration.ofSeconds(10);

  /**
   * The shards that have equivalent definitions.
   *
   * @param fingerprint null if they lack the table
   * @param label null if they lack the table, or until the history has been read
   * @param differences from the version that most shards have
   */
  record Version(
      @Nullable Fingerprint fingerprint,
      VersionLabels.@Nullable Label label,
      int shardCount,
      String shards,
      List<String> differences) {}

  /** {@code definition} is the {@code CREATE TABLE} statement of the selected shard, if known. */
  record Table(String name, List<Version> versions, @Nullable String definition) {}

  private record Source(String table, int shard, Fingerprint fingerprint) {}

  private final ShardMonitor shardMonitor;
  private final HistoryReader historyReader;
  private final Cache<Source, Sampler<String>> originSamplers =
      Caffeine.newBuilder().maximumSize(16L * MAX_LABELLED_VERSIONS).build();

  TableVersions(ShardMonitor shardMonitor, HistoryReader historyReader) {
    this.shardMonitor = shardMonitor;
    this.historyReader = historyReader;
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT}, to label a new version. */
  Table describeTable(String table, List<ShardMonitor.Shard> shards, int selectedShard) {
    NavigableMap<Integer, ShardView> views = new TreeMap<>();
    for (ShardMonitor.Shard shard : shards) {
      if (shard.currentView() != null) {
        views.put(shard.number(), shard.currentView());
      }
    }
    TableDrift drift = TableDrift.compareShards(table, views, ShardView::findTable);
    // Rollouts reach the last shards last, so the older version comes first and keeps its colour.
    Map<TableDrift.Variant, Sampler<String>> origins = new LinkedHashMap<>();
    for (TableDrift.Variant variant : drift.variants().reversed()) {
      if (variant.definition() != null && origins.size() < MAX_LABELLED_VERSIONS) {
        origins.put(variant, sampleOrigin(chooseSource(table, variant, views)));
      }
    }
    VersionLabels labeller = new VersionLabels();
    Map<TableDrift.Variant, VersionLabels.Label> labels = new HashMap<>();
    origins.forEach((variant, sampler) -> {
      String origin = sampler.getSample().value();
      if (origin != null) {
        labels.put(variant, labeller.assignLabel(origin));
      }
    });
    List<Version> versions = new ArrayList<>();
    for (TableDrift.Variant variant : drift.variants()) {
      TableDefinition definition = variant.definition();
      versions.add(
          new Version(
              definition == null ? null : definition.fingerprint(),
              labels.get(variant),
              variant.shards().size(),
              ShardRanges.format(variant.shards()),
              drift.describeDifferences(variant)));
    }
    ShardView selectedView = views.get(selectedShard);
    TableDefinition selected = selectedView == null ? null : selectedView.findTable(table);
    return new Table(
        table, versions, selected == null ? null : CreateTableText.format(table, selected));
  }

  /** Returns the last shard with the commonest of the variant's equivalent definitions. */
  private static Source chooseSource(
      String table, TableDrift.Variant variant, Map<Integer, ShardView> views) {
    Map<Fingerprint, List<Integer>> shardsByFingerprint = new LinkedHashMap<>();
    for (int shard : variant.shards().reversed()) {
      TableDefinition definition =
          requireNonNull(requireNonNull(views.get(shard)).findTable(table));
      shardsByFingerprint
          .computeIfAbsent(definition.fingerprint(), _ -> new ArrayList<>())
          .add(shard);
    }
    Map.Entry<Fingerprint, List<Integer>> commonest =
        Collections.max(
            shardsByFingerprint.entrySet(),
            Comparator.comparingInt(entry -> entry.getValue().size()));
    return new Source(table, commonest.getValue().getFirst(), commonest.getKey());
  }

  private Sampler<String> sampleOrigin(Source source) {
    Sampler<String> sampler =
        originSamplers.get(
            source,
            _ ->
                new Sampler<>(
                    () ->
                        VersionLabels.describeOrigin(
                            source.fingerprint(),
                            historyReader
                                .readHistory(
                                    shardMonitor.listShards().get(source.shard()), source.table())
                                .items()),
                    READ_INTERVAL,
                    System::nanoTime));
    var _ = sampler.startRead();
    return sampler;
  }
}
