package io.schemalog.stream.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;

/** The parts of a row event that depend only on the table definition, encoded once. */
final class RowTemplate {
  final int[] keyOrdinals;

  /** The member {@code fingerprint}, and the name of the one after it. */
  final byte[] fingerprintMember;

  /** Each column's comma, name and colon, in one array so that a row touches few cache lines. */
  private final byte[] memberNames;

  private final int[] memberOffsets;

  // Copied from the types, each of which would be a cache miss.
  private final TypeKind[] kinds;
  private final int[] scales;

  RowTemplate(TableDefinition definition) {
    kinds = definition.columnTypes().stream().map(ColumnType::kind).toArray(TypeKind[]::new);
    scales = definition.columnTypes().stream().mapToInt(ColumnType::scale).toArray();
    memberOffsets = new int[kinds.length + 1];
    ByteWriter names = new ByteWriter();
    for (int ordinal = 0; ordinal < kinds.length; ordinal++) {
      names.writeRaw(
          ("," + JsonText.quote(definition.columns().get(ordinal).name()) + ":").getBytes(UTF_8));
      memberOffsets[ordinal + 1] = names.size();
    }
    memberNames = names.toByteArray();
    keyOrdinals = definition.primaryKeyOrdinals().stream().mapToInt(Integer::intValue).toArray();
    fingerprintMember =
        JsonText.toBytes(",\"fingerprint\":\"" + definition.fingerprint() + "\",\"ts_ms\":");
  }

  int getColumnCount() {
    return kinds.length;
  }

  /** Writes a comma, and the cursor's field as the member for the column at {@code ordinal}. */
  void writeMember(int ordinal, RowCursor field, ByteWriter output) {
    int offset = memberOffsets[ordinal];
    output.writeRaw(memberNames, offset, memberOffsets[ordinal + 1] - offset);
    JsonText.writeField(field, kinds[ordinal], scales[ordinal], output);
  }
}
