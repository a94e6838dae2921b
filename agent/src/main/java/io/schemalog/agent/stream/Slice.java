package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.BatchCompression;
import io.schemalog.protocol.stream.LogMark;
import org.jspecify.annotations.Nullable;

/**
 * Encoded records that bring a reader to {@code mark}.
 *
 * @param timestampMillis when the entry at {@code mark} was logged, or the snapshot taken
 * @param compressed is sent in place of {@code records}, unless it is null
 */
record Slice(LogMark mark, long timestampMillis, byte[] records, byte @Nullable [] compressed) {
  Slice(LogMark mark, long timestampMillis, byte[] records) {
    this(mark, timestampMillis, records, null);
  }

  Slice compress() {
    return new Slice(mark, timestampMillis, records, BatchCompression.compress(records));
  }
}
