package io.schemalog.acceptance.ddl;

import java.sql.SQLException;
import java.util.Map;

/** A database that a differential test drives. */
interface DdlTarget {
  void execute(String sql) throws SQLException;

  /** The state of each of {@link RandomStatements#TABLES} that exists. */
  Map<String, TableState> readTables() throws SQLException;
}
