package io.schemalog.mysql.server;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a result set with their encoded definitions. Immutable, and independent of the
 * table's name, so that every execution of a plan can share one.
 */
public final class ResultLayout {
  private static final byte[] CATALOG_NAME = {'d', 'e', 'f'};
  private static final byte[] NO_NAME = {};
  private static final byte[] PARAMETER_DEFINITION =
      ResultField.of("?", ColumnType.of(TypeKind.VARBINARY)).encode(CharacterSet.UTF8MB4);

  private final List<ResultField> fields;
  private final List<String> names;
  private final List<ColumnType> types;
  private final byte[][] utf8Definitions;

  /** Computed at its first use, by any thread. */
  private @Nullable Fingerprint namesDigest;

  public ResultLayout(List<ResultField> fields) {
    this.fields = List.copyOf(fields);
    this.names = fields.stream().map(ResultField::name).toList();
    this.types = fields.stream().map(ResultField::type).toList();
    this.utf8Definitions = encodeDefinitions(CharacterSet.UTF8MB4);
  }

  public List<String> getNames() {
    return names;
  }

  public List<ColumnType> getTypes() {
    return types;
  }

  Fingerprint getNamesDigest() {
    Fingerprint digest = namesDigest;
    if (digest == null) {
      ByteWriter writer = new ByteWriter(256);
      names.forEach(writer::writeString);
      digest = Fingerprint.digest(writer.toByteArray());
      namesDigest = digest;
    }
    return digest;
  }

  static void writeParameters(PacketWriter writer, int parameterCount) {
    for (int index = 0; index < parameterCount; index++) {
      writeDefinition(writer, NO_NAME, NO_NAME, PARAMETER_DEFINITION);
    }
  }

  void writeDefinitions(
      PacketWriter writer, CharacterSet characterSet, String databaseName, String tableName) {
    byte[][] definitions =
        characterSet == CharacterSet.UTF8MB4 ? utf8Definitions : encodeDefinitions(characterSet);
    byte[] database = characterSet.encode(databaseName);
    byte[] table = characterSet.encode(tableName);

    for (int index = 0; index < definitions.length; index++) {
      boolean hasTable = fields.get(index).source() != null;
      writeDefinition(
          writer, hasTable ? database : NO_NAME, hasTable ? table : NO_NAME, definitions[index]);
    }
  }

  private byte[][] encodeDefinitions(CharacterSet characterSet) {
    return fields.stream().map(field -> field.encode(characterSet)).toArray(byte[][]::new);
  }

  private static void writeDefinition(
      PacketWriter writer, byte[] database, byte[] table, byte[] definition) {
    writer.beginPacket().writeLengthEncodedBytes(CATALOG_NAME).writeLengthEncodedBytes(database);
    writer.writeLengthEncodedBytes(table).writeLengthEncodedBytes(table);
    writer.writeBytes(definition).endPacket();
  }
}
