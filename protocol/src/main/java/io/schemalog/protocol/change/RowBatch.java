package io.schemalog.protocol.change;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive changes of one transaction to one table. The images stay encoded, so that a server
 * can filter by table and forward them without decoding.
 *
 * @param versionIndex the log index of the table version that the images are encoded in
 * @param images {@code rowCount} encoded {@link RowImages}, in execution order
 */
public record RowBatch(String table, long versionIndex, int rowCount, byte[] images) {
  /** The fields of an encoded batch, without its images. */
  public record Header(String table, long versionIndex, int rowCount) {
    /** Consumes one encoded batch. */
    public static Header skipBatch(ByteReader reader) {
      Header header = new Header(reader.readString(), reader.readVarLong(), reader.readVarInt());
      reader.skip(reader.readVarInt());
      return header;
    }
  }

  /** Consumes one encoded batch without allocating. */
  public static void skip(ByteReader reader) {
    reader.skip(reader.readVarInt());
    reader.readVarLong();
    reader.readVarInt();
    reader.skip(reader.readVarInt());
  }

  public static RowBatch of(String table, long versionIndex, List<RowImages> rows) {
    int length = 0;
    for (RowImages row : rows) {
      length += row.getEncodedLength();
    }
    ByteWriter writer = new ByteWriter(length);
    for (RowImages row : rows) {
      row.encode(writer);
    }
    return new RowBatch(table, versionIndex, rows.size(), writer.finish());
  }

  public List<RowImages> decodeRows() {
    ByteReader reader = new ByteReader(images);
    List<RowImages> rows = new ArrayList<>(Math.min(rowCount, images.length));
    for (int row = 0; row < rowCount; row++) {
      rows.add(RowImages.decode(reader));
    }
    reader.requireEnd();
    return rows;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(table);
    writer.writeVarLong(versionIndex);
    writer.writeVarInt(rowCount);
    writer.writeBytes(images);
  }

  public static RowBatch decode(ByteReader reader) {
    return new RowBatch(
        reader.readString(), reader.readVarLong(), reader.readVarInt(), reader.readBytes());
  }
}
