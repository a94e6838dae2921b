package io.schemalog.protocol.query;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** A saved or pending version of a table on MySQL, whose columns have their lineages. */
public record ResolvedVersion(TableDefinition definition, TableProvenance provenance) {
  public void encode(ByteWriter writer) {
    definition.encode(writer);
    provenance.encode(writer);
  }

  public static ResolvedVersion decode(ByteReader reader) {
    return new ResolvedVersion(TableDefinition.decode(reader), TableProvenance.decode(reader));
  }
}
