package io.schemalog.cli.schema;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.MysqlInspection;
import io.schemalog.rollout.NameFolding;
import io.schemalog.rollout.UnfinishedRollouts;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.drift.IntendedSchema;
import io.schemalog.sql.drift.RepairPlanner;
import io.schemalog.sql.drift.RepairScript;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.sql.replay.SchemaReplay;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code schema diff}: how shards differ from each other, or from an intended schema. */
@Command(
    name = "diff",
    description = "Shows how tables differ between shards, or from an intended schema.",
    footer = "%nExample:%n  schemalog schema diff --file schema.sql --exit-code")
final class SchemaDiffCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--file",
      paramLabel = "F",
      description =
          "The intended schema: a dump or a migration script. Repeat it for several, in order.")
  private List<Path> files = new ArrayList<>();

  @Option(names = "--exit-code", description = "Exits with status 1 if there is a difference.")
  private boolean failsOnDifference;

  @Option(
      names = "--repair",
      description = "Prints each shard's DDL that removes the differences, and runs nothing.")
  private boolean printsRepair;

  @Option(
      names = "--allow-breaking",
      description =
          "Lets the repair drop tables and columns, narrow columns and replace their values.")
  private boolean allowsBreaking;

  @Override
  public Integer call() {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ClusterConfig config = loop.getDirectory().config();
      ControlClient control = new ControlClient(loop);
      MysqlSources mysql = config.findMysql();
      FollowedShards followed =
          mysql == null ? null : FollowedShards.collect(control, config, mysql);
      DdlRules rules =
          followed == null ? DdlRules.forCluster(config.shardCount()) : followed.createRules();
      IntendedSchema intended =
          files.isEmpty()
              ? null
              : replayFiles(rules, followed != null && followed.foldsNames(control));
      // A rollout that ends during the survey has changed only some of the shards in it.
      Map<String, String> rolloutIds =
          printsRepair ? UnfinishedRollouts.readRolloutIdsByTable(control) : Map.of();
      ClusterSurvey survey = ClusterSurvey.collect(control, config);
      survey.tablesByShard().keySet().removeIf(shard -> !survey.hasPrimary(shard));
      if (followed != null) {
        survey.tablesByShard().keySet().retainAll(followed.statuses().keySet());
      }
      boolean differs =
          printsRepair
              ? printRepair(control, followed, survey, intended, rules, rolloutIds)
              : printDifferences(survey, intended)
                  || printTableSwaps(control, followed, survey, intended, rules);
      List<Integer> silentShards =
          IntStream.range(0, config.shardCount())
              .filter(shard -> !survey.tablesByShard().containsKey(shard))
              .boxed()
              .toList();
      if (!silentShards.isEmpty()) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "shards %s do not %s and were not compared"
                .formatted(
                    ShardRanges.format(silentShards),
                    followed == null
                        ? "answer, or have no primary,"
                        : "follow MySQL now (see 'status')"));
      }
      if (!differs) {
        System.out.printf(
            "%sAll %d shards have the %s tables.%n",
            printsRepair ? "-- " : "", config.shardCount(), intended == null ? "same" : "intended");
      }
      return failsOnDifference && differs ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
    }
  }

  private IntendedSchema replayFiles(DdlRules rules, boolean foldsNames) {
    IntendedSchema intended = new IntendedSchema();
    SchemaReplay replay =
        new SchemaReplay(
            rules,
            intended::applyChanges,
            foldsNames ? NameFolding::foldStatement : UnaryOperator.identity());
    files.forEach(file -> SchemaReplayCommand.replayFile(replay, file));
    if (intended.getTableNames().isEmpty()) {
      throw new CommandException(
          ExitStatus.FAILURE, "--file " + files.getLast() + " defines no table");
    }
    return intended;
  }

  /** Returns whether there is a difference. */
  private static boolean printDifferences(ClusterSurvey survey, @Nullable IntendedSchema intended) {
    Set<String> tables = new TreeSet<>();
    if (intended == null) {
      tables.addAll(TableDrift.listDifferingTables(survey.tablesByShard().values()));
    } else {
      tables.addAll(intended.getTableNames());
      survey.tablesByShard().values().forEach(shardTables -> tables.addAll(shardTables.keySet()));
    }
    boolean differs = false;
    for (String table : tables) {
      TableDrift drift = TableDrift.compareShards(table, survey.tablesByShard(), Map::get);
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
  private static boolean printTableSwaps(
      ControlClient control,
      @Nullable FollowedShards followed,
      ClusterSurvey survey,
      @Nullable IntendedSchema intended,
      DdlRules rules) {
    NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard = new TreeMap<>();
    survey
        .statuses()
        .forEach((server, status) -> {
          if (status.role() == ServerRole.PRIMARY) {
            tablesByShard.compute(server.shard(), (shard, _) -> survey.tablesByShard().get(shard));
          }
        });
    RepairScript script =
        new RepairPlanner(
                ShardHistories.read(control, followed, tablesByShard).shards(),
                intended,
                rules,
                true)
            .planRepair(Map.of());
    if (!script.isEmpty()) {
      System.out.println(
          "The definitions agree, but a name may mean another table than intended; see 'schema diff --repair'.");
    }
    return !script.isEmpty();
  }

  private record PrimaryReader(ControlClient control) implements RepairPlanner.ClauseReader {
    @Override
    public @Nullable Map<String, String> readClauses(int shard, String table) {
      return MysqlInspection.create(control, shard).findClauses(table);
    }

    @Override
    public HistoryErrors readErrors(int shard, String table) {
      return MysqlInspection.create(control, shard).fetchHistoryErrors(table);
    }
  }

  /** Returns whether there is a difference, repairable or not. */
  private boolean printRepair(
      ControlClient control,
      @Nullable FollowedShards followed,
      ClusterSurvey survey,
      @Nullable IntendedSchema intended,
      DdlRules rules,
      Map<String, String> earlierRolloutIds) {
    ShardHistories histories = ShardHistories.read(control, followed, survey.tablesByShard());
    Map<String, String> exclusions = new HashMap<>();
    if (followed != null && !followed.listPendingShards().isEmpty()) {
      exclusions.putAll(
          followed.findUnsavedTables(
              control,
              new RepairPlanner(histories.shards(), intended, rules, true).listDifferingNames()));
      // DDL that was saved meanwhile no longer differs from the history.
      histories = ShardHistories.read(control, followed, survey.tablesByShard());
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
        new RepairPlanner(
                histories.shards(),
                intended,
                rules,
                allowsBreaking,
                followed == null ? (_, _) -> Map.of() : new PrimaryReader(control))
            .planRepair(exclusions);
    System.out.print(followed == null ? script.format() : script.format(followed::formatPreamble));
    if (script.hasOmissions()) {
      System.err.println(
          "Some differences remain after this script; its 'not repaired' comments say why.");
    }
    return !script.isEmpty();
  }
}
