package io.schemalog.cli.reconfigure;

import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision.Retirement;
import io.schemalog.protocol.cluster.ConfigRevision.ShardHistory;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderProgress;
import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Removes the last shards, which have no routed rows, once their readers have all their events. */
record ShardRetirement(ChangeContext context) {
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(20);
  private static final int SURVEY_COUNT = 2;
  private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

  /** Servers that have already stopped cannot take the notice. */
  private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(3);

  /** Forgets the ends of the shards that wait for their readers, since rows may return to them. */
  void cancelRetirements() {
    ShardHistory history = context.getConfig().revision().shards();
    if (!history.retirements().equals(history.listFinishedRetirements())) {
      storeHistory(history.withRetirements(history.listFinishedRetirements()));
    }
  }

  /** Leaves {@code shardCount} shards. A repeated call waits for the same ends. */
  void retireShards(int shardCount) {
    ClusterConfig config = context.getConfig();
    ShardHistory history = config.revision().shards();
    List<Retirement> retirements = new ArrayList<>(history.retirements());
    for (int shard = shardCount; shard < config.getJoinedShardCount(); shard++) {
      int number = shard;
      if (retirements.stream().noneMatch(end -> end.shard() == number && !end.isFinished())) {
        retirements.add(new Retirement(shard, fetchLastEventIndex(shard), 0));
      }
    }
    if (!retirements.equals(history.retirements())) {
      storeHistory(history.withRetirements(retirements));
    }
    // A survey misses an unnamed reader that is connecting, or whose server answers too late.
    for (int survey = 0; survey < SURVEY_COUNT; survey++) {
      Futures.sleep(SURVEY_INTERVAL);
      context.waitUntilNoProblem(READER_TIMEOUT, () -> findUnfinishedReader(retirements));
    }
    int version = context.getConfig().revision().version() + 1;
    retirements.replaceAll(
        end -> end.isFinished() ? end : new Retirement(end.shard(), end.lastIndex(), version));
    removeShards(shardCount, retirements);
  }

  /** Stops listing the shards from {@code shardCount} on, whose servers then stop by themselves. */
  void removeShards(int shardCount, List<Retirement> retirements) {
    ClusterConfig config = context.getConfig();
    ShardHistory history = config.revision().shards();
    ShardHistory next =
        new ShardHistory(
            history.firstCount() == 0 ? config.shardCount() : history.firstCount(),
            Math.max(0, shardCount - config.getJoinedShardCount()),
            history.addedVersions(),
            List.copyOf(retirements));
    context.storeConfig(
        config
            .withRevision(config.revision().withShards(next))
            .withNodes(
                config.nodes().stream()
                    .filter(node -> !node.name().isServer() || node.name().shard() < shardCount)
                    .toList(),
                context
                    .getSources()
                    .withShards(context.getSources().shards().subList(0, shardCount))));
    CompletableFuture<?>[] notices =
        IntStream.range(shardCount, config.shardCount())
            .mapToObj(shard ->
                CompletableFuture.supplyAsync(
                    () -> context.store.tryCopy(context.getConfig(), shard),
                    Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new);
    var _ = Futures.awaitCompletion(CompletableFuture.allOf(notices), NOTICE_TIMEOUT);
  }

  private long fetchLastEventIndex(int shard) {
    var _ = context.awaitSaved(shard);
    long endIndex =
        context
            .control
            .callLeader(
                shard, new ControlRequest.DescribeTables(List.of()), ControlResponse.Tables.class)
            .position()
            .index();
    // Unlike the first request, this one is also answered by a server that has just been deposed.
    ControlResponse.Readers readers =
        context.control.callLeader(
            shard, new ControlRequest.ListReaders(), ControlResponse.Readers.class);
    return readers.appliedIndex() >= endIndex ? readers.lastEventIndex() : endIndex;
  }

  private @Nullable String findUnfinishedReader(List<Retirement> retirements) {
    ReaderSurvey survey = ReaderSurvey.collect(context.control, context.getConfig());
    for (Retirement end :
        retirements.stream().filter(retirement -> !retirement.isFinished()).toList()) {
      if (survey.unknownShards().contains(end.shard())) {
        return "no server of shard " + end.shard() + " answers, so its readers are unknown";
      }
      for (ReaderSurvey.Reader reader : survey.readers()) {
        ReaderProgress progress = reader.shards().get(end.shard());
        if (progress != null && progress.record().index() < end.lastIndex()) {
          return "shard %d has no routed rows, but the reader '%s' has not read it to its end; run that reader or 'reader forget', and repeat the command"
              .formatted(end.shard(), reader.name());
        }
      }
    }
    return null;
  }

  private void storeHistory(ShardHistory history) {
    ClusterConfig config = context.getConfig();
    context.storeConfig(config.withRevision(config.revision().withShards(history)));
  }
}
