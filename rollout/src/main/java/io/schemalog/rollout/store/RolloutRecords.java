package io.schemalog.rollout.store;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.control.SystemRecord;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** The versioned encoding of the values in {@link RolloutStore}. */
final class RolloutRecords {
  private static final int FORMAT_VERSION = 3;

  private RolloutRecords() {}

  static byte[] encode(Consumer<ByteWriter> content) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    content.accept(writer);
    return writer.toByteArray();
  }

  /** Appends the time, which is only displayed, and which format 1 lacks. */
  static byte[] encodeState(Rollout rollout) {
    return encode(writer -> {
      rollout.encode(writer);
      writer.writeLong(System.currentTimeMillis());
    });
  }

  static TimedRollout decodeState(SystemRecord record) {
    return decode(
        record,
        reader ->
            new TimedRollout(
                Rollout.decode(reader), reader.remaining() > 0 ? reader.readLong() : null));
  }

  static <T> T decode(SystemRecord record, Function<ByteReader, T> decoder) {
    return decodeVersioned(record, (reader, _) -> decoder.apply(reader));
  }

  static <T> T decodeVersioned(SystemRecord record, BiFunction<ByteReader, Integer, T> decoder) {
    ByteReader reader = new ByteReader(record.value());
    int version = reader.readVarInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new RolloutException(
          record.key()
              + " has format version "
              + version
              + "; this router reads 1 to "
              + FORMAT_VERSION);
    }
    return decoder.apply(reader, version);
  }
}
