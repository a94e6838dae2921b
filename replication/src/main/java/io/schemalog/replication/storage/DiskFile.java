package io.schemalog.replication.storage;

/** An open file of a {@link Disk}. Thread-safe. Changes are durable only after {@link #sync}. */
public interface DiskFile extends AutoCloseable {
  /** Reads {@code length} bytes, or fewer at the end of the file, and returns their count. */
  int read(long position, byte[] target, int offset, int length);

  void write(long position, byte[] source, int offset, int length);

  long size();

  void truncate(long size);

  /** Makes the content and the size durable, as {@code fdatasync} does. */
  void sync();

  @Override
  void close();
}
