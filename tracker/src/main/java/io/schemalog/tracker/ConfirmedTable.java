package io.schemalog.tracker;

/** A view that includes every change saved before it was requested, and one table's lineage. */
public record ConfirmedTable(ShardView view, TableLineage lineage) {}
