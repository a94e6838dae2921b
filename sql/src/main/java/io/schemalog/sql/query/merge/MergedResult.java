package io.schemalog.sql.query.merge;

import io.schemalog.sql.query.ResultColumn;
import java.util.List;

/**
 * The result of a multi-shard SELECT.
 *
 * @param rows as {@link ResultRows} encodes them
 */
public record MergedResult(List<ResultColumn> columns, int rowCount, byte[] rows) {}
