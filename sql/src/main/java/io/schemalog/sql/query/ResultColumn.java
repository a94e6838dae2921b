package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a result.
 *
 * @param source the table's column, unless this one is computed
 */
public record ResultColumn(
    String name, ColumnType type, boolean nullable, @Nullable Column source) {}
