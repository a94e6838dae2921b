package io.schemalog.sql.query;

import java.util.List;

/**
 * The result of a multi-shard SELECT.
 *
 * @param rows as {@link ResultRows} encodes them
 * @param mayHideRename whether {@code *} left out a column that other shards may have under another
 *     name and id, or covers columns that may have swapped names. The result stands only if the
 *     shards' histories show that they do not.
 */
public record MergedResult(
    List<ResultColumn> columns, int rowCount, byte[] rows, boolean mayHideRename) {}
