package io.schemalog.workload.load;

/** What a request does. */
public enum OperationKind {
  READ_ALL_COLUMNS,
  READ_NAMED_COLUMNS,
  MULTI_SHARD_READ_ALL_COLUMNS,
  MULTI_SHARD_READ_NAMED_COLUMNS,
  /** Reads one row by a condition that no index serves. */
  SCAN,
  /** Increments a row's revision in one statement. */
  UPDATE,
  /** Increments a row's revision by SELECT FOR UPDATE and an UPDATE with the computed values. */
  TRANSACTION,
  /** Inserts a row with a fresh key. */
  INSERT,
  /** Deletes a row that this generator inserted. */
  DELETE;

  public boolean isWrite() {
    return compareTo(UPDATE) >= 0;
  }

  public boolean isIncrement() {
    return this == UPDATE || this == TRANSACTION;
  }

  public boolean isMultiShard() {
    return this == MULTI_SHARD_READ_ALL_COLUMNS || this == MULTI_SHARD_READ_NAMED_COLUMNS;
  }

  public boolean selectsAllColumns() {
    return this == READ_ALL_COLUMNS || this == MULTI_SHARD_READ_ALL_COLUMNS;
  }
}
