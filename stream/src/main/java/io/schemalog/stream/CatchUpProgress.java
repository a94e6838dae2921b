package io.schemalog.stream;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far a reader is behind, in log entries: transactions and statements, before any filter. It
 * leaves out snapshots, and shards that have not answered.
 *
 * @param polledEntryCount the entries that the consumer has passed since the reader was opened
 * @param remainingEntryCount 0 once the reader has caught up
 * @param remainingTime at the recent rates of reading and of new writes; null unless it is gaining
 */
public record CatchUpProgress(
    long polledEntryCount, long remainingEntryCount, @Nullable Duration remainingTime) {}
