package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A table as the MySQL primary has it.
 *
 * @param options the end of {@code SHOW CREATE TABLE}, after the columns and keys
 * @param differingParts what differs from the history, such as "column id", or "the table" if only
 *     one of them has it; each with a hash of what the history has
 * @param omittedClauses by part, what the history does not record
 */
public record InspectedTable(
    String options, Map<String, Integer> differingParts, Map<String, Clause> omittedClauses) {
  /** {@code recordedHash} is that of the history's part to which {@code sql} belongs. */
  public record Clause(String sql, int recordedHash) {}

  public Map<String, String> mapClauseSql() {
    return omittedClauses.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sql()));
  }

  void encode(ByteWriter writer) {
    writer.writeString(options);
    writer.writeMap(differingParts, (hash, _) -> writer.writeInt(hash));
    writer.writeMap(
        omittedClauses,
        (clause, _) -> {
          writer.writeString(clause.sql());
          writer.writeInt(clause.recordedHash());
        });
  }

  static InspectedTable decode(ByteReader reader) {
    return new InspectedTable(
        reader.readString(),
        reader.readMap(ByteReader::readInt),
        reader.readMap(_ -> new Clause(reader.readString(), reader.readInt())));
  }
}
