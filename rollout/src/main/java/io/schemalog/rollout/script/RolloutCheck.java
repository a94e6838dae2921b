package io.schemalog.rollout.script;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.breaking.ObjectEffects;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.TableStorage;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The check before a rollout starts: its statements resolve on every shard, and it breaks nothing
 * unless that is allowed. Shards with equal definitions are resolved once.
 *
 * @param notes the breaking changes, and the other changes that roll back open transactions
 * @param affected the tables and columns that the statements drop, rename or narrow
 */
public record RolloutCheck(
    List<String> notes,
    boolean isBreaking,
    ColumnAlignment alignment,
    List<UsageSubject> affected,
    ShardAgreement agreement) {
  private static final int MAX_LISTED_CHANGES = 50;

  /** Shards on which a script resolves alike, with the {@code tables} of the first. */
  private record Group(
      ParsedScript script, Map<String, TableVersion> tables, List<Integer> shards) {
    boolean accepts(ParsedScript otherScript, Map<String, TableVersion> otherTables) {
      if (tables.size() != otherTables.size() || !script.equals(otherScript)) {
        return false;
      }
      for (Map.Entry<String, TableVersion> table : tables.entrySet()) {
        TableVersion other = otherTables.get(table.getKey());
        if (other == null
            || other.nextColumnId() != table.getValue().nextColumnId()
            || !other.definition().equals(table.getValue().definition())) {
          return false;
        }
      }
      return true;
    }
  }

  /** Throws a {@link SqlException} that names the shard and the reason if the check fails. */
  public static RolloutCheck run(RolloutContext context, RolloutPlan plan) {
    RolloutCheck check = inspectShards(context, plan);
    if (check.isRefused(plan)) {
      throw new SqlException(SqlError.ROLLOUT_STOPPED, check.describeRefusal());
    }
    return check;
  }

  /**
   * Like {@link #run}, but refuses a breaking change with a {@link RolloutException} that lists
   * what it affects.
   */
  public static RolloutCheck runDry(RolloutContext context, RolloutPlan plan) {
    RolloutCheck check = inspectShards(context, plan);
    if (check.isRefused(plan)) {
      throw new RolloutException(check.describeRefusal(), check.affected);
    }
    return check;
  }

  private boolean isRefused(RolloutPlan plan) {
    return isBreaking && !plan.spec().allowBreaking();
  }

  private String describeRefusal() {
    return "the change can break running applications or consumers; pass --allow-breaking to run it\n  "
        + String.join("\n  ", notes);
  }

  private static RolloutCheck inspectShards(RolloutContext context, RolloutPlan plan) {
    List<Group> groups = new ArrayList<>();
    ColumnAlignment.Builder alignment = new ColumnAlignment.Builder();
    context
        .scheduler()
        .forEachConcurrently(
            plan.scriptsByShard().keySet(),
            plan.getInspectionConcurrency(),
            shard -> {
              Map<String, TableVersion> tables = inspectShard(context, plan, shard);
              ParsedScript script = plan.getScript(shard);
              synchronized (groups) {
                for (Group group : groups) {
                  if (group.accepts(script, tables)) {
                    group.shards().add(shard);
                    return;
                  }
                }
                groups.add(new Group(script, tables, new ArrayList<>(List.of(shard))));
                alignment.addShard(tables);
              }
            });
    ScriptAnalysis analysis = new ScriptAnalysis();
    ShardAgreement.Builder agreement = new ShardAgreement.Builder(plan.spec().tables());
    groups.sort(Comparator.comparing(group -> Collections.min(group.shards())));
    for (Group group : groups) {
      OptimizerScheduler.recordSchemaChanges(group.script().steps().size());
      InMemorySchema schema = new InMemorySchema(group.tables());
      try {
        analysis.addScript(
            group.script(), schema, fetchStorage(context, group), context.scheduler().now());
      } catch (SqlException e) {
        throw RolloutPlan.addShard(Collections.min(group.shards()), e);
      }
      agreement.addShards(group.shards(), schema.getTables());
      if (context.followsMysql() && !group.script().steps().isEmpty()) {
        ObjectEffects effects = new ObjectEffects(group.tables(), schema.getTables());
        for (ControlResponse.Dependents dependents : fetchDependents(context, group)) {
          List<String> uses = analysis.addDependents(effects, dependents);
          if (plan.spec().usageRequirement() != null && !uses.isEmpty()) {
            throw new SqlException(
                SqlError.ROLLOUT_STOPPED,
                "--require-unused-for is not met, since routers record no use inside a stored object: the change "
                    + String.join(", and ", uses));
          }
        }
        if (plan.spec().pace().copyMode() != CopyMode.BLOCKING) {
          planCopies(context, group).forEach(analysis::addCopies);
        }
      }
    }
    requireEqualResults(plan, groups.getFirst(), context.placement());
    // Aligning only some shards could set their columns apart from those of the others.
    boolean coversCluster =
        plan.scriptsByShard().size() == context.shardCount()
            || plan.spec().origin() == RolloutSpec.Origin.REVERT;
    return new RolloutCheck(
        analysis.listNotes(MAX_LISTED_CHANGES),
        analysis.isBreaking(),
        coversCluster && !context.followsMysql() ? alignment.build() : ColumnAlignment.NONE,
        analysis.listAffected(),
        agreement.build());
  }

  /** Throws if the settings of two shards give the tables of {@code group} different results. */
  private static void requireEqualResults(RolloutPlan plan, Group group, Placement placement) {
    List<RolloutSettings.Group> settings = plan.spec().settings().groups();
    if (settings.size() < 2 || group.script().steps().isEmpty()) {
      return;
    }
    int firstShard = settings.getFirst().shards().getFirst();
    Map<String, TableVersion> expected = resolveScript(plan, firstShard, group.tables());
    for (RolloutSettings.Group other : settings.subList(1, settings.size())) {
      int shard = other.shards().getFirst();
      resolveScript(plan, shard, group.tables())
          .forEach((table, version) -> {
            if (placement.findHomeShard(table) >= 0) {
              return;
            }
            TableVersion first = expected.get(table);
            List<String> lines =
                ShardAgreement.describeDifferences(
                    first == null ? null : first.definition(), version.definition());
            if (!lines.isEmpty()) {
              throw new SqlException(
                  SqlError.ROLLOUT_STOPPED,
                  "shards %d and %d would get different definitions of table %s (%s), because %s; state that part in the statement, or give the servers equal settings"
                      .formatted(
                          firstShard,
                          shard,
                          table,
                          String.join("; ", lines),
                          plan.spec().settings().describeDifferences(firstShard, shard)));
            }
          });
    }
  }

  private static Map<String, TableVersion> resolveScript(
      RolloutPlan plan, int shard, Map<String, TableVersion> tables) {
    InMemorySchema schema = new InMemorySchema(tables);
    for (ParsedScript.Step step : plan.getScript(shard).steps()) {
      try {
        schema.applyChanges(step.resolve(schema.getTables(), Instant.EPOCH));
      } catch (SqlException e) {
        throw RolloutPlan.addShard(shard, step.addLineTo(e));
      }
    }
    return schema.getTables();
  }

  /** Returns each shard's answer, in the order of the shards. */
  private static Collection<Map<String, String>> planCopies(RolloutContext context, Group group) {
    List<OnlineCopyCheck.Statement> statements = OnlineCopyCheck.listStatements(group.script());
    Map<Integer, Map<String, String>> causes = new ConcurrentSkipListMap<>();
    context
        .scheduler()
        .forEachConcurrently(
            group.shards(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard -> {
              try {
                causes.put(
                    shard,
                    OnlineCopyCheck.planCopies(
                        new MysqlTexts(context.control(), shard), statements, group.tables()));
              } catch (SqlException e) {
                throw RolloutPlan.addShard(shard, e);
              } catch (UncheckedIOException e) {
                throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
              }
            });
    return causes.values();
  }

  /** Returns the distinct answers of the group's shards, in the order of the shards. */
  private static List<ControlResponse.Dependents> fetchDependents(
      RolloutContext context, Group group) {
    Map<ControlResponse.Dependents, Integer> firstShards = new ConcurrentHashMap<>();
    ControlRequest request =
        new ControlRequest.ListDependents(List.copyOf(group.tables().keySet()));
    context
        .scheduler()
        .forEachConcurrently(
            group.tables().isEmpty() ? List.<Integer>of() : group.shards(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard ->
                firstShards.merge(
                    queryServer(context, shard, request, ControlResponse.Dependents.class),
                    shard,
                    Math::min));
    return firstShards.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Throws a {@link SqlException} that names {@code shard} if its MySQL primary does not answer.
   */
  static <T extends ControlResponse> T queryServer(
      RolloutContext context, int shard, ControlRequest query, Class<T> type) {
    try {
      return context.control().callLeader(shard, query, type);
    } catch (SqlException e) {
      throw RolloutPlan.addShard(shard, e);
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Throws a {@link SqlException} unless the MySQL shard can take a rollout with {@code changes}.
   */
  static void validateOnMysql(
      RolloutContext context, int shard, boolean requiresExactValues, List<SchemaChange> changes) {
    ControlRequest.ApplySchemaChanges request =
        new ControlRequest.ApplySchemaChanges(
            0,
            /* validateOnly= */ true,
            requiresExactValues,
            changes.stream().map(ControlRequest.ApplySchemaChanges::encodeChange).toList());
    for (ChangeOutcome outcome : ShardMigration.awaitValidation(context, shard, request)) {
      if (outcome instanceof ChangeOutcome.Rejected(SqlException error)) {
        throw error;
      }
    }
  }

  /** A client expects a failed statement to change nothing, on any shard. */
  private static void validateStatement(
      RolloutContext context, RolloutPlan plan, int shard, Map<String, TableVersion> tables) {
    ParsedScript.Step step = plan.getScript(shard).steps().getFirst();
    List<TableChange> changes =
        step.listAlterClauses().isEmpty() || plan.scriptsByShard().size() == 1
            ? List.of()
            : ResolutionLock.callExclusively(() -> step.resolve(tables, Instant.EPOCH));
    validateOnMysql(
        context.withSessionVariables(step.getSettings().mapSessionVariables()),
        shard,
        /* requiresExactValues= */ false,
        changes.isEmpty()
            ? List.of()
            : List.of(new SchemaChange("statement", step.statement().sql(), null, changes)));
  }

  /** The history has no partitioning, so the notes on cost take that of the group's first shard. */
  private static StorageTracker fetchStorage(RolloutContext context, Group group) {
    StorageTracker storage = new StorageTracker();
    if (context.followsMysql()) {
      try {
        new MysqlInspection(context.control(), Collections.min(group.shards()))
            .inspectTables(group.tables().keySet())
            .forEach((name, table) ->
                storage.getTables().put(name, TableStorage.parse(table.options())));
      } catch (UncheckedIOException e) {
        throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
      }
    }
    return storage;
  }

  private static Map<String, TableVersion> inspectShard(
      RolloutContext context, RolloutPlan plan, int shard) {
    try {
      Map<String, TableVersion> tables =
          context.describeTables(shard, plan.spec().tables()).tables();
      if (context.followsMysql() && plan.spec().origin() == RolloutSpec.Origin.SESSION) {
        validateStatement(context, plan, shard, tables);
      } else if (context.followsMysql()) {
        boolean locksDefinitions =
            !plan.spec().allowBreaking()
                && plan.getScript(shard).steps().stream()
                    .anyMatch(MysqlPreconditions::needsDefinitionLock);
        validateOnMysql(
            context,
            shard,
            locksDefinitions,
            MysqlPreconditions.listCombinedRenames(plan.getScript(shard), tables));
      } else if (plan.spec().origin() == RolloutSpec.Origin.SESSION
          && plan.scriptsByShard().size() > 1) {
        // A client expects a failed statement to change nothing, on any shard.
        new ShardMigration(
                context, shard, plan.getScript(shard), null, 0, /* allowBreaking= */ true)
            .validate(tables);
      }
      return tables;
    } catch (SqlException e) {
      throw RolloutPlan.addShard(shard, e);
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    }
  }
}
