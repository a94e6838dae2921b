package io.schemalog.sql.drift;

import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three {@link ModelShard}s, with rollouts, DDL on single shards and repairs. */
final class ModelCluster {
  static final List<Integer> ALL_SHARDS = List.of(0, 1, 2);

  final List<ModelShard> shards = Stream.generate(ModelShard::new).limit(3).toList();
  final List<String> trace = new ArrayList<>();
  private int rolloutCount;

  /** Runs {@code statements} as one rollout, which reaches only {@code targets}. */
  void rollOut(List<Integer> targets, String... statements) {
    String id = "r" + ++rolloutCount;
    ColumnAlignment.Builder alignment = new ColumnAlignment.Builder();
    shards.forEach(shard -> alignment.addShard(shard.getTables()));
    run(targets, id, alignment.build(), statements);
  }

  /** Runs {@code statements} on each of {@code targets} as DDL on that shard alone. */
  void runDirectly(List<Integer> targets, String... statements) {
    run(targets, null, null, statements);
  }

  RepairScript planRepair(
      @Nullable String file,
      boolean allowsBreaking,
      Map<String, String> excludedTables,
      UnaryOperator<RepairPlanner.Shard> fault) {
    NavigableMap<Integer, RepairPlanner.Shard> descriptions = new TreeMap<>();
    ALL_SHARDS.forEach(shard -> descriptions.put(shard, fault.apply(shards.get(shard).describe())));
    IntendedSchema schema = file == null ? null : replayFile(file);
    return new RepairPlanner(descriptions, schema, ModelShard.RULES, allowsBreaking)
        .planRepair(excludedTables);
  }

  static IntendedSchema replayFile(String file) {
    IntendedSchema schema = new IntendedSchema();
    new SchemaReplay(ModelShard.RULES, (_, changes) -> schema.applyChanges(changes))
        .applyScript(MigrationScript.parse(file));
    return schema;
  }

  /** Runs the script's text, as the mysql client would. */
  void runScript(RepairScript script) {
    trace.add(script.format());
    int target = -1;
    for (ScriptStatement statement : MigrationScript.parse(script.format()).statements()) {
      if (statement.name().equals("USE")) {
        target = Integer.parseInt(statement.sql().replaceAll("\\D", ""));
      } else {
        runDirectly(List.of(target), statement.sql());
      }
    }
  }

  private void run(
      List<Integer> targets,
      @Nullable String rolloutId,
      @Nullable ColumnAlignment alignment,
      String... statements) {
    for (String sql : statements) {
      String step = "step" + trace.size();
      trace.add("%s, rollout %s, shards %s: %s".formatted(step, rolloutId, targets, sql));
      for (int target : targets) {
        shards.get(target).execute(sql, rolloutId, alignment, shards, step);
      }
    }
  }
}
