package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.drift.TableDrift;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Groups the shards whose views are current by their version of a table. Thread-safe. */
final class TableVersions {
  private static final int MAX_LABELLED_TABLES = 5_000;
  private static final int MAX_CONCURRENT_READS = 8;
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /**
   * The shards that have equivalent definitions.
   *
   * @param fingerprint null if they lack the table
   * @param label null if they lack the table, or until the history has been read
   * @param differences from the last version that has the table, which rollouts reach last
   */
  record Version(
      @Nullable Fingerprint fingerprint,
      VersionLabels.@Nullable Label label,
      int shardCount,
      String shards,
      List<String> differences) {}

  /** {@code definition} is the {@code CREATE TABLE} statement of the selected shard, if known. */
  record Table(String name, List<Version> versions, @Nullable String definition) {}

  private final ShardMonitor shardMonitor;
  private final HistoryReader historyReader;
  private final Cache<String, VersionLabels> labelsByTable =
      Caffeine.newBuilder().maximumSize(MAX_LABELLED_TABLES).build();
  private final Cache<String, Sampler<VersionLabels>> labelSamplers =
      Caffeine.newBuilder().maximumSize(MAX_LABELLED_TABLES).build();

  TableVersions(ShardMonitor shardMonitor, HistoryReader historyReader) {
    this.shardMonitor = shardMonitor;
    this.historyReader = historyReader;
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT}, to label a new version. */
  Table describeTable(String table, List<ShardMonitor.Shard> shards, int selectedShard) {
    NavigableMap<Integer, Optional<TableDefinition>> definitions = findDefinitions(table, shards);
    TableDrift drift = compareShards(table, definitions);
    List<TableDrift.Variant> variants = drift.variants();
    VersionLabels labels = labelsByTable.get(table, _ -> new VersionLabels());
    if (!listUnlabelled(variants, definitions, labels).isEmpty()) {
      var _ =
          labelSamplers
              .get(
                  table,
                  _ -> new Sampler<>(() -> assignLabels(table), RETRY_INTERVAL, System::nanoTime))
              .getSample();
    }
    List<Version> versions = new ArrayList<>();
    for (TableDrift.Variant variant : variants) {
      TableDefinition definition = variant.definition();
      versions.add(
          new Version(
              definition == null ? null : definition.fingerprint(),
              labels.findLabel(listFingerprints(variant.shards(), definitions)),
              variant.shards().size(),
              ShardRanges.format(variant.shards()),
              drift.describeDifferences(variant)));
    }
    return new Table(
        table,
        versions,
        definitions
            .getOrDefault(selectedShard, Optional.empty())
            .map(definition -> CreateTableText.format(table, definition))
            .orElse(null));
  }

  /**
   * Labels each new version from its last shard, and the oldest first, so that it gets its colour.
   */
  private VersionLabels assignLabels(String table) {
    List<ShardMonitor.Shard> shards = shardMonitor.listShards();
    NavigableMap<Integer, Optional<TableDefinition>> definitions = findDefinitions(table, shards);
    VersionLabels labels = labelsByTable.get(table, _ -> new VersionLabels());
    List<Integer> sources =
        listUnlabelled(compareShards(table, definitions).variants(), definitions, labels)
            .reversed()
            .stream()
            .map(variant -> variant.shards().getLast())
            .toList();
    List<HistoryReader.History> histories =
        Futures.mapConcurrently(
            sources,
            MAX_CONCURRENT_READS,
            shard -> historyReader.readHistory(shards.get(shard), table));
    List<Fingerprint> visible = listFingerprints(List.copyOf(definitions.keySet()), definitions);
    for (int index = 0; index < sources.size(); index++) {
      Fingerprint fingerprint =
          requireNonNull(definitions.get(sources.get(index))).orElseThrow().fingerprint();
      labels.assignLabel(fingerprint, histories.get(index).items(), visible);
    }
    return labels;
  }

  private static List<TableDrift.Variant> listUnlabelled(
      List<TableDrift.Variant> variants,
      NavigableMap<Integer, Optional<TableDefinition>> definitions,
      VersionLabels labels) {
    return variants.stream()
        .filter(variant ->
            variant.definition() != null
                && labels.findLabel(listFingerprints(variant.shards(), definitions)) == null)
        .toList();
  }

  private static NavigableMap<Integer, Optional<TableDefinition>> findDefinitions(
      String table, List<ShardMonitor.Shard> shards) {
    NavigableMap<Integer, Optional<TableDefinition>> definitions = new TreeMap<>();
    for (ShardMonitor.Shard shard : shards) {
      if (shard.currentView() != null) {
        definitions.put(shard.number(), Optional.ofNullable(shard.currentView().findTable(table)));
      }
    }
    return definitions;
  }

  private static TableDrift compareShards(
      String table, NavigableMap<Integer, Optional<TableDefinition>> definitions) {
    return TableDrift.compareShards(table, definitions, (definition, _) -> definition.orElse(null));
  }

  private static List<Fingerprint> listFingerprints(
      List<Integer> shards, NavigableMap<Integer, Optional<TableDefinition>> definitions) {
    return shards.stream()
        .flatMap(shard -> requireNonNull(definitions.get(shard)).stream())
        .map(TableDefinition::fingerprint)
        .toList();
  }
}
