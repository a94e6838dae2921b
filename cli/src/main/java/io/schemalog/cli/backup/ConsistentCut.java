package io.schemalog.cli.backup;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Chooses one position for each shard, such that the rollouts stored on shard 0 and the schemas of
 * all shards are those of one instant. Otherwise a restored rollout could be done on a shard that
 * lacks its change, or a shard could hold a change under a rollout id that is issued again.
 */
final class ConsistentCut {
  private static final int MAX_CONCURRENT_READS = 64;

  /** A shard's applied position, and the index of its last schema change. */
  record Observation(LogPosition position, long schemaIndex) {}

  private ConsistentCut() {}

  /**
   * Reads the other shards before and after shard 0, until none has changed its schema in between.
   *
   * @param observer a linearizable read of one shard
   */
  static List<LogPosition> choosePositions(
      int shardCount, IntFunction<Observation> observer, Duration timeout) {
    List<Integer> otherShards = IntStream.range(1, shardCount).boxed().toList();
    Deadline deadline = Deadline.after(timeout);
    List<Observation> before =
        Futures.mapConcurrently(otherShards, MAX_CONCURRENT_READS, observer::apply);
    do {
      List<LogPosition> positions = new ArrayList<>(List.of(observer.apply(0).position()));
      List<Observation> after =
          Futures.mapConcurrently(otherShards, MAX_CONCURRENT_READS, observer::apply);
      if (listSchemaIndexes(before).equals(listSchemaIndexes(after))) {
        // The earlier positions hold no fence of an epoch that shard 0's position lacks.
        before.forEach(observation -> positions.add(observation.position()));
        return positions;
      }
      before = after;
    } while (!deadline.hasPassed());
    throw new CommandException(
        ExitStatus.FAILURE,
        "schemas changed continuously for %s; pause the rollouts and repeat the backup"
            .formatted(Durations.format(timeout)));
  }

  private static List<Long> listSchemaIndexes(List<Observation> observations) {
    return observations.stream().map(Observation::schemaIndex).toList();
  }
}
