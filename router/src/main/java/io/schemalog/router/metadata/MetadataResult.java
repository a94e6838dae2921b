package io.schemalog.router.metadata;

import io.schemalog.catalog.ColumnType;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.server.ResultField;
import java.util.List;

/**
 * The answer to a statement about metadata.
 *
 * @param rows each row encoded by {@code RowCodec}, after its length
 */
@SuppressWarnings("ArrayRecordComponent")
public record MetadataResult(List<ResultField> fields, int rowCount, byte[] rows) {
  void encode(ByteWriter writer) {
    writer.writeVarInt(fields.size());
    for (ResultField field : fields) {
      writer.writeString(field.name());
      field.type().encode(writer);
    }
    writer.writeVarInt(rowCount);
    writer.writeBytes(rows);
  }

  static MetadataResult decode(ByteReader reader) {
    return new MetadataResult(
        reader.readList(input -> ResultField.of(input.readString(), ColumnType.decode(input))),
        reader.readVarInt(),
        reader.readBytes());
  }
}
