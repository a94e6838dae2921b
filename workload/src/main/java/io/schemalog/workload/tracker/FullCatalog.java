package io.schemalog.workload.tracker;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import java.util.Map;

/** The one message of {@link NotificationDesign#RESEND_EVERYTHING}. */
record FullCatalog(Map<String, TableDefinition> tables) {
  static final Protocol<FullCatalog> PROTOCOL =
      new Protocol<>(
          Service.CONTROL,
          TaggedCodec.builder(FullCatalog.class)
              .add(
                  1,
                  FullCatalog.class,
                  (catalog, writer) -> writer.writeMap(catalog.tables, TableDefinition::encode),
                  reader -> new FullCatalog(reader.readMap(TableDefinition::decode)))
              .build());
}
