package io.schemalog.router.merge;

import org.jspecify.annotations.Nullable;

/** One step of a merge. A row has a value for each field of the {@link Layout}. */
interface RowSource {
  /** Returns null if there is no further row, or none until a shard has sent more. */
  byte @Nullable [] @Nullable [] readRow();

  /** Returns, after a null from {@link #readRow}, whether there is no further row. */
  boolean isExhausted();
}
