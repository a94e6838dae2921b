package io.schemalog.cli.schema;

import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.rollout.script.ScriptAnalysis;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.replay.SchemaReplay;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code schema check}: a rollout's check of migration files, without a cluster. */
@Command(
    name = "check",
    description =
        "Checks migrations against a schema offline, as a rollout would. Exits with 1 on a breaking change.",
    footer = "%nExample:%n  schemalog schema check --schema schema.sql migrations/042.sql")
final class SchemaCheckCommand implements Callable<Integer> {
  @Option(
      names = "--schema",
      required = true,
      paramLabel = "FILE",
      description =
          "A dump or an earlier migration, as for 'schema replay'. Repeat it for several.")
  private List<Path> schemaFiles = List.of();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Also refuses what a cluster of N shards does not support, such as foreign keys.")
  private @Nullable Integer shardCount;

  @Option(names = "--keep-old-names", description = "Checks column renames as with this option.")
  private boolean keepOldNames;

  @Parameters(arity = "1..*", paramLabel = "MIGRATION", description = "SQL files, in order.")
  private List<Path> migrations = List.of();

  @Override
  public Integer call() {
    if (shardCount != null && shardCount < 1) {
      throw new IllegalArgumentException("--shards must be at least 1: " + shardCount);
    }
    DdlRules rules = shardCount == null ? DdlRules.OFFLINE : DdlRules.forCluster(shardCount);
    SchemaReplay replay = new SchemaReplay(rules, (_, _) -> {});
    schemaFiles.forEach(file -> SchemaReplayCommand.replayFile(replay, file));
    InMemorySchema schema = new InMemorySchema(replay.getTables());
    boolean isBreaking = false;
    for (Path file : migrations) {
      ScriptAnalysis analysis =
          SchemaReplayCommand.processFile(
              file,
              script ->
                  ScriptAnalysis.analyze(script, schema, replay.getStorage(), rules, keepOldNames));
      analysis.listNotes(Integer.MAX_VALUE).forEach(note -> System.out.println(file + ": " + note));
      if (!analysis.isBreaking()) {
        System.out.println(file + ": no breaking change");
      }
      isBreaking |= analysis.isBreaking();
    }
    return isBreaking ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
  }
}
