package io.schemalog.rollout;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.DefinitionBuilder;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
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
