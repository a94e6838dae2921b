package io.schemalog.sql.query.merge;

import io.schemalog.sql.query.QueryPlan;

/** One shard's answer to a partial plan; {@code rows} are as {@link ResultRows} encodes them. */
public record ShardResult(QueryPlan partialPlan, int rowCount, byte[] rows) {}
