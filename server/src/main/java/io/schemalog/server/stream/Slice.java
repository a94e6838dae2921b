package io.schemalog.server.stream;

import io.schemalog.catalog.LogPosition;

/**
 * Encoded records that bring a reader to {@code position}.
 *
 * @param timestampMillis when the entry at {@code position} was logged, or the snapshot taken
 */
record Slice(LogPosition position, long timestampMillis, byte[] records) {}
