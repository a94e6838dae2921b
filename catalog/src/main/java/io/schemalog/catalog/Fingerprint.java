package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The first 128 bits of a SHA-256 digest. Identifies a table definition or a whole catalog. */
public record Fingerprint(long high, long low) {
  public static Fingerprint digest(byte[] bytes) {
    try {
      return decode(new ByteReader(MessageDigest.getInstance("SHA-256").digest(bytes)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK provides SHA-256", e);
    }
  }

  public void encode(ByteWriter writer) {
    writer.writeLong(high);
    writer.writeLong(low);
  }

  public static Fingerprint decode(ByteReader reader) {
    return new Fingerprint(reader.readLong(), reader.readLong());
  }

  // The generated methods use method handles, which lookups on hot paths do not always inline.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fingerprint that && high == that.high && low == that.low;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(high) + Long.hashCode(low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
