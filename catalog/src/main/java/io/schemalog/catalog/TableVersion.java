package io.schemalog.catalog;

/**
 * One version of one table on one shard.
 *
 * @param tableId identifies the table's rows: kept by ALTER and RENAME, renewed by CREATE and
 *     TRUNCATE
 * @param position the log entry that made this version
 * @param nextColumnId the id for the next added column, which never decreases
 */
public record TableVersion(
    long tableId, LogPosition position, int nextColumnId, TableDefinition definition) {
  /** Returns the log index of this version, by which rows and preconditions name it. */
  public long index() {
    return position.index();
  }

  public Fingerprint fingerprint() {
    return definition.fingerprint();
  }
}
