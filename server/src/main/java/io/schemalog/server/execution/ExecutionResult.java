package io.schemalog.server.execution;

import io.schemalog.codec.ByteChunks;
import io.schemalog.protocol.query.ShardKeyLimits;
import java.util.List;

/** The outcome of a plan. */
public sealed interface ExecutionResult {
  /** Returns the primary keys that the statement must hold locks on for the outcome to stand. */
  List<byte[]> lockedKeys();

  /** The result of a SELECT, as {@link ResultRows} encodes it. Only FOR UPDATE locks keys. */
  record Rows(int rowCount, ByteChunks content, List<byte[]> lockedKeys, SelectedColumns columns)
      implements ExecutionResult {}

  /**
   * The result of a write.
   *
   * @param changes in statement order; a key may recur, and a changed key is a delete and an insert
   * @param lastInsertId for an UPDATE, 1 plus the count of matched rows that did not change
   * @param highestAutoIncrement the table's counter after the changes
   * @param highestStoredKey the highest unsigned AUTO_INCREMENT value that they add
   * @param autoIncrementLimitsByShard the highest such value that hashes to each other shard
   * @param lockedKeys of every row that was matched or written, whether or not it changed
   */
  record Changes(
      List<RowChange> changes,
      long affectedRows,
      long lastInsertId,
      long highestAutoIncrement,
      long highestStoredKey,
      ShardKeyLimits autoIncrementLimitsByShard,
      List<byte[]> lockedKeys)
      implements ExecutionResult {}
}
