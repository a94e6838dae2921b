package io.schemalog.protocol.control;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TableVersion} with a fingerprint in place of its definition. */
public record VersionReference(
    long tableId, LogPosition position, int nextColumnId, Fingerprint fingerprint) {
  /** Returns the current version of each of {@code names}, or null for one that does not exist. */
  public static List<@Nullable VersionReference> listCurrent(
      SchemaHistory history, List<String> names) {
    List<@Nullable VersionReference> references = new ArrayList<>(names.size());
    for (String name : names) {
      TableVersion version = history.findCurrent(name);
      references.add(
          version == null
              ? null
              : new VersionReference(
                  version.tableId(),
                  version.position(),
                  version.nextColumnId(),
                  version.fingerprint()));
    }
    return references;
  }

  public TableVersion toVersion(TableDefinition definition) {
    return new TableVersion(tableId, position, nextColumnId, definition);
  }

  static void encodeAll(List<@Nullable VersionReference> references, ByteWriter writer) {
    writer.writeVarInt(references.size());
    for (VersionReference reference : references) {
      writer.writeBoolean(reference != null);
      if (reference != null) {
        writer.writeVarLong(reference.tableId);
        reference.position.encode(writer);
        writer.writeVarInt(reference.nextColumnId);
        reference.fingerprint.encode(writer);
      }
    }
  }

  static List<@Nullable VersionReference> decodeAll(ByteReader reader) {
    List<@Nullable VersionReference> references = new ArrayList<>();
    for (int count = reader.readLength(); count > 0; count--) {
      references.add(
          reader.readBoolean()
              ? new VersionReference(
                  reader.readVarLong(),
                  LogPosition.decode(reader),
                  reader.readVarInt(),
                  Fingerprint.decode(reader))
              : null);
    }
    return references;
  }
}
