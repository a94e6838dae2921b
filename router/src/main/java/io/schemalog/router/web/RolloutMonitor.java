package io.schemalog.router.web;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.router.rollout.RolloutContent;
import io.schemalog.router.rollout.RolloutReport;
import io.schemalog.router.rollout.RolloutService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the rollouts from shard 0. Every method blocks while that has no primary. */
final class RolloutMonitor {
  private static final int MAX_CACHED_CHARACTERS = 4 << 20;

  /**
   * The shards of a rollout that have one state, for one reason.
   *
   * @param state that of {@link ShardProgress}, or {@code held}
   * @param shards in the notation of {@link ShardRanges}
   */
  record ShardGroup(String state, @Nullable String reason, int count, String shards) {}

  /** {@code updated} is the time of its last step or lease renewal, if that is known. */
  record Summary(
      String id,
      RolloutStatus status,
      @Nullable Since updated,
      String summary,
      String driver,
      @Nullable String error,
      List<ShardGroup> groups) {
    List<ShardGroup> listGroups(String state) {
      return groups.stream().filter(group -> group.state().equals(state)).toList();
    }

    int countShards(String state) {
      return listGroups(state).stream().mapToInt(ShardGroup::count).sum();
    }

    int countShards() {
      return groups.stream().mapToInt(ShardGroup::count).sum();
    }
  }

  /**
   * All retained rollouts: the failed, the other unfinished, and the final ones, each newest first.
   *
   * @param changingTables the tables of the rollouts that have started and are not final
   */
  record Rollouts(List<Summary> summaries, Set<String> changingTables) {}

  private record GroupKey(String state, @Nullable String reason) {}

  private final RolloutService service;
  private final Cache<String, RolloutContent> contents =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, RolloutContent>weigher(
              (_, content) -> 100 + content.statements().stream().mapToInt(String::length).sum())
          .build();

  RolloutMonitor(RolloutService service) {
    this.service = service;
  }

  Rollouts readRollouts() {
    List<Summary> summaries = new ArrayList<>();
    Set<String> changingTables = new HashSet<>();
    for (RolloutReport report : service.listReports(Set.of()).reversed()) {
      Rollout rollout = report.rollout();
      summaries.add(summarizeRollout(report));
      if (rollout.started() && !rollout.status().isFinal()) {
        changingTables.addAll(readContent(rollout.id()).tables());
      }
    }
    summaries.sort(
        Comparator.comparing((Summary summary) -> summary.status().isFinal())
            .thenComparing(summary -> summary.status() != RolloutStatus.FAILED));
    return new Rollouts(summaries, changingTables);
  }

  RolloutContent readContent(String id) {
    // Cache.get would block other keys while shard 0 does not answer.
    RolloutContent content = contents.getIfPresent(id);
    if (content == null) {
      content = service.getContent(id);
      contents.put(id, content);
    }
    return content;
  }

  static Summary summarizeRollout(RolloutReport report) {
    Rollout rollout = report.rollout();
    Map<GroupKey, List<Integer>> shardsByKey = new LinkedHashMap<>();
    for (ShardProgress progress : rollout.shards()) {
      GroupKey key =
          new GroupKey(progress.isHeld() ? "held" : progress.state().getLabel(), progress.reason());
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
        rollout.driver(),
        rollout.error() == null ? null : rollout.error().getMessage(),
        groups);
  }
}
