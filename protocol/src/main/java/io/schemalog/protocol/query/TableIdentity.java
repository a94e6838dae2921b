package io.schemalog.protocol.query;

/**
 * Identifies a table across shards, whatever its current name.
 *
 * @param origin a hash of the name under which it was created or truncated, and of that rollout
 * @param successorOrigin the origin of the table that has a former name of this one, or {@code
 *     origin}
 */
public record TableIdentity(int origin, int successorOrigin) {}
