package io.schemalog.protocol.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.zip.CRC32C;

/**
 * A log position with a checksum of its entry. A cluster that is restored from a copy reuses terms
 * and indexes, so only the checksum distinguishes its entries from those that the restore lost.
 *
 * @param checksum from {@link #computeChecksum}, or {@link #NO_CHECKSUM}
 */
public record LogMark(LogPosition position, long checksum) {
  public static final long NO_CHECKSUM = 0;

  /** Why a position is refused whose entry {@link #contradicts} its checksum. */
  public static final String MISMATCH_REASON =
      "the log has another entry there, as after a restore from a copy";

  /**
   * Returns the checksum of an entry, without advancing {@code payload}. Checkpoints store it, so
   * the function must not change.
   */
  public static long computeChecksum(long timestampMillis, ByteReader payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload.array(), payload.position(), payload.remaining());
    return (crc.getValue() << Integer.SIZE) ^ timestampMillis;
  }

  /**
   * Returns the low half of {@link #computeChecksum}, which a reader knows for every event. The
   * reader verifies it, since a server compares whole checksums.
   */
  public static long computePartialChecksum(long timestampMillis) {
    return Integer.toUnsignedLong((int) timestampMillis);
  }

  public static boolean isWholeChecksum(long checksum) {
    return checksum >>> Integer.SIZE != 0;
  }

  /** Returns whether {@code expected}, whole or partial, proves this to be another entry. */
  public boolean contradicts(long expected) {
    long comparable = isWholeChecksum(expected) ? checksum : computePartialChecksum(checksum);
    return expected != NO_CHECKSUM && checksum != NO_CHECKSUM && comparable != expected;
  }

  void encode(ByteWriter writer) {
    position.encode(writer);
    writer.writeLong(checksum);
  }

  static LogMark decode(ByteReader reader) {
    return new LogMark(LogPosition.decode(reader), reader.readLong());
  }
}
