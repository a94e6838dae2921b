package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes or decodes a sequence of table versions in which each distinct definition appears once,
 * at its first use, and later uses name its ordinal. One instance serves one sequence.
 */
public final class DefinitionDictionary {
  private final Map<TableDefinition, Integer> ordinals = new HashMap<>();
  private final List<TableDefinition> definitions = new ArrayList<>();

  public void encode(TableVersion version, ByteWriter writer) {
    writer.writeVarLong(version.tableId());
    version.position().encode(writer);
    writer.writeVarInt(version.nextColumnId());
    encodeDefinition(version.definition(), writer);
  }

  public void encodeDefinition(TableDefinition definition, ByteWriter writer) {
    Integer ordinal = ordinals.putIfAbsent(definition, ordinals.size() + 1);
    writer.writeVarInt(ordinal == null ? 0 : ordinal);
    if (ordinal == null) {
      definition.encode(writer);
    }
  }

  public TableVersion decode(ByteReader reader) {
    return new TableVersion(
        reader.readVarLong(),
        LogPosition.decode(reader),
        reader.readVarInt(),
        decodeDefinition(reader));
  }

  public TableDefinition decodeDefinition(ByteReader reader) {
    int ordinal = reader.readVarInt();
    if (ordinal > definitions.size()) {
      throw new MalformedDataException(
          "definition ordinal " + ordinal + " exceeds " + definitions.size());
    }
    if (ordinal > 0) {
      return definitions.get(ordinal - 1);
    }
    definitions.add(TableDefinition.decode(reader));
    return definitions.getLast();
  }
}
