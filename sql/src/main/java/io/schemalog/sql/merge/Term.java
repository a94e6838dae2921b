package io.schemalog.sql.merge;

import io.schemalog.sql.dml.Expression;

/** An expression of the outermost block, with the clause that decides what its names mean. */
record Term(Expression expression, Clause clause) {
  /** How a name is resolved. */
  enum Clause {
    /** To a column. */
    SELECT,
    /** To a column, or else to an alias: in ORDER BY, GROUP BY and the arguments of aggregates. */
    COLUMNS_FIRST,
    /** To a grouping column, or else to an element of the select list. */
    HAVING
  }
}
