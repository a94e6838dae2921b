package io.schemalog.rollout.script;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.DefinitionBuilder;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * MySQL executes a statement's text, whatever it was resolved to. These preconditions make the
 * shard refuse it as stale unless its tables are those that were checked.
 */
final class MysqlPreconditions {
  private MysqlPreconditions() {}

  /**
   * Returns {@code changes} with an element that only states the expected version, for each of
   * {@code names} that they leave alone. A MySQL shard logs none of them.
   */
  static List<TableChange> addExpectedVersions(
      List<TableChange> changes, List<String> names, Map<String, TableVersion> tables) {
    Map<String, TableChange> changesByName = new LinkedHashMap<>();
    changes.forEach(change -> changesByName.put(change.name(), change));
    for (String name : names) {
      changesByName.computeIfAbsent(name, _ -> createExpectation(name, tables.get(name)));
    }
    return List.copyOf(changesByName.values());
  }

  /**
   * Returns whether MySQL must exclude other DDL from the comparison of the versions to the end of
   * {@code step}, because it could discard something under another definition.
   */
  static boolean needsDefinitionLock(ParsedScript.Step step) {
    return step.resolver() instanceof DdlResolver ddl
        && switch (ddl.getStatement()) {
          case DdlStatement.CreateTable _, DdlStatement.CreateTableLike _ -> false;
          case DdlStatement.AlterTable alter ->
              !alter.clauses().stream().allMatch(MysqlPreconditions::discardsNothing);
          default -> true;
        };
  }

  /**
   * Returns the statements that rename a column among other clauses, which a foreign key can make a
   * shard refuse. Those after one that may drop a foreign key are checked only when they run.
   */
  static List<SchemaChange> listCombinedRenames(
      ParsedScript script, Map<String, TableVersion> tables) {
    List<ParsedScript.Step> steps =
        script.steps().stream().takeWhile(step -> !mayDropForeignKey(step)).toList();
    List<SchemaChange> renames = new ArrayList<>();
    if (steps.stream().noneMatch(MysqlPreconditions::isCombinedRename)) {
      return renames;
    }
    InMemorySchema schema = new InMemorySchema(tables);
    try {
      for (ParsedScript.Step step : steps) {
        List<TableChange> changes =
            ResolutionLock.callExclusively(() -> step.resolve(schema.getTables(), Instant.EPOCH));
        if (isCombinedRename(step)) {
          renames.add(
              new SchemaChange("rename" + renames.size(), step.statement().sql(), null, changes));
        }
        schema.applyChanges(changes);
      }
    } catch (SqlException _) {
      // ScriptAnalysis reports it, with its line.
    }
    return renames;
  }

  private static boolean isCombinedRename(ParsedScript.Step step) {
    return step.listAlterClauses().size() > 1 && !step.listColumnRenames().isEmpty();
  }

  private static boolean mayDropForeignKey(ParsedScript.Step step) {
    return (step.resolver() instanceof DdlResolver ddl
            && ddl.getStatement() instanceof DdlStatement.DropTables)
        || step.listAlterClauses().stream().anyMatch(TableClause.DropConstraint.class::isInstance);
  }

  private static boolean discardsNothing(TableClause clause) {
    return switch (clause) {
      case TableClause.AddColumn _,
          TableClause.AddIndex _,
          TableClause.AddForeignKey _,
          TableClause.AddCheck _,
          TableClause.RenameIndex _,
          TableClause.SetIndexVisible _,
          TableClause.SetComment _,
          TableClause.SetAutoIncrement _,
          TableClause.StorageOption _,
          TableClause.ChangePartitions _,
          TableClause.Unenforceable _ ->
          true;
      default -> false;
    };
  }

  private static TableChange createExpectation(String name, @Nullable TableVersion version) {
    return version == null
        ? new TableChange.Create(
            name, TableChange.ABSENT, DefinitionBuilder.createEmptyDefinition(DdlRules.OFFLINE))
        : new TableChange.Alter(name, version.index(), name, version.definition(), List.of());
  }
}
