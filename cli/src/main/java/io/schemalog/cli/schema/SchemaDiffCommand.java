package io.schemalog.cli.schema;

import io.schemalog.catalog.SqlException;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.UnfinishedRollouts;
import io.schemalog.rollout.script.NameFolding;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.drift.IntendedSchema;
import io.schemalog.sql.drift.TableScripts;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
      TableScripts scripts = new TableScripts();
      IntendedSchema intended =
          files.isEmpty() ? null : replayFiles(control, followed, rules, scripts);
      // A rollout that ends during the survey has changed only some of the shards in it.
      Map<String, String> rolloutIds =
          printsRepair ? UnfinishedRollouts.readRolloutIdsByTable(control) : Map.of();
      ClusterSurvey survey = ClusterSurvey.collect(control, config);
      survey.tablesByShard().keySet().removeIf(shard -> !survey.hasLeader(shard));
      MysqlSchemas schemas = null;
      if (followed != null) {
        survey.tablesByShard().keySet().retainAll(followed.statuses().keySet());
        schemas = new MysqlSchemas(control, survey.tablesByShard().keySet(), scripts);
      }
      DriftReport report =
          new DriftReport(
              control, followed, schemas, survey, intended, rules, config.getPlacement());
      boolean differs =
          printsRepair ? report.printRepair(allowsBreaking, rolloutIds) : report.printDifferences();
      if (schemas != null && !schemas.getProblems().isEmpty()) {
        throw new CommandException(ExitStatus.FAILURE, String.join("\n", schemas.getProblems()));
      }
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

  private IntendedSchema replayFiles(
      ControlClient control,
      @Nullable FollowedShards followed,
      DdlRules rules,
      TableScripts scripts) {
    List<MigrationScript> parsed =
        files.stream()
            .map(file -> SchemaReplayCommand.processFile(file, script -> script))
            .toList();
    IntendedSchema intended = new IntendedSchema();
    SchemaReplay replay =
        new SchemaReplay(
            followed == null ? rules : followed.fetchScriptRules(control, parsed),
            (sql, changes) -> {
              intended.applyChanges(changes);
              scripts.addStatement(sql, changes);
            },
            followed != null && followed.foldsNames(control)
                ? NameFolding::foldStatement
                : UnaryOperator.identity());
    for (int index = 0; index < files.size(); index++) {
      try {
        replay.applyScript(parsed.get(index), scripts::setSettings);
      } catch (SqlException e) {
        throw new CommandException(ExitStatus.FAILURE, files.get(index) + ": " + e.getMessage());
      }
    }
    if (intended.getTableNames().isEmpty()) {
      throw new CommandException(
          ExitStatus.FAILURE, "--file " + files.getLast() + " defines no table");
    }
    return intended;
  }
}
