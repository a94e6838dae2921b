package io.schemalog.rollout.script;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.routing.ShardingKey;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives each MySQL shard the statements on the tables that the placement has there. */
public record ScriptPlacement(RolloutContext context) {
  /**
   * Returns the distinct scripts of the shards that have any statement.
   *
   * @param assignments the MySQL variables of each statement
   * @throws SqlException 1235 for a statement that would take rows out of their placement
   */
  List<RolloutSpec.Script> splitScript(ParsedScript script, List<Map<String, String>> assignments) {
    List<Set<Integer>> homeShardsByStep = new ArrayList<>();
    for (ParsedScript.Step step : script.steps()) {
      try {
        homeShardsByStep.add(listHomeShards(getStatement(step)));
      } catch (SqlException e) {
        throw step.addLineTo(e);
      }
    }
    Map<List<RolloutSpec.Statement>, List<Integer>> shardsByScript = new LinkedHashMap<>();
    for (int shard = 0; shard < context.shardCount(); shard++) {
      List<RolloutSpec.Statement> statements = new ArrayList<>();
      for (ParsedScript.Step step : script.steps()) {
        Set<Integer> homeShards = homeShardsByStep.get(step.index());
        if (homeShards.contains(-1) || homeShards.contains(shard)) {
          statements.add(homeShards.size() == 1 ? step.statement() : restrictDrop(step, shard));
        }
      }
      if (!statements.isEmpty()) {
        shardsByScript.computeIfAbsent(statements, _ -> new ArrayList<>()).add(shard);
      }
    }
    if (shardsByScript.size() > 1 && Set.copyOf(assignments).size() > 1) {
      throw createRefusal(
          "the script changes its settings between statements, of which some run on one shard only; split it there");
    }
    return shardsByScript.entrySet().stream()
        .map(entry -> new RolloutSpec.Script(entry.getValue(), entry.getKey()))
        .toList();
  }

  /**
   * Returns whether {@code shard} runs a client's statement before the others. A foreign key of a
   * table that only it has can make it refuse one with which they would discard rows.
   */
  public static boolean mustPrecedeOthers(RolloutContext context, RolloutPlan plan, int shard) {
    return plan.spec().origin() == RolloutSpec.Origin.SESSION
        && context.placement().entries().stream()
            .anyMatch(entry -> entry.rule().equals(new PlacementRule.OnShard(shard)))
        && plan.getScript(shard).steps().stream().anyMatch(MysqlPreconditions::needsDefinitionLock);
  }

  /** Throws error 1235 if the only statement of {@code plan} removes a usable sharding column. */
  public static void checkShardingColumn(RolloutContext context, RolloutPlan plan) {
    int shard = plan.scriptsByShard().firstKey();
    ParsedScript.Step step = plan.getScript(shard).steps().getFirst();
    if (!(getStatement(step) instanceof DdlStatement.AlterTable alter)
        || !(context.placement().findRule(alter.table().name())
            instanceof PlacementRule.ByColumn rule)) {
      return;
    }
    String table = alter.table().name();
    Map<String, TableVersion> tables;
    List<TableChange> changes;
    try {
      tables = context.describeTables(shard, plan.spec().tables()).tables();
      changes = ResolutionLock.callExclusively(() -> step.resolve(tables, Instant.EPOCH));
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    } catch (SqlException _) {
      return; // The check reports it, unless an earlier rollout makes the statement valid.
    }
    TableVersion before = tables.get(table);
    Column key = before == null ? null : findKey(context, table, before.definition(), rule);
    for (TableChange change : changes) {
      if (key != null && change instanceof TableChange.Alter after) {
        Column newKey = findKey(context, table, after.definition(), rule);
        if (newKey == null || newKey.id() != key.id()) {
          throw createRefusal(
              "The statement drops or replaces the sharding column '%s.%s', or gives it a type that its placement function does not take"
                  .formatted(table, key.name()));
        }
      }
    }
  }

  private static @Nullable Column findKey(
      RolloutContext context,
      String table,
      TableDefinition definition,
      PlacementRule.ByColumn rule) {
    try {
      return ShardingKey.find(table, definition, rule, context.shardCount()).column();
    } catch (SqlException _) {
      return null;
    }
  }

  /** Returns the home shard, or -1, of each changed table. Only a DROP can have several. */
  private Set<Integer> listHomeShards(DdlStatement statement) {
    List<TableName> changedTables =
        switch (statement) {
          case DdlStatement.CreateTable create -> {
            checkParents(create.table(), create.clauses());
            yield List.of(create.table());
          }
          case DdlStatement.CreateTableLike create -> List.of(create.table());
          case DdlStatement.AlterTable alter -> {
            checkParents(alter.table(), alter.clauses());
            checkCopies(alter);
            yield checkRenames(
                List.of(new DdlStatement.RenameTables.Step(alter.table(), alter.newName())));
          }
          case DdlStatement.RenameTables rename -> checkRenames(rename.steps());
          default -> statement.listTables();
        };
    Set<Integer> homeShards = Set.copyOf(changedTables.stream().map(this::findHomeShard).toList());
    if (homeShards.size() > 1 && !(statement instanceof DdlStatement.DropTables)) {
      throw createRefusal(
          "the statement renames tables that are not on the same shards; use one statement for each rule");
    }
    return homeShards;
  }

  /** Returns the tables that {@code steps} rename, under their names before the statement. */
  private List<TableName> checkRenames(List<DdlStatement.RenameTables.Step> steps) {
    Map<String, TableName> sourcesByName = new HashMap<>();
    for (DdlStatement.RenameTables.Step step : steps) {
      TableName source = sourcesByName.remove(step.from().name());
      sourcesByName.put(step.to().name(), source == null ? step.from() : source);
    }
    sourcesByName.forEach((name, source) -> {
      if (context.placement().findConflictingName(name, List.of(source.name())) != null) {
        throw createRefusal(
            "the placement rule of '%s' expects rows on other shards than that of '%s'; give both names one rule first"
                .formatted(name, source.name()));
      }
    });
    return List.copyOf(sourcesByName.values());
  }

  private void checkCopies(DdlStatement.AlterTable alter) {
    for (TableClause clause : alter.clauses()) {
      if (clause instanceof TableClause.AddColumn add
          && isComputed(add.column().defaultValue())
          && context.placement().findRule(alter.table().name())
              instanceof PlacementRule.Reference) {
        throw createRefusal(
            "each copy of the reference table '%s' could get its own time or computed value; add the column without that default, and then modify it"
                .formatted(alter.table().name()));
      }
    }
  }

  private static boolean isComputed(@Nullable DefaultSpec value) {
    return value instanceof DefaultSpec.CurrentTimestamp
        || (value instanceof DefaultSpec.Expression expression
            && !(expression.constant() instanceof DefaultSpec.Literal));
  }

  private void checkParents(TableName table, List<TableClause> clauses) {
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.AddForeignKey add
          && add.key().parent().database() == null) {
        int parentShard = findHomeShard(add.key().parent());
        if (parentShard >= 0 && parentShard != findHomeShard(table)) {
          throw createRefusal(
              "a foreign key of table '%s' cannot reference table '%s', which only shard %d has; make that a reference table, or give both one rule"
                  .formatted(table.name(), add.key().parent().name(), parentShard));
        }
      }
    }
  }

  private RolloutSpec.Statement restrictDrop(ParsedScript.Step step, int shard) {
    DdlStatement.DropTables drop = (DdlStatement.DropTables) getStatement(step);
    return new RolloutSpec.Statement(
        step.statement().line(),
        drop.tables().stream()
            .filter(table -> findHomeShard(table) < 0 || findHomeShard(table) == shard)
            .map(table -> SqlText.quoteIdentifier(table.name()))
            .collect(joining(", ", drop.ifExists() ? "DROP TABLE IF EXISTS " : "DROP TABLE ", "")));
  }

  private int findHomeShard(TableName table) {
    return context.placement().findHomeShard(table.name());
  }

  private static DdlStatement getStatement(ParsedScript.Step step) {
    return ((DdlResolver) step.resolver()).getStatement();
  }

  private static SqlException createRefusal(String message) {
    return new SqlException(SqlError.NOT_SUPPORTED, message);
  }
}
