package io.schemalog.router.web;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.router.web.monitor.DriftMonitor;
import io.schemalog.router.web.monitor.ReaderMonitor;
import io.schemalog.router.web.monitor.RolloutMonitor;
import io.schemalog.router.web.monitor.RouterMonitor;
import io.schemalog.router.web.monitor.Sampler;
import io.schemalog.router.web.monitor.Sampler.Sample;
import io.schemalog.router.web.monitor.SchemaMonitor;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.router.web.monitor.StatementMonitor;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/** Samples each source at its own interval, so that a silent one delays no other. Thread-safe. */
final class ClusterSampler {
  private static final Duration SCHEMA_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ROLLOUT_INTERVAL = Duration.ofMillis(1_500);

  private static final Duration ROUTER_INTERVAL = Duration.ofSeconds(5);

  private final NodeName observer;
  private final ClusterDirectory directory;
  private final InstantSource clock;
  private final ShardMonitor shardMonitor;
  private final DriftMonitor driftMonitor;
  private final Sampler<List<RouterMonitor.Router>> routers;
  private final Sampler<SchemaMonitor.Schemas> schemas;
  private final Sampler<RolloutMonitor.Rollouts> rollouts;
  private final Sampler<ReaderMonitor.Readers> readers;
  private final Sampler<Map<Integer, SourceStatus>> sources;
  private final Sampler<StatementReport> statements;

  ClusterSampler(
      NodeName observer,
      NettyEventLoop loop,
      ControlClient control,
      ShardMonitor shardMonitor,
      DriftMonitor driftMonitor,
      RolloutMonitor rolloutMonitor,
      StatementMonitor statementMonitor,
      InstantSource clock) {
    this.observer = observer;
    this.directory = loop.getDirectory();
    this.clock = clock;
    this.shardMonitor = shardMonitor;
    this.driftMonitor = driftMonitor;
    RouterMonitor routerMonitor =
        new RouterMonitor(new RolloutClient(loop, directory.config()), clock);
    SchemaMonitor schemaMonitor = new SchemaMonitor();
    ReaderMonitor readerMonitor =
        new ReaderMonitor(getReaderInterval(directory.config().shardCount()));
    routers =
        new Sampler<>(
            () -> routerMonitor.readRouters(loop.getDirectory().config()),
            ROUTER_INTERVAL,
            System::nanoTime);
    schemas =
        new Sampler<>(
            () ->
                schemaMonitor.compareShards(
                    listFollowedShards(), directory.config().getPlacement()),
            SCHEMA_INTERVAL,
            System::nanoTime);
    sources =
        new Sampler<>(
            () ->
                directory.config().findMysql() == null
                    ? Map.of()
                    : control.getSourceStatuses(listReachableServers(shardMonitor.listShards())),
            ROUTER_INTERVAL,
            System::nanoTime);
    rollouts =
        new Sampler<>(
            () ->
                rolloutMonitor.readRollouts(
                    schemaMonitor
                        .compareShards(shardMonitor.listShards(), directory.config().getPlacement())
                        .comparison()
                        .aliasRollouts()),
            ROLLOUT_INTERVAL,
            System::nanoTime);
    statements = new Sampler<>(statementMonitor::readTotals, ROLLOUT_INTERVAL, System::nanoTime);
    readers =
        new Sampler<>(
            () -> surveyReaders(control, readerMonitor),
            getReaderInterval(directory.config().shardCount()),
            System::nanoTime);
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT}, since the reads run concurrently. */
  ClusterSample sampleCluster() {
    List.of(routers, schemas, rollouts, readers, sources, statements).forEach(Sampler::startRead);
    Sample<List<RouterMonitor.Router>> routerSample = routers.getSample();
    Sample<SchemaMonitor.Schemas> schemaSample = schemas.getSample();
    Sample<RolloutMonitor.Rollouts> rolloutSample = rollouts.getSample();
    Sample<ReaderMonitor.Readers> readerSample = readers.getSample();
    List<ShardMonitor.Shard> shards = shardMonitor.listShards();
    boolean isAnyServerUp = !listReachableServers(shards).isEmpty();
    return new ClusterSample(
        observer,
        clock.millis(),
        directory.config(),
        shards,
        routerSample,
        schemaSample,
        driftMonitor.isSettled(),
        driftMonitor.getDrifts(),
        shards.getFirst().hasPrimary()
            ? rolloutSample
            : rolloutSample.withError("shard 0, which stores them, has no primary"),
        isAnyServerUp ? readerSample : readerSample.withError("no server answers"),
        sources.getSample(),
        statements.getSample());
  }

  /**
   * Each server sends a record for each reader, and decoding them is most of the page's garbage;
   * see journal/status-page.md. The longest interval is below {@code StateTimes.MAX_GAP}.
   */
  private static Duration getReaderInterval(int shardCount) {
    return Duration.ofSeconds(Math.clamp(shardCount * 5L / 64, 5, 20));
  }

  /** Skips the servers that send no heartbeats, each of which would cost a timeout. */
  private ReaderMonitor.Readers surveyReaders(ControlClient control, ReaderMonitor monitor) {
    List<ShardMonitor.Shard> shards = shardMonitor.listShards();
    ReaderMonitor.Readers result =
        monitor.classifyReaders(
            ReaderSurvey.collect(control, shards.size(), listReachableServers(shards)),
            clock.millis());
    if (result.unknownShards().size() == shards.size()) {
      throw new IllegalStateException("no server answers");
    }
    return result;
  }

  private List<ShardMonitor.Shard> listFollowedShards() {
    return ShardMonitor.applySources(shardMonitor.listShards(), sources.getSample());
  }

  private static List<NodeName> listReachableServers(List<ShardMonitor.Shard> shards) {
    return shards.stream()
        .flatMap(shard -> shard.servers().stream())
        .filter(server -> server.state() != ShardMonitor.ServerState.DOWN)
        .map(ShardMonitor.Server::name)
        .toList();
  }
}
