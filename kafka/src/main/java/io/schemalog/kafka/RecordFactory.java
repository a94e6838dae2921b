package io.schemalog.kafka;

import static org.apache.kafka.connect.data.Schema.INT32_SCHEMA;
import static org.apache.kafka.connect.data.Schema.INT64_SCHEMA;
import static org.apache.kafka.connect.data.Schema.OPTIONAL_INT64_SCHEMA;
import static org.apache.kafka.connect.data.Schema.OPTIONAL_STRING_SCHEMA;
import static org.apache.kafka.connect.data.Schema.STRING_SCHEMA;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeEvent.ChangedTable;
import io.schemalog.stream.ChangeEvent.RowChanged;
import io.schemalog.stream.ChangeEvent.SchemaChanged;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Turns events into records with Debezium's topics, keys and envelopes. Not thread-safe. */
final class RecordFactory {
  static final Schema SOURCE =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.Source")
          .field("connector", STRING_SCHEMA)
          .field("name", STRING_SCHEMA)
          .field("ts_ms", INT64_SCHEMA)
          .field("snapshot", STRING_SCHEMA)
          .field("db", STRING_SCHEMA)
          .field("table", STRING_SCHEMA)
          .field("shard", INT32_SCHEMA)
          .field("position", STRING_SCHEMA)
          .field("gtid", OPTIONAL_STRING_SCHEMA)
          .field("row", OPTIONAL_INT64_SCHEMA)
          .build();

  private static final Schema SCHEMA_CHANGE =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.SchemaChangeValue")
          .field("source", SOURCE)
          .field("databaseName", STRING_SCHEMA)
          .field("ddl", STRING_SCHEMA)
          .field("rollout", OPTIONAL_STRING_SCHEMA)
          .build();

  private static final int MAX_CACHED_SCHEMAS = 20_000;

  private record TableVersion(String table, TableDefinition definition) {}

  private final String topicPrefix;
  private final String database;
  private final Map<TableVersion, TableSchema> schemas = new HashMap<>();

  RecordFactory(String topicPrefix, String database) {
    this.database = database;
    this.topicPrefix = topicPrefix;
  }

  /**
   * Adds the records of {@code event}, and returns whether it has any. The last carries {@code
   * offset}, and any other {@code previousOffset}.
   */
  boolean addRecords(
      ChangeEvent event,
      ShardOffset previousOffset,
      ShardOffset offset,
      List<SourceRecord> records) {
    switch (event) {
      case RowChanged row -> addRow(row, previousOffset, offset, records);
      case SchemaChanged change -> records.add(createSchemaChange(change, offset));
      default -> {
        return false;
      }
    }
    return true;
  }

  SourceRecord createHeartbeat(ShardOffset offset) {
    return createRecord(
        offset,
        "__debezium-heartbeat." + topicPrefix,
        INT32_SCHEMA,
        offset.getShard(),
        STRING_SCHEMA,
        offset.after().position().toString());
  }

  private void addRow(
      RowChanged row, ShardOffset previousOffset, ShardOffset offset, List<SourceRecord> records) {
    if (schemas.size() > MAX_CACHED_SCHEMAS) {
      schemas.clear();
    }
    TableSchema schema =
        schemas.computeIfAbsent(
            new TableVersion(row.table(), row.definition()),
            _ ->
                new TableSchema(
                    topicPrefix + "." + database + "." + row.table(), row.definition()));
    Struct key = schema.convertKey(row.latestImage());
    Struct source =
        createSource(row, row.table(), row.timestampMillis())
            .put("gtid", row.gtid())
            .put("row", row.rowNumber())
            .put("snapshot", String.valueOf(row.operation() == ChangeEvent.Operation.SNAPSHOT));
    Struct envelope =
        new Struct(schema.envelope)
            .put("before", schema.convertRow(row.before()))
            .put("after", schema.convertRow(row.after()))
            .put("source", source)
            .put("op", formatOperation(row.operation()))
            .put("ts_ms", System.currentTimeMillis());
    // A tombstone lets compaction remove a deleted row's key.
    boolean hasTombstone = row.after() == null && key != null;
    records.add(
        createRecord(
            hasTombstone ? previousOffset : offset,
            schema.topic,
            schema.key,
            key,
            schema.envelope,
            envelope));
    if (hasTombstone) {
      records.add(createRecord(offset, schema.topic, schema.key, key, null, null));
    }
  }

  private SourceRecord createSchemaChange(SchemaChanged change, ShardOffset offset) {
    String tables =
        change.tables().stream().map(ChangedTable::name).collect(Collectors.joining(","));
    Struct value =
        new Struct(SCHEMA_CHANGE)
            .put(
                "source",
                createSource(change, tables, change.timestampMillis()).put("gtid", change.gtid()))
            .put("databaseName", database)
            .put("ddl", change.ddl())
            .put("rollout", change.rolloutId());
    return createRecord(offset, topicPrefix, INT32_SCHEMA, offset.getShard(), SCHEMA_CHANGE, value);
  }

  private Struct createSource(ChangeEvent event, String table, long timestampMillis) {
    return new Struct(SOURCE)
        .put("connector", "schemalog")
        .put("name", topicPrefix)
        .put("ts_ms", timestampMillis)
        .put("snapshot", "false")
        .put("db", database)
        .put("table", table)
        .put("shard", event.position().shard())
        .put("position", event.position().toString());
  }

  private static String formatOperation(ChangeEvent.Operation operation) {
    return switch (operation) {
      case INSERT -> "c";
      case UPDATE -> "u";
      case DELETE -> "d";
      case SNAPSHOT -> "r";
    };
  }

  private static SourceRecord createRecord(
      ShardOffset offset,
      String topic,
      @Nullable Schema keySchema,
      @Nullable Object key,
      @Nullable Schema valueSchema,
      @Nullable Object value) {
    return new SourceRecord(
        ShardOffset.createPartition(offset.getShard()),
        offset.toMap(),
        topic,
        keySchema,
        key,
        valueSchema,
        value);
  }
}
