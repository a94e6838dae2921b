package io.schemalog.router.web.monitor;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the rollouts from shard 0. Every method blocks while that has no primary. */
public final class RolloutMonitor {
  /**
   * The shards of a rollout that have one state, for one reason.
   *
   * @param state as {@link RolloutReport#getShardState} gives it
   * @param shards in the notation of {@link ShardRanges}
   */
  public record ShardGroup(String state, @Nullable String reason, int count, String shards) {}

  /**
   * A {@link RolloutReport} for the page.
   *
   * @param updated the time of its last step or lease renewal, if that is known
   */
  public record Summary(
      String id,
      RolloutStatus status,
      @Nullable Since updated,
      String summary,
      String state,
      String detail,
      List<Problem.Step> steps,
      boolean keepsOldNames,
      boolean isStarted,
      boolean isPausedForHarm,
      List<ShardGroup> groups) {
    public List<ShardGroup> listGroups(String state) {
      return groups.stream().filter(group -> group.state().equals(state)).toList();
    }

    public int countShards(String state) {
      return listGroups(state).stream().mapToInt(ShardGroup::count).sum();
    }

    public int countShards() {
      return groups.stream().mapToInt(ShardGroup::count).sum();
    }
  }

  /** All retained rollouts: the failed, the other unfinished, and the final ones, newest first. */
  public record Rollouts(List<Summary> summaries) {
    /** Returns an empty text if none has started. */
    public String findLatestStartedId() {
      return summaries.stream()
          .filter(Summary::isStarted)
          .map(Summary::id)
          .max(Comparator.comparingLong(id -> Long.parseLong(id.substring(1))))
          .orElse("");
    }
  }

  private record GroupKey(String state, @Nullable String reason) {}

  private final RolloutService service;

  public RolloutMonitor(RolloutService service) {
    this.service = service;
  }

  /** {@code aliasRolloutIds} are the rollouts whose aliases still exist. */
  public Rollouts readRollouts(Set<String> aliasRolloutIds) {
    List<Summary> summaries = new ArrayList<>();
    service
        .listReports(aliasRolloutIds)
        .reversed()
        .forEach(report -> summaries.add(summarizeRollout(report)));
    summaries.sort(
        Comparator.comparing((Summary summary) -> summary.status().isFinal())
            .thenComparing(summary -> summary.status() != RolloutStatus.FAILED));
    return new Rollouts(summaries);
  }

  static Summary summarizeRollout(RolloutReport report) {
    Rollout rollout = report.rollout();
    Map<GroupKey, List<Integer>> shardsByKey = new LinkedHashMap<>();
    for (ShardProgress progress : rollout.shards()) {
      String reason = progress.reason();
      GroupKey key =
          new GroupKey(
              report.getShardState(progress),
              reason == null ? null : RowValueRedactor.redactValues(reason));
      shardsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(progress.shard());
    }
    List<ShardGroup> groups = new ArrayList<>();
    shardsByKey.forEach((key, shards) ->
        groups.add(
            new ShardGroup(
                key.state(),
                key.reason(),
                shards.size(),
                ShardRanges.format(shards.stream().sorted().toList()))));
    return new Summary(
        rollout.id(),
        rollout.status(),
        report.updatedMillis() == null ? null : new Since(report.updatedMillis(), true),
        rollout.summary(),
        report.state(),
        RowValueRedactor.redactValues(report.detail()),
        report.nextSteps().stream()
            .map(step -> Problem.Step.of(step.purpose(), step.arguments().toArray(String[]::new)))
            .toList(),
        report.keepsOldNames(),
        rollout.started(),
        rollout.isPausedForHarm(),
        groups);
  }
}
