package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * A table as the MySQL primary has it.
 *
 * @param options the end of {@code SHOW CREATE TABLE}, after the columns and keys
 * @param differingParts what differs from the history, such as "column id", or "the table" if only
 *     one of them has it
 */
public record InspectedTable(String options, List<String> differingParts) {
  void encode(ByteWriter writer) {
    writer.writeString(options);
    writer.writeStrings(differingParts);
  }

  static InspectedTable decode(ByteReader reader) {
    return new InspectedTable(reader.readString(), reader.readStrings());
  }
}
