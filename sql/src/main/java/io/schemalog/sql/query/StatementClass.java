package io.schemalog.sql.query;

/** What the first keyword of a statement says about it. */
public enum StatementClass {
  QUERY,
  SCHEMA_CHANGE,
  OTHER
}
