package io.schemalog.kafka;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.stream.Row;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** The topic and the Connect schemas of one version of a table. Immutable. */
final class TableSchema {
  final String topic;

  /** Null without a primary key. */
  final @Nullable Schema key;

  final Schema envelope;

  private final Schema value;
  private final List<ColumnSchema> columns = new ArrayList<>();
  private final List<Integer> keyOrdinals;

  /** Characters of {@code name} that a topic cannot have become underscores. */
  TableSchema(String name, TableDefinition definition) {
    topic = name.replaceAll("[^A-Za-z0-9._-]", "_");
    keyOrdinals = definition.primaryKeyOrdinals();
    SchemaBuilder valueBuilder = SchemaBuilder.struct().name(topic + ".Value").optional();
    for (Column column : definition.columns()) {
      columns.add(new ColumnSchema(column, keyOrdinals.contains(columns.size())));
      valueBuilder.field(column.name(), columns.getLast().schema);
    }
    value = valueBuilder.build();
    SchemaBuilder keyBuilder = SchemaBuilder.struct().name(topic + ".Key");
    keyOrdinals.forEach(ordinal ->
        keyBuilder.field(definition.columns().get(ordinal).name(), columns.get(ordinal).schema));
    key = keyOrdinals.isEmpty() ? null : keyBuilder.build();
    envelope =
        SchemaBuilder.struct()
            .name(topic + ".Envelope")
            .field("before", value)
            .field("after", value)
            .field("source", RecordFactory.SOURCE)
            .field("op", Schema.STRING_SCHEMA)
            .field("ts_ms", Schema.OPTIONAL_INT64_SCHEMA)
            .build();
  }

  @Nullable Struct convertKey(Row row) {
    if (key == null) {
      return null;
    }
    Struct struct = new Struct(key);
    for (int index = 0; index < keyOrdinals.size(); index++) {
      int ordinal = keyOrdinals.get(index);
      struct.put(key.fields().get(index), columns.get(ordinal).convert(row.get(ordinal)));
    }
    return struct;
  }

  @Nullable Struct convertRow(@Nullable Row row) {
    if (row == null) {
      return null;
    }
    Struct struct = new Struct(value);
    RowCursor cursor = row.open(new RowCursor());
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      Object field = cursor.next().getValue(row.definition().columnTypes().get(ordinal));
      struct.put(value.fields().get(ordinal), columns.get(ordinal).convert(field));
    }
    return struct;
  }
}
