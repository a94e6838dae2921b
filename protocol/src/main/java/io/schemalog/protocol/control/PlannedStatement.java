package io.schemalog.protocol.control;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement of {@link ControlRequest.PlanCopies}, with its session {@code variables}.
 *
 * @param largeTable null unless it alters a large table
 */
public record PlannedStatement(
    String sql, Map<String, String> variables, @Nullable LargeTable largeTable) {
  /**
   * A table's names and definitions before and after the statement.
   *
   * @param currentName its name before all statements
   */
  public record LargeTable(
      String currentName,
      String name,
      String newName,
      TableDefinition source,
      TableDefinition target) {
    private void encode(ByteWriter writer) {
      writer.writeString(currentName);
      writer.writeString(name);
      writer.writeString(newName);
      source.encode(writer);
      target.encode(writer);
    }

    private static LargeTable decode(ByteReader reader) {
      return new LargeTable(
          reader.readString(),
          reader.readString(),
          reader.readString(),
          TableDefinition.decode(reader),
          TableDefinition.decode(reader));
    }
  }

  void encode(ByteWriter writer) {
    writer.writeString(sql);
    writer.writeMap(variables, (value, _) -> writer.writeString(value));
    writer.writeNullable(largeTable, LargeTable::encode);
  }

  static PlannedStatement decode(ByteReader reader) {
    return new PlannedStatement(
        reader.readString(),
        reader.readMap(ByteReader::readString),
        reader.readNullable(LargeTable::decode));
  }
}
