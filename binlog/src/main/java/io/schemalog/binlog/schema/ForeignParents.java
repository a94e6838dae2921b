package io.schemalog.binlog.schema;

import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The effect of {@code statement} on foreign keys whose parent is in another database. */
record ForeignParents(DdlStatement statement, TableNames names) {
  /** Returns null unless {@code statement} renames or alters a table of another database. */
  static @Nullable ForeignParents findEffect(@Nullable DdlStatement statement, TableNames names) {
    return statement != null
            && (statement instanceof DdlStatement.RenameTables
                || statement instanceof DdlStatement.AlterTable)
            && !statement.listTables().stream()
                .allMatch(table -> names.isTrackedDatabase(table.database()))
        ? new ForeignParents(statement, names)
        : null;
  }

  ForeignKeySpec mapKey(ForeignKeySpec key) {
    TableName parent = key.parent();
    List<String> columns = key.parentColumns();
    if (statement instanceof DdlStatement.RenameTables rename) {
      for (DdlStatement.RenameTables.Step step : rename.steps()) {
        parent =
            names.normalizeName(step.from()).equals(parent)
                ? names.normalizeName(step.to())
                : parent;
      }
    } else if (statement instanceof DdlStatement.AlterTable alter
        && names.normalizeName(alter.table()).equals(parent)) {
      parent = names.normalizeName(alter.newName());
      columns = columns.stream().map(column -> findNewName(column, alter.clauses())).toList();
    }
    return new ForeignKeySpec(key.columns(), parent, columns, key.actions());
  }

  private static String findNewName(String column, List<TableClause> clauses) {
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.RenameColumn(String from, String to)
          && from.equalsIgnoreCase(column)) {
        return to;
      } else if (clause instanceof TableClause.ChangeColumn change
          && change.oldName().equalsIgnoreCase(column)) {
        return change.column().name();
      }
    }
    return column;
  }
}
