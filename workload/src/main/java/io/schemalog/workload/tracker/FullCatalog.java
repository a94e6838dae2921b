package io.schemalog.workload.tracker;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import java.util.HashMap;
import java.util.Map;

/** The one message of {@link NotificationDesign#RESEND_EVERYTHING}. */
record FullCatalog(Map<String, TableDefinition> tables) {
  static final Protocol<FullCatalog> PROTOCOL =
      new Protocol<>(
          Service.CONTROL,
          TaggedCodec.builder(FullCatalog.class)
              .add(1, FullCatalog.class, FullCatalog::encode, FullCatalog::decode)
              .build());

  private void encode(ByteWriter writer) {
    writer.writeList(
        tables.entrySet(),
        (table, output) -> {
          output.writeString(table.getKey());
          table.getValue().encode(output);
        });
  }

  private static FullCatalog decode(ByteReader reader) {
    Map<String, TableDefinition> tables = new HashMap<>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      tables.put(reader.readString(), TableDefinition.decode(reader));
    }
    return new FullCatalog(tables);
  }
}
