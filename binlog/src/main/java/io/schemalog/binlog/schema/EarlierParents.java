package io.schemalog.binlog.schema;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.ConstraintListBuilder;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The server shows a foreign key with the current names of its parent and the parent's columns. */
final class EarlierParents {
  private EarlierParents() {}

  /**
   * Returns {@code table} with its parents before {@code statements}, or null if one may have been
   * replaced.
   */
  static @Nullable TableDefinition undoRenames(
      TableDefinition table, List<LoggedStatement> statements) {
    List<Constraint> constraints = new ArrayList<>();
    for (Constraint constraint : table.constraints()) {
      if (constraint.kind() != Constraint.Kind.FOREIGN_KEY) {
        constraints.add(constraint);
        continue;
      }
      ForeignKeySpec key = undoRenames(ForeignKeySpec.parse(constraint.sql()), statements);
      if (key == null) {
        return null;
      }
      constraints.add(ConstraintListBuilder.mapForeignKey(constraint, _ -> key));
    }
    return table.withConstraints(constraints);
  }

  private static @Nullable ForeignKeySpec undoRenames(
      ForeignKeySpec key, List<LoggedStatement> statements) {
    TableName parent = key.parent();
    List<String> columns = new ArrayList<>(key.parentColumns());
    Set<TableName> laterNames = new HashSet<>();
    for (LoggedStatement statement : statements.reversed()) {
      TableNames names = statement.getTableNames();
      TableName laterName = parent;
      laterNames.add(laterName);
      switch (statement.findParsedDdl()) {
        case AlterTable alter when names.normalizeName(alter.newName()).equals(laterName) -> {
          parent = names.normalizeName(alter.table());
          columns.replaceAll(column -> findOldName(column, alter.clauses()));
        }
        case RenameTables rename -> {
          for (RenameTables.Step step : rename.steps().reversed()) {
            if (names.normalizeName(step.to()).equals(parent)) {
              parent = names.normalizeName(step.from());
            }
          }
        }
        case DropTables drop
            when drop.tables().stream()
                .map(names::normalizeName)
                .anyMatch(laterNames::contains) -> {
          return null;
        }
        case null -> {
          if (statement.mayRemoveObject(parent.name())) {
            return null;
          }
        }
        default -> {}
      }
    }
    return new ForeignKeySpec(key.columns(), parent, columns, key.actions());
  }

  private static String findOldName(String column, List<TableClause> clauses) {
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.RenameColumn(String from, String to)
          && to.equalsIgnoreCase(column)) {
        return from;
      } else if (clause instanceof TableClause.ChangeColumn change
          && change.column().name().equalsIgnoreCase(column)) {
        return change.oldName();
      }
    }
    return column;
  }
}
