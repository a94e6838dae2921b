package io.schemalog.server.storage.tree;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A map of byte strings in unsigned byte order, as it was at one moment. Values are not copied, and
 * must not be used after the view has expired.
 */
public interface SortedView {
  /** One key with its value. */
  record Entry(byte[] key, byte[] value) {}

  byte @Nullable [] get(byte[] key);

  /** Iterates over the keys from {@code from}, inclusive, to {@code to}, exclusive. */
  Iterator<Entry> scan(byte[] from, byte[] to, boolean descending);
}
