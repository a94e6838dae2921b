package io.schemalog.stream;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A rollout statement that a reader has passed on some of its shards.
 *
 * @param rolloutId null until the reader has delivered the statement on a shard: it may have passed
 *     the others by starting after it
 * @param shardMask bit N is set if the reader has passed the statement on shard N
 */
public record PartlyPassedChange(@Nullable String rolloutId, BigInteger shardMask) {}
