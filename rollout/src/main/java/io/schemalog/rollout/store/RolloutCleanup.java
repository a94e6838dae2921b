package io.schemalog.rollout.store;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.RolloutContext;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes old rollouts, and lets the shards discard the pruned changes of deleted ones. Whatever a
 * run misses, the next one finds.
 */
public record RolloutCleanup(RolloutContext context, RolloutStore store) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutCleanup.class);
  private static final int MAX_CONCURRENT_SHARDS = 8;

  @Override
  public void run() {
    try {
      store.deleteOldRollouts();
      releaseDeletedRollouts();
    } catch (RuntimeException e) {
      LOG.warn("cannot clean up old rollouts", e);
    }
  }

  /** Asks the shards first: an archived rollout that the store then lacks is gone for good. */
  private void releaseDeletedRollouts() {
    Map<Integer, List<String>> archivedIds = new ConcurrentSkipListMap<>();
    forEachReachableShard(
        IntStream.range(0, context.shardCount()).boxed().toList(),
        shard ->
            archivedIds.put(
                shard,
                context
                    .control()
                    .callLeader(
                        shard,
                        new ControlRequest.ListArchivedRollouts(),
                        ControlResponse.RolloutIds.class)
                    .ids()));
    archivedIds.values().removeIf(List::isEmpty);
    if (archivedIds.isEmpty()) {
      return;
    }
    Set<String> neededIds = listNeededIds();
    forEachReachableShard(
        List.copyOf(archivedIds.keySet()),
        shard -> {
          List<String> ids =
              archivedIds.getOrDefault(shard, List.of()).stream()
                  .filter(id -> !neededIds.contains(id))
                  .toList();
          if (!ids.isEmpty()) {
            context.control().callLeader(shard, new ControlRequest.ReleaseRollouts(ids));
          }
        });
  }

  /** Returns the stored rollouts, and those that an unfinished one reverts. */
  private Set<String> listNeededIds() {
    Set<String> ids = new HashSet<>();
    for (Rollout rollout : store.list()) {
      ids.add(rollout.id());
      if (!rollout.status().isFinal()) {
        store.findSpec(rollout.id()).stream()
            .flatMap(spec -> Stream.ofNullable(spec.revertedId()))
            .forEach(ids::add);
      }
    }
    return ids;
  }

  private void forEachReachableShard(List<Integer> shards, IntConsumer action) {
    context
        .scheduler()
        .forEachConcurrently(
            shards,
            MAX_CONCURRENT_SHARDS,
            shard -> {
              try {
                action.accept(shard);
              } catch (UncheckedIOException e) {
                LOG.info("the cleanup of old rollouts skips shard {}: {}", shard, e.getMessage());
              }
            });
  }
}
