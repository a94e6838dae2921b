package io.schemalog.replication.message;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * The generation of each of the three members, as far as one member knows. A member whose
 * generation is lower than a known one is fenced.
 */
public record Generations(int first, int second, int third) {

  public int get(int member) {
    return switch (member) {
      case 0 -> first;
      case 1 -> second;
      case 2 -> third;
      default -> throw new IllegalArgumentException("member must be 0, 1 or 2: " + member);
    };
  }

  /** Returns the higher generation of each member. */
  public Generations merge(Generations other) {
    return new Generations(
        Math.max(first, other.first), Math.max(second, other.second), Math.max(third, other.third));
  }

  /**
   * Returns a number that differs between generations that are less than 2^20 apart. It exceeds any
   * term, which release 0.3.0 sends in its place.
   */
  public long toMembership() {
    return (1L << 62)
        + Math.floorMod(((long) first << 40) + ((long) second << 20) + third, 1L << 62);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(first);
    writer.writeVarInt(second);
    writer.writeVarInt(third);
  }

  public static Generations decode(ByteReader reader) {
    return new Generations(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
  }
}
