package io.schemalog.sql.query;

/** One shard's answer to a partial plan; {@code rows} are as {@link ResultRows} encodes them. */
public record ShardResult(QueryPlan partialPlan, int rowCount, byte[] rows) {}
