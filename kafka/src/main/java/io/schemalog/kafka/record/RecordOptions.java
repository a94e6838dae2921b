package io.schemalog.kafka.record;

import java.util.function.Predicate;

/**
 * How events become records.
 *
 * @param replacesInvalidDates whether any date of a table that no calendar has may become null or
 *     1970-01-01
 */
public record RecordOptions(
    String topicPrefix,
    String database,
    boolean emitsTombstones,
    boolean hasShardInKey,
    Predicate<String> replacesInvalidDates) {}
