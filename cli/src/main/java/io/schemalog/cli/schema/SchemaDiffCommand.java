package io.schemalog.cli.schema;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.sql.ddl.SchemaReplay;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import io.schemalog.sql.ddl.render.TableRepair;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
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

  /** One table that differs; {@code intended} is null if it should not exist. */
  private record Difference(
      String table, @Nullable TableDefinition intended, List<ClusterSurvey.Variant> variants) {}

  @Override
  public Integer call() {
    SchemaReplay replay = new SchemaReplay();
    files.forEach(file -> SchemaReplayCommand.replayFile(replay, file));
    if (!files.isEmpty() && replay.getTables().isEmpty()) {
      throw new CommandException(
          ExitStatus.FAILURE, "--file " + files.getLast() + " defines no table");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ClusterConfig config = loop.getDirectory().config();
      ClusterSurvey survey = ClusterSurvey.collect(new ControlClient(loop), config);
      List<Difference> differences =
          files.isEmpty() ? compareShards(survey) : compareWithIntended(survey, replay.getTables());
      if (printsRepair) {
        printRepair(differences);
      } else {
        differences.forEach(this::printDifference);
      }
      List<Integer> silentShards =
          IntStream.range(0, config.shardCount())
              .filter(shard -> !survey.tablesByShard().containsKey(shard))
              .boxed()
              .toList();
      if (!silentShards.isEmpty()) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "shards " + ShardRanges.format(silentShards) + " do not answer and were not compared");
      }
      if (differences.isEmpty()) {
        System.out.println(
            (printsRepair ? "-- " : "")
                + "All "
                + config.shardCount()
                + " shards have the "
                + (files.isEmpty() ? "same" : "intended")
                + " tables.");
      }
      return failsOnDifference && !differences.isEmpty() ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
    }
  }

  /** Takes as intended the definition that most shards have. */
  private static List<Difference> compareShards(ClusterSurvey survey) {
    List<Difference> differences = new ArrayList<>();
    for (String table : survey.listDifferingTables()) {
      List<ClusterSurvey.Variant> variants = survey.listVariants(table);
      differences.add(
          new Difference(
              table,
              variants.stream()
                  .filter(variant -> variant.definition() != null)
                  .max(Comparator.comparingInt(variant -> variant.shards().size()))
                  .orElseThrow()
                  .definition(),
              variants));
    }
    return differences;
  }

  private static List<Difference> compareWithIntended(
      ClusterSurvey survey, Map<String, TableVersion> intendedTables) {
    Set<String> tables = new TreeSet<>(intendedTables.keySet());
    survey.tablesByShard().values().forEach(shardTables -> tables.addAll(shardTables.keySet()));
    List<Difference> differences = new ArrayList<>();
    for (String table : tables) {
      TableVersion version = intendedTables.get(table);
      TableDefinition intended = version == null ? null : version.definition();
      List<ClusterSurvey.Variant> variants = survey.listVariants(table);
      if (variants.size() > 1
          || variants.stream()
              .anyMatch(variant ->
                  TableRepair.compute(table, variant.definition(), intended).statement() != null)) {
        differences.add(new Difference(table, intended, variants));
      }
    }
    return differences;
  }

  private void printDifference(Difference difference) {
    System.out.println(difference.table());
    for (ClusterSurvey.Variant variant : difference.variants()) {
      TableDefinition definition = variant.definition();
      System.out.println(
          "  shards "
              + ShardRanges.format(variant.shards())
              + ": "
              + (definition == null ? "absent" : definition.fingerprint()));
      if (definition != null) {
        describeVariant(difference, definition).forEach(line -> System.out.println("    " + line));
      }
    }
  }

  private List<String> describeVariant(Difference difference, TableDefinition definition) {
    TableDefinition intended = difference.intended();
    if (intended == null) {
      return List.of("+ table, which is not in the intended schema");
    }
    if (files.isEmpty()) {
      return DefinitionDiff.describeByName(intended, definition);
    }
    List<String> lines = new ArrayList<>(TableRepair.describeDifferences(definition, intended));
    lines.addAll(listConflicts(difference, definition));
    return lines;
  }

  /** Describes the names that mean other columns in {@code definition} than on the first shard. */
  private static List<String> listConflicts(Difference difference, TableDefinition definition) {
    return difference.variants().stream()
        .map(ClusterSurvey.Variant::definition)
        .filter(Objects::nonNull)
        .limit(1)
        .flatMap(first -> ColumnCorrespondence.between(definition, first).getConflicts().stream())
        .map(conflict -> "! " + conflict.describe())
        .toList();
  }

  /** Prints a script for the mysql client. */
  private static void printRepair(List<Difference> differences) {
    Map<Integer, List<String>> scripts = new TreeMap<>();
    for (Difference difference : differences) {
      for (ClusterSurvey.Variant variant : difference.variants()) {
        TableDefinition definition = variant.definition();
        TableRepair repair =
            TableRepair.compute(difference.table(), definition, difference.intended());
        List<String> lines = new ArrayList<>();
        if (definition != null) {
          listConflicts(difference, definition)
              .forEach(conflict ->
                  lines.add(
                      formatComment(
                          "not repaired in table " + difference.table() + ": " + conflict)));
        }
        repair.losses().forEach(loss -> lines.add(formatComment(loss)));
        if (repair.statement() != null) {
          lines.add(repair.statement() + ";");
        }
        if (!lines.isEmpty()) {
          variant
              .shards()
              .forEach(
                  shard -> scripts.computeIfAbsent(shard, _ -> new ArrayList<>()).addAll(lines));
        }
      }
    }
    scripts.forEach((shard, lines) ->
        System.out.println(
            "-- shard "
                + shard
                + "\nUSE `"
                + ClusterDirectory.DATABASE
                + ":"
                + shard
                + "`;\n"
                + String.join("\n", lines)));
  }

  /** A line break in a name would end the comment. */
  private static String formatComment(String text) {
    return "-- " + text.replaceAll("\\R", " ");
  }
}
