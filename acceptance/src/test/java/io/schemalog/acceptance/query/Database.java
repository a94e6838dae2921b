package io.schemalog.acceptance.query;

import java.util.List;

/** Something that runs SQL. */
interface Database {
  /** Runs {@code sql} as a text statement if {@code arguments} is null, and else prepared. */
  StatementOutcome execute(String sql, List<Object> arguments);

  default StatementOutcome execute(String sql) {
    return execute(sql, null);
  }
}
