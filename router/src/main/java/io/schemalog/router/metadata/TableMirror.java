package io.schemalog.router.metadata;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The engine's copy of a {@link SchemaSnapshot}, which receives only the tables that changed. */
final class TableMirror {
  /** A table as the first shard that has it defines it, with the names that clients see. */
  record Table(String name, TableDefinition definition, boolean differsBetweenShards) {}

  private final NavigableMap<String, Table> tables = new TreeMap<>();
  private String databaseName = "";

  /** Writes the update for a mirror of {@code previous}. Each definition is written once. */
  static void writeUpdate(SchemaSnapshot previous, SchemaSnapshot current, ByteWriter writer) {
    Set<String> names = new HashSet<>();
    if (!previous.catalogs().equals(current.catalogs())) {
      Catalog base = current.catalogs().isEmpty() ? Catalog.EMPTY : current.catalogs().getFirst();
      Stream.concat(
              previous.catalogs().isEmpty()
                  ? Stream.of(Catalog.EMPTY)
                  : previous.catalogs().stream(),
              current.catalogs().stream())
          .forEach(catalog -> names.addAll(base.findDifferences(catalog)));
    }
    Map<TableDefinition, Integer> definitionIndexes = new LinkedHashMap<>();
    ByteWriter changes = new ByteWriter();
    for (String name : names) {
      TableDefinition definition = current.findTable(name);
      changes.writeString(name);
      changes.writeBoolean(definition != null);
      if (definition != null) {
        changes.writeVarInt(
            definitionIndexes.computeIfAbsent(definition, _ -> definitionIndexes.size()));
        changes.writeBoolean(current.differsBetweenShards(name));
      }
    }
    writer.writeString(current.databaseName());
    writer.writeList(definitionIndexes.keySet(), TableDefinition::encode);
    writer.writeVarInt(names.size());
    writer.writeRaw(changes.array(), 0, changes.size());
  }

  void readUpdate(ByteReader reader) {
    databaseName = reader.readString();
    List<TableDefinition> definitions =
        reader.readList(input -> TableDefinition.decode(input).withVisibleNames());
    for (int count = reader.readVarInt(); count > 0; count--) {
      String name = reader.readString();
      if (reader.readBoolean()) {
        tables.put(
            name, new Table(name, definitions.get(reader.readVarInt()), reader.readBoolean()));
      } else {
        tables.remove(name);
      }
    }
  }

  String getDatabaseName() {
    return databaseName;
  }

  /** Lists the table {@code onlyName}, or all tables by name if that is null. */
  Stream<Table> listTables(@Nullable String onlyName) {
    return onlyName == null ? tables.values().stream() : Stream.ofNullable(tables.get(onlyName));
  }
}
