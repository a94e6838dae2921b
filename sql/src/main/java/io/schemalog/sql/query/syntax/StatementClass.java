package io.schemalog.sql.query.syntax;

/** What the first keyword of a statement says about it. */
public enum StatementClass {
  QUERY,
  SCHEMA_CHANGE,
  OTHER
}
