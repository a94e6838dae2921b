package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** An entry of one shard's log, written {@code SHARD:TERM:INDEX}. Index 0 precedes every entry. */
public record LogPosition(int shard, long term, long index) {
  public LogPosition {
    if (shard < 0 || term < 0 || index < 0) {
      throw new IllegalArgumentException(
          "position components must not be negative: " + shard + ":" + term + ":" + index);
    }
  }

  /** Returns the position before the first entry of {@code shard}. */
  public static LogPosition startOf(int shard) {
    return new LogPosition(shard, 0, 0);
  }

  /** Parses {@code SHARD:TERM:INDEX}, or throws {@link IllegalArgumentException}. */
  public static LogPosition parse(String text) {
    String[] parts = text.split(":", -1);
    try {
      if (parts.length == 3) {
        return new LogPosition(
            Integer.parseInt(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
      }
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(describeSyntaxError(text), e);
    }
    throw new IllegalArgumentException(describeSyntaxError(text));
  }

  private static String describeSyntaxError(String text) {
    return "invalid position '" + text + "': expected SHARD:TERM:INDEX, such as 17:3:902";
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(shard);
    writer.writeVarLong(term);
    writer.writeVarLong(index);
  }

  public static LogPosition decode(ByteReader reader) {
    return Decoding.check(
        () -> new LogPosition(reader.readVarInt(), reader.readVarLong(), reader.readVarLong()));
  }

  @Override
  public String toString() {
    return shard + ":" + term + ":" + index;
  }
}
