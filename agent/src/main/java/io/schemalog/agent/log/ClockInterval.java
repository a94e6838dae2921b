package io.schemalog.agent.log;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * Times that identify no position, because the shard's clock skipped them, showed them twice, or
 * showed them while the log's timestamps were ahead. Both bounds are included.
 */
public record ClockInterval(long firstMillis, long lastMillis) {
  public boolean contains(ClockInterval other) {
    return firstMillis <= other.firstMillis && other.lastMillis <= lastMillis;
  }

  public boolean overlaps(ClockInterval other) {
    return firstMillis <= other.lastMillis && other.firstMillis <= lastMillis;
  }

  /** Returns the smallest interval that contains both. */
  public ClockInterval span(ClockInterval other) {
    return new ClockInterval(
        Math.min(firstMillis, other.firstMillis), Math.max(lastMillis, other.lastMillis));
  }

  public void encode(ByteWriter writer) {
    writer.writeSignedVarLong(firstMillis);
    writer.writeSignedVarLong(lastMillis);
  }

  public static ClockInterval decode(ByteReader reader) {
    return new ClockInterval(reader.readSignedVarLong(), reader.readSignedVarLong());
  }
}
