package io.schemalog.sql.ddl;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.ColumnSpec;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableAsSelect;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableAsSelect.SelectedColumn;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.AddColumn;
import io.schemalog.sql.ddl.syntax.TableClause.ChangeColumn;
import io.schemalog.sql.ddl.syntax.TableClause.Position;
import java.util.ArrayList;
import java.util.List;

/** The definition that {@code CREATE TABLE ... SELECT} gives a table. */
final class SelectedColumns {
  private SelectedColumns() {}

  /** Declared columns come first, except that one named like a selected column replaces it. */
  static TableDefinition buildDefinition(
      CreateTableAsSelect statement, TableDefinition source, DdlRules rules) {
    List<SelectedColumn> selected =
        statement.columns().isEmpty()
            ? source.columns().stream()
                .map(column -> new SelectedColumn(column.name(), column.name()))
                .toList()
            : statement.columns();
    List<Column> columns = new ArrayList<>();
    for (SelectedColumn item : selected) {
      Column column = source.findColumn(item.name());
      if (column == null) {
        throw DdlErrors.createUnknownColumn(item.name(), statement.source().name());
      }
      columns.add(copyColumn(column, columns.size() + 1, item.alias()));
    }
    TableDefinition base =
        TableDefinition.of(columns, List.of(), List.of(), rules.databaseCollation(), "");
    List<TableClause> clauses = new ArrayList<>();
    String previous = null;
    for (TableClause clause : statement.create().clauses()) {
      if (!(clause instanceof AddColumn(ColumnSpec column, _))) {
        clauses.add(clause);
      } else if (base.findColumn(column.name()) != null) {
        clauses.add(new ChangeColumn(column.name(), column, null));
      } else {
        clauses.add(new AddColumn(column, new Position(previous)));
        previous = column.name();
      }
    }
    return new DefinitionBuilder(statement.create().table().name(), clauses, rules)
        .buildDefinition(base, columns.size() + 1);
  }

  private static Column copyColumn(Column column, int id, String name) {
    ColumnDefault defaultValue =
        column.autoIncrement() ? new ColumnDefault.Literal(0L) : column.defaultValue();
    return new Column(
        id,
        name,
        column.type(),
        column.nullable(),
        defaultValue,
        column.onUpdateCurrentTimestamp(),
        false,
        column.comment(),
        null);
  }
}
