package io.schemalog.acceptance.ddl;

import io.schemalog.sql.ddl.render.ColumnDescription;
import java.util.List;

/** What a client can see of one table, in a form that is comparable between servers. */
record TableState(String createTable, List<ColumnDescription> columns, List<String> rows) {
  TableState {
    // MySQL prints a column's collation depending on how it was declared, and its counter depends
    // on failed statements. Collations are compared through the columns.
    createTable =
        createTable.replaceAll(" CHARACTER SET \\w+| COLLATE[ =]\\w+| AUTO_INCREMENT=\\d+", "");
  }
}
