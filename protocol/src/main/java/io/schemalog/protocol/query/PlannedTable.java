package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * The version of one table that a statement was planned against.
 *
 * @param fingerprint identifies the definition, by the function that the executor's guard uses
 * @param minimumSchemaIndex the schema index that a server which checks its history must have
 *     applied; 0 on MySQL
 */
public record PlannedTable(String name, Fingerprint fingerprint, long minimumSchemaIndex) {
  /** The fingerprint of a table that the router's view lacks. */
  public static final Fingerprint ABSENT = new Fingerprint(0, 0);

  void encode(ByteWriter writer) {
    writer.writeString(name);
    fingerprint.encode(writer);
    writer.writeVarLong(minimumSchemaIndex);
  }

  static PlannedTable decode(ByteReader reader) {
    return new PlannedTable(reader.readString(), Fingerprint.decode(reader), reader.readVarLong());
  }
}
