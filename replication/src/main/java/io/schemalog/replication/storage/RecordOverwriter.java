package io.schemalog.replication.storage;

import io.schemalog.codec.ByteWriter;
import java.io.UncheckedIOException;

/** Writes intact copies of records over the damaged ones. */
final class RecordOverwriter {
  static final int PAGE_BYTES = 4096;

  private RecordOverwriter() {}

  /**
   * Linux reads a page before it writes a part of it, so an unreadable page is written whole. The
   * other records in it get zeros, fail their checksums, and are repaired in turn.
   *
   * <p>Restores the damaged bytes if the sync fails. Linux would keep the new bytes cached in clean
   * pages, and the next process would not detect the damage that is still on the disk.
   */
  static void overwriteAndSync(
      DiskFile file, SyncSequence syncs, long position, ByteWriter records) {
    long start = position;
    long end = position + records.size();
    if (isUnreadable(file, start - 1) && isUnreadable(file, start)) {
      start -= start % PAGE_BYTES;
    }
    if (isUnreadable(file, end - 1) && isUnreadable(file, end)) {
      end = Math.min(Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES, file.size());
    }
    byte[] damagedBytes = new byte[Math.toIntExact(end - start)];
    file.readUntilError(start, damagedBytes, 0, damagedBytes.length);
    byte[] newBytes = new byte[damagedBytes.length];
    System.arraycopy(records.array(), 0, newBytes, (int) (position - start), records.size());
    file.write(start, newBytes, 0, newBytes.length);
    try {
      syncs.sync(file);
    } catch (UncheckedIOException e) {
      file.write(start, damagedBytes, 0, damagedBytes.length);
      throw e;
    }
  }

  private static boolean isUnreadable(DiskFile file, long position) {
    return position >= 0
        && position < file.size()
        && file.readUntilError(position, new byte[1], 0, 1) == 0;
  }
}
