package io.schemalog.router.web;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.ReaderMonitor;
import io.schemalog.router.web.monitor.RolloutMonitor;
import io.schemalog.router.web.monitor.RouterMonitor;
import io.schemalog.router.web.monitor.Sampler.Sample;
import io.schemalog.router.web.monitor.SchemaComparison;
import io.schemalog.router.web.monitor.Selection.Listing;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.router.web.monitor.StatementMonitor;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one refresh of the page shows. It is sent as JSON with names in snake case, and
 * is private to the page. Sets of shards are strings such as {@code 0-17,20}.
 *
 * @param isComplete false while a source is loading or unknown, so that problems may be missing
 * @param table null if none is selected and none is known
 * @param rollout null if none is selected
 * @param knownRollout the latest rollout that the choice of {@code table} has considered
 */
record StatusReport(
    NodeName router,
    long timeMillis,
    boolean isComplete,
    Listing<Problem> problems,
    Shards shards,
    Servers servers,
    Sample<Routers> routers,
    Sample<Tables> tables,
    Sample<Rollouts> rollouts,
    Sample<Readers> readers,
    TableVersions.@Nullable Table table,
    @Nullable Sample<History> history,
    @Nullable SelectedRollout rollout,
    @Nullable String knownRollout,
    Sample<StatementMonitor.Row> traffic,
    Sample<StatementMonitor.Lists> statements) {
  /**
   * All shards, and the selected one.
   *
   * @param pruneFloor that of the selected shard, if it is known
   * @param mysqlServers those of the selected shard; none on stand-ins
   */
  record Shards(
      int count,
      int availableCount,
      String unavailable,
      int selected,
      List<ShardMonitor.Server> selectedServers,
      @Nullable LogPosition pruneFloor,
      List<SourceStatus.Server> mysqlServers) {}

  /**
   * All servers.
   *
   * @param abnormal those that are down, recovering, lagging or delayed
   * @param applyDelaysMillis known for the selected shard, and for those that hold a rollout
   */
  record Servers(
      int count,
      int upCount,
      Listing<ShardMonitor.Server> abnormal,
      Map<String, Long> applyDelaysMillis) {}

  /** {@code alternatives} are some other routers that are up, for when this one stops answering. */
  record Routers(
      int upCount, Listing<RouterMonitor.Router> list, List<RouterMonitor.Router> alternatives) {}

  record Tables(
      int comparedShardCount,
      int count,
      int differingCount,
      String search,
      Listing<SchemaComparison.Table> matches) {}

  record Rollouts(int unfinishedCount, Listing<RolloutMonitor.Summary> list) {}

  record Readers(int readingCount, String unknownShards, Listing<ReaderMonitor.Reader> list) {}

  /** The changes of the selected table on the selected shard, newest first. */
  record History(
      NodeName server,
      boolean isFromPrimary,
      @Nullable LogPosition lastEvicted,
      Listing<Change> changes) {}

  record Change(HistoryItem item, TableRenames renames) {}

  /** {@code summary} is null if the rollouts are unknown, or none has this {@code id}. */
  record SelectedRollout(
      String id,
      RolloutMonitor.@Nullable Summary summary,
      @Nullable Sample<Content> content,
      @Nullable Sample<TrafficPlot> plot) {}

  record Content(@Nullable String revertedId, Listing<String> statements, Listing<String> tables) {}
}
