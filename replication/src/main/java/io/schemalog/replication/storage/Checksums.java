package io.schemalog.replication.storage;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** CRC-32C, and blocks of bytes that end with it. */
final class Checksums {
  private Checksums() {}

  static int compute(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns whether {@code file} holds the value of {@code checksum} at {@code position}. */
  static boolean matchesStored(CRC32C checksum, DiskFile file, long position) {
    byte[] stored = new byte[Integer.BYTES];
    return file.readUntilError(position, stored, 0, stored.length) == stored.length
        && new ByteReader(stored).readInt() == (int) checksum.getValue();
  }

  /** Appends the checksum of everything written so far. */
  static void seal(ByteWriter block) {
    block.writeInt(compute(block.array(), 0, block.size()));
  }

  /** Returns a reader of the content of a sealed block, or null if it is missing or damaged. */
  static @Nullable ByteReader unseal(byte @Nullable [] block) {
    if (block == null || block.length <= Integer.BYTES) {
      return null;
    }
    int length = block.length - Integer.BYTES;
    boolean valid =
        new ByteReader(block, length, Integer.BYTES).readInt() == compute(block, 0, length);
    return valid ? new ByteReader(block, 0, length) : null;
  }

  /** Refuses an intact file that another release wrote in an unknown format. */
  static void requireVersion(int version, int supportedVersion, String fileName) {
    if (version != supportedVersion) {
      throw new IllegalStateException(
          "file "
              + fileName
              + " has format version "
              + version
              + ", but this release reads version "
              + supportedVersion);
    }
  }
}
