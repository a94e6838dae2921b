package io.schemalog.binlog.schema;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.DefinitionBuilder;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the statements after the followed transaction do to one table.
 *
 * @param name its current name, or null if it has left the tracked database or cannot be traced
 * @param names every name that it has had since
 */
record TableTrace(@Nullable String name, Set<String> names, List<Alteration> alterations) {
  static final TableTrace UNKNOWN = new TableTrace(null, Set.of(), List.of());

  /** One {@code ALTER TABLE}, with the rules of its session. */
  record Alteration(List<TableClause> clauses, DdlRules rules) {
    TableDefinition applyTo(String table, TableDefinition source) {
      return new DefinitionBuilder(table, clauses, rules)
          .buildDefinition(source, source.maxColumnId() + 1);
    }
  }

  /** Traces {@code table} of the tracked database through {@code statements}. */
  static TableTrace create(String table, Collection<LoggedStatement> statements) {
    TableName current = new TableName(null, table);
    Set<String> names = new HashSet<>(Set.of(table));
    List<Alteration> alterations = new ArrayList<>();
    for (LoggedStatement statement : statements) {
      TableNames mapper = statement.getTableNames();
      TableName oldName = current;
      boolean isDropped = false;
      switch (statement.findParsedDdl()) {
        case AlterTable alter when mapper.normalizeName(alter.table()).equals(oldName) -> {
          alterations.add(
              new Alteration(alter.clauses(), statement.createRules(Collation.SERVER_DEFAULT)));
          current = mapper.normalizeName(alter.newName());
        }
        case RenameTables rename -> {
          for (RenameTables.Step step : rename.steps()) {
            if (mapper.normalizeName(step.from()).equals(current)) {
              current = mapper.normalizeName(step.to());
            }
          }
        }
        case DropTables drop ->
            isDropped = drop.tables().stream().map(mapper::normalizeName).anyMatch(current::equals);
        case null -> isDropped = statement.mayChangeTrackedTables();
        default -> {}
      }
      if (isDropped) {
        return new TableTrace(null, names, alterations);
      }
      names.add(current.name());
    }
    return new TableTrace(current.database() == null ? current.name() : null, names, alterations);
  }

  boolean hasClause(Predicate<TableClause> predicate) {
    return alterations.stream()
        .flatMap(alteration -> alteration.clauses().stream())
        .anyMatch(predicate);
  }

  /**
   * Returns the current name of {@code column}, or null if it is dropped.
   *
   * @param requiresDefinition whether a new type or default also gives null
   */
  @Nullable String findColumnName(String column, boolean requiresDefinition) {
    String current = column;
    for (Alteration alteration : alterations) {
      String oldName = current;
      for (TableClause clause : alteration.clauses()) {
        current =
            switch (clause) {
              case TableClause.DropColumn drop when drop.name().equalsIgnoreCase(oldName) -> null;
              case TableClause.RenameColumn rename
                  when rename.oldName().equalsIgnoreCase(oldName) ->
                  rename.newName();
              case TableClause.ChangeColumn change
                  when change.oldName().equalsIgnoreCase(oldName) ->
                  requiresDefinition ? null : change.column().name();
              case TableClause.AlterDefault alter
                  when requiresDefinition && alter.name().equalsIgnoreCase(oldName) ->
                  null;
              default -> current;
            };
        if (current == null) {
          return null;
        }
      }
    }
    return current;
  }
}
