package io.schemalog.sql.parser;

import org.jspecify.annotations.Nullable;

/** A table name as written, with its database if it was qualified. */
public record TableName(@Nullable String database, String name) {}
