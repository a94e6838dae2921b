package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;

/** The role that a running server reports. */
public enum ServerRole {
  RECOVERING(0),
  REPLICA(1),
  PRIMARY(2);

  private final int tag;

  ServerRole(int tag) {
    this.tag = tag;
  }

  public void encode(ByteWriter writer) {
    writer.writeByte(tag);
  }

  public static ServerRole decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> RECOVERING;
      case 1 -> REPLICA;
      case 2 -> PRIMARY;
      default -> throw new MalformedDataException("unknown server role " + tag);
    };
  }
}
