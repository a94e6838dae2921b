package io.schemalog.workload.history;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.ChangeEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event as a reader delivered it, one for each table of a schema event.
 *
 * @param operation null for a schema event, whose row number, id and revision are 0
 * @param fingerprint of the definition that the reader used; null for a removed table
 */
public record SeenEvent(
    LogPosition position,
    long rowNumber,
    String table,
    ChangeEvent.@Nullable Operation operation,
    @Nullable Fingerprint fingerprint,
    long id,
    long revision) {}
