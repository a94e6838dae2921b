package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.change.Gtid;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An event of the change stream. Events of one shard arrive in log order. */
public sealed interface ChangeEvent {
  /** Returns the log position, which also names the shard. */
  LogPosition position();

  /** What happened to a row. */
  enum Operation {
    INSERT,
    UPDATE,
    DELETE,
    /** The row existed when the snapshot was taken. */
    SNAPSHOT
  }

  /**
   * A change to one row, or one row of a snapshot.
   *
   * @param position identifies the transaction or the snapshot
   * @param rowNumber identifies the row within {@code position}, whatever the table filter
   * @param lastInTransaction whether this is the transaction's last selected row; false in a
   *     snapshot
   * @param timestampMillis when the primary committed the transaction, or the snapshot was taken
   * @param before null for an insert and a snapshot row
   * @param after null for a delete
   * @param gtid null unless the row is of a MySQL transaction. One above 1 MiB has several
   *     positions, and can span polls.
   * @param savedMillis when the shard logged it, which on MySQL follows {@code timestampMillis}
   */
  record RowChanged(
      LogPosition position,
      long rowNumber,
      boolean lastInTransaction,
      long timestampMillis,
      String table,
      Operation operation,
      @Nullable Row before,
      @Nullable Row after,
      @Nullable String gtid,
      long savedMillis)
      implements ChangeEvent {

    /** Creates an event that was saved at {@code timestampMillis}. */
    public RowChanged(
        LogPosition position,
        long rowNumber,
        boolean lastInTransaction,
        long timestampMillis,
        String table,
        Operation operation,
        @Nullable Row before,
        @Nullable Row after,
        @Nullable String gtid) {
      this(
          position,
          rowNumber,
          lastInTransaction,
          timestampMillis,
          table,
          operation,
          before,
          after,
          gtid,
          timestampMillis);
    }

    /** Creates an event without a GTID. */
    public RowChanged(
        LogPosition position,
        long rowNumber,
        boolean lastInTransaction,
        long timestampMillis,
        String table,
        Operation operation,
        @Nullable Row before,
        @Nullable Row after) {
      this(
          position,
          rowNumber,
          lastInTransaction,
          timestampMillis,
          table,
          operation,
          before,
          after,
          null);
    }

    /** Returns the after image, or the before image of a delete. */
    public Row latestImage() {
      return after != null ? after : Objects.requireNonNull(before);
    }

    /** Returns the table's definition at {@link #position}. */
    public TableDefinition definition() {
      return latestImage().definition();
    }
  }

  /**
   * One saved DDL statement on one shard, or a definition in a snapshot; see {@link #isSnapshot}.
   *
   * @param changeId the same on all shards if the statement is part of a rollout
   * @param tables the effect on each table name that the filter selects
   * @param operations the effect on each table that had or has such a name; a rename is one element
   * @param savedMillis as in {@link RowChanged}
   */
  record SchemaChanged(
      LogPosition position,
      long timestampMillis,
      String changeId,
      String ddl,
      @Nullable String rolloutId,
      List<ChangedTable> tables,
      List<TableOperation> operations,
      long savedMillis)
      implements ChangeEvent {
    /** Creates an event that was saved at {@code timestampMillis}. */
    public SchemaChanged(
        LogPosition position,
        long timestampMillis,
        String changeId,
        String ddl,
        @Nullable String rolloutId,
        List<ChangedTable> tables,
        List<TableOperation> operations) {
      this(
          position, timestampMillis, changeId, ddl, rolloutId, tables, operations, timestampMillis);
    }

    /** Creates an event whose added columns are filled with NULL. */
    public SchemaChanged(
        LogPosition position,
        long timestampMillis,
        String changeId,
        String ddl,
        @Nullable String rolloutId,
        List<ChangedTable> tables) {
      this(
          position,
          timestampMillis,
          changeId,
          ddl,
          rolloutId,
          tables,
          TableOperations.derive(tables, Map.of(), _ -> true));
    }

    /** Omits the GTID that ends the logged id of a rollout's statement on MySQL. */
    @Override
    public String changeId() {
      return SchemaChange.getRequestedId(changeId);
    }

    /** Returns the GTID of a statement that MySQL executed, or null. */
    public @Nullable String gtid() {
      return Gtid.findInChangeId(changeId);
    }

    /**
     * Returns whether this announces a table of a snapshot, as {@link
     * ReaderOptions#snapshotDefinitions} requests. Then {@code changeId} and {@code ddl} are empty.
     */
    public boolean isSnapshot() {
      return changeId.isEmpty();
    }
  }

  /**
   * The effect of a statement on one table name.
   *
   * @param before null if the name did not exist
   * @param after null if the name no longer exists
   * @param rowSource the name that the table's rows had before: {@code name} after ALTER, another
   *     after RENAME, and null after CREATE, TRUNCATE and DROP
   */
  record ChangedTable(
      String name,
      @Nullable TableDefinition before,
      @Nullable TableDefinition after,
      @Nullable String rowSource) {}

  /**
   * The reader has passed a rollout's statement on all its shards: no later event has the structure
   * from before it. A rename that keeps the old name passes with its completion, unless the reader
   * takes {@link ReaderOptions#newNames}.
   *
   * @param position on the shard that completed the set
   */
  record ChangePassed(LogPosition position, String changeId, String rolloutId)
      implements ChangeEvent {}

  /**
   * A consistent copy of one shard's rows at {@code position} follows.
   *
   * @param restarted whether rows of an incomplete snapshot of this shard may have been delivered,
   *     which the consumer must discard
   */
  record SnapshotStarted(LogPosition position, boolean restarted) implements ChangeEvent {}

  /** The shard's snapshot is complete, and the changes after {@code position} follow. */
  record SnapshotCompleted(LogPosition position) implements ChangeEvent {}
}
