package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** How a rollout runs a statement during which MySQL would block a large table's writes. */
public enum CopyMode {
  /** Through an online copy. The statement is refused if no such copy is possible. */
  ONLINE,
  /** Like {@link #ONLINE}, but the verified copy gets {@link ChangeOutcome.Postponed}. */
  POSTPONED,
  /** As written. */
  BLOCKING;

  public void encode(ByteWriter writer) {
    writer.writeString(name());
  }

  public static CopyMode decode(ByteReader reader) {
    return valueOf(reader.readString());
  }
}
