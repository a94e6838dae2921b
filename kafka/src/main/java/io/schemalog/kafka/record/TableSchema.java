package io.schemalog.kafka.record;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.kafka.sink.RecordLayout;
import io.schemalog.kafka.sink.SinkColumns;
import io.schemalog.stream.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** The topic and the Connect schemas of one version of a table. Immutable. */
final class TableSchema {
  static final Schema TRANSACTION =
      SchemaBuilder.struct()
          .name("io.schemalog.kafka.Transaction")
          .optional()
          .field("id", Schema.STRING_SCHEMA)
          .field("last", Schema.BOOLEAN_SCHEMA)
          .build();

  private static final String SHARD_FIELD = "__shard";

  final String topic;
  final String fingerprint;
  final Schema envelopeSchema;

  /** Null if the table has no primary key. */
  final @Nullable Schema keySchema;

  private final TableDefinition definition;
  private final List<ColumnSchema> columns = new ArrayList<>();
  private final List<ColumnType> recordTypes;
  private final Schema rowSchema;

  TableSchema(
      String topic, RecordLayout layout, boolean hasShardInKey, boolean replacesInvalidDates) {
    this.topic = topic;
    definition = layout.getDefinition();
    recordTypes = layout.getColumns().stream().map(Column::type).toList();
    fingerprint = definition.fingerprint().toString();
    String namespace = topic.replace('-', '_');
    SchemaBuilder row = SchemaBuilder.struct().name(namespace + ".Value").optional();
    for (Column column : layout.getColumns()) {
      boolean isInKey = definition.primaryKeyOrdinals().contains(columns.size());
      columns.add(new ColumnSchema(column, isInKey, replacesInvalidDates));
      row.field(column.name(), columns.getLast().getSchema());
    }
    rowSchema = row.build();
    SchemaBuilder key = SchemaBuilder.struct().name(namespace + ".Key");
    for (int ordinal : definition.primaryKeyOrdinals()) {
      key.field(definition.columns().get(ordinal).name(), columns.get(ordinal).getSchema());
    }
    if (hasShardInKey && !key.fields().isEmpty()) {
      key.field(SHARD_FIELD, Schema.INT32_SCHEMA);
    }
    keySchema = key.fields().isEmpty() ? null : key.build();
    envelopeSchema =
        SchemaBuilder.struct()
            .name(namespace + ".Envelope")
            .field("before", rowSchema)
            .field("after", rowSchema)
            .field("source", RecordFactory.SOURCE)
            .field("transaction", TRANSACTION)
            .field("op", Schema.STRING_SCHEMA)
            .field("ts_ms", Schema.OPTIONAL_INT64_SCHEMA)
            .build();
  }

  /** Returns whether a row has the same serialized key in this version and in {@code next}. */
  boolean hasSameKeys(TableSchema next) {
    return Objects.equals(keySchema, next.keySchema)
        && IntStream.range(0, definition.primaryKeyOrdinals().size())
            .allMatch(index ->
                TypeConversion.preservesEncoding(getKeyType(index), next.getKeyType(index)));
  }

  /**
   * Returns a text that differs between tables whose keys are serialized or sharded differently.
   */
  String describeKey() {
    return definition.primaryKeyOrdinals().stream()
        .map(ordinal -> {
          Column column = definition.columns().get(ordinal);
          Schema schema = columns.get(ordinal).getSchema();
          int paddedLength = column.type().kind() == TypeKind.BINARY ? column.type().length() : 0;
          return Arrays.asList(
                  column.name(),
                  schema.type(),
                  schema.name(),
                  schema.parameters(),
                  paddedLength,
                  column.type().collation())
              .toString();
        })
        .toList()
        .toString();
  }

  private ColumnType getKeyType(int index) {
    return definition.columnTypes().get(definition.primaryKeyOrdinals().get(index));
  }

  Struct convertRow(Row row) {
    Struct struct = new Struct(rowSchema);
    RowCursor cursor = row.open(new RowCursor());
    for (Field field : rowSchema.fields()) {
      ColumnType type = definition.columnTypes().get(field.index());
      Object value = cursor.next().getValue(type);
      if (value != null && !type.equals(recordTypes.get(field.index()))) {
        value = SinkColumns.widenValue(value, recordTypes.get(field.index()));
      }
      try {
        struct.put(field, columns.get(field.index()).convertValue(value));
      } catch (DataException e) {
        throw new DataException("Topic " + topic + ": " + e.getMessage(), e);
      }
    }
    return struct;
  }

  /** Returns the key of {@code row}, a result of {@link #convertRow}, if the table has one. */
  @Nullable Struct extractKey(Struct row, int shard) {
    if (keySchema == null) {
      return null;
    }
    Struct key = new Struct(keySchema);
    keySchema
        .fields()
        .forEach(field ->
            key.put(
                field,
                field.index() < definition.primaryKeyOrdinals().size()
                    ? row.get(field.name())
                    : shard));
    return key;
  }
}
