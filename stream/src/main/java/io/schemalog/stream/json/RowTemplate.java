package io.schemalog.stream.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.stream.Row;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parts of a row event that depend only on the table definition, encoded once. */
final class RowTemplate {
  private final byte[][] memberNames;
  private final ColumnType[] types;
  private final int[] allOrdinals;
  private final int[] keyOrdinals;
  private final byte[] fingerprintMember;

  RowTemplate(TableDefinition definition) {
    memberNames =
        definition.columns().stream()
            .map(column -> (JsonText.quote(column.name()) + ":").getBytes(UTF_8))
            .toArray(byte[][]::new);
    types = definition.columnTypes().toArray(ColumnType[]::new);
    allOrdinals = IntStream.range(0, types.length).toArray();
    keyOrdinals = definition.primaryKeyOrdinals().stream().mapToInt(Integer::intValue).toArray();
    fingerprintMember = JsonText.toBytes(",\"fingerprint\":\"" + definition.fingerprint() + "\"");
  }

  void writeImage(@Nullable Row row, RowCursor cursor, ByteWriter output) {
    if (row == null) {
      output.writeRaw(JsonText.NULL);
    } else {
      writeObject(row.open(cursor), allOrdinals, output);
    }
  }

  void writeKey(Row row, RowCursor cursor, ByteWriter output) {
    writeObject(row.open(cursor), keyOrdinals, output);
  }

  void writeFingerprintMember(ByteWriter output) {
    output.writeRaw(fingerprintMember);
  }

  private void writeObject(RowCursor cursor, int[] ordinals, ByteWriter output) {
    output.writeByte('{');
    for (int index = 0; index < ordinals.length; index++) {
      if (index > 0) {
        output.writeByte(',');
      }
      int ordinal = ordinals[index];
      output.writeRaw(memberNames[ordinal]);
      JsonText.writeField(cursor.seek(ordinal), types[ordinal], output);
    }
    output.writeByte('}');
  }
}
