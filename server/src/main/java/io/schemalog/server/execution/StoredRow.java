package io.schemalog.server.execution;

/** A row and its primary key. */
public record StoredRow(byte[] key, byte[] row) {}
