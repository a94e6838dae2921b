package io.schemalog.kafka.record;

import java.util.function.Predicate;

/**
 * How events become records. Each predicate tests a table's name.
 *
 * @param isSelected whether the table has a topic
 * @param acceptsKeyChange whether its record keys may change
 * @param acceptsDdlChange whether its sinks themselves apply what DDL does to existing rows
 * @param acceptsTypeChange whether its sinks hold the values of a column's new type exactly
 * @param replacesInvalidDates whether any date that no calendar has may become null or 1970-01-01
 * @param acceptsPartialCopy whether a cut-over may have fewer rows than its sinks
 * @param acceptsUnlogged whether MySQL may change its rows without events
 */
public record RecordOptions(
    String topicPrefix,
    String database,
    boolean emitsTombstones,
    boolean hasShardInKey,
    Predicate<String> isSelected,
    Predicate<String> acceptsKeyChange,
    Predicate<String> acceptsDdlChange,
    Predicate<String> acceptsTypeChange,
    Predicate<String> replacesInvalidDates,
    Predicate<String> acceptsPartialCopy,
    Predicate<String> acceptsUnlogged) {
  boolean skipsTypeChecks(String table) {
    return CutOver.isToolTable(table)
        || acceptsTypeChange.test(table)
        || acceptsDdlChange.test(table);
  }
}
