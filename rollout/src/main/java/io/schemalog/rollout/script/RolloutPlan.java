package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link RolloutSpec} with the parsed script of each shard. */
public record RolloutPlan(RolloutSpec spec, NavigableMap<Integer, ParsedScript> scriptsByShard) {
  /** How many shards one router talks to at once. */
  public static final int MAX_CONCURRENT_SHARDS = 64;

  /** Bounds the heap that the shards' responses take together. */
  private static final int MAX_CONCURRENT_TABLES = 20_000;

  /**
   * Returns the plan that runs {@code statements} on {@code selectedShards}, or if that is empty,
   * on the shards of their tables. {@code assignments} has the MySQL variables that the script has
   * set before each statement.
   */
  public static RolloutPlan create(
      RolloutSpec.Origin origin,
      List<RolloutSpec.Statement> givenStatements,
      List<Map<String, String>> assignments,
      List<Integer> selectedShards,
      RolloutPace pace,
      int pauseAfter,
      boolean allowBreaking,
      boolean keepOldNames,
      RolloutContext context) {
    DdlRules rules = context.createRules(Collation.SERVER_DEFAULT);
    List<RolloutSpec.Statement> statements =
        context.layout().get().hasOwnNames()
            ? ParsedScript.removeQualifiers(
                givenStatements, requireNonNull(context.mysqlDatabase()))
            : givenStatements;
    ParsedScript ddl = ParsedScript.parse(statements, rules);
    List<Integer> shards =
        selectedShards.isEmpty()
            ? IntStream.range(0, context.shardCount()).boxed().toList()
            : List.copyOf(new TreeSet<>(selectedShards));
    RolloutSettings settings = RolloutSettings.NONE;
    List<RolloutSpec.Script> scripts = List.of(new RolloutSpec.Script(shards, statements));
    if (context.mysqlDatabase() != null) {
      ddl.requireMysqlRollout(context.mysqlDatabase());
      ddl = NameFolding.adaptScript(ddl, shards, context);
      if (selectedShards.isEmpty()) {
        scripts = new ScriptPlacement(context).splitScript(ddl, assignments);
        shards = scripts.stream().flatMap(script -> script.shards().stream()).sorted().toList();
      }
      settings = RolloutSettings.fetch(context, shards, ddl, assignments);
    }
    RolloutAliases aliases =
        keepOldNames ? new RolloutAliases(ddl.listAliasedRenames(), false) : RolloutAliases.NONE;
    ParsedScript parsed = ddl;
    NavigableMap<Integer, ParsedScript> scriptsByShard = new TreeMap<>();
    shards.forEach(shard -> scriptsByShard.put(shard, parsed));
    settings.applyToScripts(scriptsByShard);
    aliases.addSteps(scriptsByShard, context.placement());
    RolloutSpec spec =
        new RolloutSpec(
            origin,
            scripts,
            ParsedScript.listTableNames(parsed.steps()),
            pace,
            pauseAfter,
            allowBreaking,
            rules.databaseCollation(),
            null,
            0,
            aliases,
            null,
            settings);
    return scripts.size() == 1 ? new RolloutPlan(spec, scriptsByShard) : parse(spec, context);
  }

  public static RolloutPlan parse(RolloutSpec spec, RolloutContext context) {
    DdlRules rules = context.createRules(spec.defaultCollation());
    NavigableMap<Integer, ParsedScript> scriptsByShard = new TreeMap<>();
    for (RolloutSpec.Script script : spec.scripts()) {
      ParsedScript written = ParsedScript.parse(script.statements(), rules);
      // The spec has the names as the shards have them, so MySQL need not be asked again.
      boolean foldsNames =
          context.followsMysql()
              && !Set.copyOf(spec.tables())
                  .containsAll(ParsedScript.listTableNames(written.steps()));
      ParsedScript parsed = foldsNames ? written.withFoldedNames() : written;
      script.shards().forEach(shard -> scriptsByShard.put(shard, parsed));
    }
    spec.settings().applyToScripts(scriptsByShard);
    spec.aliases().addSteps(scriptsByShard, context.placement());
    return new RolloutPlan(spec, scriptsByShard);
  }

  /** Returns the plan that undoes this one, which is {@code reverted}, on {@code shards}. */
  public RolloutPlan createRevert(
      Rollout reverted,
      List<Integer> shards,
      RolloutPace pace,
      boolean allowBreaking,
      RolloutContext context) {
    return parse(
        new RolloutSpec(
            RolloutSpec.Origin.REVERT,
            List.of(new RolloutSpec.Script(shards, List.of())),
            spec.tables(),
            pace,
            0,
            allowBreaking,
            spec.defaultCollation(),
            reverted.id(),
            reverted.epoch(),
            RolloutAliases.NONE,
            null,
            spec.settings()),
        context);
  }

  /** Returns the plan that makes {@code removal} on all shards at once. */
  public static RolloutPlan createCompletion(RolloutAliases removal, RolloutContext context) {
    return parse(
        new RolloutSpec(
            RolloutSpec.Origin.COMMAND,
            List.of(
                new RolloutSpec.Script(
                    IntStream.range(0, context.shardCount())
                        .filter(shard ->
                            !removal.selectShard(shard, context.placement()).renames().isEmpty())
                        .boxed()
                        .toList(),
                    List.of())),
            removal.renames().stream().map(ColumnRename::table).distinct().toList(),
            new RolloutPace(Duration.ZERO, null),
            0,
            true,
            Collation.SERVER_DEFAULT,
            null,
            0,
            removal,
            null,
            RolloutSettings.NONE),
        context);
  }

  public RolloutPlan withUsageRequirement(@Nullable UsageRequirement requirement) {
    return new RolloutPlan(spec.withUsageRequirement(requirement), scriptsByShard);
  }

  /** Returns how many shards can be asked at once for all of the plan's tables. */
  public int getInspectionConcurrency() {
    return Math.clamp(MAX_CONCURRENT_TABLES / spec.tables().size(), 2, MAX_CONCURRENT_SHARDS);
  }

  public ParsedScript getScript(int shard) {
    return requireNonNull(scriptsByShard.get(shard));
  }

  public static SqlException addShard(int shard, SqlException failure) {
    return new SqlException(
        failure.error(), "shard " + shard + ": " + failure.getMessage(), failure);
  }
}
