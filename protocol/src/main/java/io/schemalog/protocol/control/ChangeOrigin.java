package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** What made a saved change: a rollout, a MySQL transaction, both or neither. */
public record ChangeOrigin(@Nullable String rolloutId, @Nullable String gtid) {
  private static final ChangeOrigin NONE = new ChangeOrigin(null, null);

  /** Without a GTID, this is the encoding of a nullable string, which release 0.3.0 stored. */
  public void encode(ByteWriter writer) {
    if (gtid == null) {
      writer.writeNullableString(rolloutId);
    } else {
      writer.writeByte(rolloutId == null ? 2 : 3);
      if (rolloutId != null) {
        writer.writeString(rolloutId);
      }
      writer.writeString(gtid);
    }
  }

  public static ChangeOrigin decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> NONE;
      case 1 -> new ChangeOrigin(reader.readString().intern(), null);
      case 2 -> new ChangeOrigin(null, reader.readString());
      case 3 -> new ChangeOrigin(reader.readString().intern(), reader.readString());
      default -> throw new MalformedDataException("unknown kind of change origin");
    };
  }
}
