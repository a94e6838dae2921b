package io.schemalog.sql.dml;

import io.schemalog.sql.dml.Expression.ColumnReference;
import io.schemalog.sql.dml.Query.CommonTable;
import io.schemalog.sql.parser.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of one statement. */
public sealed interface Statement
    permits Query, Statement.Insert, Statement.Update, Statement.Delete {
  /** An element of a {@code SET} or {@code ON DUPLICATE KEY UPDATE} clause. */
  record Assignment(ColumnReference column, Expression value) {}

  /**
   * An {@code INSERT} or a {@code REPLACE}. Its {@code SET} form is a column list and one row.
   *
   * @param columnNames empty if the statement lists none
   * @param rows empty if the statement has a {@code query}
   * @param rowAlias the alias of the new row, unless it has none or renames the columns
   * @param renamedRow that alias if it renames them
   */
  record Insert(
      TableReference.Table table,
      List<String> columnNames,
      List<Expression.Row> rows,
      @Nullable Query query,
      @Nullable String rowAlias,
      @Nullable RenamedRow renamedRow,
      List<Assignment> updates)
      implements Statement {}

  /** The {@code AS alias (columnNames)} of an {@link Insert}. */
  record RenamedRow(String alias, List<String> columnNames) {}

  /** An {@code UPDATE} of one or several tables. */
  record Update(
      List<CommonTable> commonTables,
      TableReference from,
      List<Assignment> assignments,
      @Nullable Expression where,
      List<Expression> orderBy)
      implements Statement {}

  /** A {@code DELETE} from the tables of {@code from} whose aliases are {@code targets}. */
  record Delete(
      List<CommonTable> commonTables,
      List<TableName> targets,
      TableReference from,
      @Nullable Expression where,
      List<Expression> orderBy)
      implements Statement {}
}
