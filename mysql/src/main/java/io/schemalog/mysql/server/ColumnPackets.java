package io.schemalog.mysql.server;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.wire.ColumnFlag;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The column definition packets of a server's reply, in a range of {@code bytes}. */
public final class ColumnPackets {
  /** The catalog, the database, and the table's alias and name precede a column's label. */
  private static final int LEADING_STRING_COUNT = 4;

  /** The length of the fixed fields, the collation and the column's length precede its type. */
  private static final int BYTES_BEFORE_TYPE = 1 + 2 + 4;

  private final byte[] bytes;
  private final int startOffset;
  private final int endOffset;

  ColumnPackets(byte[] bytes, int startOffset, int endOffset) {
    this.bytes = bytes;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
  }

  ColumnPackets copy() {
    return new ColumnPackets(
        Arrays.copyOfRange(bytes, startOffset, endOffset), 0, endOffset - startOffset);
  }

  /** Returns the labels, in the connection's character set but decoded as UTF-8. */
  public List<String> listNames() {
    List<String> names = new ArrayList<>();
    forEachColumn(column -> names.add(column.readLengthEncodedString()));
    return names;
  }

  /** Like {@link #listNames}, with an empty label for an expression, whose literals may vary. */
  public List<String> listColumnNames() {
    List<String> names = new ArrayList<>();
    forEachColumn(column -> {
      String label = column.readLengthEncodedString();
      names.add(column.readLength() == 0 ? "" : label);
    });
    return names;
  }

  Fingerprint digestNames() {
    ByteWriter writer = new ByteWriter(256);
    forEachColumn(column -> writer.writeBytes(column.readLengthEncodedBytes()));
    return Fingerprint.digest(writer.toByteArray());
  }

  /** Digests each column's type and sign. */
  Fingerprint digestTypes() {
    ByteWriter writer = new ByteWriter();
    forEachColumn(column -> {
      column.skip(column.readLength());
      column.skip(column.readLength() + BYTES_BEFORE_TYPE);
      writer.writeByte(column.readInt1());
      writer.writeBoolean((column.readInt2() & ColumnFlag.UNSIGNED) != 0);
    });
    return Fingerprint.digest(writer.toByteArray());
  }

  void writeTo(PacketWriter writer) {
    for (int offset = startOffset;
        offset < endOffset;
        offset = ResultPackets.skipPacket(bytes, offset)) {
      PacketReader packet = ResultPackets.readPayload(bytes, offset);
      writer.beginPacket().writeBytes(bytes, packet.position(), packet.remaining()).endPacket();
    }
  }

  /** Passes each definition, positioned at its label. */
  private void forEachColumn(Consumer<PacketReader> action) {
    for (int offset = startOffset;
        offset < endOffset;
        offset = ResultPackets.skipPacket(bytes, offset)) {
      PacketReader column = ResultPackets.readPayload(bytes, offset);
      for (int index = 0; index < LEADING_STRING_COUNT; index++) {
        column.skip(column.readLength());
      }
      action.accept(column);
    }
  }
}
