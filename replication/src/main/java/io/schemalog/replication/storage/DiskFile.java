package io.schemalog.replication.storage;

import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;

/** An open file of a {@link Disk}. Thread-safe. Changes are durable only after {@link #sync}. */
public interface DiskFile extends AutoCloseable {
  /** Reads {@code length} bytes, or fewer at the end of the file, and returns their count. */
  int read(long position, byte[] target, int offset, int length);

  /**
   * Like {@link #read}, but an unreadable sector counts as the end of the file. For callers that
   * treat missing bytes as damage, which a peer's copy repairs.
   */
  default int readUntilError(long position, byte[] target, int offset, int length) {
    try {
      return read(position, target, offset, length);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof ClosedChannelException) {
        throw e;
      }
      if (length <= 1) {
        return 0;
      }
      int half = length / 2;
      int count = readUntilError(position, target, offset, half);
      return count < half
          ? count
          : half + readUntilError(position + half, target, offset + half, length - half);
    }
  }

  void write(long position, byte[] source, int offset, int length);

  long size();

  void truncate(long size);

  /** Makes the content and the size durable, as {@code fdatasync} does. */
  void sync();

  @Override
  void close();
}
