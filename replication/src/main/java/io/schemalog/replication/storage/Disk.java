package io.schemalog.replication.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One directory of files. Thread-safe. Failures are {@link java.io.UncheckedIOException}s.
 * Creating, renaming and deleting are durable only after {@link #syncDirectory}.
 */
public interface Disk extends AutoCloseable {
  List<String> listFiles();

  /** Opens a file for reading and writing, and creates it if it does not exist. */
  DiskFile openForWriting(String name);

  /** Opens a file for reading, or returns null if it does not exist. */
  @Nullable DiskFile openForReading(String name);

  /** Atomically renames a file, replacing {@code newName}. */
  void rename(String name, String newName);

  /** Deletes a file if it exists. */
  void delete(String name);

  void syncDirectory();

  @Override
  default void close() {}

  /**
   * Returns the content of a small checksummed file, or null if it does not exist. Unreadable bytes
   * are zeros.
   */
  default byte @Nullable [] readFile(String name) {
    try (DiskFile file = openForReading(name)) {
      if (file == null) {
        return null;
      }
      byte[] content = new byte[Math.toIntExact(file.size())];
      file.readUntilError(0, content, 0, content.length);
      return content;
    }
  }

  /** Opens a file for writing and discards any previous content. */
  default DiskFile createFile(String name) {
    delete(name);
    return openForWriting(name);
  }
}
