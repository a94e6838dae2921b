package io.schemalog.server.storage;

import org.jspecify.annotations.Nullable;

/** Receives the writes that a row change makes to a table's rows and indexes. */
interface KeyValueSink {
  /** Sets {@code key} to {@code value}, or removes it if that is null. */
  void write(byte[] key, byte @Nullable [] value);
}
