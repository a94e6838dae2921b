package io.schemalog.router.web;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutContent;
import io.schemalog.rollout.RolloutService;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.HistoryReader;
import io.schemalog.router.web.monitor.ReaderMonitor;
import io.schemalog.router.web.monitor.RolloutMonitor;
import io.schemalog.router.web.monitor.RouterMonitor;
import io.schemalog.router.web.monitor.Sampler;
import io.schemalog.router.web.monitor.Sampler.Sample;
import io.schemalog.router.web.monitor.SchemaComparison;
import io.schemalog.router.web.monitor.SchemaMonitor;
import io.schemalog.router.web.monitor.Selection;
import io.schemalog.router.web.monitor.ServerDetails;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.router.web.monitor.ShardMonitor.Server;
import io.schemalog.router.web.monitor.ShardMonitor.Shard;
import io.schemalog.router.web.monitor.StatementMonitor;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts a {@link ClusterSample} to what one browser has selected. Thread-safe. */
final class StatusReporter {
  private static final long LISTED_LAG_MILLIS = 1_000;
  private static final int MAX_ALTERNATIVE_ROUTERS = 3;
  private static final int MAX_SELECTED_ROLLOUTS = 8;
  private static final Duration PLOT_INTERVAL = Duration.ofMillis(1_500);
  private static final Duration CONTENT_INTERVAL = Duration.ofSeconds(30);

  private final ClusterSampler clusterSampler;
  private final RolloutService rollouts;
  private final HistoryReader historyReader;
  private final TableVersions tableVersions;
  private final StatementMonitor statementMonitor;
  private final ServerDetails serverDetails;
  private final Cache<String, Sampler<TrafficPlot>> plotSamplers =
      Caffeine.newBuilder().maximumSize(MAX_SELECTED_ROLLOUTS).build();
  private final Cache<String, Sampler<RolloutContent>> contentSamplers =
      Caffeine.newBuilder().maximumSize(MAX_SELECTED_ROLLOUTS).build();

  StatusReporter(
      NodeName router,
      NettyEventLoop loop,
      ShardMonitor shardMonitor,
      DriftMonitor driftMonitor,
      RolloutService rollouts,
      InstantSource clock) {
    ControlClient control = new ControlClient(loop);
    this.rollouts = rollouts;
    statementMonitor = new StatementMonitor(loop);
    serverDetails = new ServerDetails(control);
    clusterSampler =
        new ClusterSampler(
            router,
            loop,
            control,
            shardMonitor,
            driftMonitor,
            new RolloutMonitor(rollouts),
            statementMonitor,
            clock);
    historyReader = new HistoryReader(control);
    tableVersions = new TableVersions(shardMonitor, historyReader);
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT} for each part of the report. */
  StatusReport createReport(Selection selection) {
    ClusterSample cluster = clusterSampler.sampleCluster();
    StatusReport.SelectedRollout rollout =
        selection.rollout() == null
            ? null
            : describeRollout(selection.rollout(), cluster, selection);
    AutomaticTable automatic = followRollouts(selection, cluster);
    String table = selectTable(selection, automatic.name(), rollout, cluster);
    Shard shard = cluster.shards().get(selection.shard());
    List<Shard> shards = ShardMonitor.applySources(cluster.shards(), cluster.sources());
    Map<NodeName, ControlResponse.Status> statuses =
        serverDetails.sampleStatuses(listDetailedShards(shard, cluster));
    List<String> removedTables =
        selection.search().isBlank() ? List.of() : historyReader.sampleRemovedTables(shard);
    return new StatusReport(
        cluster.observer(),
        cluster.timeMillis(),
        cluster.isComplete(),
        selection.createListing("problems", cluster.findProblems()),
        describeShards(shards, shard, statuses, cluster.sources().findCurrentValue()),
        describeServers(cluster.shards(), statuses, selection),
        cluster.routers().map(routers -> describeRouters(routers, cluster.observer(), selection)),
        cluster.schemas().map(schemas -> describeTables(schemas, removedTables, selection)),
        cluster.rollouts().map(rollouts -> describeRollouts(rollouts, selection)),
        cluster.readers().map(readers -> describeReaders(readers, selection)),
        table == null ? null : tableVersions.describeTable(table, shards, shard.number()),
        table == null
            ? null
            : historyReader
                .sampleHistory(shard, table)
                .map(history -> describeHistory(history, selection)),
        rollout,
        automatic.knownRollout(),
        cluster.statements().map(report -> StatementMonitor.Row.of(report.total())),
        statementMonitor.sampleLists(selection));
  }

  /** The table to show while none is selected, as of the rollout {@code knownRollout}. */
  private record AutomaticTable(@Nullable String name, @Nullable String knownRollout) {}

  /** Keeps the shown table, until a later rollout has started and its tables are known. */
  private AutomaticTable followRollouts(Selection selection, ClusterSample cluster) {
    RolloutMonitor.Rollouts current = cluster.rollouts().value();
    String known = selection.knownRollout();
    String latest = current == null ? known : current.findLatestStartedId();
    if (selection.shownTable() == null
        || known == null
        || latest == null
        || latest.isEmpty()
        || known.equals(latest)) {
      return new AutomaticTable(selection.shownTable(), latest);
    }
    RolloutContent content = sampleContent(latest).value();
    if (content == null) {
      return new AutomaticTable(selection.shownTable(), known);
    }
    return new AutomaticTable(
        content.tables().isEmpty() || content.tables().contains(selection.shownTable())
            ? selection.shownTable()
            : content.tables().getFirst(),
        latest);
  }

  /** An idle replica has no lag, although its apply delay can hold a rollout. */
  private static List<Shard> listDetailedShards(Shard selected, ClusterSample cluster) {
    RolloutMonitor.Rollouts current = cluster.rollouts().findCurrentValue();
    Stream<Shard> held =
        (current == null ? List.<RolloutMonitor.Summary>of() : current.summaries())
            .stream()
                .flatMap(summary -> summary.listGroups("held").stream())
                .flatMap(group -> ShardRanges.parse(group.shards()).stream())
                .map(cluster.shards()::get);
    return Stream.concat(Stream.of(selected), held).toList();
  }

  private Sample<RolloutContent> sampleContent(String id) {
    return contentSamplers
        .get(
            id,
            _ -> new Sampler<>(() -> rollouts.getContent(id), CONTENT_INTERVAL, System::nanoTime))
        .getSample();
  }

  /** Defaults to the selected rollout's first table, the one shown, or the first that differs. */
  private static @Nullable String selectTable(
      Selection selection,
      @Nullable String shownTable,
      StatusReport.@Nullable SelectedRollout rollout,
      ClusterSample cluster) {
    if (selection.table() != null) {
      return selection.table();
    }
    StatusReport.Content content =
        rollout == null || rollout.content() == null ? null : rollout.content().value();
    if (content != null && content.tables().count() > 0) {
      return content.tables().items().getFirst();
    }
    if (shownTable != null) {
      return shownTable;
    }
    SchemaMonitor.Schemas schemas = cluster.schemas().value();
    return schemas == null
        ? null
        : schemas.comparison().searchTables("", List.of()).stream()
            .findFirst()
            .map(SchemaComparison.Table::name)
            .orElse(null);
  }

  private StatusReport.SelectedRollout describeRollout(
      String id, ClusterSample cluster, Selection selection) {
    RolloutMonitor.Rollouts rollouts = cluster.rollouts().value();
    RolloutMonitor.Summary summary =
        rollouts == null
            ? null
            : rollouts.summaries().stream()
                .filter(rollout -> rollout.id().equals(id))
                .findFirst()
                .orElse(null);
    if (summary == null) {
      return new StatusReport.SelectedRollout(id, null, null, null);
    }
    Sample<TrafficPlot> plot =
        plotSamplers
            .get(
                id,
                _ ->
                    new Sampler<>(
                        () -> this.rollouts.getTrafficPlot(id), PLOT_INTERVAL, System::nanoTime))
            .getSample();
    return new StatusReport.SelectedRollout(
        id,
        summary,
        sampleContent(id)
            .map(found ->
                new StatusReport.Content(
                    found.revertedId(),
                    selection.createListing("statements", found.statements()),
                    selection.createListing("rollout-tables", found.tables()))),
        plot);
  }

  private static StatusReport.Shards describeShards(
      List<Shard> shards,
      Shard selected,
      Map<NodeName, ControlResponse.Status> statuses,
      @Nullable Map<Integer, SourceStatus> sources) {
    SourceStatus source = sources == null ? null : sources.get(selected.number());
    List<Integer> unavailable =
        shards.stream().filter(shard -> !shard.hasPrimary()).map(Shard::number).toList();
    return new StatusReport.Shards(
        shards.size(),
        shards.size() - unavailable.size(),
        ShardRanges.format(unavailable),
        selected.number(),
        selected.servers(),
        ServerDetails.findPruneFloor(selected, statuses),
        source == null ? List.of() : source.servers());
  }

  private static StatusReport.Servers describeServers(
      List<Shard> shards, Map<NodeName, ControlResponse.Status> statuses, Selection selection) {
    Map<String, Long> delays = new HashMap<>();
    statuses.forEach((server, status) -> {
      if (status.role() == ServerRole.REPLICA && status.applyDelayMillis() > 0) {
        delays.put(server.toString(), status.applyDelayMillis());
      }
    });
    List<Server> servers = shards.stream().flatMap(shard -> shard.servers().stream()).toList();
    List<Server> abnormal =
        servers.stream()
            .filter(server ->
                !server.isServing()
                    || server.lagsBy(LISTED_LAG_MILLIS)
                    || delays.containsKey(server.name().toString()))
            .sorted(Comparator.comparing(Server::state))
            .toList();
    int upCount =
        (int)
            servers.stream()
                .filter(server -> server.state() != ShardMonitor.ServerState.DOWN)
                .count();
    return new StatusReport.Servers(
        servers.size(), upCount, selection.createListing("servers", abnormal), delays);
  }

  private static StatusReport.Routers describeRouters(
      List<RouterMonitor.Router> routers, NodeName observer, Selection selection) {
    List<RouterMonitor.Router> up =
        routers.stream()
            .filter(router -> router.state() != RouterMonitor.RouterState.DOWN)
            .toList();
    return new StatusReport.Routers(
        up.size(),
        selection.createListing(
            "routers",
            routers.stream().sorted(Comparator.comparing(RouterMonitor.Router::state)).toList()),
        up.stream()
            .filter(router -> !router.name().equals(observer))
            .limit(MAX_ALTERNATIVE_ROUTERS)
            .toList());
  }

  private static StatusReport.Tables describeTables(
      SchemaMonitor.Schemas schemas, List<String> removedTables, Selection selection) {
    return new StatusReport.Tables(
        schemas.comparedShardCount(),
        schemas.comparison().versionCounts().size(),
        schemas.comparison().listDifferingTables().size(),
        selection.search(),
        selection.createListing(
            "tables", schemas.comparison().searchTables(selection.search(), removedTables)));
  }

  private static StatusReport.Rollouts describeRollouts(
      RolloutMonitor.Rollouts rollouts, Selection selection) {
    return new StatusReport.Rollouts(
        (int) rollouts.summaries().stream().filter(rollout -> !rollout.status().isFinal()).count(),
        selection.createListing("rollouts", rollouts.summaries()));
  }

  private static StatusReport.Readers describeReaders(
      ReaderMonitor.Readers readers, Selection selection) {
    return new StatusReport.Readers(
        (int)
            readers.readers().stream()
                .filter(reader -> reader.state() == ReaderMonitor.ReaderState.READING)
                .count(),
        ShardRanges.format(readers.unknownShards()),
        selection.createListing("readers", readers.readers()));
  }

  private static StatusReport.History describeHistory(
      HistoryReader.History history, Selection selection) {
    return new StatusReport.History(
        history.server(),
        history.isFromPrimary(),
        history.lastEvicted(),
        selection
            .createListing("history", history.items().reversed())
            .mapItems(item -> new StatusReport.Change(item, TableRenames.find(item))));
  }
}
