package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.LogMark;

/**
 * Encoded records that bring a reader to {@code mark}.
 *
 * @param timestampMillis when the entry at {@code mark} was logged, or the snapshot taken
 */
record Slice(LogMark mark, long timestampMillis, byte[] records) {}
