package io.schemalog.server.storage.tree;

import org.jspecify.annotations.Nullable;

/** Receives the writes that a row change makes to a table's rows and indexes. */
public interface KeyValueSink {
  /** Sets {@code key} to {@code value}, or removes it if that is null. */
  void write(byte[] key, byte @Nullable [] value);
}
