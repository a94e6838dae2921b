package io.schemalog.router.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A {@link RolloutSpec} with the parsed script of each shard. */
record RolloutPlan(RolloutSpec spec, NavigableMap<Integer, ParsedScript> scriptsByShard) {
  /** How many shards one router talks to at once. */
  static final int MAX_CONCURRENT_SHARDS = 64;

  static RolloutPlan create(
      RolloutSpec.Origin origin,
      List<RolloutSpec.Script> scripts,
      Duration duration,
      int pauseAfter,
      boolean allowBreaking,
      int shardCount) {
    NavigableMap<Integer, ParsedScript> scriptsByShard = new TreeMap<>();
    Set<String> tables = new LinkedHashSet<>();
    for (RolloutSpec.Script script : scripts) {
      ParsedScript parsed = ParsedScript.parse(script.statements(), shardCount);
      script.shards().forEach(shard -> scriptsByShard.put(shard, parsed));
      tables.addAll(ParsedScript.listTableNames(parsed.steps()));
    }
    return new RolloutPlan(
        new RolloutSpec(origin, scripts, List.copyOf(tables), duration, pauseAfter, allowBreaking),
        scriptsByShard);
  }

  static RolloutPlan parse(RolloutSpec spec, int shardCount) {
    return create(
        spec.origin(),
        spec.scripts(),
        spec.duration(),
        spec.pauseAfter(),
        spec.allowBreaking(),
        shardCount);
  }

  ParsedScript getScript(int shard) {
    return requireNonNull(scriptsByShard.get(shard));
  }

  static SqlException addShard(int shard, SqlException failure) {
    return new SqlException(
        failure.error(), "shard " + shard + ": " + failure.getMessage(), failure);
  }
}
