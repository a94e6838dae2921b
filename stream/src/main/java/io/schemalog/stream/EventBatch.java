package io.schemalog.stream;

import java.util.List;

/**
 * Consecutive events of one shard: whole transactions, or a part of a snapshot. Without events it
 * only advances the checkpoint.
 *
 * @param next where the shard continues once {@code events} are stored
 * @param passedChangeIds rollout statements that the shard has passed by starting after them
 */
public record EventBatch(
    int shard, List<ChangeEvent> events, StartPoint next, List<String> passedChangeIds) {}
