package io.schemalog.kafka.shard;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.stream.ChangeEvent;

/**
 * Receives the output of a task's shards, in order. Of two offsets, {@code previous} applies until
 * all records of the event are stored, and then {@code next}.
 */
public interface RecordWriter {
  void writeRow(
      ChangeEvent.RowChanged row, RecordLayout layout, ShardOffset previous, ShardOffset next);

  void writeStatement(ChangeEvent.SchemaChanged change, ShardOffset previous, ShardOffset next);

  /** The offset has advanced without an event. */
  void writeHeartbeat(ShardOffset offset);

  /** Returns whether a row has the same serialized key in both versions of {@code table}. */
  boolean hasSameKeys(String table, TableDefinition before, TableDefinition after);

  /**
   * Returns a text that differs between tables whose keys are serialized or sharded differently.
   */
  String describeKey(String table, TableDefinition definition);
}
