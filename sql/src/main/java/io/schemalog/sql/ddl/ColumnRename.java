package io.schemalog.sql.ddl;

/** The rename of one column. */
public record ColumnRename(String table, String oldName, String newName) {}
