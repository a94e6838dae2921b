package io.schemalog.cli.schema;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.rollout.UnfinishedRollouts;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.drift.IntendedSchema;
import io.schemalog.sql.drift.RepairPlanner;
import io.schemalog.sql.drift.RepairScript;
import io.schemalog.sql.drift.TableDrift;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Prints how the surveyed shards differ, or the repair of that. Confined to one thread. */
final class DriftReport {
  private final ControlClient control;
  private final @Nullable FollowedShards followed;
  private final @Nullable MysqlSchemas schemas;
  private final ClusterSurvey survey;
  private final @Nullable IntendedSchema intended;
  private final DdlRules rules;
  private final Placement placement;

  /** On MySQL, what its primaries have now. */
  private final NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard;

  /** {@code followed} and {@code schemas} are null unless the cluster follows MySQL. */
  DriftReport(
      ControlClient control,
      @Nullable FollowedShards followed,
      @Nullable MysqlSchemas schemas,
      ClusterSurvey survey,
      @Nullable IntendedSchema intended,
      DdlRules rules,
      Placement placement) {
    this.placement = placement;
    this.control = control;
    this.followed = followed;
    this.schemas = schemas;
    this.survey = survey;
    this.intended = intended;
    this.rules = rules;
    tablesByShard =
        schemas == null
            ? survey.tablesByShard()
            : schemas.createDefinitions(survey.tablesByShard(), intended);
  }

  /** Returns whether there is a difference. */
  boolean printDifferences() {
    boolean differs = printDefinitions();
    Map<String, Map<String, List<Integer>>> options = mapDifferingOptions();
    options.forEach((table, shardsByOptions) -> {
      System.out.println(table + ": partitions and storage options");
      shardsByOptions.forEach((sql, shards) ->
          System.out.printf(
              "  %s: %s%n",
              shards.isEmpty() ? "intended" : "shards " + ShardRanges.format(shards),
              sql.isEmpty() ? "none" : sql));
    });
    return differs || printTableSwaps() || !options.isEmpty();
  }

  /** Returns whether there is a difference, repairable or not. */
  boolean printRepair(boolean allowsBreaking, Map<String, String> earlierRolloutIds) {
    ShardHistories histories = readHistories(tablesByShard.keySet());
    Map<String, String> exclusions = new HashMap<>();
    if (followed != null && schemas != null) {
      List<String> differing =
          new RepairPlanner(histories.shards(), intended, rules, true, null, placement)
              .listDifferingNames();
      exclusions.putAll(schemas.findUnrecordedChanges(survey.tablesByShard(), differing));
      if (!followed.listPendingShards().isEmpty()) {
        exclusions.putAll(followed.findUnsavedTables(control, differing));
        // A rename that was saved meanwhile is no longer traced.
        histories = readHistories(tablesByShard.keySet());
      }
    }
    histories
        .changedTables()
        .forEach(table -> exclusions.put(table, "it changed just now; repeat this command"));
    for (Map<String, String> rolloutIds :
        List.of(earlierRolloutIds, UnfinishedRollouts.readRolloutIdsByTable(control))) {
      rolloutIds.forEach((table, id) ->
          exclusions.put(
              table, "rollout " + id + " is unfinished; resume, revert or cancel it first"));
    }
    RepairScript script =
        new RepairPlanner(histories.shards(), intended, rules, allowsBreaking, schemas, placement)
            .planRepair(exclusions);
    for (String table : mapDifferingOptions().keySet()) {
      script.addOmission(
          tablesByShard.firstKey(),
          List.of(table),
          "the partitions or storage options differ, as 'schema diff' shows; alter them yourself");
    }
    System.out.print(followed == null ? script.format() : script.format(followed::formatPreamble));
    if (script.hasOmissions()) {
      System.err.println(
          "Some differences remain after this script; its 'not repaired' comments say why.");
    }
    return !script.isEmpty();
  }

  private Map<String, Map<String, List<Integer>>> mapDifferingOptions() {
    return schemas == null ? Map.of() : schemas.mapDifferingOptions(intended, placement);
  }

  private boolean printDefinitions() {
    Set<String> tables = new TreeSet<>();
    if (intended == null) {
      tables.addAll(TableDrift.listDifferingTables(tablesByShard.values()));
    } else {
      tables.addAll(intended.getTableNames());
      tablesByShard.values().forEach(shardTables -> tables.addAll(shardTables.keySet()));
    }
    boolean differs = false;
    for (String table : tables) {
      TableDrift drift =
          TableDrift.compareShards(table, placement.selectShards(table, tablesByShard), Map::get);
      if (drift.findMajority() == null
          && (intended == null || !intended.getTableNames().contains(table))) {
        continue; // Only shards on which the placement does not expect the table have it.
      }
      StringBuilder text = new StringBuilder(table + "\n");
      boolean tableDiffers = drift.variants().size() > 1;
      for (TableDrift.Variant variant : drift.variants()) {
        TableDefinition definition = variant.definition();
        List<String> lines =
            intended == null
                ? drift.describeDifferences(variant)
                : intended.describeDifferences(drift, variant);
        tableDiffers |= definition == null || !lines.isEmpty();
        text.append(
            "  shards %s: %s\n"
                .formatted(
                    ShardRanges.format(variant.shards()),
                    definition == null ? "absent" : definition.fingerprint()));
        lines.forEach(line -> text.append("    ").append(line).append('\n'));
      }
      System.out.print(tableDiffers ? text : "");
      differs |= tableDiffers;
    }
    return differs;
  }

  /** Returns whether equal definitions may hide a swap of tables, which only histories show. */
  private boolean printTableSwaps() {
    Set<Integer> shards = new TreeSet<>();
    survey
        .statuses()
        .forEach((server, status) -> {
          if (status.role() == ServerRole.PRIMARY && tablesByShard.containsKey(server.shard())) {
            shards.add(server.shard());
          }
        });
    RepairScript script =
        new RepairPlanner(readHistories(shards).shards(), intended, rules, true, null, placement)
            .planRepair(Map.of());
    if (!script.isEmpty()) {
      System.out.println(
          "The definitions agree, but a name may mean another table than intended; see 'schema diff --repair'.");
    }
    return !script.isEmpty();
  }

  private ShardHistories readHistories(Set<Integer> shards) {
    Map<Integer, Map<String, TableDefinition>> recorded = new TreeMap<>(survey.tablesByShard());
    recorded.keySet().retainAll(shards);
    ShardHistories histories = ShardHistories.read(control, followed, recorded);
    histories
        .shards()
        .replaceAll((number, shard) ->
            new RepairPlanner.Shard(
                Objects.requireNonNull(tablesByShard.get(number)), shard.origins()));
    return histories;
  }
}
