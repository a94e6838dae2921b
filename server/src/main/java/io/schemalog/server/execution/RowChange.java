package io.schemalog.server.execution;

import org.jspecify.annotations.Nullable;

/** An insert (no {@code before}), a delete (no {@code after}) or an update of the row at a key. */
public record RowChange(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {}
