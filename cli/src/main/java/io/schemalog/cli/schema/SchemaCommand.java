package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.cli.ShardRanges;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code schema show}, {@code diff} and {@code replay}. */
@Command(
    name = "schema",
    description = "Shows and compares table definitions.",
    footer = "%nExample:%n  schemalog schema show --table invoice --shard 0",
    subcommands = SchemaReplayCommand.class)
public final class SchemaCommand {
  @Command(
      name = "show",
      description = "Prints a table's definition now, or at a position.",
      footer = "%nExample:%n  schemalog schema show --table invoice --at 17:3:902")
  void show(
      @Mixin ClusterOption cluster,
      @Option(names = "--table", required = true, paramLabel = "T", description = "The table.")
          String table,
      @Option(
              names = "--shard",
              paramLabel = "S",
              description = "Its current definition on this shard.")
          @Nullable Integer shard,
      @Option(
              names = "--at",
              paramLabel = "POSITION",
              description = "Its definition at this position.")
          @Nullable LogPosition position) {
    if ((shard == null) == (position == null)) {
      throw new IllegalArgumentException("pass either --shard or --at");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ControlResponse response =
          position != null
              ? PositionRefusals.callAt(
                  loop, position, new ControlRequest.GetDefinition(table, position))
              : new ControlClient(loop)
                  .callPrimary(
                      loop.getDirectory().config().checkShard(requireNonNull(shard)),
                      new ControlRequest.DescribeTables(List.of(table)));
      TableVersion version = ((ControlResponse.Tables) response).tables().get(table);
      if (version == null) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "table '"
                + table
                + "' does not exist "
                + (position != null ? "at " + position : "on shard " + shard));
      }
      System.out.println(
          "-- saved at "
              + version.position()
              + ", fingerprint "
              + version.fingerprint()
              + "\n"
              + CreateTableText.format(table, version.definition())
              + ";");
    }
  }

  @Command(
      name = "diff",
      description = "Shows how tables differ between shards.",
      footer = "%nExample:%n  schemalog schema diff")
  int printDifferences(@Mixin ClusterOption cluster) {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ClusterConfig config = loop.getDirectory().config();
      ClusterSurvey survey = ClusterSurvey.collect(new ControlClient(loop), config);
      List<String> tables = survey.listDifferingTables();
      tables.forEach(table -> printVariants(table, survey.listVariants(table)));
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
      if (tables.isEmpty()) {
        System.out.println("All " + config.shardCount() + " shards have the same tables.");
      }
      return ExitStatus.SUCCESS;
    }
  }

  /** Describes each variant relative to the one that most shards have. */
  private static void printVariants(String table, List<ClusterSurvey.Variant> variants) {
    TableDefinition base =
        requireNonNull(
            variants.stream()
                .filter(variant -> variant.definition() != null)
                .max(Comparator.comparingInt(variant -> variant.shards().size()))
                .orElseThrow()
                .definition());
    System.out.println(table);
    for (ClusterSurvey.Variant variant : variants) {
      TableDefinition definition = variant.definition();
      System.out.println(
          "  shards "
              + ShardRanges.format(variant.shards())
              + ": "
              + (definition == null ? "absent" : definition.fingerprint()));
      if (definition != null && !definition.equals(base)) {
        DefinitionDiff.describeByName(base, definition)
            .forEach(line -> System.out.println("    " + line));
      }
    }
  }
}
