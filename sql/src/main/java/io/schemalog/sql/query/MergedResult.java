package io.schemalog.sql.query;

import java.util.List;

/**
 * The result of a multi-shard SELECT.
 *
 * @param rows as {@link ResultRows} encodes them
 * @param mayHideRename whether {@code *} left out what looks like a dropped and an added column.
 *     The result stands only if the shards' histories show that these are not one renamed column.
 */
public record MergedResult(
    List<ResultColumn> columns, int rowCount, byte[] rows, boolean mayHideRename) {}
