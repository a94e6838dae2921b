package io.schemalog.cli.schema;

import io.schemalog.binlog.source.GtidSet;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.ProgressReporter;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutReporter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rollout wait}: the gate between a migration and the deploy that needs it. */
@Command(
    name = "wait",
    description = "Succeeds once every shard and every serving replica has the change.",
    footer = "%nExample:%n  schemalog rollout wait 042-add-note --timeout 1h")
final class RolloutWaitCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_CONCURRENT_SHARDS = 64;
  private static final int MAX_REPLICAS_SHOWN = 5;

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "ID|NAME", description = "The rollout, such as r42, or its --name.")
  private String reference = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "When to give up (default: never).")
  private @Nullable Duration timeout;

  /** By shard, what it had saved when the rollout was first seen to be done. */
  private final Map<Integer, Long> requiredIndexes = new ConcurrentHashMap<>();

  private final Map<Integer, GtidSet> requiredGtids = new ConcurrentHashMap<>();

  @Override
  public void run() {
    Deadline deadline = timeout == null ? null : Deadline.after(timeout);
    ProgressReporter progress = new ProgressReporter();
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ControlClient control = new ControlClient(loop);
      while (true) {
        String obstacle;
        try {
          obstacle = findObstacle(control, loop.getDirectory().config());
        } catch (UncheckedIOException e) {
          obstacle = String.valueOf(e.getMessage());
        }
        if (obstacle == null) {
          System.out.println("Every shard and serving replica has " + reference + ".");
          return;
        }
        if (timeout != null && deadline != null && deadline.hasPassed()) {
          throw new CommandException(
              ExitStatus.FAILURE, "timeout after " + Durations.format(timeout) + ": " + obstacle);
        }
        progress.report("Waiting: " + obstacle);
        Futures.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns what is still missing, or null. Throws if waiting cannot help. */
  private @Nullable String findObstacle(ControlClient control, ClusterConfig config) {
    List<Integer> shards = IntStream.range(0, config.getJoinedShardCount()).boxed().toList();
    RolloutReport report = RolloutReporter.findReport(control, reference).orElse(null);
    if (report != null) {
      RolloutStatus status = report.rollout().status();
      if (report.isReverted()
          || status == RolloutStatus.FAILED
          || (status.isFinal() && status != RolloutStatus.DONE)) {
        throw new CommandException(ExitStatus.FAILURE, RolloutOutput.formatReport(report));
      }
      if (status != RolloutStatus.DONE) {
        return RolloutOutput.formatReport(report);
      }
      // It may have run on shards that are retired since.
      shards =
          report.rollout().shards().stream()
              .map(ShardProgress::shard)
              .filter(shards::contains)
              .toList();
    }
    List<String> lagging =
        Futures.mapConcurrently(
                shards,
                MAX_CONCURRENT_SHARDS,
                shard ->
                    config.findMysql() == null
                        ? listLaggingServers(control, shard)
                        : listLaggingMysqlServers(control, shard))
            .stream()
            .flatMap(List::stream)
            .toList();
    return lagging.isEmpty()
        ? null
        : "%d replica(s) have yet to apply it: %s"
            .formatted(
                lagging.size(),
                String.join(", ", lagging.stream().limit(MAX_REPLICAS_SHOWN).toList()));
  }

  /** A server that is down or recovering catches up before it serves. */
  private List<String> listLaggingServers(ControlClient control, int shard) {
    if (!requiredIndexes.containsKey(shard)) {
      NodeName primary = control.findLeader(shard);
      var status = (ControlResponse.Status) control.call(primary, new ControlRequest.GetStatus());
      requiredIndexes.put(shard, status.schemaPosition().index());
    }
    long requiredIndex = requiredIndexes.getOrDefault(shard, Long.MAX_VALUE);
    return control.getStatuses(NodeName.serversOf(shard)).entrySet().stream()
        .filter(entry ->
            entry.getValue().role() != ServerRole.RECOVERING
                && entry.getValue().appliedPosition().index() < requiredIndex)
        .map(entry -> entry.getKey().toString())
        .toList();
  }

  private List<String> listLaggingMysqlServers(ControlClient control, int shard) {
    SourceStatus source =
        control
            .callLeader(shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
            .status();
    if (source.state() != SourceStatus.State.FOLLOWING) {
      return List.of("those of shard " + shard + ", which is not following MySQL");
    }
    GtidSet required =
        requiredGtids.computeIfAbsent(shard, _ -> GtidSet.parse(source.savedGtids()));
    return source.servers().stream()
        .filter(server ->
            server.isListed()
                && server.role().equals("replica")
                && !GtidSet.parse(server.executedGtids()).containsAll(required))
        .map(SourceStatus.Server::address)
        .toList();
  }
}
